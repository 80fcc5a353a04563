package node

import (
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (l *Ledger) isReady() bool { return l.machine.State == syncer.StateReady }

// hasPausedWhileSyncing reports a pause or clock step in the current period of syncing. The next
// snapshot then starts a new period, because earlier statuses no longer describe the peers' heads.
func (l *Ledger) hasPausedWhileSyncing() bool {
	return l.machine.State == syncer.StateSyncing && syncer.IsClockStep(l.node.lastTickSlot.Load(), l.node.GetClockSlot())
}

func (l *Ledger) tickMachine() {
	n, clockSlot := l.node, l.node.GetClockSlot()
	n.GetSnapshot()
	l.followExpiry()
	// After a pause the old value keeps GetSnapshot from being ready until the syncing state is published.
	if l.isReady() {
		n.lastTickSlot.Store(clockSlot)
		l.markSynced(clockSlot)
	}
}

// AddPeerCertificate implements syncer.Node.
func (l *Ledger) AddPeerCertificate(certificate *types.Certificate) error {
	voters := l.GetView().FindVoters(&certificate.Data)
	if voters == nil {
		return nil
	}
	if err := l.node.verifier.VerifyCertificate(voters, certificate); err != nil {
		return err
	}
	l.addCertificate(certificate)
	return nil
}

// ArePeersConfigured implements syncer.Node. A node whose own signers are a quorum needs no former peer.
func (l *Ledger) ArePeersConfigured() bool {
	n := l.node
	return n.Host.HasBootNodes() || n.book.CountEntries() > 0 && !n.signers.isQuorum(l.GetView().HeadSchedule.Committee)
}

// GetTimeMs implements syncer.Node.
func (l *Ledger) GetTimeMs() int64 { return l.node.GetTimeMs() }

// ExitOnError implements syncer.Node.
func (l *Ledger) ExitOnError(err error) { l.node.ExitOnError(err) }

// GetView implements syncer.Node.
func (l *Ledger) GetView() *chain.View { return l.node.snapshot.Load().View }

// GetSyncState implements syncer.Node.
func (l *Ledger) GetSyncState() (syncer.State, time.Time) {
	snapshot := l.node.snapshot.Load()
	return snapshot.State, snapshot.StateSince
}

// GetSyncDelay implements syncer.Node.
func (l *Ledger) GetSyncDelay(root types.Root) time.Duration {
	if l.node.imports.isPending(root) {
		return l.node.Network.GetDuration(1)
	}
	return l.node.Host.GetSyncDelay(root)
}

// GetPendingPin implements syncer.Node.
func (l *Ledger) GetPendingPin() (types.Root, bool) {
	if pin := l.node.pin; pin != nil && l.GetView().FinalizedEpoch < pin.Epoch {
		return pin.Root, true
	}
	return types.Root{}, false
}

// GetUnestablishedPinSlot implements syncer.Node.
func (l *Ledger) GetUnestablishedPinSlot() (uint64, bool) {
	if n := l.node; !n.snapshot.Load().IsPinned {
		return n.pin.Epoch * n.Network.SlotsPerEpoch, true
	}
	return 0, false
}

// ImportFetched implements syncer.Node.
func (l *Ledger) ImportFetched(block *types.SignedBlock) error {
	l.node.Metrics.receivedBlockBytes.Add(float64(ssz.Measure(block)))
	return l.node.imports.importNow(block)
}

// FinishPass implements syncer.Node.
func (l *Ledger) FinishPass(pass syncer.Pass) (verdict syncer.Verdict) {
	l.withLockAndPublish(func() { verdict = l.judgePass(pass) })
	return verdict
}

func (l *Ledger) judgePass(pass syncer.Pass) syncer.Verdict {
	n := l.node
	l.checkPin()
	l.machine.HasSynced = n.countsAsSynced()
	observation := n.observeChain(n.snapshot.Load())
	// An interrupted pass ends nothing (SYNC-ROUND-4). If no tick has started the new period, publishChanges does.
	if !l.isPinned || syncer.IsClockStep(n.lastTickSlot.Load(), observation.ClockSlot) || !pass.SyncingSince.Equal(n.snapshot.Load().StateSince) {
		return syncer.VerdictSyncing
	}
	if time.Since(pass.EndedAt) > n.Network.GetDuration(1) { // The wait for the lock has outlasted the statuses.
		pass.VouchingMembers = nil
	}
	verdict := l.machine.HandlePass(pass, observation)
	if verdict == syncer.VerdictLacksStake {
		n.Host.RequestDials(l.buildDialDemand(true))
	}
	if verdict != syncer.VerdictReady {
		return verdict
	}
	n.lastTickSlot.Store(observation.ClockSlot)
	n.expiry.Store(nil)
	l.markSynced(observation.ClockSlot)
	l.followExpiry() // After a pause during the write, the ready state must not be published.
	return verdict
}

// clockReading is one instant on the monotonic clock and on the system clock.
type clockReading struct {
	monotonic time.Time
	unixMs    int64
}

// countsAsSynced reports whether the store has the synced marker, or a start before genesis stands in for it (SYNC-ROUND-2).
func (n *Node) countsAsSynced() bool {
	const maxClockGainSlots = 4
	start := n.earlyStart.Load()
	if start != nil && n.GetTimeMs()-start.unixMs > (time.Since(start.monotonic)+n.Network.GetDuration(maxClockGainSlots)).Milliseconds() {
		n.earlyStart.Store(nil)
	}
	return n.hasSyncedMarker.Load() || n.earlyStart.Load() != nil
}

// markSynced writes the synced marker for a node that was ready in clockSlot, unless that is before genesis.
func (l *Ledger) markSynced(clockSlot int64) {
	if clockSlot >= 0 && !l.node.hasSyncedMarker.Load() {
		l.node.ExitOnError(l.writeSyncedMarker())
	}
}

func (l *Ledger) writeSyncedMarker() error {
	l.machine.HasSynced = true
	if err := l.node.store.PutSetting(settingSynced, &l.machine.HasSynced); err != nil {
		return err
	}
	err := l.node.store.Sync()
	l.node.hasSyncedMarker.Store(err == nil)
	return err
}

// backfillDelaySlots lets a new node open its links, and others that joined with it catch up, before it backfills.
const backfillDelaySlots = 2

// GetBackfillFloor implements syncer.Node.
func (l *Ledger) GetBackfillFloor() (uint64, bool) {
	n := l.node
	if pinSlot, isUnestablished := l.GetUnestablishedPinSlot(); isUnestablished {
		return pinSlot, true
	}
	snapshot := n.snapshot.Load()
	floor, err := n.GetRetentionSlot(snapshot)
	n.ExitOnError(err)
	return floor, snapshot.IsReady() && time.Since(snapshot.StateSince) >= n.Network.GetDuration(backfillDelaySlots)
}

// checkPin establishes the pin, or ends the process if the finalized chain contradicts it (SYNC-PIN-1).
func (l *Ledger) checkPin() {
	n := l.node
	if l.isPinned {
		return
	}
	header, err := n.snapshot.Load().GetCheckpoint(n.pin.Epoch)
	if errors.Is(err, chain.ErrNotFound) || errors.Is(err, history.ErrUnavailable) {
		return
	}
	n.ExitOnError(err)
	if header.ComputeRoot() != n.pin.Root {
		n.Exit(fmt.Errorf("the finalized checkpoint of epoch=%d is block_root=%#x, expected %#x from --wss-checkpoint (SYNC-PIN-1)", n.pin.Epoch, header.ComputeRoot(), n.pin.Root))
	}
	l.isPinned = true
	n.ExitOnError(n.store.PutSetting(settingPin, n.pin))
}
