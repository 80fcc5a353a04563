package node

import (
	"fmt"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// omissionIntervals is the number of segment intervals for which a proposer may leave out an includable transfer (SEGMENT-OMIT-1).
const omissionIntervals = 4

// omissionState is safe for concurrent use.
type omissionState struct {
	mutex sync.Mutex
	// viewStart is the latest imported first segment of a view, and viewStartedAt the monotonic time of that import.
	viewStart     types.Position
	viewStartedAt time.Duration
	countedSlot   uint64
}

// noteSegment is called with each import. It starts the search for an omitted transfer, which takes the pool's lock, as a job.
func (n *core) noteSegment(update *chain.Update) {
	header, now := &update.Imported.Header, n.clock.Elapsed()
	n.omissions.mutex.Lock()
	if header.Position.GetNumber() == 1 {
		n.omissions.viewStart, n.omissions.viewStartedAt = header.Position, now
	}
	cutoff := now - omissionIntervals*n.chain.GetSegmentInterval()
	isDue := header.Position.IsInSameView(n.omissions.viewStart) && n.omissions.viewStartedAt <= cutoff && n.omissions.countedSlot != header.GetSlot()
	n.omissions.mutex.Unlock()
	if view := update.New; isDue && view.Head.Root == update.Imported.Root && int64(header.GetSlot()) == n.getClockSlot() {
		n.StartJob(func() { n.countOmission(view, cutoff) })
	}
}

// countOmission counts the head's slot if a queued transfer has been includable since cutoff, a monotonic time.
func (n *core) countOmission(view *chain.View, cutoff time.Duration) {
	if !n.pool.IsStreaming() || n.pool.IsBulk(view.Head.Root) {
		return
	}
	sender, isFound := n.pool.FindSenderWaitingSince(cutoff)
	n.omissions.mutex.Lock()
	defer n.omissions.mutex.Unlock()
	if slot := view.Head.Header.GetSlot(); isFound && slot > n.omissions.countedSlot {
		n.omissions.countedSlot = slot
		member := view.HeadState.Groups[view.Head.Header.Proposer].Member
		name := getMemberName(view.HeadState, member)
		n.metrics.OmittingSlots.WithLabelValues(fmt.Sprint(member), name).Inc()
		n.logger.Warn("a proposer is omitting transfers", "slot", slot, "member", member, "name", name, "sender", sender)
	}
}
