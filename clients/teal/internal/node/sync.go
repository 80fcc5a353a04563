package node

import (
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (c *ChainService) isReady() bool { return c.state == syncer.StateReady }

// hasPausedWhileSyncing reports a pause or clock step in the current period of syncing. The next
// snapshot then starts a new period, because earlier statuses no longer describe the peers' heads.
func (c *ChainService) hasPausedWhileSyncing() bool {
	return c.state == syncer.StateSyncing && syncer.IsClockStep(c.node.lastTickSlot.Load(), c.node.GetClockSlot())
}

func (c *ChainService) tickReadiness() {
	n, clockSlot := c.node, c.node.GetClockSlot()
	n.EvaluateSnapshot()
	c.followExpiry()
	// After a pause the old value keeps EvaluateSnapshot from being ready until the syncing state is published.
	if c.isReady() {
		n.lastTickSlot.Store(clockSlot)
		c.markSynced(clockSlot)
	}
}

// AddPeerCertificate implements syncer.Node.
func (c *ChainService) AddPeerCertificate(certificate *types.Certificate) error {
	voters := c.GetView().FindVoters(&certificate.Data)
	if voters == nil {
		return nil
	}
	if err := c.node.verifier.VerifyCertificate(voters, certificate); err != nil {
		return err
	}
	c.addCertificate(certificate)
	return nil
}

// ArePeersConfigured implements syncer.Node. A node whose own signers are a quorum needs no former peer.
func (c *ChainService) ArePeersConfigured() bool {
	n := c.node
	return n.Host.HasBootNodes() || n.book.CountEntries() > 0 && !n.signers.isQuorum(c.GetView().HeadSchedule.Committee)
}

// IsBacked implements syncer.Node.
func (c *ChainService) IsBacked() bool { return c.node.signers.isBacked() }

// GetTimeMs implements syncer.Node.
func (c *ChainService) GetTimeMs() int64 { return c.node.GetTimeMs() }

// ExitOnError implements syncer.Node.
func (c *ChainService) ExitOnError(err error) { c.node.ExitOnError(err) }

// GetView implements syncer.Node.
func (c *ChainService) GetView() *chain.View { return c.node.snapshot.Load().View }

// GetSyncState implements syncer.Node.
func (c *ChainService) GetSyncState() (syncer.State, time.Time) {
	snapshot := c.node.snapshot.Load()
	return snapshot.State, snapshot.StateSince
}

// GetSyncDelay implements syncer.Node.
func (c *ChainService) GetSyncDelay(root types.Root) time.Duration {
	if c.node.imports.isPending(root) {
		return c.node.Network.GetDuration(1)
	}
	return c.node.Host.GetSyncDelay(root)
}

// GetPendingPin implements syncer.Node.
func (c *ChainService) GetPendingPin() (types.Root, bool) {
	if pin := c.node.pin; pin != nil && c.GetView().FinalizedEpoch < pin.Epoch {
		return pin.Root, true
	}
	return types.Root{}, false
}

// GetUnestablishedPinSlot implements syncer.Node.
func (c *ChainService) GetUnestablishedPinSlot() (uint64, bool) {
	if n := c.node; !n.snapshot.Load().IsPinned {
		return n.pin.Epoch * n.Network.SlotsPerEpoch, true
	}
	return 0, false
}

// ImportFetched implements syncer.Node.
func (c *ChainService) ImportFetched(block *types.SignedBlock) error {
	c.node.Metrics.receivedBlockBytes.Add(float64(ssz.Measure(block)))
	return c.node.imports.importNow(block)
}

// FinishPass implements syncer.Node.
func (c *ChainService) FinishPass(pass syncer.Pass) (decision readiness.Decision) {
	c.withLockAndPublish(func() { decision = c.judgePass(pass) })
	return decision
}

func (c *ChainService) judgePass(pass syncer.Pass) readiness.Decision {
	n, snapshot := c.node, c.node.snapshot.Load()
	if c.state != syncer.StateSyncing {
		return readiness.Decision{IsReady: c.isReady()}
	}
	c.checkPin()
	view := &n.describeNode(snapshot, pass.Statuses).View
	clockSlot := n.Network.GetSlotAt(view.NowMs)
	// An interrupted pass ends nothing (SYNC-ROUND-4). If no tick has started the new period, publishChanges does.
	view.IsInterrupted = syncer.IsClockStep(n.lastTickSlot.Load(), clockSlot) || !pass.SyncingSince.Equal(snapshot.StateSince)
	view.IsSettled, view.IsFetching, view.IsAssumedSynced = pass.IsSettled, pass.IsFetching, c.assumesSynced
	view.IsBacked, view.IsPinEstablished, view.HasMarker = n.signers.isBacked(), c.isPinned, n.countsAsSynced()
	view.MissingCertificate, view.FetchingMs = n.monitor.GetMissingCertificatePosition(), uint64(pass.FetchingTime.Milliseconds())
	decision := readiness.Decide(view)
	n.Logger.Debug("sync pass ended", "is_ready", decision.IsReady, "reason", decision.Reason)
	// Peers without stake may fill an isolated node's target, so that NET-PEERS-2 dials no other.
	if decision.Reason.IsOfStake() || decision.Reason == readiness.ReasonIsolated {
		n.Host.RequestDials(c.buildBackingDemand(view))
	}
	if !decision.IsReady {
		return decision
	}
	c.state, c.assumesSynced = syncer.StateReady, false
	n.lastTickSlot.Store(clockSlot)
	n.expiry.Store(nil)
	c.markSynced(clockSlot)
	c.followExpiry() // After a pause during the write, the ready state must not be published.
	return decision
}

// clockReading is one instant on the monotonic clock and on the system clock.
type clockReading struct {
	monotonic time.Time
	unixMs    int64
}

// countsAsSynced reports whether the store has the synced marker, or a start before genesis stands in for it (SYNC-MARKER-1).
func (n *Node) countsAsSynced() bool {
	const maxClockGainSlots = 4
	start := n.earlyStart.Load()
	if start != nil && n.GetTimeMs()-start.unixMs > (time.Since(start.monotonic)+n.Network.GetDuration(maxClockGainSlots)).Milliseconds() {
		n.earlyStart.Store(nil)
	}
	return n.hasSyncedMarker.Load() || n.earlyStart.Load() != nil
}

// markSynced writes the synced marker for a node that was ready in clockSlot, unless that is before genesis.
func (c *ChainService) markSynced(clockSlot int64) {
	if clockSlot >= 0 && !c.node.hasSyncedMarker.Load() {
		c.node.ExitOnError(c.writeSyncedMarker())
	}
}

func (c *ChainService) writeSyncedMarker() error {
	if err := c.node.store.PutSetting(settingSynced, new(true)); err != nil {
		return err
	}
	err := c.node.store.Sync()
	c.node.hasSyncedMarker.Store(err == nil)
	return err
}

// backfillDelaySlots lets a new node open its links, and others that joined with it catch up, before it backfills.
const backfillDelaySlots = 2

// GetBackfillFloor implements syncer.Node.
func (c *ChainService) GetBackfillFloor() (uint64, bool) {
	n := c.node
	if pinSlot, isUnestablished := c.GetUnestablishedPinSlot(); isUnestablished {
		return pinSlot, true
	}
	snapshot := n.snapshot.Load()
	return n.GetRetentionSlot(snapshot), snapshot.IsReady() && time.Since(snapshot.StateSince) >= n.Network.GetDuration(backfillDelaySlots)
}

// checkPin establishes the pin, or ends the process if the finalized chain contradicts it (SYNC-PIN-1).
func (c *ChainService) checkPin() {
	n := c.node
	if c.isPinned {
		return
	}
	header, err := n.snapshot.Load().GetCheckpoint(n.pin.Epoch)
	if errors.Is(err, chain.ErrNotFound) || errors.Is(err, history.ErrUnavailable) {
		return
	}
	n.ExitOnError(err)
	if header.ComputeRoot() != n.pin.Root {
		n.Exit(fmt.Errorf("the finalized checkpoint of epoch=%d is block_root=%#x, expected %#x from --wss-checkpoint (SYNC-PIN-1)",
			n.pin.Epoch, header.ComputeRoot(), n.pin.Root))
	}
	c.isPinned = true
	n.ExitOnError(n.store.PutSetting(settingPin, n.pin))
}
