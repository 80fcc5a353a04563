package syncer

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/timing"
)

// A node that lacks CPU finds every peer slow. The rules in this file keep it from then fetching
// the same blocks from all members at once.

// getFrameTimeout returns the wait for one frame that makes a fetch slow (SYNC-FETCH-3).
func (s *Scheduler) getFrameTimeout() time.Duration {
	return max(timing.FetchFrame.Get(s.config), 500*time.Millisecond)
}

func (s *Scheduler) isOverdue(task *Task) bool {
	return task.isWaiting && s.getNow() >= task.waitingSince+s.getFrameTimeout()
}

// canHedge reports whether a member that was slow may be asked now. The number of tasks doubles with
// each frame timeout, so n members that withhold delay a correct one by log2(n) + 1 timeouts.
func (s *Scheduler) canHedge() bool {
	overdueCount := 0
	for _, task := range s.running {
		if s.isOverdue(task) {
			overdueCount++
		}
	}
	return len(s.running) < max(1, 2*overdueCount)
}

// cancelObsoleteTasks ends the slow tasks that still wait for what has arrived from elsewhere.
func (s *Scheduler) cancelObsoleteTasks() {
	for _, task := range s.running {
		if task.isSlow && task.isWaiting && !task.hasImported.Load() && !task.isDownloading.Load() && !s.isTaskNeeded(task) {
			task.cancel()
		}
	}
}

func (s *Scheduler) isTaskNeeded(task *Task) bool {
	return s.requiresFetch(&task.announcement) || needsParent(s.Chain, task.orphan) || needsCertifiedBlock(s.Chain, task.certificate) ||
		needsHandoffs(s.Chain) || s.Chain.GetView().IsPinPending
}

// isOtherTaskDelivering reports whether a task other than task has imported a block and is not overdue.
func (s *Scheduler) isOtherTaskDelivering(task *Task) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.running, func(other *Task) bool { return other != task && other.hasImported.Load() && !s.isOverdue(other) })
}

func (s *Scheduler) setTaskCancel(task *Task, cancel context.CancelFunc) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.cancel = cancel
}

// setTaskWaiting starts or ends a task's wait for a frame. Without isRestarted, the previous wait continues.
func (s *Scheduler) setTaskWaiting(task *Task, isWaiting, isRestarted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateSlowness(task)
	if isRestarted {
		task.waitDuration = 0
	} else if task.isWaiting {
		task.waitDuration = s.getNow() - task.waitingSince
	}
	task.isWaiting, task.waitingSince = isWaiting, s.getNow()-task.waitDuration
}

// assignTask makes the task count as a fetch from peer, unless that member has another. So a slow
// peer that a task turns to keeps only its own member from being asked.
func (s *Scheduler) assignTask(task *Task, peer Peer) (isAssigned bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if running := s.findRunningTask(peer); running != nil && running != task {
		return false
	}
	if task.servingPeer != peer {
		task.servingPeer, task.waitDuration = peer, 0
	}
	return true
}
