package core

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// StatusPacer decides when all peers get a status (NET-STATUS-1). Its zero value has sent none.
type StatusPacer struct {
	hasSent   bool
	sentAt    time.Duration
	sentSlot  int64
	sentHead  types.Root
	sentState syncer.State
	wasBacked bool
}

// TakeDue reports whether a status is due, and counts it as sent. If one is only delayed, it returns the wait.
func (p *StatusPacer) TakeDue(c *Core) (isDue bool, wait time.Duration) {
	nowMs, now := c.Chain.Clock.NowMs(), c.Chain.Clock.Monotonic()
	slot, head, state := c.Config.SlotAt(nowMs), c.Chain.GetView().Head.Root, c.Sync.RefreshState()
	isEarly := c.Config.GetSlotOffset(nowMs) < timing.IdleStatus.Get(c.Config)
	isBacked := c.Signers.IsBacked()
	if head == p.sentHead && state == p.sentState && (p.wasBacked || !isBacked) && (slot == p.sentSlot || isEarly) {
		return false, 0
	}
	wait = p.sentAt + timing.StatusInterval.Get(c.Config) - now
	if p.hasSent && wait > 0 {
		return false, wait
	}
	*p = StatusPacer{true, now, slot, head, state, isBacked}
	return true, 0
}

// BuildStatus returns the status for peers (NET-STATUS-1).
func (c *Core) BuildStatus() *wire.Status {
	view := c.Chain.GetView()
	status := &wire.Status{
		ClockMs: uint64(max(c.Chain.Clock.NowMs(), 0)), Head: view.Head.Header,
		FinalizedHorizon: view.Horizon, EarliestSlot: view.GetEarliestSlot(), IsReady: c.IsReady(),
	}
	if view.IsPinPending {
		status.FinalizedHorizon = types.Position{}
	}
	return status
}

// NeedsSyncedFrame reports whether a Synced frame precedes status (NET-STATUS-4).
func (c *Core) NeedsSyncedFrame(status *wire.Status) bool {
	return !status.IsReady && c.Sync.HasSyncedMarker()
}

// FindStatusCertificate returns the certificate that follows each status, or nil. Signers may be
// locked on it, and the next block has not included it (NET-STATUS-3).
func (c *Core) FindStatusCertificate() *types.Certificate {
	if loose := c.Chain.GetView().GetLooseCertificate(); loose != nil && types.IsOlder(loose.Data.Position.GetSlot(), c.Chain.GetClockSlot(), 1) {
		return loose.Certificate
	}
	return nil
}
