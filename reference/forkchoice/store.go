// Package forkchoice is the executable form of spec/fork-choice.md: import, the
// head, finality, the choice of a proposal's parent, and divergence. It keeps
// every state in memory and forgets nothing before finality removes it.
package forkchoice

import (
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// Store is one node's view of the chain. It is not safe for concurrent use.
type Store struct {
	consensus.Chain
	nowMs int64
	// tree is in import order, so tree[0] is the finalized block.
	tree []consensus.Snapshot
	// history holds the header of the finalized block and of each of its ancestors, oldest first.
	history []types.BlockHeader
	// finalizedProof is the zero value at first, whose source slot is 0 (FC-FINAL-1).
	finalizedProof types.FinalityProof
	waiting        *verifiedProof
	// cached is in the order in which each vote data was first cached.
	cached   []cachedCertificate
	highest  *highestCertificate
	verifier *proofs.Verifier
	divergence
}

// NewStore returns a store that has only the genesis block, with its clock at the start of slot 0.
func NewStore(chain consensus.Chain, genesis consensus.Snapshot) *Store {
	return &Store{
		Chain:    chain,
		nowMs:    chain.Config.SlotStartMs(0),
		tree:     []consensus.Snapshot{genesis},
		history:  []types.BlockHeader{genesis.Block.Header},
		verifier: proofs.NewVerifier(chain, genesis.State.Core.Sets.Active),
	}
}

// SetClock advances the clock to nowMs, which is not before its current value.
func (s *Store) SetClock(nowMs int64) {
	s.nowMs = nowMs
	s.dropOldCertificates()
}

// GetClockSlot returns the current slot.
func (s *Store) GetClockSlot() uint64 { return uint64(s.Config.SlotAt(s.nowMs)) }

// IsFutureSlot reports whether slot is in the future of the store's clock (CLOCK-2).
func (s *Store) IsFutureSlot(slot uint64) bool { return s.Config.IsFutureSlot(slot, s.nowMs) }

// IsOldSlot reports whether slot < clock_slot - MAX_CERTIFICATE_AGE.
func (s *Store) IsOldSlot(slot uint64) bool {
	return slot < s.GetClockSlot() && s.GetClockSlot()-slot > types.MaxCertificateAge
}

// GetTree returns the finalized block and its imported descendants, in import order. The caller must not modify it.
func (s *Store) GetTree() []consensus.Snapshot { return s.tree }

// FindBlock returns the block of the tree with the given root.
func (s *Store) FindBlock(root types.Root) (consensus.Snapshot, bool) {
	for _, snapshot := range s.tree {
		if snapshot.Block.Root() == root {
			return snapshot, true
		}
	}
	return consensus.Snapshot{}, false
}

// FindSets returns the known sets with a given root, under which votes can be verified (FC-SETS-1).
func (s *Store) FindSets(setsRoot types.Root) (types.Sets, bool) {
	for _, snapshot := range s.tree {
		if snapshot.Block.Header.SetsRoot == setsRoot {
			return snapshot.State.Core.Sets, true
		}
	}
	return types.Sets{}, false
}

// GetHead returns the block of the tree that outranks all others (FC-HEAD-1).
func (s *Store) GetHead() consensus.Snapshot {
	head := s.tree[0]
	for _, snapshot := range s.tree {
		if snapshot.Block.Header.Outranks(head.Block.Header) {
			head = snapshot
		}
	}
	return head
}

// ImportBlock implements FC-IMPORT-1 to FC-IMPORT-5 and their effects. The store keeps block.
func (s *Store) ImportBlock(block *types.SignedBlock) error {
	header := block.Header
	if s.IsFutureSlot(header.Position.GetSlot()) {
		return rule.Errorf("FC-IMPORT-1", rule.FutureSlot, "slot=%d is in the future at clock_slot=%d", header.Position.GetSlot(), s.GetClockSlot())
	}
	if finalized := s.GetFinalized().Block.Header.Position; !header.Position.IsAfter(finalized) {
		return rule.Errorf("FC-IMPORT-2", rule.FinalizedSlot, "position=%d, expected one after the finalized block's position=%d", header.Position, finalized)
	}
	if _, found := s.FindBlock(block.Root()); found {
		return rule.Errorf("FC-IMPORT-3", rule.Duplicate, "block=%s is in the tree", block.Root())
	}
	parent, found := s.FindBlock(header.ParentRoot)
	if !found {
		s.NoteUnknownParent(block)
		return rule.Errorf("FC-IMPORT-4", rule.UnknownParent, "parent_root=%s is not in the tree", header.ParentRoot)
	}
	if err := transition.CheckCorrectlySigned(s.Chain, parent, block); err != nil {
		return err
	}
	return s.ImportCorrectlySignedBlock(parent, block)
}

// ImportCorrectlySignedBlock is the rest of ImportBlock, for a block that is not in the tree and passed STF-HEADER-1 to STF-HEADER-6.
func (s *Store) ImportCorrectlySignedBlock(parent consensus.Snapshot, block *types.SignedBlock) error {
	snapshot, err := transition.ApplyCorrectlySignedBlock(s.Chain, parent, block)
	if err != nil {
		s.recordFailure(block)
		return err
	}
	s.tree = append(s.tree, snapshot)
	if waiting := s.waiting; waiting != nil {
		s.waiting = nil
		s.handleProof(*waiting)
	}
	for _, certificate := range getOwnCertificates(block) {
		s.CacheCertificate(parent.State.Core.Sets, certificate)
	}
	for _, cached := range s.cached {
		if cached.Data.BlockRoot == block.Root() {
			s.updateHighest(cached.Certificate)
		}
	}
	return nil
}

// getOwnCertificates leaves out an attendance certificate, which only counts signers.
func getOwnCertificates(block *types.SignedBlock) []types.Certificate {
	return block.Body.Certificates[:min(len(block.Body.Certificates), 1)]
}

// IsUpgradeRequired reports whether the chain has reached a version that this program lacks (FC-UPGRADE-1).
func (s *Store) IsUpgradeRequired() bool {
	return transition.CheckVersion(&s.GetHead().State.Core, s.GetClockSlot()) != nil
}
