package syncer

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// catchUpAgeSlots is the age above which a fetched block, or the head's justified_slot, indicates a catch-up.
const catchUpAgeSlots = 4

// IsCatchingUp reports whether a fetch is delivering valid old blocks toward an announced head
// that outranks this node's. Transfers on this node's branch would only delay that fetch (NET-PRIORITY-1).
//
// The announcement is unverified, so the result is false while the head's justified_slot is recent,
// and as soon as the fetch's next frame is overdue.
func (s *Scheduler) IsCatchingUp() bool {
	head, clockSlot := &s.Chain.GetView().Head.Header, s.Chain.GetClockSlot()
	if !types.IsOlder(head.JustifiedPosition.GetSlot(), clockSlot, catchUpAgeSlots) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.running, func(task *Task) bool {
		importedSlot := task.lastImportedSlot.Load()
		return importedSlot > 0 && types.IsOlder(importedSlot, clockSlot, catchUpAgeSlots) && !s.isOverdue(task) && task.status.Head.Outranks(head)
	})
}
