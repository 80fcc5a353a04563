package syncer

import (
	"cmp"
	"context"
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
	// Machine.mutex guards isSlow, and the wait for a frame that began at waitingSince.
	isSlow, isWaiting bool
	waitingSince      time.Duration
	// cancel ends the task's requests. Machine.mutex guards it, and it is nil until the task runs.
	cancel context.CancelFunc
	// A task that isDownloading a state delays all others even if its own server is slow.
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
	// lastRoot and lastSlot name the last block received.
	lastRoot        types.Root
	lastSlot        uint64
	descendantCount int
}

func (m *Machine) requiresFetch(a *announcement) bool {
	return needsRecord(m.Chain, &a.status) || a.headRoot != m.failedHead && m.getNow() >= m.unsupportedRetryAt && needsBlocks(m.Chain, &a.status)
}

// NextTask returns a task to run, concurrently with those that are slow. Without one, it returns
// how long to wait at most before asking again; a status, a state change or the end of a task should end the wait.
func (m *Machine) NextTask() (task *Task, wait time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cancelObsoleteTasks()
	for _, running := range m.running {
		wait := m.updateSlowness(running)
		if !running.isSlow || running.isDownloading.Load() {
			return nil, wait
		}
	}
	if m.state.RunsPasses() {
		task, wait = m.nextPassTask()
	}
	if !m.state.RunsPasses() {
		task, wait = m.nextReadyTask()
	}
	if task != nil {
		task.isSlow = m.state == Ready && m.wasSlow(task.peer)
		task.isSurplusLimited = m.getNow() < m.surplusLimitedUntil[task.peer.getQuotaID()]
		m.running = append(m.running, task)
		// The fetch counts from the task's start, because the record request that precedes it may be slow too.
		if m.state == Syncing && needsBlocks(m.Chain, &task.status) {
			m.period.recordBlockFetch(task)
		}
	}
	return task, wait
}

// nextReadyTask first leaves gossip and the grid time to deliver (SYNC-FETCH-3), also on a diverged node.
func (m *Machine) nextReadyTask() (*Task, time.Duration) {
	wait := m.config.Slots(1)
	// A peer that announces much and delivers nothing waits behind the others.
	peers := m.listUsablePeers()
	slices.SortStableFunc(peers, func(a, b *peerState) int {
		return cmp.Or(m.compareSlowness(a, b), cmp.Compare(a.lastEmptyFetchAt, b.lastEmptyFetchAt))
	})
	for _, peer := range peers {
		var remaining time.Duration
		switch {
		case m.findRunningTask(peer.Peer) != nil:
			continue
		case m.wasSlow(peer.Peer) && !m.canHedge():
			wait = min(wait, m.getFrameTimeout())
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
	if peer := m.peers[task.peer.Key]; peer != nil && result.isRedundant {
		peer.resumeRoot = types.Root{}
	} else if peer != nil {
		m.recordDelivery(peer, task, result)
	}
	if task.pass != nil {
		m.addToPass(task, result)
	}
}

// updateSlowness marks a task that has waited too long for a frame, so that it delays no other
// member's (SYNC-FETCH-3). It returns the time until that can next happen.
func (m *Machine) updateSlowness(task *Task) time.Duration {
	timeout, now := m.getFrameTimeout(), m.getNow()
	if remaining := task.waitingSince + timeout - now; task.isWaiting && remaining > 0 {
		return remaining
	} else if task.isWaiting {
		task.isSlow, m.slowUntil[task.peer.getQuotaID()] = true, now+m.config.Slots(exclusionSlots)
	}
	return timeout
}

func (m *Machine) wasSlow(peer Peer) bool { return m.getNow() < m.slowUntil[peer.getQuotaID()] }

// compareSlowness orders the peers of members that were slow last.
func (m *Machine) compareSlowness(a, b *peerState) int {
	return cmp.Compare(min(m.slowUntil[a.getQuotaID()], 1), min(m.slowUntil[b.getQuotaID()], 1))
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
	isIncomplete := m.requiresFetch(&task.announcement)
	peer.resumeRoot = types.Root{}
	if isIncomplete {
		peer.resumeRoot = result.lastRoot
	}
	if result.hasImported || result.hasRecord || !isIncomplete {
		peer.lastEmptyFetchAt = 0
		return
	}
	now := m.getNow()
	peer.lastEmptyFetchAt = now
	if task.pass == nil || result.lacksPin {
		return
	}
	if now < peer.emptyPassExpiry {
		m.excludePeer(peer.Peer, fmt.Errorf("in two passes it delivered nothing, last toward head slot=%d and horizon=%d", task.status.Head.Slot, task.status.FinalizedHorizon))
	}
	peer.emptyPassExpiry = now + m.config.Slots(exclusionSlots)
}
