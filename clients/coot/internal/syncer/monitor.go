package syncer

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/readiness"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// State is a node's sync state, with the values of NodeStatus.state.
type State uint8

// The sync states.
const (
	Syncing State = iota
	Ready
	Diverged
	UpgradeRequired
)

func (s State) String() string {
	return [...]string{"syncing", "ready", "diverged", "upgrade_required"}[s]
}

// maxTickDistanceSlots is the limit of SYNC-RETURN-1 (a).
const maxTickDistanceSlots = 4

// proofDeadline is the monotonic time by which the node must have caught up with a finality proof or a certificate.
type proofDeadline struct {
	data          *types.VoteData
	isCertificate bool
	deadline      time.Duration
}

// monitor keeps the sync state. It collects the input of the readiness function, and detects the events of SYNC-RETURN-1.
type monitor struct {
	*Options
	marker syncedMarker

	// mutex guards the fields below. Nothing that waits for the disk or an import runs under it.
	mutex sync.Mutex
	state State
	// periodStart is the monotonic time at which the current period of syncing began.
	periodStart                    time.Duration
	progress                       progress
	wasReady                       bool
	lastTickSlot                   int64
	proofDeadlines                 []proofDeadline
	highestProof, highestCertified types.Position
	// isConfigured is Network.IsConfigured as of the last tick.
	isConfigured     bool
	nextEvaluationAt time.Duration
	// The monotonic times since which members with a third of all stake, and with most of the sampled stake, are ahead; or zero.
	behindSince, majorityAheadSince time.Duration
}

func newMonitor(options *Options) *monitor {
	m := &monitor{Options: options, periodStart: options.Clock.Elapsed(), progress: progress{phase: "connecting"}}
	m.highestProof = m.Chain.GetHighestProof().Source.Position
	origin := m.getClockOrigin()
	m.lastTickSlot = m.getClockSlot()
	m.marker.isStored.Store(m.Chain.HasFlag(syncedFlag))
	if m.lastTickSlot < 0 {
		m.marker.earlyOrigin.Store(&origin)
	}
	if options.AssumeSynced {
		m.writeSyncedMarker()
	}
	return m
}

func (m *monitor) lock() (unlock func()) {
	m.mutex.Lock()
	return m.mutex.Unlock
}

func (m *monitor) setState(next State, cause string) {
	if next == Syncing {
		m.periodStart, m.progress = m.Clock.Elapsed(), progress{phase: "connecting"}
		m.behindSince, m.majorityAheadSince = 0, 0
	}
	if next != m.state {
		m.state = next
		m.Logger.Info("sync state changed", "state", next.String(), "cause", cause, "head_slot", m.Chain.GetView().Head.Header.GetSlot())
		m.Host.HandleStateChange()
	}
}

// applyTransitions applies every transition other than the end of syncing. It waits for neither the disk nor an import (SYNC-RETURN-2).
// It returns the clock slot that it compared with lastTickSlot.
func (m *monitor) applyTransitions() int64 {
	switch {
	case m.Chain.IsUpgradeRequired():
		m.setState(UpgradeRequired, "a protocol version that this program lacks has begun")
	case m.Chain.Failures.GetDivergence() != nil:
		m.setState(Diverged, "a failed block has a certificate")
	case m.state > Ready:
		m.setState(Syncing, "the node can follow the chain again")
	}
	slot := m.getClockSlot()
	if max(slot-m.lastTickSlot, m.lastTickSlot-slot) > maxTickDistanceSlots && m.state <= Ready {
		m.setState(Syncing, fmt.Sprintf("the clock moved from slot %d to %d", m.lastTickSlot, slot))
		m.lastTickSlot = slot
	}
	m.checkProofDeadlines()
	if m.state == Ready && m.Clock.Elapsed() >= m.nextEvaluationAt {
		m.evaluateReadyNode()
	}
	return slot
}

// checkProofDeadlines applies SYNC-RETURN-1 (c).
func (m *monitor) checkProofDeadlines() {
	now := m.Clock.Elapsed()
	if data := m.Chain.GetHighestProof(); data.Source.Position.IsAfter(m.highestProof) {
		m.highestProof = data.Source.Position
		m.proofDeadlines = append(m.proofDeadlines, proofDeadline{data, false, now + m.getDuration(timing.ProofTimeout)})
	}
	if data := m.Chain.GetHighestCertified(); data.GetPosition().IsAfter(m.highestCertified) {
		m.highestCertified = data.GetPosition()
		m.proofDeadlines = append(m.proofDeadlines, proofDeadline{data, true, now + m.getDuration(timing.ProofTimeout)})
	}
	for ; len(m.proofDeadlines) > 0 && m.proofDeadlines[0].deadline <= now; m.proofDeadlines = m.proofDeadlines[1:] {
		if due := m.proofDeadlines[0]; m.state == Ready && !m.hasCaughtUp(due) {
			m.setState(Syncing, fmt.Sprintf("the node is behind a quorum of votes with slot=%d and source_position=%d", due.data.GetSlot(), due.data.Source.Position))
		}
	}
}

func (m *monitor) hasCaughtUp(due proofDeadline) bool {
	switch data, view := due.data, m.Chain.GetView(); {
	case due.isCertificate:
		// Every recently imported block has a schedule in memory, whereas the tree is on disk.
		return !view.Head.Header.Position.IsBefore(data.GetPosition()) || m.Chain.States.GetSchedule(data.BlockRoot) != nil
	case data.IsFinalize():
		return !view.Horizon.IsBefore(data.Source.Position)
	default:
		return !view.Head.Header.JustifiedPosition.IsBefore(data.Source.Position)
	}
}

// evaluateReadyNode applies SYNC-READY-3.
func (m *monitor) evaluateReadyNode() {
	view, now := m.describeView(m.listAuthenticatedPeers()), m.Clock.Elapsed()
	m.nextEvaluationAt = now + m.getDuration(timing.ReadinessInterval)
	view.IsReady, view.ArePeersConfigured = true, m.isConfigured
	view.BehindMs = uint64((now - cmp.Or(m.behindSince, now)).Milliseconds())
	decision := readiness.DecideReadiness(view)
	trackSince := func(since *time.Duration, isTrue bool) {
		*since = cmp.Or(*since, now)
		if !isTrue {
			*since = 0
		}
	}
	sampledStake := view.SumStake(view.Peers, func(peer *readiness.Peer) bool { return peer.IsLive })
	trackSince(&m.behindSince, decision.IsBehind)
	trackSince(&m.majorityAheadSince, view.SumStake(view.Peers, view.IsAhead) > sampledStake/2)
	if !decision.IsReady {
		m.setState(Syncing, decision.Reason)
	}
}

// passSummary is what a pass contributes to SYNC-READY-2.
type passSummary struct {
	periodStart           time.Duration
	statuses              []wire.PeerStatus
	isSettled, isFetching bool
	fetchingTime          time.Duration
}

// evaluatePass applies SYNC-READY-2, and makes the node ready if that says so.
func (m *monitor) evaluatePass(summary passSummary) readiness.Decision {
	statuses := m.listAuthenticatedPeers()
	view := m.describeView(statuses)
	for _, status := range summary.statuses {
		// A status from before a pause or a clock step says nothing about the present (SYNC-ROUND-4).
		index := slices.IndexFunc(statuses, func(latest wire.PeerStatus) bool { return latest.Key == status.Key })
		if index >= 0 && status.ReceivedAt >= summary.periodStart {
			view.Peers[index].Pass = new(m.describeStatus(&status))
		}
	}
	if certified := m.Chain.GetHighestCertified(); m.Chain.Tree.GetEntry(certified.BlockRoot) == nil {
		view.MissingCertificate = certified.GetPosition()
	}
	isAfterGenesis := m.getClockSlot() >= 0
	view.IsBacked, view.ArePeersConfigured, view.HasMarker = m.Host.IsBacked(), m.Network.IsConfigured(), m.HasSyncedMarker()
	view.IsAssumedSynced, view.IsSettled, view.IsFetching = m.isAssumedSynced(), summary.isSettled, summary.isFetching
	view.FetchingMs = uint64(summary.fetchingTime.Milliseconds())
	view.IsInterrupted = m.refreshPeriodStart() != summary.periodStart
	decision := readiness.DecideReadiness(view)
	if decision.IsReady && isAfterGenesis {
		m.writeSyncedMarker()
	}
	if decision.IsReady {
		m.endSyncing(summary.periodStart, decision.Reason)
	}
	return decision
}

func (m *monitor) isAssumedSynced() bool {
	defer m.lock()()
	return m.AssumeSynced && !m.wasReady
}

// endSyncing makes the node ready unless the period has ended, as it may have while the marker's write waited for the disk.
func (m *monitor) endSyncing(periodStart time.Duration, cause string) {
	defer m.lock()()
	m.applyTransitions()
	if m.state == Syncing && m.periodStart == periodStart {
		m.wasReady = true
		m.setState(Ready, cause)
	}
}

// returnToSyncing ends readiness for an event of SYNC-RETURN-1.
func (m *monitor) returnToSyncing(cause string) {
	defer m.lock()()
	if m.state == Ready {
		m.setState(Syncing, cause)
	}
}

// refreshPeriodStart returns the start of the current or last period of syncing, as of now.
func (m *monitor) refreshPeriodStart() time.Duration {
	_, periodStart := m.RefreshPeriod()
	return periodStart
}

// RefreshState applies the transitions that are due, and returns the state.
func (m *monitor) RefreshState() State {
	current, _ := m.RefreshPeriod()
	return current
}

// IsCatchingUp reports whether the node is syncing, or acts so because a block that it lacks may have moved an upgrade (FC-UPGRADE-1).
func (m *monitor) IsCatchingUp() bool {
	current := m.RefreshState()
	return current == Syncing || current == UpgradeRequired
}

// RefreshPeriod is RefreshState that also returns a value that changes whenever the node returns to syncing.
func (m *monitor) RefreshPeriod() (current State, periodStart time.Duration) {
	defer m.lock()()
	m.applyTransitions()
	return m.state, m.periodStart
}

// IsBehindSample reports whether the node is ready although most of the sampled stake has been ahead for a slot (NET-PEERS-6).
func (m *monitor) IsBehindSample() bool {
	defer m.lock()()
	return m.state == Ready && m.majorityAheadSince > 0 && m.Clock.Elapsed() >= m.majorityAheadSince+m.getDuration(timing.Slot)
}

// HandleTick is the slot tick of SYNC-RETURN-1. Call it at least once a slot.
func (m *monitor) HandleTick() {
	isConfigured := m.Network.IsConfigured()
	defer m.lock()()
	m.isConfigured = isConfigured
	// The clock is read once: a pause between the comparison and a second read would never be detected.
	m.lastTickSlot = m.applyTransitions()
}
