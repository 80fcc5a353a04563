package syncer

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// pass is one pass of SYNC-ROUND-1.
type pass struct {
	startedAt                  time.Duration
	remaining                  []*Task
	hasImported, isUnavailable bool
	// completed lists the live peers that have completed the pass.
	completed []*peerState
	// statuses holds the status with which each of them did.
	statuses map[*peerState]*wire.Status
}

// syncingPeriod is the state of one period of syncing. A state change, a pause or a clock step resets it.
type syncingPeriod struct {
	hasStatus     bool
	firstStatusAt time.Duration
	pass          *pass
	nextPassAt    time.Duration
	isPassDue     bool
	// lastCompleted lists the peers that completed the last pass.
	lastCompleted []*peerState
	// lastAged lists those of them whose status was not fresh.
	lastAged             []*peerState
	isHistoryUnavailable bool
	// isStakeUnmet is set if only a condition on stake kept the last pass from ending syncing.
	isStakeUnmet bool
	// firstBlockFetches maps the quota ID of each member to its first task that fetches blocks.
	firstBlockFetches map[Peer]*Task
}

// startPass returns 0 if it has started a pass, and otherwise the time to wait.
func (m *Machine) startPass() time.Duration {
	period, peers, now := &m.period, m.listUsablePeers(), m.getNow()
	if m.ArePeersConfigured() && len(peers) == 0 {
		return m.config.Slots(1)
	}
	if now < period.nextPassAt && !period.isPassDue {
		return period.nextPassAt - now
	}
	period.pass, period.isPassDue = &pass{startedAt: now, statuses: map[*peerState]*wire.Status{}}, false
	for _, peer := range peers {
		period.pass.remaining = append(period.pass.remaining, &Task{
			peer: peer.Peer, announcement: peer.announcement, isHistoryUnavailable: period.isHistoryUnavailable, pass: period.pass,
			canCompletePass: !peer.IsUnverified && !peer.isStale,
		})
	}
	return 0
}

// detectInterruption reports whether a pause or a clock step has discarded current (SYNC-ROUND-4).
func (m *Machine) detectInterruption(current *pass) bool {
	m.detectClockGap()
	return m.period.pass != current
}

func (m *Machine) finishPass(finished *pass) {
	// findExit reads the clock, so the comparison must follow it.
	cause, isStakeUnmet := m.findExit(finished)
	isAfterGenesis := m.Chain.GetClockSlot() >= 0
	if m.detectInterruption(finished) {
		return
	}
	if cause != "" && isAfterGenesis && !m.Chain.Store.WasSynced() {
		// The fsync must not block RefreshState. The marker stays valid however long that takes,
		// but the evidence for the exit may expire.
		m.mutex.Unlock()
		m.Chain.Store.MarkSynced()
		m.mutex.Lock()
		cause, isStakeUnmet = m.findExit(finished)
		if m.detectInterruption(finished) {
			return
		}
	}
	if cause != "" {
		m.setState(Ready, cause)
		return
	}
	period := &m.period
	if isStakeUnmet && !period.isStakeUnmet {
		m.OnStakeUnmet()
	}
	period.isStakeUnmet = isStakeUnmet
	wasHistoryUnavailable := period.isHistoryUnavailable
	period.pass, period.nextPassAt = nil, finished.startedAt+m.config.Slots(1)
	if waitEndsAt := period.firstStatusAt + m.config.Slots(1); period.hasStatus && finished.startedAt < waitEndsAt {
		period.nextPassAt = min(period.nextPassAt, waitEndsAt)
	}
	period.lastCompleted = finished.completed
	period.lastAged = slices.DeleteFunc(slices.Clone(finished.completed), func(peer *peerState) bool { return m.isFresh(&peer.status) })
	period.isPassDue = period.isPassDue || slices.ContainsFunc(finished.completed, func(peer *peerState) bool { return m.requiresFetch(&peer.announcement) })
	period.isHistoryUnavailable = finished.isUnavailable && !finished.hasImported
	if finished.hasImported || period.isHistoryUnavailable && !wasHistoryUnavailable {
		period.nextPassAt = 0
	}
}

// findExit implements SYNC-ROUND-2. It returns no cause if syncing continues.
func (m *Machine) findExit(finished *pass) (cause string, isStakeUnmet bool) {
	const maxCertificateLagSlots = 4
	view, hasPeers := m.Chain.GetView(), m.ArePeersConfigured()
	if m.state != Syncing || view.Waiting != nil || view.IsPinPending || hasPeers && len(finished.completed) == 0 || m.isThirdAhead() {
		return "", false
	}
	live := m.listLivePeers()
	sampledStake := m.sumMemberStakes(live, func(*peerState) bool { return true })
	usableStake := m.sumMemberStakes(live, func(peer *peerState) bool { return m.isHeadUsable(&peer.announcement) })
	// Peers of further members may end an isolation too.
	if m.isIsolated() || 2*usableStake < sampledStake || m.isHigherHorizonAnnounced(live) {
		return "", true
	}
	clockSlot := m.Chain.GetClockSlot()
	isRecent := !types.IsOlder(view.Head.Header.Slot, clockSlot, maxHeadLagSlots)
	if isRecent && !types.IsOlder(view.Head.Header.JustifiedSlot, clockSlot, maxCertificateLagSlots) {
		return "SYNC-ROUND-2: the head and its certificate are recent", false
	}

	// No recent certificate vouches for the head, so members must.
	wasSynced := m.HasSyncedMarker()
	committee := view.HeadState.Committee
	hasFreshReadyPeer := slices.ContainsFunc(live, func(peer *peerState) bool {
		return peer.status.IsReady && !peer.isStale && m.isFresh(&peer.status) && !m.requiresFetch(&peer.announcement) && m.isHeadUsable(&peer.announcement)
	})
	// A ready peer's later statuses may be waiting behind the blocks that this node lacks (SYNC-ROUND-6).
	mayBeBetter := func(peer *peerState) bool {
		return m.requiresFetch(&peer.announcement) || peer.status.IsReady && !m.isFresh(&peer.status) && m.wasHeadRecent(&peer.status) && !hasFreshReadyPeer
	}
	findBetterMembers := func(isCounted peerFilter) memberSet {
		return m.findMembers(func(peer *peerState) bool { return !isRecent && isCounted(peer) && mayBeBetter(peer) })
	}
	isThirdBetter := func(isCounted peerFilter) bool {
		return 3*findBetterMembers(isCounted).sumStakes(committee) >= committee.GetTotalStake()
	}
	lacksVouchers := func(isCounted peerFilter) bool {
		return !IsAboveOneThird(m.findVouchers(finished, wasSynced, findBetterMembers(isCounted)).sumStakes(committee), committee.GetTotalStake())
	}
	switch {
	case !isRecent && (!wasSynced || finished.hasImported || m.isBehindRecentCertificate(clockSlot) || slices.ContainsFunc(m.running, m.isDelayingExit)):
		return "", false
	case m.holdsWithoutAnyClient(isThirdBetter): // They cannot all be faulty.
		return "", true
	case hasPeers && !m.IsSyncAssumed && m.holdsWithoutAnyClient(lacksVouchers):
		return "", true
	case hasPeers && (!m.period.hasStatus || finished.startedAt < m.period.firstStatusAt+m.config.Slots(1)):
		return "", false
	case isRecent:
		return "SYNC-ROUND-2: the head is recent", false
	}
	return "SYNC-ROUND-2: no peer has a better head", false
}

// isDelayingExit reports whether a running task prevents exit (b) of SYNC-ROUND-2. A member's later
// fetches do so only after an import, so that it cannot keep the node syncing without delivering blocks.
func (m *Machine) isDelayingExit(task *Task) bool {
	return task.hasImported.Load() || m.period.firstBlockFetches[task.peer.getQuotaID()] == task
}

// recordBlockFetch stores task if it is its member's first fetch of blocks in the period.
func (p *syncingPeriod) recordBlockFetch(task *Task) {
	if p.firstBlockFetches == nil {
		p.firstBlockFetches = map[Peer]*Task{}
	}
	quotaID := task.peer.getQuotaID()
	if p.firstBlockFetches[quotaID] == nil {
		p.firstBlockFetches[quotaID] = task
	}
}

// nextPassTask runs passes until one has a task, the next has to wait, or syncing ends.
func (m *Machine) nextPassTask() (*Task, time.Duration) {
	for m.state.RunsPasses() {
		if m.period.pass == nil {
			if wait := m.startPass(); wait > 0 {
				return nil, wait
			}
		}
		current := m.period.pass
		for len(current.remaining) > 0 {
			task := current.remaining[0]
			current.remaining = current.remaining[1:]
			if m.peers[task.peer.Key] != nil && m.requiresFetch(&task.announcement) && m.findRunningTask(task.peer) == nil {
				return task, 0
			}
			m.addToPass(task, Result{})
		}
		m.finishPass(current)
	}
	return nil, 0
}

// addToPass counts a task's result. A slow task may end after its pass.
func (m *Machine) addToPass(task *Task, result Result) {
	m.period.isPassDue = m.period.isPassDue || result.hasImported || result.hasRecord
	current := m.period.pass
	if current == nil {
		return
	}
	current.hasImported = current.hasImported || result.hasImported
	current.isUnavailable = current.isUnavailable || result.isUnavailable
	peer := m.peers[task.peer.Key]
	if task.pass == current && peer != nil && task.canCompletePass && !m.requiresFetch(&task.announcement) && m.isHeadUsable(&task.announcement) {
		current.completed = append(current.completed, peer)
		current.statuses[peer] = &task.status
	}
}

// isHeadUsable is false if the head suggests that this node's clock or its transition is wrong.
func (m *Machine) isHeadUsable(a *announcement) bool {
	// Before genesis, the genesis block is no sign of a wrong clock.
	isFuture := a.status.Head.Slot > 0 && m.config.IsFuture(a.status.Head.Slot, m.Chain.Clock.NowMs())
	return !isFuture && a.headRoot != m.failedHead && !m.Chain.Failures.IsFailedOrDescendant(a.headRoot)
}

// findVouchers returns the members that vouch in a pass, without the excluded ones (SYNC-ROUND-1).
func (m *Machine) findVouchers(finished *pass, wasSynced bool, excluded memberSet) memberSet {
	vouchers := m.findMembers(func(peer *peerState) bool {
		status := finished.statuses[peer]
		if status == nil || excluded[peer.Member] || !m.isEstablished[peer.Key] {
			return false
		}
		return m.isFresh(status) || m.isFresh(&peer.status) && !m.requiresFetch(&peer.announcement)
	})
	if wasSynced && !excluded[m.Member] {
		vouchers[m.Member] = true
	}
	return vouchers
}

// isHigherHorizonAnnounced reports whether most ready members, by stake, have finalized more than this
// node. It uses the latest statuses, which may be newer than those of the pass.
func (m *Machine) isHigherHorizonAnnounced(live []*peerState) bool {
	const maxJustifiedAgeSlots = 8
	view := m.Chain.GetView()
	// After an outage no correct peer is ready, so one false status would be the majority.
	if types.IsOlder(view.Head.Header.JustifiedSlot, m.Chain.GetClockSlot(), maxJustifiedAgeSlots) {
		return false
	}
	horizon := view.Horizon
	return m.holdsWithoutAnyClient(func(isCounted peerFilter) bool {
		readyStake := m.sumMemberStakes(live, func(peer *peerState) bool { return isCounted(peer) && peer.status.IsReady })
		aheadStake := m.sumMemberStakes(live, func(peer *peerState) bool {
			return isCounted(peer) && peer.status.IsReady && peer.status.FinalizedHorizon > horizon
		})
		return 2*aheadStake > readyStake
	})
}
