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
	for _, cached := range s.cached {
		if block, found := s.FindBlock(cached.Data.BlockRoot); found && cached.Data.Position.Unreviewed()+1 == slot {
			return block
		}
	}
	head := s.GetHead()
	if s.highest == nil {
		return head
	}
	isLoose := s.highest.Data.Position.Unreviewed() > head.Block.Header.JustifiedPosition.Unreviewed()
	isStranded := isLoose && transition.CheckCertificateContext(head, slot, s.highest.Data) != nil
	if isStranded && slot >= s.highest.dueSlot {
		block, _ := s.FindBlock(s.highest.Data.BlockRoot)
		return block
	}
	return head
}

// ChooseProposal returns the build parent with its highest includable certificate (FC-BUILD-2). ok is false if there is no proposal.
func (s *Store) ChooseProposal(slot uint64) (proposal Proposal, ok bool) {
	proposal.Parent = s.GetBuildParent(slot)
	if proposal.Parent.Block.Header.Position.Unreviewed() >= slot || transition.CheckVersion(&proposal.Parent.State.Core, slot) != nil {
		return Proposal{}, false
	}
	var candidates []types.Certificate
	for _, cached := range s.cached {
		candidates = append(candidates, cached.Certificate)
	}
	if s.highest != nil {
		candidates = append(candidates, s.highest.Certificate)
	}
	var highestSlot uint64
	for _, candidate := range candidates {
		// Each passed STF-CERT-4 to STF-CERT-6 under the sets that STF-CERT-3 compares.
		if candidate.Data.Position.Unreviewed() > highestSlot && transition.CheckCertificateContext(proposal.Parent, slot, candidate.Data) == nil {
			highestSlot, proposal.Certificates = candidate.Data.Position.Unreviewed(), []types.Certificate{*ssz.Clone(&candidate)}
		}
	}
	return proposal, true
}
