package forkchoice

import (
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// Proposal is the parent of a new block, with the certificate that the block includes.
type Proposal struct {
	Parent consensus.Snapshot
	// Certificates has at most one element.
	Certificates []types.Certificate
}

// GetBuildParent returns the block that a proposal for slot extends (FC-BUILD-1).
func (s *Store) GetBuildParent(slot uint64) consensus.Snapshot {
	head := s.GetHead()
	if certified, found := s.findLastCertified(slot); found && !s.continuesSlot(head, certified.Block.Header) {
		return certified
	}
	if s.highest == nil {
		return head
	}
	isUnincluded := s.highest.Data.Position.IsAfter(head.Block.Header.JustifiedPosition)
	isStranded := isUnincluded && transition.CheckCertificateContext(head, slot, s.highest.Data) != nil
	if isStranded && slot >= s.highest.dueSlot {
		block, _ := s.FindBlock(s.highest.Data.BlockRoot)
		return block
	}
	return head
}

// findLastCertified returns the block in the tree with the highest cached certificate of the slot before nextSlot.
func (s *Store) findLastCertified(nextSlot uint64) (certified consensus.Snapshot, found bool) {
	var highest types.Position
	for _, cached := range s.cached {
		position := cached.Data.Position
		block, isInTree := s.FindBlock(cached.Data.BlockRoot)
		if isInTree && position.GetSlot()+1 == nextSlot && (!found || position.IsAfter(highest)) {
			certified, highest, found = block, position, true
		}
	}
	return certified, found
}

// continuesSlot reports whether tip is a later segment of ancestor's slot that descends from it.
func (s *Store) continuesSlot(tip consensus.Snapshot, ancestor types.BlockHeader) bool {
	for isInTree := true; isInTree && tip.Block.Header.Position.GetSlot() == ancestor.Position.GetSlot(); {
		if tip.Block.Header.ParentRoot == ancestor.Root() {
			return true
		}
		tip, isInTree = s.FindBlock(tip.Block.Header.ParentRoot)
	}
	return false
}

// ChooseProposal returns the build parent with its highest includable certificate (FC-BUILD-2). ok is false if there is no proposal.
func (s *Store) ChooseProposal(slot uint64) (proposal Proposal, ok bool) {
	proposal.Parent = s.GetBuildParent(slot)
	if proposal.Parent.Block.Header.Position.GetSlot() >= slot || transition.CheckVersion(&proposal.Parent.State.Core, slot) != nil {
		return Proposal{}, false
	}
	var candidates []types.Certificate
	for _, cached := range s.cached {
		candidates = append(candidates, cached.Certificate)
	}
	if s.highest != nil {
		candidates = append(candidates, s.highest.Certificate)
	}
	var highest types.Position
	for _, candidate := range candidates {
		// Each passed STF-CERT-4 to STF-CERT-6 under the sets that STF-CERT-3 compares.
		if candidate.Data.Position.IsAfter(highest) && transition.CheckCertificateContext(proposal.Parent, slot, candidate.Data) == nil {
			highest, proposal.Certificates = candidate.Data.Position, []types.Certificate{*ssz.Clone(&candidate)}
		}
	}
	return proposal, true
}
