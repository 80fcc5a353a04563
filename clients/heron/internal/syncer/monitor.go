package syncer

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxTickGapSlots is the longest time between two ticks that is neither a pause nor a clock step.
const maxTickGapSlots = 4

// Monitor holds the sync state, and collects the input of readiness.Decide. Under its mutex nothing reads
// or writes the disk or waits for an import, so neither delays the end of readiness (SYNC-RETURN-2).
type Monitor struct {
	*environment
	// isMarkerAssumed is set for a process that started before genesis, until its clock steps forward from startOffsetMs.
	isMarkerAssumed atomic.Bool
	startOffsetMs   int64
	// cached is the latest evaluation, or nil if an input other than the chain and the clock has changed since.
	cached atomic.Pointer[evaluation]

	mutex sync.Mutex
	period
	// reason is that of the period's latest pass, or empty.
	reason          readiness.Reason
	isAssumedSynced bool
	peers           map[types.EdKey]*monitoredPeer
	// refusingMembers have refused the node with unknown_member since it was last ready (API-AUTH-3).
	refusingMembers      readiness.MemberSet
	lastTickSlot         int64
	proofs, certificates deadlineList
	// behindThird gives View.BehindMs, and behindMajority times the last case of NET-PEERS-6.
	behindThird, behindMajority conditionTimer
}

// period identifies a time in one state without a pause or a clock step.
type period struct {
	state                           State
	stateChangeCount, clockGapCount uint64
}

// evaluation spares the requests of one instant the mutex and a survey of the peers.
type evaluation struct {
	period
	view  *chain.View
	nowMs int64
	now   time.Duration
}

func newMonitor(shared *environment) *Monitor {
	m := &Monitor{environment: shared, isAssumedSynced: shared.IsSyncAssumed, lastTickSlot: shared.Chain.GetClockSlot(),
		peers: map[types.EdKey]*monitoredPeer{}}
	m.startOffsetMs = m.getClockOffsetMs()
	m.isMarkerAssumed.Store(m.Chain.GetClockSlot() < 0)
	return m
}

// getClockOffsetMs returns the system clock minus the monotonic clock.
func (m *Monitor) getClockOffsetMs() int64 { return m.Chain.Clock.NowMs() - m.getNow().Milliseconds() }

// HasSyncedMarker reports whether the store has the synced marker, or the process acts as if it had.
// Before genesis there is nothing to miss, but only the node's own clock says so (SYNC-MARKER-1).
func (m *Monitor) HasSyncedMarker() bool {
	if m.isMarkerAssumed.Load() && m.getClockOffsetMs()-m.startOffsetMs > m.config.Slots(maxTickGapSlots).Milliseconds() {
		m.isMarkerAssumed.Store(false)
	}
	return m.isMarkerAssumed.Load() || m.Chain.Store.WasSynced()
}

// lockForChange takes the mutex for a change of an input.
func (m *Monitor) lockForChange() {
	m.mutex.Lock()
	m.cached.Store(nil)
}

func (m *Monitor) setState(state State, cause string) {
	if m.state == state {
		return
	}
	m.state, m.reason = state, ""
	m.stateChangeCount++
	m.cached.Store(nil)
	if state == Ready {
		m.refusingMembers, m.isAssumedSynced = readiness.MemberSet{}, false
	}
	m.Chain.Logger.Info("sync state changed", "state", state.String(), "cause", cause, "head_slot", m.Chain.GetView().Head.Header.GetSlot())
	m.OnStateChange()
}

// RefreshState applies SYNC-READY-3 and a required upgrade, and returns the state.
func (m *Monitor) RefreshState() State { return m.refreshPeriod().state }

// RefreshStateVersion is RefreshState, with a version that rises at each change of the state.
func (m *Monitor) RefreshStateVersion() (state State, version uint64) {
	current := m.refreshPeriod()
	return current.state, current.stateChangeCount
}

func (m *Monitor) refreshPeriod() period {
	if cached := m.cached.Load(); cached != nil && m.isValid(cached) {
		return cached.period
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latest := &evaluation{view: m.Chain.GetView(), nowMs: m.Chain.Clock.NowMs(), now: m.getNow()}
	m.evaluateReadiness("")
	latest.period = m.period
	m.cached.Store(latest)
	return m.period
}

// isValid reports whether the chain is unchanged, and both clocks have advanced by a negligible share of any deadline.
func (m *Monitor) isValid(cached *evaluation) bool {
	nowMs, lifetime := m.Chain.Clock.NowMs(), timing.ReadinessCache.Get(m.config)
	return cached.view == m.Chain.GetView() && m.getNow()-cached.now <= lifetime &&
		nowMs >= cached.nowMs && nowMs-cached.nowMs <= lifetime.Milliseconds() && m.config.SlotAt(nowMs) == m.config.SlotAt(cached.nowMs)
}

// evaluateReadiness ends readiness if SYNC-READY-3 says so. interruption names an event of SYNC-RETURN-1, or is empty.
func (m *Monitor) evaluateReadiness(interruption string) {
	interruption = cmp.Or(interruption, m.detectClockGap(), m.takeMissedDeadline())
	m.updateUpgradeState()
	if m.state != Ready {
		return
	}
	view := m.buildView(nil)
	view.IsInterrupted = interruption != ""
	if reason := m.decideReadiness(view); !reason.IsReady() {
		m.setState(Syncing, "SYNC-READY-3: "+cmp.Or(interruption, string(reason)))
	}
}

func (m *Monitor) decideReadiness(view *readiness.View) readiness.Reason {
	now := m.getNow()
	view.BehindMs = m.behindThird.getDuration(now).Milliseconds()
	decision := readiness.Decide(view)
	m.behindThird.recordCondition(decision.IsBehind, now)
	return decision.Reason
}

// detectClockGap starts a new period after a pause or a clock step, and returns that interruption (SYNC-RETURN-1 a,
// SYNC-ROUND-4). It reports each gap once, so that the statuses that follow the gap count.
func (m *Monitor) detectClockGap() (interruption string) {
	clockSlot := m.Chain.GetClockSlot()
	if max(clockSlot-m.lastTickSlot, m.lastTickSlot-clockSlot) <= maxTickGapSlots {
		return ""
	}
	m.lastTickSlot, m.reason = clockSlot, ""
	m.clockGapCount++
	m.cached.Store(nil)
	return "a pause or a clock step"
}

func (m *Monitor) handleTick() {
	m.lockForChange()
	defer m.mutex.Unlock()
	clockSlot := m.Chain.GetClockSlot() // A pause after this reading is left to the next evaluation.
	gapCount := m.clockGapCount
	m.evaluateReadiness("")
	if m.clockGapCount == gapCount {
		m.lastTickSlot = clockSlot
	}
}

// passOutcome is what a pass adds to the input of readiness.Decide.
type passOutcome struct {
	period                period
	statuses              map[types.EdKey]*announcement
	isSettled, isFetching bool
	// fetching belongs to period. finishPass updates it.
	fetching *fetchingTimer
}

// finishPass implements SYNC-READY-2. If the node only lacks the synced marker on its disk, the state stays and
// needsMarker is set. The caller then writes it, which takes an fsync, and calls again, since the evidence may have expired.
func (m *Monitor) finishPass(outcome *passOutcome) (needsMarker bool) {
	m.lockForChange()
	defer m.mutex.Unlock()
	if m.state != Syncing {
		return false
	}
	view := m.buildView(outcome.statuses)
	view.IsSettled, view.IsFetching = outcome.isSettled, outcome.isFetching
	m.detectClockGap() // This follows the view's reading of the clock.
	view.IsInterrupted = m.period != outcome.period
	view.FetchingMs = outcome.fetching.updateDuration(view.Head.JustifiedPosition, m.getNow()).Milliseconds()
	reason := m.decideReadiness(view)
	if reason == readiness.ReasonFetching {
		outcome.fetching.recordCondition(true, m.getNow())
	}
	switch {
	case !reason.IsReady():
		if isEndedByPeers(reason) && !isEndedByPeers(m.reason) {
			m.OnStakeUnmet()
		}
		m.reason = reason
	case m.config.SlotAt(view.NowMs) >= 0 && !m.Chain.Store.WasSynced():
		return true
	default:
		m.setState(Ready, "SYNC-READY-2: "+string(reason))
	}
	return false
}

// isEndedByPeers adds to the reasons of stake those others that peers of further members can end.
func isEndedByPeers(reason readiness.Reason) bool {
	return reason.IsOfStake() || reason == readiness.ReasonIsolated || reason == readiness.ReasonDisputed
}

// GetSyncingReason returns why the latest pass has not ended syncing, or "" before the period's first.
func (m *Monitor) GetSyncingReason() readiness.Reason {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.reason
}

// UpdateDivergence implements chain.Hooks.OnDivergence.
func (m *Monitor) UpdateDivergence() {
	m.lockForChange()
	defer m.mutex.Unlock()
	for _, peer := range m.peers {
		peer.failedHead = types.Root{}
	}
	if m.state == UpgradeRequired {
		return
	}
	if m.Chain.Failures.IsDiverged() {
		m.setState(Diverged, "FC-DIVERGE-2")
	} else if m.state == Diverged {
		m.setState(Syncing, "FC-DIVERGE-3")
	}
}

// updateUpgradeState keeps a node that cannot follow the chain from answering with an old head (FC-UPGRADE-1).
func (m *Monitor) updateUpgradeState() {
	switch {
	case m.Chain.IsUpgradeRequired():
		m.setState(UpgradeRequired, "FC-UPGRADE-1")
	case m.state == UpgradeRequired && m.Chain.Failures.IsDiverged():
		m.setState(Diverged, "FC-DIVERGE-2")
	case m.state == UpgradeRequired:
		m.setState(Syncing, "FC-UPGRADE-1: the upgrade has moved")
	}
}

// endReadinessIfProofWaits implements SYNC-RETURN-1 (f).
func (m *Monitor) endReadinessIfProofWaits() {
	m.lockForChange()
	defer m.mutex.Unlock()
	if m.Chain.GetView().Waiting != nil {
		m.evaluateReadiness("a probe has found a later record")
	}
}

// IsStalled reports whether the node is ready and sees a stall (NET-PEERS-4).
func (m *Monitor) IsStalled() bool {
	return m.RefreshState() == Ready && types.IsOlder(m.Chain.GetView().Head.Header.JustifiedPosition.GetSlot(), m.Chain.GetClockSlot(), readiness.StallSlots)
}
