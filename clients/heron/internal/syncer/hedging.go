package syncer

import (
	"context"
	"slices"
	"time"
)

// A node that lacks CPU finds every peer slow. The rules in this file keep it from then fetching
// the same blocks from all members at once.

// getFrameTimeout returns the wait for one frame that makes a fetch slow (SYNC-FETCH-3).
func (m *Machine) getFrameTimeout() time.Duration {
	return max(m.config.Slots(1)/6, 500*time.Millisecond)
}

func (m *Machine) isOverdue(task *Task) bool {
	return task.isWaiting && m.getNow() >= task.waitingSince+m.getFrameTimeout()
}

// canHedge reports whether a member that was slow may be asked now. The number of tasks doubles with
// each frame timeout, so n members that withhold delay a correct one by log2(n) + 1 timeouts.
func (m *Machine) canHedge() bool {
	overdueCount := 0
	for _, task := range m.running {
		if m.isOverdue(task) {
			overdueCount++
		}
	}
	return len(m.running) < max(1, 2*overdueCount)
}

// cancelObsoleteTasks ends the slow tasks that still wait for what has arrived from elsewhere.
func (m *Machine) cancelObsoleteTasks() {
	for _, task := range m.running {
		if task.isSlow && task.isWaiting && !task.hasImported.Load() && !task.isDownloading.Load() && !m.isTaskNeeded(task) {
			task.cancel()
		}
	}
}

func (m *Machine) isTaskNeeded(task *Task) bool {
	return m.requiresFetch(&task.announcement) || needsParent(m.Chain, task.orphan) || needsCertifiedBlock(m.Chain, task.certificate) ||
		needsHandoffs(m.Chain) || m.Chain.GetView().IsPinPending
}

// isOtherTaskDelivering reports whether a task other than task has imported a block and is not overdue.
func (m *Machine) isOtherTaskDelivering(task *Task) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.ContainsFunc(m.running, func(other *Task) bool { return other != task && other.hasImported.Load() && !m.isOverdue(other) })
}

func (m *Machine) setTaskCancel(task *Task, cancel context.CancelFunc) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	task.cancel = cancel
}
