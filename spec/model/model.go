// Package model checks the safety claim of spec/proofs.md exhaustively within small bounds.
//
// It enumerates every block tree, and for each tree every vote history that the signer's real
// voting rule (internal/signer/protection) allows. Byzantine groups vote for everything, with
// commit. The adversary controls proposers, delivery and restarts. Signatures are assumed
// unforgeable. A Mutation weakens one rule, to show that the check can fail and that the rule is needed.
package model

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
)

// MaxBlocks bounds Bounds.BlockCount, so that a set of blocks fits a blockMask.
const MaxBlocks = 15

// Set is a validator set of equal stakes, as group indices.
type Set []int

// Bounds defines a state space.
type Bounds struct {
	// BlockCount is the number of blocks after genesis. Slots are consecutive: a block that gets
	// no vote and no child is equivalent to an empty slot.
	BlockCount         int
	SlotsPerCheckpoint uint64
	// HonestCount groups, from index 0, follow the voting rule. Every higher index is Byzantine.
	HonestCount int
	// Sets[0] is the genesis set. Any block may propose any other set while none is pending.
	Sets []Set
	// HasEquivocation allows several blocks in one slot.
	HasEquivocation bool
	// HasRestarts allows a signer to restart before any vote.
	HasRestarts bool
	Mutation    Mutation
	// IsConflictRequired counts only two finality proofs with conflicting checkpoints as a
	// violation. Otherwise any certificate that contradicts a finality proof counts.
	IsConflictRequired bool
}

// Mutation selects a deliberately weakened rule.
type Mutation string

// The mutations. The zero value selects the rules as specified.
const (
	NoLock                     Mutation = "no_lock"
	AlwaysCommit               Mutation = "always_commit"
	BreakSlotForgotten         Mutation = "break_slot_forgotten"
	RestartPassesTest          Mutation = "restart_passes_checkpoint_test"
	DescendantPassesTest       Mutation = "descendant_of_last_target_passes_test"
	CertificateInNonDescendant Mutation = "certificate_valid_in_non_descendant"
	QuorumOfOneHalf            Mutation = "quorum_of_one_half"
	LostLock                   Mutation = "group_0_loses_its_lock"
	QuorumOfActiveOnly         Mutation = "quorum_of_active_only"
	QuorumOfPendingOnly        Mutation = "quorum_of_pending_only"
	PromotionOnJustification   Mutation = "promotion_on_justification"
	PromotionOnAnyProof        Mutation = "promotion_on_any_proof"
)

// Result is the outcome of Check.
type Result struct {
	// TreeCount counts the trees examined. It is the whole state space only if there is no violation.
	TreeCount uint64
	// ProofTreeCount counts the trees below the last level in which the honest groups can finalize a block after genesis.
	ProofTreeCount uint64
	// PromotionTreeCount counts the trees below the last level whose newest block has a promoted set.
	PromotionTreeCount uint64
	// Violation describes a counterexample, or is empty.
	Violation string
}

// Check explores the state space on all cores and stops at the first violation.
func Check(bounds Bounds) (Result, error) {
	if bounds.BlockCount < 1 || bounds.BlockCount > MaxBlocks || bounds.SlotsPerCheckpoint == 0 || len(bounds.Sets) == 0 {
		return Result{}, fmt.Errorf("BlockCount=%d, SlotsPerCheckpoint=%d and %d sets, expected 1 to %d, at least 1 and at least 1",
			bounds.BlockCount, bounds.SlotsPerCheckpoint, len(bounds.Sets), MaxBlocks)
	}
	var (
		shared  sharedProgress
		workers sync.WaitGroup
	)
	searches := make([]*search, runtime.GOMAXPROCS(0))
	for index := range searches {
		searches[index] = newSearch(bounds, &shared)
		workers.Go(searches[index].extendTree)
	}
	workers.Wait()
	var total Result
	for _, s := range searches {
		total.TreeCount += s.result.TreeCount
		total.ProofTreeCount += s.result.ProofTreeCount
		total.PromotionTreeCount += s.result.PromotionTreeCount
		if s.result.Violation != "" {
			total.Violation = s.result.Violation
		}
	}
	return total, nil
}

// sharedProgress divides the work. All workers enumerate the trees of up to splitDepth blocks in
// the same order, and the first to reach a tree claims it.
type sharedProgress struct {
	claimedCount atomic.Uint64
	isStopped    atomic.Bool
}

const splitDepth = 4

// search is one worker's depth-first search.
type search struct {
	bounds      Bounds
	shared      *sharedProgress
	sharedIndex uint64 // the number of trees of up to splitDepth blocks that this worker has reached
	tree        tree
	votes       voteSearch
	result      Result
}

func newSearch(bounds Bounds, shared *sharedProgress) *search {
	s := &search{bounds: bounds, shared: shared}
	s.tree.initialize(&s.bounds)
	s.votes.initialize(&s.bounds, &s.tree)
	return s
}

// extendTree examines every valid next block, and recursively its extensions.
func (s *search) extendTree() {
	s.tree.forEachExtension(func() bool {
		s.examineTree()
		return !s.shared.isStopped.Load()
	})
}

func (s *search) examineTree() {
	depth := s.tree.blockCount
	isClaimed := true
	if depth <= splitDepth {
		isClaimed = s.shared.claimedCount.CompareAndSwap(s.sharedIndex, s.sharedIndex+1)
		s.sharedIndex++
		if depth == splitDepth && !isClaimed {
			return
		}
	}
	isLeaf := depth == s.bounds.BlockCount
	var outcome voteOutcome
	if !isLeaf || s.tree.hasContradiction() {
		outcome = s.votes.evaluateTree()
	}
	if isClaimed {
		s.countTree(outcome, isLeaf)
	}
	if outcome.violation != "" {
		s.result.Violation = outcome.violation + "\n" + s.tree.describeBlocks()
		s.shared.isStopped.Store(true)
	} else if !isLeaf && outcome.isFeasible {
		s.extendTree()
	}
}

func (s *search) countTree(outcome voteOutcome, isLeaf bool) {
	s.result.TreeCount++
	if isLeaf || !outcome.isFeasible {
		return
	}
	if outcome.hasProof {
		s.result.ProofTreeCount++
	}
	if s.tree.blocks[s.tree.blockCount].sets.number > 0 {
		s.result.PromotionTreeCount++
	}
}
