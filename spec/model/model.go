// Package model checks the safety claims and the absence of a permanent halt in
// spec/proofs.md exhaustively within small bounds.
//
// It enumerates every block tree, and for each tree every vote history that the signer's real
// voting rule (internal/signer/protection) allows. Byzantine groups vote for everything, with
// commit. The adversary controls proposers, delivery and restarts. Signatures are assumed
// unforgeable. A Mutation weakens one rule, to show that the check can fail and that the rule is needed.
//
// CheckPolls is a separate search of one slot, for the claim of spec/polls.md that the votes do not split.
package model

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"puddlewick.example/puddlewick/protocol/types"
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
	// HasEquivocation allows several blocks at one position.
	HasEquivocation bool
	// HasRestarts allows a signer to restart before any vote.
	HasRestarts bool
	// HasFinalizeVotes selects protocol version 2, with the early lock and block proofs.
	HasFinalizeVotes bool
	// ViewCount, unless it is 0, selects protocol version 3 with that many views, and needs HasFinalizeVotes.
	ViewCount uint64
	// UpgradeSlot is the first slot of version 3, a multiple of SlotsPerCheckpoint. One block of each chain
	// may postpone it to the next multiple, so that branches differ in a slot's version.
	UpgradeSlot uint64
	Mutation    Mutation
	Property    Property
}

// hasSetsOfPreviousGroup reports whether group and the one before it are in the same sets.
func (b *Bounds) hasSetsOfPreviousGroup(group int) bool {
	return group > 0 && !slices.ContainsFunc(b.Sets, func(set Set) bool { return slices.Contains(set, group) != slices.Contains(set, group-1) })
}

// Property selects what counts as a violation.
type Property int

const (
	// AllClaims is OrderedProofs, and that no certificate contradicts a proof.
	AllClaims Property = iota
	// OrderedProofs is that each proof agrees with every proof of a lower or equal horizon, up to that horizon.
	OrderedProofs
	// NoConflictingBlocks is that all finalized blocks lie on one chain.
	NoConflictingBlocks
	// NoPermanentHalt is that a synchronous honest run finalizes a new block from every state.
	NoPermanentHalt
	// BoundedFailover is NoPermanentHalt with a slotFault, and with a limit of one or two slots. It needs version 3 from the genesis.
	BoundedFailover
	// ConsistentSignatures is that a group's votes of one slot lie on one chain, as do its blocks, and that its commit bits are true.
	ConsistentSignatures
)

func (p Property) isLiveness() bool { return p == NoPermanentHalt || p == BoundedFailover }

// Result is the outcome of Check.
type Result struct {
	// TreeCount counts the trees examined. It is the whole state space only if there is no violation.
	TreeCount uint64
	// EpochProofTreeCount and BlockProofTreeCount count the trees below the last level in which the
	// honest groups can finalize a block after genesis with that kind of proof.
	EpochProofTreeCount, BlockProofTreeCount uint64
	// PromotionTreeCount counts the trees below the last level whose newest block has a promoted set.
	PromotionTreeCount uint64
	// ViewChangeTreeCount counts those in which the newest block is in a view above 0 and can get a block proof.
	ViewChangeTreeCount uint64
	// RecoveryCount counts the distinct runs of NoPermanentHalt, and MaxRecoverySlots is their longest time to a block proof.
	RecoveryCount, MaxRecoverySlots uint64
	// Violation describes a counterexample, or is empty.
	Violation string
}

// Check explores the state space on all cores and stops at the first violation.
func Check(bounds Bounds) (Result, error) {
	if bounds.BlockCount < 1 || bounds.BlockCount > MaxBlocks || bounds.SlotsPerCheckpoint == 0 || len(bounds.Sets) == 0 {
		return Result{}, fmt.Errorf("BlockCount=%d, SlotsPerCheckpoint=%d and %d sets, expected 1 to %d, at least 1 and at least 1",
			bounds.BlockCount, bounds.SlotsPerCheckpoint, len(bounds.Sets), MaxBlocks)
	}
	if bounds.Property.isLiveness() && (bounds.BlockCount > MaxLivenessBlocks || bounds.HonestCount > maxLivenessGroups || !bounds.HasFinalizeVotes) {
		return Result{}, fmt.Errorf("BlockCount=%d, HonestCount=%d and HasFinalizeVotes=%t, expected at most %d, at most %d and true",
			bounds.BlockCount, bounds.HonestCount, bounds.HasFinalizeVotes, MaxLivenessBlocks, maxLivenessGroups)
	}
	if bounds.ViewCount > types.ViewCount || bounds.ViewCount > 0 && !bounds.HasFinalizeVotes || bounds.UpgradeSlot%bounds.SlotsPerCheckpoint != 0 {
		return Result{}, fmt.Errorf("ViewCount=%d, HasFinalizeVotes=%t and UpgradeSlot=%d, expected at most %d, true and a multiple of %d",
			bounds.ViewCount, bounds.HasFinalizeVotes, bounds.UpgradeSlot, types.ViewCount, bounds.SlotsPerCheckpoint)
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
		total.EpochProofTreeCount += s.result.EpochProofTreeCount
		total.BlockProofTreeCount += s.result.BlockProofTreeCount
		total.RecoveryCount += s.result.RecoveryCount
		total.MaxRecoverySlots = max(total.MaxRecoverySlots, s.result.MaxRecoverySlots)
		total.PromotionTreeCount += s.result.PromotionTreeCount
		total.ViewChangeTreeCount += s.result.ViewChangeTreeCount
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
	claims      *claims
	votes       *voteSearch
	liveness    *livenessSearch
	chains      *chainSearch
	result      Result
}

func newSearch(bounds Bounds, shared *sharedProgress) *search {
	s := &search{bounds: bounds, shared: shared}
	s.tree.initialize(&s.bounds)
	s.claims = newClaims(&s.tree)
	s.votes = newVoteSearch(&s.tree, s.claims)
	s.liveness = newLivenessSearch(&s.tree, &s.result)
	s.chains = newChainSearch(&s.tree)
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
	previousResult := s.result
	outcome := s.evaluateTree(isLeaf)
	s.countTree(outcome, isLeaf)
	if !isClaimed {
		s.result = previousResult // Another worker counts this tree.
	}
	if outcome.violation != "" {
		s.result.Violation = outcome.violation + "\n" + s.tree.describeBlocks()
		s.shared.isStopped.Store(true)
	} else if !isLeaf && outcome.isFeasible {
		s.extendTree()
	}
}

func (s *search) evaluateTree(isLeaf bool) voteOutcome {
	if s.bounds.Property.isLiveness() {
		return s.liveness.evaluateTree()
	}
	if s.bounds.Property == ConsistentSignatures {
		return s.chains.evaluateTree()
	}
	s.claims.addNewestBlock()
	if isLeaf && !s.claims.canBeViolated() {
		return voteOutcome{}
	}
	return s.votes.evaluateTree()
}

func (s *search) countTree(outcome voteOutcome, isLeaf bool) {
	s.result.TreeCount++
	if isLeaf || !outcome.isFeasible {
		return
	}
	if outcome.hasBlockProof {
		s.result.BlockProofTreeCount++
	}
	if outcome.hasEpochProof {
		s.result.EpochProofTreeCount++
	}
	if outcome.hasViewChangeProof {
		s.result.ViewChangeTreeCount++
	}
	if s.tree.blocks[s.tree.blockCount].sets.number > 0 {
		s.result.PromotionTreeCount++
	}
}
