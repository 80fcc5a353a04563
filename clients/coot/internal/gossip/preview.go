package gossip

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// MaxPreviewsPerSlot bounds a preview's sequence number.
const MaxPreviewsPerSlot = 16

type acceptedPreview struct {
	slot, sequence uint64
	partCount      int
}

type previewPool = lockedList[acceptedPreview]

func (v *Validator) validatePreview(signed *types.SignedPreview) Result {
	preview, schedule := &signed.Preview, v.chain.GetHeadSchedule()
	if preview.Sequence >= MaxPreviewsPerSlot || len(preview.PartRoots) == 0 {
		return rejectMessage(types.Reject("GOSSIP-PREVIEW-1", types.CodeMalformed, "sequence=%d with %d part roots, expected below %d with at least one",
			preview.Sequence, len(preview.PartRoots), MaxPreviewsPerSlot))
	}
	clockSlot := v.chain.Network.GetSlotAt(v.clock.Now())
	if slot := int64(min(preview.Slot, types.MaxSlot)); slot != clockSlot && slot != clockSlot+1 || preview.Slot <= schedule.Position.GetSlot() {
		return ignoreMessage(types.Reject("GOSSIP-PREVIEW-2", types.CodeWrongRouteSlot, "slot=%d, expected clock_slot=%d or the next, and above the head's %d",
			preview.Slot, clockSlot, schedule.Position))
	}
	if !slices.ContainsFunc(v.ListProposerNodes(preview.Slot), func(node types.RouteNode) bool { return node.PublicKey == signed.PublicKey }) {
		return ignoreMessage(types.Reject("GOSSIP-PREVIEW-3", types.CodeWrongProposer,
			"public_key=%s is not in the route of slot=%d", signed.PublicKey, preview.Slot))
	}
	checkNew := func(earlier []acceptedPreview) error {
		partCount, isRepeated := len(preview.PartRoots), false
		for _, accepted := range earlier {
			if accepted.slot == preview.Slot {
				partCount += accepted.partCount
				isRepeated = isRepeated || accepted.sequence == preview.Sequence
			}
		}
		if isRepeated || partCount*types.PartTransfers > schedule.BlockLimit {
			return types.Reject("GOSSIP-PREVIEW-4", types.CodeDuplicate, "sequence=%d was accepted, or %d parts exceed block_limit=%d",
				preview.Sequence, partCount, schedule.BlockLimit)
		}
		return nil
	}
	if err := checkNew(v.previews.listItems()); err != nil {
		return ignoreMessage(err)
	}
	signingRoot := v.chain.Network.Domains.Preview.GetSigningRoot(types.ComputeRoot(preview))
	if !edbatch.Verify(signed.PublicKey, signingRoot[:], signed.Signature) {
		return rejectMessage(types.Reject("GOSSIP-PREVIEW-5", types.CodeBadPreview, "the signature does not verify under public_key=%s", signed.PublicKey))
	}
	if err := v.previews.appendIf(acceptedPreview{preview.Slot, preview.Sequence, len(preview.PartRoots)}, checkNew); err != nil {
		return ignoreMessage(err)
	}
	v.host.HandlePreview(preview)
	return Result{Verdict: Accept}
}

// HasPreview reports whether a preview of a slot has been accepted.
func (v *Validator) HasPreview(slot uint64) bool {
	return slices.ContainsFunc(v.previews.listItems(), func(accepted acceptedPreview) bool { return accepted.slot == slot })
}
