package gossip

import (
	"cmp"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// MaxPushedTransfers is the size of the largest segment that is pushed (SEGMENT-PUSH-1).
const MaxPushedTransfers = 12_288

// acceptedHeader is the header of a message that was accepted on TopicBlock or TopicManifest.
type acceptedHeader struct {
	topic  string
	signed types.SignedBlockHeader
}

// listAccepted returns the headers accepted on topic for the slot and the proposer of header.
func (v *Validator) listAccepted(topic string, header *types.BlockHeader) (headers []types.BlockHeader) {
	for _, accepted := range v.headers[groupSlot{header.Proposer, header.GetSlot()}] {
		if accepted.topic == topic {
			headers = append(headers, accepted.signed.Header)
		}
	}
	return headers
}

// isSurplus reports whether topic has had header, or header is a second one for its position and its proposer has
// already had such a one in this slot. One pair suffices as evidence (GOSSIP-BLOCK-3).
func (v *Validator) isSurplus(topic string, header *types.BlockHeader) bool {
	accepted, isTaken := v.listAccepted(topic, header), map[types.Position]bool{}
	for index := range accepted {
		isTaken[accepted[index].Position] = true
	}
	return slices.Contains(accepted, *header) || isTaken[header.Position] && len(accepted) > len(isTaken)
}

// isStaleViewChange reports whether header changes the view on a parent that the head has passed (GOSSIP-BLOCK-7).
func (v *Validator) isStaleViewChange(header *types.BlockHeader) bool {
	head := &v.chain.GetHead().Header
	return header.Position.IsViewChange() && cmp.Or(header.JustifiedPosition.Compare(head.JustifiedPosition), cmp.Compare(header.Height, head.Height)) < 0
}

// IsManifestAccepted reports whether a manifest with this header was accepted.
func (v *Validator) IsManifestAccepted(header *types.BlockHeader) bool {
	return slices.Contains(v.listAccepted(TopicManifest, header), *header)
}

// IsGossiped reports whether the block with this header, or its manifest, was accepted from gossip or for it.
func (v *Validator) IsGossiped(header *types.BlockHeader) bool {
	return slices.Contains(v.listAccepted(TopicBlock, header), *header) || v.IsManifestAccepted(header)
}

// ValidatePushed validates a block as on TopicBlock, without counting it there (SEGMENT-PUSH-1).
func (v *Validator) ValidatePushed(block *types.SignedBlock, nowMs int64) error {
	const pushTopic = "push"
	return v.validateWholeBlock(pushTopic, MaxPushedTransfers, block, nowMs)
}

func (v *Validator) validateWholeBlock(topic string, maxCount int, block *types.SignedBlock, nowMs int64) error {
	if count := block.Body.Transfers.Len(); count > maxCount {
		return types.Reject("GOSSIP-BLOCK-6", types.CodeTooManyTransfers, "transfers=%d, expected at most %d on this topic", count, maxCount)
	}
	return v.validateBlock(topic, block, nowMs)
}

// validateManifest checks a block's manifest before any part is requested (GOSSIP-MANIFEST-1 and GOSSIP-MANIFEST-2).
func (v *Validator) validateManifest(manifest *types.BlockManifest, nowMs int64) error {
	if err := manifest.CheckForm(1); err != nil {
		return err
	}
	return v.validateBlock(TopicManifest, manifest.BuildBlock(nil, nil), nowMs)
}

func (v *Validator) validateBlock(topic string, block *types.SignedBlock, nowMs int64) error {
	header := &block.Header
	parent := v.chain.GetEntry(header.ParentRoot)
	switch {
	case v.verifier.IsFuture(header.GetSlot(), nowMs):
		return Ignore("GOSSIP-BLOCK-1", types.CodeFutureSlot, "slot=%d is in the future", header.GetSlot())
	case !header.Position.IsAfter(v.chain.GetFinalized().Header.Position) || v.verifier.IsOlderThan(header.GetSlot(), maxAgeSlots, nowMs):
		return Ignore("GOSSIP-BLOCK-2", types.CodeOldSlot, "position=%d is finalized or more than %d slots old", header.Position, maxAgeSlots)
	case v.isSurplus(topic, header):
		return Ignore("GOSSIP-BLOCK-3", types.CodeDuplicate, "this block or an equivocation of proposer=%d was accepted for slot=%d",
			header.Proposer, header.GetSlot())
	case v.isStaleViewChange(header):
		return Ignore("GOSSIP-BLOCK-7", types.CodeStaleViewChange, "the view change at position=%d ranks below the head", header.Position)
	case parent == nil:
		v.chain.ExpireCertificates(nowMs)
		if err := v.chain.NoteFailedDescendant(block); err != nil {
			return err
		}
		return Ignore("GOSSIP-BLOCK-4", types.CodeUnknownParent, "parent_root=%#x is not in the tree", header.ParentRoot)
	}
	schedule := v.chain.FindSchedule(parent)
	if schedule == nil {
		return Ignore("GOSSIP-BLOCK-5", types.CodeUnknownSets, "the schedule after position=%d is no longer in memory", parent.Header.Position)
	}
	if err := state.CheckSigned(v.verifier, &parent.Header, schedule, block); types.GetCode(err) == types.CodeUnsupportedVersion {
		return ignored{err}
	} else if err != nil {
		return err
	}
	if count, limit := len(block.Body.Results), schedule.GetTransferRoom(header.GetSlot()); topic == TopicManifest && count > limit {
		return types.Reject("GOSSIP-MANIFEST-3", types.CodeTooManyTransfers, "transfer_count=%d, expected at most %d", count, limit)
	}
	v.recordHeader(topic, block.GetSignedHeader())
	return nil
}

func (v *Validator) recordHeader(topic string, signed types.SignedBlockHeader) {
	key := groupSlot{signed.Header.Proposer, signed.Header.GetSlot()}
	v.headers[key] = append(v.headers[key], acceptedHeader{topic, signed})
	index := slices.IndexFunc(v.headers[key], func(other acceptedHeader) bool { return other.signed.Header.Position == signed.Header.Position })
	if first := v.headers[key][index].signed; first.Header != signed.Header {
		v.discovered = append(v.discovered, Publication{TopicBlockEvidence, &types.BlockEvidence{First: first, Second: signed}})
	}
}

// NoteSignedHeader compares a correctly signed header, however it arrived, with the others (SYNC-FETCH-6).
func (v *Validator) NoteSignedHeader(signed types.SignedBlockHeader) {
	const noTopic = ""
	if !v.isSurplus(noTopic, &signed.Header) {
		v.recordHeader(noTopic, signed)
	}
}

// checkEvidence runs the gossip checks that precede signature verification for a *BlockEvidence or a *VoteEvidence (GOSSIP-EVIDENCE-1 to GOSSIP-EVIDENCE-3).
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
func (v *Validator) GetCandidates(slot uint64) (candidates state.Candidates) {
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
	memberCount := uint64(len(v.chain.GetHeadState().Core.Members))
	getPrecedence := func(operation *types.Operation) uint64 {
		if operation.IsConsortium() {
			return 0
		}
		return 1 + (operation.Member+memberCount-slot%memberCount)%memberCount
	}
	slices.SortStableFunc(candidates.Operations, func(a, b types.SignedOperation) int {
		return cmp.Compare(getPrecedence(&a.Operation), getPrecedence(&b.Operation))
	})
	return candidates
}
