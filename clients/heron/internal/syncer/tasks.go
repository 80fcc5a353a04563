package syncer

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Task is the fetching that one peer's announcement calls for.
type Task struct {
	peer Peer
	announcement
	// isHistoryUnavailable is set if no peer could serve the next blocks in the last pass (SYNC-JUMP-1).
	isHistoryUnavailable bool
	// isSurplusLimited ends the task at a third block of one slot (SYNC-FETCH-6).
	isSurplusLimited bool
	pass             *pass
	// canCompletePass is false for an unverified peer and for a stale status.
	canCompletePass bool
	// silentSince is the monotonic time since which the task has been waiting for bytes, or notWaiting.
	silentSince atomic.Int64
}

// Result is the outcome of a Task.
type Result struct {
	// hasImported is set if a block or a state was imported, and hasRecord if a higher record was verified.
	hasImported, hasRecord bool
	// isUnavailable is set if the peer could not serve the next blocks.
	isUnavailable bool
	// hasFailedBlock is set if the peer's chain has a failed block.
	hasFailedBlock  bool
	hasSurplusBlock bool
	// hasUnsupportedBlock is set if the peer's chain has a block of a version that this program lacks.
	hasUnsupportedBlock bool
	// lastRoot and lastSlot name the last block received.
	lastRoot        types.Root
	lastSlot        uint64
	descendantCount int
	// startedAt is the start of the task, and progressAt that or its latest import.
	startedAt, progressAt time.Duration
}

func (m *Machine) requiresFetch(a *announcement) bool {
	return needsRecord(m.Chain, &a.status) || a.headRoot != m.failedHead && m.getNow() >= m.unsupportedRetryAt && needsBlocks(m.Chain, &a.status)
}

// NextTask returns a task to run, concurrently with those that have stalled. Without one, it returns
// how long to wait at most before asking again; a status, a state change or the end of a task should end the wait.
func (m *Machine) NextTask() (task *Task, wait time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, running := range m.running {
		if wait := m.getTimeUntilStall(running); wait > 0 {
			return nil, wait
		}
	}
	if m.state == Syncing {
		task, wait = m.nextPassTask()
	}
	if m.state != Syncing {
		task, wait = m.nextReadyTask()
	}
	if task != nil {
		task.silentSince.Store(notWaiting)
		task.isSurplusLimited = m.getNow() < m.surplusLimitedUntil[task.peer.getQuotaID()]
		m.running = append(m.running, task)
	}
	return task, wait
}

// nextReadyTask first leaves gossip and the grid time to deliver (SYNC-FETCH-3), also on a diverged node.
func (m *Machine) nextReadyTask() (*Task, time.Duration) {
	wait := m.config.Slots(1)
	// A peer that announces much and delivers nothing waits behind the others.
	peers := m.listUsablePeers()
	slices.SortStableFunc(peers, func(a, b *peerState) int { return cmp.Compare(a.lastEmptyFetchAt, b.lastEmptyFetchAt) })
	for _, peer := range peers {
		var remaining time.Duration
		switch {
		case m.findRunningTask(peer.Peer) != nil:
			continue
		case needsParent(m.Chain, peer.orphan):
			remaining = m.GetFetchDelay(peer.orphan.ParentRoot)
		case needsCertifiedBlock(m.Chain, peer.certificate):
		case peer.isAttempted || !m.requiresFetch(&peer.announcement) && !needsHandoffs(m.Chain):
			peer.orphan, peer.certificate = nil, nil
			continue
		default:
			remaining = max(peer.announcedAt+m.config.Slots(1)/6-m.getNow(), m.GetFetchDelay(peer.headRoot), m.GetFetchDelay(peer.status.Head.ParentRoot))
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
func (m *Machine) CompleteTask(task *Task, result Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.running = slices.DeleteFunc(m.running, func(other *Task) bool { return other == task })
	if result.hasFailedBlock {
		m.failedHead = task.headRoot
	}
	if result.hasUnsupportedBlock {
		m.unsupportedRetryAt = m.getNow() + m.config.Slots(1)
	}
	if result.hasSurplusBlock {
		m.surplusLimitedUntil[task.peer.getQuotaID()] = m.getNow() + m.config.Slots(exclusionSlots)
	}
	if peer := m.peers[task.peer.Key]; peer != nil {
		m.recordDelivery(peer, task, result)
	}
	if task.pass != nil {
		m.addToPass(task, result)
	}
}

const notWaiting = -1

// getTimeUntilStall is at most 0 for a task that no longer delays others (SYNC-FETCH-3).
func (m *Machine) getTimeUntilStall(task *Task) time.Duration {
	timeout := max(m.config.Slots(1)/6, 500*time.Millisecond)
	if silentSince := task.silentSince.Load(); silentSince != notWaiting {
		return time.Duration(silentSince) + timeout - m.getNow()
	}
	return timeout
}

// findRunningTask returns the task of the peer's member, or nil.
func (m *Machine) findRunningTask(peer Peer) *Task {
	for _, task := range m.running {
		if task.peer.getQuotaID() == peer.getQuotaID() {
			return task
		}
	}
	return nil
}

// recordDelivery excludes a peer that keeps announcing what it does not deliver (SYNC-ROUND-3).
func (m *Machine) recordDelivery(peer *peerState, task *Task, result Result) {
	if result.hasImported || result.hasRecord || !m.requiresFetch(&task.announcement) {
		peer.lastEmptyFetchAt, peer.emptyPassCount = 0, 0
		return
	}
	peer.lastEmptyFetchAt = m.getNow()
	if task.pass != nil {
		peer.emptyPassCount++
	}
	if duration := m.getNow() - result.startedAt; peer.emptyPassCount >= 2 || duration > m.config.Slots(1)/2 {
		m.excludePeer(peer.Peer, fmt.Errorf("it delivered nothing toward head slot=%d and horizon=%d, in %d passes and a fetch of %s", task.status.Head.Slot, task.status.FinalizedHorizon, peer.emptyPassCount, duration))
	}
}
