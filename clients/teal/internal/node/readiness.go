package node

import (
	"cmp"
	"context"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// readinessChecksPerSlot is how often readiness is tested while no request tests it.
const readinessChecksPerSlot = 4

// expiry ends the period of readiness that began at readySince. The ChainService follows as soon as it has its lock.
type expiry struct {
	readySince time.Time
	cause      string
}

// GetSnapshot returns the latest snapshot, which is ready only if no case of SYNC-RETURN-1 applies now. It
// takes no lock that a write or an import can hold (SYNC-RETURN-2).
func (n *Node) GetSnapshot() *Snapshot {
	n.readinessMutex.Lock()
	defer n.readinessMutex.Unlock()
	snapshot := n.loadSnapshot()
	cause := cmp.Or(n.findDelayCause(), n.monitor.FindReturnCause(n.observeChain(snapshot)))
	if cause == "" || !snapshot.IsReady() {
		return snapshot
	}
	n.expiry.Store(&expiry{snapshot.StateSince, cause})
	go n.Chain.withLock(func() {})
	return n.applyExpiry(snapshot)
}

// CheckStillReady returns the error of API-READY-1 unless the node has been ready from the snapshot earlier until now.
func (n *Node) CheckStillReady(earlier *Snapshot) error {
	current := n.GetSnapshot()
	if err := cmp.Or(earlier.CheckReady(), current.CheckReady()); err != nil || current.StateSince.Equal(earlier.StateSince) {
		return err
	}
	return types.Reject("API-READY-1", types.CodeSyncing, "the node was syncing during the request, expected it to stay ready")
}

// loadSnapshot is GetSnapshot without a new test.
func (n *Node) loadSnapshot() *Snapshot { return n.applyExpiry(n.snapshot.Load()) }

func (n *Node) applyExpiry(snapshot *Snapshot) *Snapshot {
	if n.getExpiryCause(snapshot) == "" {
		return snapshot
	}
	expired := *snapshot
	expired.State = syncer.StateSyncing
	return &expired
}

func (n *Node) getExpiryCause(snapshot *Snapshot) string {
	if latest := n.expiry.Load(); latest != nil && snapshot.IsReady() && latest.readySince.Equal(snapshot.StateSince) {
		return latest.cause
	}
	return ""
}

// findDelayCause decides SYNC-RETURN-1 (a) and (e). A record is verified only with the ChainService's lock.
func (n *Node) findDelayCause() string {
	switch clockSlot := n.GetClockSlot(); {
	case syncer.IsClockStep(n.lastTickSlot.Load(), clockSlot):
		return "the process was paused or the clock stepped"
	case syncer.IsClockStep(n.lastLockedSlot.Load(), clockSlot):
		return "a write or an import has blocked the chain for more than 4 slots"
	}
	return ""
}

func (n *Node) observeChain(snapshot *Snapshot) syncer.Observation {
	nowMs, head := n.GetTimeMs(), &snapshot.GetHead().Header
	clockSlot, survey := n.Network.GetSlotAt(nowMs), n.SurveyPeers(snapshot, nowMs)
	lacksStakeInStall := survey.ClockStake == 0 && int64(head.Slot) < clockSlot-stallSlots
	return syncer.Observation{
		ClockSlot: clockSlot, Head: head, IsProofWaiting: snapshot.IsProofWaiting, FinalizedHorizon: snapshot.FinalizedHorizon, Voters: snapshot.HeadSchedule.Committee,
		IsIsolated:   (!survey.HasCurrentPeer || lacksStakeInStall) && n.Chain.ArePeersConfigured(),
		IsThirdAhead: survey.IsThirdAhead, MissingCertificateSlot: n.monitor.GetMissingCertificateSlot(),
	}
}

func (n *Node) watchReadiness(ctx context.Context) {
	for ticks := time.Tick(n.Network.GetDuration(1) / readinessChecksPerSlot); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			n.GetSnapshot()
		}
	}
}

// addTargets starts the deadlines of SYNC-RETURN-1 (c) for a verified certificate or block proof of voters.
func (n *Node) addTargets(certificate *types.Certificate, voters *committee.Committee) {
	data, proofKind := &certificate.Data, syncer.TargetBlockProof
	if !data.IsFinalize() {
		proofKind = syncer.TargetEpochProof
		n.monitor.AddTarget(syncer.Target{Kind: syncer.TargetCertificate, Slot: data.Slot, BlockRoot: data.BlockRoot})
	}
	if voters.ContainsProof(certificate) {
		record := types.FinalizedRecord{Proof: types.FinalityProof{Data: *data}}
		n.monitor.AddTarget(syncer.Target{Kind: proofKind, Slot: record.GetSource().Slot})
	}
}

// updateTargets passes the monitor the proofs that came in blocks and records. Like the next method, it requires the ChainService's lock.
func (c *ChainService) updateTargets() {
	monitor, proofSlots := &c.node.monitor, c.chain.GetProofSlots()
	monitor.AddTarget(syncer.Target{Kind: syncer.TargetEpochProof, Slot: proofSlots.EpochSource})
	monitor.AddTarget(syncer.Target{Kind: syncer.TargetBlockProof, Slot: proofSlots.BlockHorizon})
	monitor.DropImportedTargets(func(root types.Root) bool { return c.chain.GetEntry(root) != nil })
}

// followExpiry returns to syncing if readiness has expired, and reports whether it did.
func (c *ChainService) followExpiry() bool {
	n := c.node
	if !c.isReady() {
		return false
	}
	cause := cmp.Or(n.getExpiryCause(n.snapshot.Load()), n.findDelayCause())
	if cause != "" {
		c.returnToSyncing(cause)
	}
	return cause != ""
}

func (c *ChainService) returnToSyncing(cause string) {
	c.machine.State = syncer.StateSyncing
	c.node.Logger.Warn("returning to syncing (SYNC-RETURN-1)", "cause", cause)
}
