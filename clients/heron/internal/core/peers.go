package core

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/votes"
)

// maxStatusesPerSlot paces the statuses that follow head changes (NET-STATUS-1).
const maxStatusesPerSlot = 16

// StatusPacer decides when all peers get a status (NET-STATUS-1). Its zero value has sent none.
type StatusPacer struct {
	hasSent   bool
	sentAt    time.Duration
	sentSlot  int64
	sentHead  types.Root
	sentState syncer.State
}

// TakeDue reports whether a status is due, and counts it as sent. If one is only delayed, it returns the wait.
func (p *StatusPacer) TakeDue(c *Core) (isDue bool, wait time.Duration) {
	nowMs, now := c.Chain.Clock.NowMs(), c.Chain.Clock.Monotonic()
	slot, head, state := c.Config.SlotAt(nowMs), c.Chain.GetView().Head.Root, c.Sync.GetState()
	isEarly := 3*(nowMs-c.Config.SlotStartMs(slot)) < 2*int64(c.Config.SlotDurationMs)
	if head == p.sentHead && state == p.sentState && (slot == p.sentSlot || isEarly) {
		return false, 0
	}
	wait = p.sentAt + c.Config.Slots(1)/maxStatusesPerSlot - now
	if p.hasSent && wait > 0 {
		return false, wait
	}
	*p = StatusPacer{true, now, slot, head, state}
	return true, 0
}

// ListTopics implements GOSSIP-3 for a node of member. A diverged node keeps its current topics.
func (c *Core) ListTopics(member uint64, current []string) (names []string) {
	switch c.Sync.GetState() {
	case syncer.Diverged:
		return current
	case syncer.Ready:
		names = gossip.ListGlobalTopics()
		for _, subnet := range append(c.Signers.ListSubnets(), votes.GetSubnet(c.Config, member)) {
			names = append(names, gossip.GetVoteTopic(subnet))
		}
	}
	return names
}
