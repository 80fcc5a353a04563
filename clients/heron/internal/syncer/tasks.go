package syncer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/readiness"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Scheduler chooses what to fetch from whom. It sends nothing, but it reads the store to see which blocks are missing.
type Scheduler struct {
	*environment
	monitor    *Monitor
	reputation *Reputation

	mutex  sync.Mutex
	peers  map[types.EdKey]*peerState
	period syncingPeriod
	// running lists the tasks that have not ended. All but one are slow (SYNC-FETCH-3).
	running []*Task
	// These times limit to one a slot the fetches of a version that this program lacks (FC-UPGRADE-1), and toward a future head (SYNC-FETCH-2).
	unsupportedRetryAt, futureRetryAt time.Duration
	// newLivePeerCount rises whenever a peer becomes live.
	newLivePeerCount uint64
	// These times limit the rate of log records.
	nextPinErrorAt, nextConflictErrorAt time.Duration
}

// Task is the fetching that one peer's announcement calls for.
type Task struct {
	peer Peer
	announcement
	// isHistoryUnavailable is set if no peer could serve the next blocks in the last pass (SYNC-JUMP-1).
	isHistoryUnavailable bool
	// isSurplusLimited ends the task at a third block of one position (SYNC-FETCH-6).
	isSurplusLimited bool
	pass             *pass
	// isTowardFuture is set for a fetch of the blocks before a head that is in the future.
	isTowardFuture bool
	// Scheduler.mutex guards servingPeer, isSlow and the wait for a frame. servingPeer is peer, except while the task asks another for an anchor.
	servingPeer       Peer
	isSlow, isWaiting bool
	// While isWaiting, the wait counts from waitingSince. Between responses it is suspended at waitDuration.
	waitingSince, waitDuration time.Duration
	// cancel ends the task's requests. Scheduler.mutex guards it, and it is nil until the task runs.
	cancel context.CancelFunc
	// A task that isDownloading a state delays all others, because it hedges its own requests.
	isDownloading, hasImported atomic.Bool
	// lastImportedSlot is the slot of the latest block that the task imported, or 0.
	lastImportedSlot atomic.Uint64
}

// Result is the outcome of a Task.
type Result struct {
	// hasImported is set if a block or a state was imported, and hasRecord if a higher record was verified.
	hasImported, hasRecord bool
	// hasRepeatedRecord is set once the task has requested a record during its fetch of blocks.
	hasRepeatedRecord bool
	// isRedundant is set if the task ended because another one was delivering the same blocks.
	isRedundant bool
	// isUnavailable is set if the peer could not serve the next blocks.
	isUnavailable bool
	// lacksPin excuses a task that delivers nothing because the pinned block is pruned (SYNC-PIN-2).
	lacksPin bool
	// hasFailedBlock is set if the peer's chain has a failed block.
	hasFailedBlock  bool
	hasSurplusBlock bool
	// hasUnsupportedBlock is set if the peer's chain has a block of a version that this program lacks.
	hasUnsupportedBlock bool
	// lastRoot and lastPosition name the last block received.
	lastRoot        types.Root
	lastPosition    types.Position
	descendantCount int
}

func (s *Scheduler) requiresFetch(a *announcement) bool {
	return needsRecord(s.Chain, &a.status) || s.getNow() >= s.unsupportedRetryAt && needsBlocks(s.Chain, &a.status) && !s.monitor.isFailedHead(a)
}

// isFutureFetchDue keeps a node with a slightly slow clock at the latest block that it can import.
func (s *Scheduler) isFutureFetchDue(a *announcement) bool {
	head, nowMs := &a.status.Head, s.Chain.Clock.NowMs()
	return s.config.IsFuture(head.GetSlot(), nowMs) && head.Outranks(&s.Chain.GetView().Head.Header) &&
		readiness.IsCurrent(s.config, getClockMs(&a.status), nowMs) && s.getNow() >= s.futureRetryAt
}

// NextTask returns a task to run, concurrently with those that are slow. Without one, it returns
// how long to wait at most before asking again; a status, a state change or the end of a task should end the wait.
func (s *Scheduler) NextTask() (task *Task, wait time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.followPeriod()
	s.cancelObsoleteTasks()
	for _, running := range s.running {
		wait := s.updateSlowness(running)
		if !running.isSlow || running.isDownloading.Load() {
			return nil, wait
		}
	}
	if s.period.state.RunsPasses() {
		task, wait = s.nextPassTask()
	}
	if !s.period.state.RunsPasses() {
		task, wait = s.nextReadyTask()
	}
	if task != nil {
		task.servingPeer = task.peer
		task.isSlow = s.period.state == Ready && s.reputation.wasSlow(task.peer)
		task.isSurplusLimited = s.reputation.isSurplusLimited(task.peer)
		task.isTowardFuture = s.isFutureFetchDue(&task.announcement)
		if task.isTowardFuture {
			s.futureRetryAt = s.getNow() + s.config.Slots(1)
		}
		s.running = append(s.running, task)
		// The fetch counts from the task's start, because the record request that precedes it may be slow too.
		if s.period.state == Syncing && needsBlocks(s.Chain, &task.status) {
			s.period.recordBlockFetch(task)
		}
	}
	return task, wait
}

// nextReadyTask first leaves gossip and the grid time to deliver (SYNC-FETCH-3), also on a diverged node.
func (s *Scheduler) nextReadyTask() (*Task, time.Duration) {
	wait := s.config.Slots(1)
	// A peer that announces much and delivers nothing waits behind the others.
	peers := s.listUsablePeers()
	slices.SortStableFunc(peers, func(a, b *peerState) int {
		return cmp.Or(s.reputation.compareSlowness(a.Peer, b.Peer), cmp.Compare(a.lastEmptyFetchAt, b.lastEmptyFetchAt))
	})
	for _, peer := range peers {
		var remaining time.Duration
		switch {
		case s.findRunningTask(peer.Peer) != nil:
			continue
		case s.reputation.wasSlow(peer.Peer) && !s.canHedge():
			wait = min(wait, s.getFrameTimeout())
			continue
		case needsParent(s.Chain, peer.orphan):
			remaining = s.GetFetchDelay(peer.orphan.ParentRoot)
		case needsCertifiedBlock(s.Chain, peer.certificate):
		case peer.isAttempted || !s.requiresFetch(&peer.announcement) && !s.isFutureFetchDue(&peer.announcement) && !needsHandoffs(s.Chain):
			peer.orphan, peer.certificate = nil, nil
			continue
		default:
			deliveryWait := timing.GossipDelivery.Get(s.config, s.Chain.GetSegmentLimit())
			remaining = max(peer.announcedAt+deliveryWait-s.getNow(), s.GetFetchDelay(peer.headRoot), s.GetFetchDelay(peer.status.Head.ParentRoot))
		}
		if remaining <= 0 {
			task := &Task{peer: peer.Peer, announcement: peer.announcement}
			peer.orphan, peer.certificate, peer.isAttempted = nil, nil, true
			return task, 0
		}
		wait = min(wait, remaining)
	}
	return nil, wait
}

// CompleteTask records the result of a task that NextTask returned.
func (s *Scheduler) CompleteTask(task *Task, result Result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.running = slices.DeleteFunc(s.running, func(other *Task) bool { return other == task })
	if result.hasFailedBlock {
		s.monitor.setFailedHead(task.peer.Key, task.headRoot)
	}
	if result.hasUnsupportedBlock {
		s.unsupportedRetryAt = s.getNow() + s.config.Slots(1)
	}
	if result.hasSurplusBlock {
		s.reputation.limitSurplus(task.peer)
	}
	if peer := s.peers[task.peer.Key]; peer != nil && result.isRedundant {
		peer.resumeRoot = types.Root{}
	} else if peer != nil {
		s.recordDelivery(peer, task, result)
	}
	if task.pass != nil {
		s.addToPass(result)
	}
}

// updateSlowness marks a task that has waited too long for a frame, so that it delays no other
// member's (SYNC-FETCH-3). It returns the time until that can next happen.
func (s *Scheduler) updateSlowness(task *Task) time.Duration {
	timeout, now := s.getFrameTimeout(), s.getNow()
	if remaining := task.waitingSince + timeout - now; task.isWaiting && remaining > 0 {
		return remaining
	} else if task.isWaiting {
		task.isSlow = true
		s.reputation.markSlow(task.servingPeer)
	}
	return timeout
}

// findRunningTask returns the task of the peer's member, or nil.
func (s *Scheduler) findRunningTask(peer Peer) *Task {
	for _, task := range s.running {
		if task.servingPeer.getQuotaID() == peer.getQuotaID() {
			return task
		}
	}
	return nil
}

// recordDelivery excludes a peer that keeps announcing what it does not deliver (SYNC-ROUND-3).
func (s *Scheduler) recordDelivery(peer *peerState, task *Task, result Result) {
	isIncomplete := s.requiresFetch(&task.announcement)
	peer.resumeRoot = types.Root{}
	if isIncomplete {
		peer.resumeRoot = result.lastRoot
		if task.pass != nil {
			task.pass.failedPeers = append(task.pass.failedPeers, peer.Key)
		}
	}
	if result.hasImported || result.hasRecord || !isIncomplete {
		peer.lastEmptyFetchAt = 0
		return
	}
	now := s.getNow()
	peer.lastEmptyFetchAt = now
	if task.pass == nil || result.lacksPin {
		return
	}
	if now < peer.emptyPassExpiry {
		status := &task.status
		s.reputation.ExcludePeer(peer.Peer, fmt.Errorf("in two passes it delivered nothing, last toward position=%d and horizon=%d",
			status.Head.Position, status.FinalizedHorizon))
	}
	peer.emptyPassExpiry = s.reputation.getPenaltyEnd()
}
