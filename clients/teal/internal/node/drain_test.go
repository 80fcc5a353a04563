package node

import (
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
)

func TestShortStallIsUnhealthyUntilItsDrainHasEnded(t *testing.T) {
	const stallSlotCount = 8
	f := newFixture(t, 0, testchain.UseVersion3)
	f.becomeReady()
	expectHealthy := func(phase string, expected bool) {
		t.Helper()
		if _, _, isHealthy := f.MeasureWorkingSet(); isHealthy != expected {
			t.Errorf("%s: isHealthy=%t at clock_slot=%d, expected %t", phase, isHealthy, f.GetClockSlot(), expected)
		}
	}
	advanceClock := func(slotCount int64) { f.lastTickSlot.Store(f.clockSlot.Add(slotCount)) }
	advanceChain := func(slotCount int) {
		for range slotCount {
			advanceClock(1)
			f.importCertified(t, int(f.GetClockSlot())-int(f.snapshot.Load().GetHead().Header.GetSlot()))
		}
	}
	advanceChain(10)
	expectHealthy("before the stall", true)
	advanceClock(stallSlotCount)
	expectHealthy("in the stall", false)
	advanceChain(4 * stallSlotCount)
	expectHealthy("in the drain", false)
	advanceChain(8 * stallSlotCount)
	expectHealthy("after the drain", true)
}
