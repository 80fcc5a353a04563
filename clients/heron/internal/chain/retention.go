package chain

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
)

// recentFinalization is a finalization that this process has stored within the last retention period.
type recentFinalization struct {
	store.Finalization
	epoch uint64
	// recordedAt is a reading of the monotonic clock.
	recordedAt time.Duration
}

// RecordFinalizationTime stores a slot by which the finalized block was finalized. The retention period
// starts there (NODE-STORE-5). It stores none while the system clock may be behind by an unknown amount,
// and a block without a time does not expire.
func (a *Archive) RecordFinalizationTime() {
	if a.RetainEpochs == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	view := a.GetView() // It is read before the clocks, so that its finalization precedes nowMs.
	nowMs, isConfirmed := a.Clock.NowMs(), true
	if a.Hooks.GetPeerClock != nil {
		var peerClockMs int64
		peerClockMs, isConfirmed = a.Hooks.GetPeerClock()
		nowMs = max(nowMs, peerClockMs)
	}
	a.correctFinalizationTimes(nowMs)
	if isConfirmed {
		a.addFinalizationTime(view, nowMs)
	}
}

func (a *Archive) addFinalizationTime(view *View, nowMs int64) {
	added := recentFinalization{epoch: a.GetFinalizedEpoch(view), recordedAt: a.Clock.Monotonic()}
	// All clocks may be behind, so the head's slot and the time that this one replaces are lower bounds.
	added.BlockSlot, added.ClockSlot = view.Finalized.Header.Slot, uint64(max(a.Rules.Config.SlotAt(nowMs), int64(view.Head.Header.Slot)))
	if stored := a.Store.GetFinalization(added.epoch); stored != nil {
		if stored.BlockSlot >= added.BlockSlot {
			return
		}
		added.ClockSlot = max(added.ClockSlot, stored.ClockSlot)
	}
	a.recentFinalizations = append(slices.DeleteFunc(a.recentFinalizations, func(recent recentFinalization) bool { return recent.epoch == added.epoch }), added)
	a.Store.Write(func(batch *store.Batch) { batch.PutFinalization(added.epoch, added.Finalization) })
}

// correctFinalizationTimes raises each recent time to nowMs minus its age by the monotonic clock.
func (a *Archive) correctFinalizationTimes(nowMs int64) {
	now, config := a.Clock.Monotonic(), &a.Rules.Config
	a.recentFinalizations = slices.DeleteFunc(a.recentFinalizations, func(recent recentFinalization) bool {
		return config.Epoch(uint64((now-recent.recordedAt)/config.Slots(1))) >= a.RetainEpochs
	})
	a.Store.Write(func(batch *store.Batch) {
		for index := range a.recentFinalizations {
			recent := &a.recentFinalizations[index]
			if slot := config.SlotAt(nowMs - (now - recent.recordedAt).Milliseconds()); slot > int64(recent.ClockSlot) {
				recent.ClockSlot = uint64(slot)
				batch.PutFinalization(recent.epoch, recent.Finalization)
			}
		}
	})
}
