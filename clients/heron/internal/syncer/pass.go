package syncer

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// pass is one pass of SYNC-ROUND-1.
type pass struct {
	startedAt                  time.Duration
	remaining                  []*Task
	hasImported, isUnavailable bool
	// statuses holds the pass status of each authenticated peer.
	statuses map[types.EdKey]*announcement
	// failedPeers lists the peers whose task ended without delivering what they announced.
	failedPeers []types.EdKey
	// isInRecordRound is set once remaining holds the tasks of startRecordRound.
	isInRecordRound bool
}

// syncingPeriod is the state of one period of syncing. A state change, a pause or a clock step resets it.
type syncingPeriod struct {
	period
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
	// wasBacked is whether the node was backed at the end of the last pass.
	wasBacked bool
	// firstBlockFetches maps the quota ID of each member to its first task that fetches blocks.
	firstBlockFetches map[Peer]*Task
	fetching          fetchingTimer
}

// followPeriod discards what belongs to an earlier period of the monitor.
func (s *Scheduler) followPeriod() {
	if current := s.monitor.refreshPeriod(); current != s.period.period {
		s.period = syncingPeriod{period: current}
	}
}

func (s *Scheduler) requestPass() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.period.isPassDue = true
}

func (s *Scheduler) isFresh(status *wire.Status) bool {
	return readiness.IsFresh(s.config, getClockMs(status), s.Chain.Clock.NowMs())
}

// startPass returns 0 if it has started a pass, and otherwise the time to wait.
func (s *Scheduler) startPass() time.Duration {
	period, peers, now := &s.period, s.listUsablePeers(), s.getNow()
	if s.ArePeersConfigured() && len(peers) == 0 {
		return s.config.Slots(1)
	}
	if now < period.nextPassAt && !period.isPassDue && (period.wasBacked || !s.IsBacked()) {
		return period.nextPassAt - now
	}
	period.pass, period.isPassDue = &pass{startedAt: now, statuses: map[types.EdKey]*announcement{}}, false
	for _, peer := range peers {
		period.enqueueTask(peer)
		if !peer.IsUnverified && peer.clockGapCount == period.clockGapCount {
			period.pass.statuses[peer.Key] = new(peer.announcement)
		}
	}
	return 0
}

// enqueueTask appends a task for the latest status of peer to the running pass.
func (p *syncingPeriod) enqueueTask(peer *peerState) {
	task := &Task{peer: peer.Peer, announcement: peer.announcement, isHistoryUnavailable: p.isHistoryUnavailable, pass: p.pass}
	p.pass.remaining = append(p.pass.remaining, task)
}

// startRecordRound applies SYNC-FETCH-1 to the latest statuses, once a pass, because a replay can take slots (SYNC-ROUND-1 step 1).
func (s *Scheduler) startRecordRound(current *pass) {
	current.isInRecordRound = true
	for _, peer := range s.listUsablePeers() {
		if !peer.IsUnverified && !slices.Contains(current.failedPeers, peer.Key) && needsRecord(s.Chain, &peer.status) {
			s.period.enqueueTask(peer)
		}
	}
}

// finishPass lets the monitor decide, and schedules the next pass if the period continues.
func (s *Scheduler) finishPass(finished *pass) {
	period := &s.period
	settledAt := period.firstStatusAt + s.config.Slots(1)
	outcome := &passOutcome{
		period: period.period, statuses: finished.statuses, isSettled: period.hasStatus && finished.startedAt >= settledAt,
		isFetching: finished.hasImported || slices.ContainsFunc(s.running, s.isDelayingExit), fetching: &period.fetching,
	}
	period.wasBacked = s.IsBacked()
	needsMarker := s.monitor.finishPass(outcome)
	if needsMarker {
		s.mutex.Unlock() // Statuses must not wait for the fsync. Only the caller of NextTask runs passes.
		s.Chain.Store.MarkSynced()
		s.mutex.Lock()
		s.monitor.finishPass(outcome)
	}
	s.followPeriod()
	if period.pass != finished {
		return
	}
	period.pass, period.nextPassAt = nil, finished.startedAt+s.config.Slots(1)
	if period.hasStatus && !outcome.isSettled {
		period.nextPassAt = min(period.nextPassAt, settledAt)
	}
	if expiry := period.fetching.startedAt + s.config.Slots(readiness.MaxFetchingSlots); period.fetching.isRunning && finished.startedAt < expiry {
		period.nextPassAt = min(period.nextPassAt, expiry)
	}
	s.watchCompletingPeers(finished)
	wasHistoryUnavailable := period.isHistoryUnavailable
	period.isHistoryUnavailable = finished.isUnavailable && !finished.hasImported
	if finished.hasImported || period.isHistoryUnavailable && !wasHistoryUnavailable {
		period.nextPassAt = 0
	}
}

// watchCompletingPeers lists the peers whose next status can start a pass (SYNC-ROUND-1 step 3).
func (s *Scheduler) watchCompletingPeers(finished *pass) {
	period := &s.period
	period.lastCompleted, period.lastAged = nil, nil
	for key, announced := range finished.statuses {
		peer := s.peers[key]
		if peer == nil || s.requiresFetch(announced) {
			continue
		}
		period.lastCompleted = append(period.lastCompleted, peer)
		period.isPassDue = period.isPassDue || s.requiresFetch(&peer.announcement)
		if !s.isFresh(&peer.status) {
			period.lastAged = append(period.lastAged, peer)
		}
	}
}

// isDelayingExit reports whether a running task sets is_fetching of SYNC-READY-2. A member's later
// fetches do so only after an import, so that it cannot keep the node syncing without delivering blocks.
func (s *Scheduler) isDelayingExit(task *Task) bool {
	return task.hasImported.Load() || s.period.firstBlockFetches[task.peer.getQuotaID()] == task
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
func (s *Scheduler) nextPassTask() (*Task, time.Duration) {
	for s.period.state.RunsPasses() {
		if s.period.pass == nil {
			if wait := s.startPass(); wait > 0 {
				return nil, wait
			}
		}
		current := s.period.pass
		for len(current.remaining) > 0 {
			task := current.remaining[0]
			current.remaining = current.remaining[1:]
			if s.peers[task.peer.Key] != nil && s.findRunningTask(task.peer) == nil && s.isPassTaskDue(task) {
				return task, 0
			}
		}
		if current.isInRecordRound {
			s.finishPass(current)
		} else {
			s.startRecordRound(current)
		}
	}
	return nil, 0
}

// isPassTaskDue reports whether task still has something to fetch. In the record round, that is a record or a proof's source.
func (s *Scheduler) isPassTaskDue(task *Task) bool {
	if task.pass.isInRecordRound {
		return needsRecord(s.Chain, &task.status) || needsProofSource(s.Chain, &task.status) && s.requiresFetch(&task.announcement)
	}
	return s.requiresFetch(&task.announcement) || s.isFutureFetchDue(&task.announcement)
}

// addToPass counts a task's result. A slow task may end after its pass.
func (s *Scheduler) addToPass(result Result) {
	s.period.isPassDue = s.period.isPassDue || result.hasImported || result.hasRecord
	if current := s.period.pass; current != nil {
		current.hasImported = current.hasImported || result.hasImported
		current.isUnavailable = current.isUnavailable || result.isUnavailable
	}
}
