package node

import (
	"cmp"
	"context"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// readinessChecksPerSlot is how often readiness is tested while no request tests it.
const readinessChecksPerSlot = 4

// maxEvaluationsPerSlot bounds how often requests make the node survey its peers for one snapshot.
const maxEvaluationsPerSlot = 32

// evaluation is a result of SYNC-READY-3 that has no deadline before validUntil.
type evaluation struct {
	snapshot   *Snapshot
	unixMs     int64
	validUntil time.Time
}

// expiry ends the period of readiness that began at readySince. The ChainService follows as soon as it has its lock.
type expiry struct {
	readySince time.Time
	cause      string
}

// EvaluateSnapshot returns the latest snapshot, which is ready only if SYNC-READY-3 says so now. It
// takes no lock that a write or an import can hold (SYNC-RETURN-2).
func (n *Node) EvaluateSnapshot() *Snapshot {
	if snapshot := n.loadSnapshot(); n.isEvaluated(snapshot) && n.findDelayCause() == "" {
		return snapshot
	}
	n.readinessMutex.Lock()
	defer n.readinessMutex.Unlock()
	snapshot := n.loadSnapshot()
	cause := n.findReturnCause(snapshot)
	if cause == "" || !snapshot.IsReady() {
		return snapshot
	}
	n.expiry.Store(&expiry{snapshot.StateSince, cause})
	go n.Chain.withLock(func() {})
	return n.applyExpiry(snapshot)
}

func (n *Node) isEvaluated(snapshot *Snapshot) bool {
	last := n.lastEvaluation.Load()
	if last == nil || last.snapshot != snapshot || !time.Now().Before(last.validUntil) {
		return false
	}
	elapsedMs := n.GetTimeMs() - last.unixMs
	return elapsedMs >= 0 && elapsedMs < int64(n.Network.SlotDurationMs/maxEvaluationsPerSlot)
}

// findReturnCause returns why a ready node must return to syncing, or "". It runs in every state, so that the
// deadlines and behindSince are current when the node becomes ready. It requires readinessMutex.
func (n *Node) findReturnCause(snapshot *Snapshot) string {
	now, view := time.Now(), n.describeNode(snapshot, nil)
	defer view.Release()
	hasMissedTarget, validUntil := n.monitor.ExpireTargets(&view.Head, view.FinalizedHorizon, now)
	interruption := n.findDelayCause()
	if hasMissedTarget {
		interruption = cmp.Or(interruption, "the head is behind a finality proof or a certificate")
	}
	view.IsReady, view.IsInterrupted = true, interruption != ""
	view.BehindMs = uint64(now.Sub(cmp.Or(n.behindSince, now)).Milliseconds())
	decision := readiness.Decide(&view.View)
	n.behindSince = cmp.Or(n.behindSince, now)
	if !decision.IsBehind {
		n.behindSince = time.Time{}
	}
	if !decision.IsReady {
		return cmp.Or(interruption, "the node is "+string(decision.Reason)+" (SYNC-READY-3)")
	}
	if limit := now.Add(n.Network.GetDuration(1) / maxEvaluationsPerSlot); validUntil.IsZero() || limit.Before(validUntil) {
		validUntil = limit
	}
	if !decision.IsBehind {
		n.lastEvaluation.Store(&evaluation{snapshot, view.NowMs, validUntil})
	}
	return ""
}

// CheckStillReady returns the error of API-READY-1 unless the node has been ready from the snapshot earlier until now.
func (n *Node) CheckStillReady(earlier *Snapshot) error {
	current := n.EvaluateSnapshot()
	if err := cmp.Or(earlier.CheckReady(), current.CheckReady()); err != nil || current.StateSince.Equal(earlier.StateSince) {
		return err
	}
	return types.Reject("API-READY-1", types.CodeSyncing, "the node was syncing during the request, expected it to stay ready")
}

// loadSnapshot is EvaluateSnapshot without a new test.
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

// describeNode returns the input of readiness.Decide, without the fields that only one of its two rules reads.
func (n *Node) describeNode(snapshot *Snapshot, passStatuses map[types.EdKey]wire.Status) *syncer.PeerView {
	view := syncer.ViewPeers(&n.Network.Config, snapshot.View, n.Host, passStatuses, n.GetTimeMs())
	view.Member, view.ArePeersConfigured = n.GetHello().GetMember(), n.Chain.ArePeersConfigured()
	return view
}

func (n *Node) watchReadiness(ctx context.Context) {
	for ticks := time.Tick(n.Network.GetDuration(1) / readinessChecksPerSlot); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			n.EvaluateSnapshot()
		}
	}
}

// addTargets starts the deadlines of SYNC-RETURN-1 (c) for a verified certificate or block proof of voters.
func (n *Node) addTargets(certificate *types.Certificate, voters *committee.Committee) {
	data, proofKind := &certificate.Data, syncer.TargetBlockProof
	if !data.IsFinalize() {
		proofKind = syncer.TargetEpochProof
		n.monitor.AddTarget(syncer.Target{Kind: syncer.TargetCertificate, Position: data.Position, BlockRoot: data.BlockRoot}, time.Now())
	}
	if voters.ContainsProof(certificate) {
		record := types.FinalizedRecord{Proof: types.FinalityProof{Data: *data}}
		n.monitor.AddTarget(syncer.Target{Kind: proofKind, Position: record.GetSource().Position}, time.Now())
	}
}

// updateTargets passes the monitor the proofs that came in blocks and records. Like the next method, it requires the ChainService's lock.
func (c *ChainService) updateTargets() {
	monitor, proofPositions := &c.node.monitor, c.chain.GetProofPositions()
	monitor.AddTarget(syncer.Target{Kind: syncer.TargetEpochProof, Position: proofPositions.EpochSource}, time.Now())
	monitor.AddTarget(syncer.Target{Kind: syncer.TargetBlockProof, Position: proofPositions.BlockHorizon}, time.Now())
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
	c.state = syncer.StateSyncing
	c.node.Logger.Warn("returning to syncing (SYNC-RETURN-1)", "cause", cause)
}
