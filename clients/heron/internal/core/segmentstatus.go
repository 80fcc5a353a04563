package core

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// sentSegmentStatus is the latest SegmentStatus to one signer. Its zero value has sent none.
type sentSegmentStatus struct {
	wire.SegmentStatus
	sentAt time.Duration
}

// isDue reports whether status differs from the sent one, or has to be repeated (SEGMENT-STATUS-1).
func (sent *sentSegmentStatus) isDue(status *wire.SegmentStatus, isNewSlotOrState, isRefreshDue bool) bool {
	if status.SegmentLimit == 1 {
		return sent.SegmentLimit > 1
	}
	return isNewSlotOrState || status.SegmentLimit != sent.SegmentLimit || status.FinalizedPosition != sent.FinalizedPosition ||
		status.ImportingPosition != sent.ImportingPosition || !status.ImportingPosition.IsZero() && isRefreshDue
}

// buildSegmentStatus leaves out the round trip, whose changes cause no frame. If isTimed, the importing position
// can change without a signal.
func (c *Core) buildSegmentStatus(view *chain.View) (status wire.SegmentStatus, isTimed bool) {
	status.SegmentLimit = uint64(view.HeadState.GetSegmentLimit(c.Config))
	status.FinalizedPosition, _ = c.GetReportedFinality(view)
	if status.SegmentLimit == 1 {
		return status, false
	}
	head := view.Head.Header.Position
	importing, hasAssembly := c.Parts.FindActiveAssembly(head, c.Chain.GetStreamDuration(timing.AssemblyActive))
	importing = types.MaxPosition(importing, c.Chain.Queue.FindHighestLargeBlock())
	if clockSlot := c.Chain.GetCurrentSlot(); importing.IsAfter(head) {
		status.ImportingPosition = importing
	} else if view.HighestSlot < clockSlot && c.isPreviewAwaited(clockSlot) {
		status.ImportingPosition = view.HeadState.GetParameters().GetInitialPosition(clockSlot)
	}
	return status, hasAssembly || !status.ImportingPosition.IsZero()
}

// isPreviewAwaited reports whether slot has an accepted preview and is in its first third. A preview does not show
// that the proposer's signer works, so it must not delay the backups for longer.
func (c *Core) isPreviewAwaited(slot uint64) bool {
	expiryMs := c.Config.SlotStartMs(int64(slot)) + timing.PreviewExpiry.Get(c.Config).Milliseconds()
	return c.Chain.Clock.NowMs() < expiryMs && c.Gossip.Previews.HasAccepted(slot)
}
