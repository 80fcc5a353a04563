package node

import (
	"strconv"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// omissionIntervals is the number of segment intervals after which a queued transfer counts as omitted.
const omissionIntervals = 4

// omissionCounter counts the slots whose proposer sends segments without this node's queued transfers (SEGMENT-OMIT-1).
// The ChainService's lock guards it.
type omissionCounter struct {
	node *Node
	// viewStart is the latest imported segment with the number 1.
	viewStart     types.Position
	viewStartedAt time.Time
	countedSlot   uint64
}

func (o *omissionCounter) noteImport(entry *chain.Entry) {
	if position := entry.Header.Position; position.GetNumber() == 1 {
		o.viewStart, o.viewStartedAt = position, time.Now()
	}
}

// checkHead must follow the pool's update for the head of snapshot.
func (o *omissionCounter) checkHead(snapshot *Snapshot) {
	n, head := o.node, snapshot.GetHead()
	position, slot, timeout := head.Header.Position, head.Header.GetSlot(), omissionIntervals*n.getSegmentInterval()
	continuesView := position.GetNumber() > 1 && slot == o.viewStart.GetSlot() && position.GetView() == o.viewStart.GetView()
	if !continuesView || head.IsBulk() || int64(slot) != n.GetClockSlot() || slot == o.countedSlot || time.Since(o.viewStartedAt) < timeout {
		return
	}
	if !snapshot.IsReady() || !n.segments.isStreaming() {
		return
	}
	sender, found := n.Chain.pool.FindWaitingSender(timeout)
	if !found {
		return
	}
	o.countedSlot = slot
	member := snapshot.HeadCore.Groups[head.Header.Proposer].Member
	name := snapshot.getMemberName(member)
	n.Metrics.omittingSlots.WithLabelValues(strconv.FormatUint(member, 10), name).Inc()
	n.Logger.Warn("a proposer omits queued transfers (SEGMENT-OMIT-1)", "slot", slot, "member", member, "name", name, "sender", sender)
}
