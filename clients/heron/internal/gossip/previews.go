package gossip

import (
	"maps"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// MaxPreviewsPerSlot is the limit of Preview.Sequence.
const MaxPreviewsPerSlot = 16

type acceptedPreviews struct {
	hasSequence [MaxPreviewsPerSlot]bool
	partCount   int
}

// PreviewFilter limits each slot's previews to one block's worth, from its proposer's nodes.
type PreviewFilter struct {
	chain    *chain.Chain
	routes   *RouteTable
	mutex    sync.Mutex
	accepted map[uint64]acceptedPreviews
}

// addPreview validates a preview for the current or the next slot and records it (GOSSIP-PREVIEW-1 to GOSSIP-PREVIEW-5).
func (f *PreviewFilter) addPreview(signed *wire.SignedPreview) error {
	preview, clockSlot := &signed.Preview, f.chain.GetClockSlot()
	if preview.Sequence >= MaxPreviewsPerSlot || len(preview.PartRoots) == 0 {
		return rule.Reject(rule.NewError("GOSSIP-PREVIEW-1", rule.CodeMalformed, "sequence=%d with %d part roots, expected below %d with at least one",
			preview.Sequence, len(preview.PartRoots), MaxPreviewsPerSlot))
	}
	isCurrent := preview.Slot < types.MaxSlot && (int64(preview.Slot) == clockSlot || int64(preview.Slot) == clockSlot+1)
	if headSlot := f.chain.GetView().Head.Header.GetSlot(); !isCurrent || preview.Slot <= headSlot {
		return rule.NewError("GOSSIP-PREVIEW-2", rule.CodeWrongRouteSlot, "slot=%d, expected clock_slot=%d or the next, above the head's %d",
			preview.Slot, clockSlot, headSlot)
	}
	if route := f.routes.FindProposerRoute(preview.Slot); route == nil || !route.HasNode(signed.PublicKey) {
		return rule.NewError("GOSSIP-PREVIEW-3", rule.CodeWrongProposer, "public_key=%#x is not in the route of slot=%d", signed.PublicKey, preview.Slot)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.accepted, func(slot uint64, _ acceptedPreviews) bool { return int64(slot) < clockSlot })
	accepted := f.accepted[preview.Slot]
	accepted.partCount += len(preview.PartRoots)
	if accepted.hasSequence[preview.Sequence] || accepted.partCount*types.PartTransfers > f.chain.GetBlockLimit() {
		return rule.NewError("GOSSIP-PREVIEW-4", rule.CodeDuplicate, "slot=%d already has sequence=%d, or %d parts exceed the block limit",
			preview.Slot, preview.Sequence, accepted.partCount)
	}
	if message := f.chain.Rules.Domains.Preview.ComputeMessage(ssz.Root(preview)); !edbatch.Verify(&signed.PublicKey, message[:], &signed.Signature) {
		return rule.Reject(rule.NewError("GOSSIP-PREVIEW-5", rule.CodeBadPreview, "the signature does not verify for public_key=%#x", signed.PublicKey))
	}
	accepted.hasSequence[preview.Sequence] = true
	f.accepted[preview.Slot] = accepted
	return nil
}

// HasAccepted reports whether slot has an accepted preview.
func (f *PreviewFilter) HasAccepted(slot uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.accepted[slot].partCount > 0
}
