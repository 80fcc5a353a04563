package gossip

import (
	"cmp"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// MaxPreviews is the number of previews that one slot may have.
const MaxPreviews = 16

// slotPreviews describes the accepted previews of one slot.
type slotPreviews struct {
	isAccepted [MaxPreviews]bool
	partCount  int
}

func (v *Validator) validatePreview(signed *wire.SignedPreview, nowMs int64) error {
	preview, clockSlot := &signed.Preview, v.verifier.GetSlotAt(nowMs)
	accepted := cmp.Or(v.previews[preview.Slot], &slotPreviews{})
	partCount := accepted.partCount + len(preview.PartRoots)
	isCurrent := preview.Slot < types.MaxSlot && (int64(preview.Slot) == clockSlot || int64(preview.Slot) == clockSlot+1)
	switch message := v.verifier.PreviewDomain.ComputeSigningRoot(preview); {
	case preview.Sequence >= MaxPreviews || len(preview.PartRoots) == 0:
		return types.Reject("GOSSIP-PREVIEW-1", types.CodeMalformed, "sequence=%d with %d part roots, expected below %d with at least one",
			preview.Sequence, len(preview.PartRoots), MaxPreviews)
	case !isCurrent || preview.Slot <= v.chain.GetHead().Header.GetSlot():
		return Ignore("GOSSIP-PREVIEW-2", types.CodeWrongRouteSlot, "slot=%d, expected clock_slot=%d or the next, and above the head's", preview.Slot, clockSlot)
	case !v.GetProposerRoute(preview.Slot).HasNode(signed.PublicKey):
		return Ignore("GOSSIP-PREVIEW-3", types.CodeWrongProposer, "public_key=%#x is not in the route of slot=%d", signed.PublicKey, preview.Slot)
	case accepted.isAccepted[preview.Sequence] || partCount*types.PartTransfers > v.chain.GetBlockLimit():
		return Ignore("GOSSIP-PREVIEW-4", types.CodeDuplicate, "sequence=%d was accepted, or %d parts exceed the block limit", preview.Sequence, partCount)
	case !edverify.Verify(&signed.PublicKey, message[:], &signed.Signature):
		return types.Reject("GOSSIP-PREVIEW-5", types.CodeBadPreview, "the signature does not verify under public_key=%#x", signed.PublicKey)
	}
	accepted.isAccepted[preview.Sequence], accepted.partCount = true, partCount
	v.previews[preview.Slot] = accepted
	return nil
}
