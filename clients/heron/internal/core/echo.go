package core

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// HeadEcho gossips an uncertified head, whose builder may have failed during its push (POLL-ECHO-1).
// It belongs to the goroutine that calls GossipIfDue.
type HeadEcho struct {
	core *Core
	// root is the head, whose timeout ends at dueAt. isDone is set once it was gossiped.
	root   types.Root
	dueAt  time.Duration
	isDone bool
}

// GossipIfDue follows Signals.Head, Signals.Polls and Signals.State, and returns the time until it is due, or 0.
func (e *HeadEcho) GossipIfDue() time.Duration {
	c := e.core
	head, now := c.Chain.GetView().Head, c.Chain.Clock.Monotonic()
	if head.Root != e.root {
		e.root, e.dueAt, e.isDone = head.Root, now+c.Pusher.getCertificateTimeout(), false
	}
	slot := head.Header.GetSlot()
	if e.isDone || c.Chain.GetSegmentLimit() == 1 || !head.Header.Position.IsSegment() || types.IsOlder(slot, c.Chain.GetClockSlot(), 1) ||
		c.Chain.Proposals.FindCertificate(head.Root) != nil || c.Gossip.Blocks.IsGossiped(slot, head.Root) {
		return 0
	}
	if now < e.dueAt && !c.Polls.hasAttemptOn(head.Header.ParentRoot) {
		return e.dueAt - now
	}
	if !c.IsReady() {
		return 0
	}
	e.isDone = true
	block, err := c.Chain.Store.ReadBlock(head)
	if err == nil {
		err = c.gossipBlock(block)
	}
	if err != nil {
		c.Chain.Logger.Debug("an uncertified head was not gossiped", "position", head.Header.Position, "error", err)
	}
	return 0
}
