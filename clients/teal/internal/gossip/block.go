package gossip

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// acceptedHeader is the header of a message that was accepted on TopicBlock or TopicManifest.
type acceptedHeader struct {
	topic  string
	signed types.SignedBlockHeader
}

// listAccepted returns the headers accepted on topic for the slot and the proposer of header.
func (v *Validator) listAccepted(topic string, header *types.BlockHeader) (headers []types.BlockHeader) {
	for _, accepted := range v.headers[groupSlot{header.Proposer, header.Slot}] {
		if accepted.topic == topic {
			headers = append(headers, accepted.signed.Header)
		}
	}
	return headers
}

// IsManifestAccepted reports whether a manifest with this header was accepted.
func (v *Validator) IsManifestAccepted(header *types.BlockHeader) bool {
	return slices.Contains(v.listAccepted(TopicManifest, header), *header)
}

// validateManifest implements GOSSIP-MANIFEST-1 and GOSSIP-MANIFEST-2.
func (v *Validator) validateManifest(manifest *types.BlockManifest, nowMs int64) error {
	if err := manifest.CheckForm(&v.verifier.Config); err != nil {
		return err
	}
	return v.validateBlock(TopicManifest, manifest.BuildBlock(nil, nil), nowMs)
}

func (v *Validator) validateBlock(topic string, block *types.SignedBlock, nowMs int64) error {
	header := &block.Header
	key := groupSlot{header.Proposer, header.Slot}
	accepted, parent := v.listAccepted(topic, header), v.chain.GetEntry(header.ParentRoot)
	switch {
	case v.verifier.IsFuture(header.Slot, nowMs):
		return Ignore("GOSSIP-BLOCK-1", types.CodeFutureSlot, "slot=%d is in the future", header.Slot)
	case header.Slot <= v.chain.GetFinalized().Header.Slot || v.verifier.IsOlderThan(header.Slot, maxAgeSlots, nowMs):
		return Ignore("GOSSIP-BLOCK-2", types.CodeOldSlot, "slot=%d is finalized or more than %d slots old", header.Slot, maxAgeSlots)
	case len(accepted) == 2 || slices.Contains(accepted, *header):
		return Ignore("GOSSIP-BLOCK-3", types.CodeDuplicate, "this block or two others of proposer=%d were accepted for slot=%d", header.Proposer, header.Slot)
	case parent == nil:
		v.chain.ExpireCertificates(nowMs)
		if err := v.chain.NoteFollower(block); err != nil {
			return err
		}
		return Ignore("GOSSIP-BLOCK-4", types.CodeUnknownParent, "parent_root=%#x is not in the tree", header.ParentRoot)
	}
	voters := v.chain.GetCommittee(parent.Header.SetsRoot)
	if voters == nil {
		return Ignore("GOSSIP-BLOCK-5", types.CodeUnknownSets, "sets_root=%#x is unknown", parent.Header.SetsRoot)
	}
	if err := state.CheckSigned(v.verifier, &parent.Header, voters, block); err != nil {
		return err
	}
	v.headers[key] = append(v.headers[key], acceptedHeader{topic, block.GetSignedHeader()})
	if first := v.headers[key][0].signed; first.Header != *header {
		v.discovered = append(v.discovered, Publication{TopicBlockEvidence, &types.BlockEvidence{First: first, Second: block.GetSignedHeader()}})
	}
	return nil
}

// checkEvidence implements GOSSIP-EVIDENCE-1 to GOSSIP-EVIDENCE-3 for a *BlockEvidence or a *VoteEvidence.
func (v *Validator) checkEvidence(evidence any) (conflict state.Conflict, err error) {
	switch typed := evidence.(type) {
	case *types.BlockEvidence:
		conflict = state.NewBlockConflict(v.verifier, typed)
	case *types.VoteEvidence:
		conflict = state.NewVoteConflict(v.verifier, typed)
	}
	err = conflict.CheckOffender(v.chain.GetHeadState().Core.Groups)
	if err != nil && types.GetCode(err) != types.CodeNotConflicting {
		err = ignored{err}
	} else if err == nil && v.evidence[conflict.Offender] != nil {
		err = Ignore("GOSSIP-EVIDENCE-3", types.CodeDuplicate, "evidence against group=%d is held", conflict.Offender)
	}
	return conflict, err
}

func (v *Validator) validateEvidence(evidence any) error {
	conflict, err := v.checkEvidence(evidence)
	if err != nil {
		return err
	}
	if err := conflict.CheckSignatures(v.chain.GetHeadState().Core.Groups); err != nil {
		return ignored{err}
	}
	v.evidence[conflict.Offender] = evidence
	return nil
}

// GetCandidates returns the held evidence and operations for a proposal (FC-BUILD-3).
func (v *Validator) GetCandidates() (candidates state.Candidates) {
	for _, offender := range slices.Sorted(maps.Keys(v.evidence)) {
		switch typed := v.evidence[offender].(type) {
		case *types.BlockEvidence:
			candidates.BlockEvidence = append(candidates.BlockEvidence, *typed)
		case *types.VoteEvidence:
			candidates.VoteEvidence = append(candidates.VoteEvidence, *typed)
		}
	}
	for _, held := range v.operations {
		candidates.Operations = append(candidates.Operations, *held.signed)
	}
	return candidates
}
