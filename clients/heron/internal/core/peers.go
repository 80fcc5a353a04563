package core

import (
	"bytes"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// StatusPacer decides which peers get a status (NET-STATUS-1, SEGMENT-STATUS-2). Its zero value has sent none.
type StatusPacer struct {
	// The latest status to all peers.
	hasBroadcast      bool
	broadcastAt       time.Duration
	broadcastSlot     int64
	broadcastHeadSlot uint64
	sentState         syncer.State
	wasBacked         bool

	// sentHead is in the latest status to any peer. soleReceiver, if set, is the only peer that has had it.
	sentHead      types.Root
	soleReceiver  *types.EdKey
	rotationCount int
	// completedSlot is the latest slot whose status at two thirds is done.
	completedSlot int64
}

// TakeDue returns those of listPeers that get a status now, and counts it as sent. It also returns the time until another may be due, or 0.
func (p *StatusPacer) TakeDue(c *Core, listPeers func() []types.EdKey) (peers []types.EdKey, wait time.Duration) {
	nowMs, now := c.Chain.Clock.NowMs(), c.Chain.Clock.Monotonic()
	slot, head, state := c.Config.SlotAt(nowMs), c.Chain.GetView().Head, c.Sync.RefreshState()
	isLate, isBacked := c.Config.GetSlotOffset(nowMs) >= timing.IdleStatus.Get(c.Config), c.Signers.IsBacked()
	isNewHead := head.Root != p.sentHead
	isForOnePeer := p.hasBroadcast && (head.Header.GetSlot() == p.broadcastHeadSlot && c.Chain.GetSegmentLimit() > 1 || c.Chain.IsStreaming())
	switch {
	case isNewHead && !isForOnePeer || state != p.sentState || isBacked && !p.wasBacked || isLate && slot != p.broadcastSlot:
		wait = p.broadcastAt + timing.StatusInterval.Get(c.Config) - now
		if p.hasBroadcast && wait > 0 {
			return nil, wait
		}
		p.hasBroadcast, p.broadcastAt, p.broadcastSlot, p.broadcastHeadSlot = true, now, slot, head.Header.GetSlot()
		p.sentState, p.wasBacked, p.soleReceiver = state, isBacked, nil
		peers = listPeers()
	case isLate && slot != p.completedSlot && (isNewHead || p.soleReceiver != nil):
		peers = slices.DeleteFunc(listPeers(), func(key types.EdKey) bool { return !isNewHead && key == *p.soleReceiver })
		p.soleReceiver = nil
	case isNewHead:
		peers = p.chooseOne(listPeers())
	}
	p.sentHead = head.Root
	if isLate {
		p.completedSlot = slot
	}
	return peers, 0
}

func (p *StatusPacer) chooseOne(peers []types.EdKey) []types.EdKey {
	if len(peers) == 0 {
		return nil
	}
	slices.SortFunc(peers, func(a, b types.EdKey) int { return bytes.Compare(a[:], b[:]) })
	p.rotationCount++
	p.soleReceiver = new(peers[p.rotationCount%len(peers)])
	return []types.EdKey{*p.soleReceiver}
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
	if unincluded := c.Chain.GetView().GetUnincludedCertificate(); unincluded != nil &&
		types.IsOlder(unincluded.Data.Position.GetSlot(), c.Chain.GetClockSlot(), 1) {
		return unincluded.Certificate
	}
	return nil
}
