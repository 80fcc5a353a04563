package syncer

import "testing"

func TestClockIsAheadOnlyOfTwoFifthsOfTheStake(t *testing.T) {
	for _, test := range []struct {
		lagSlots uint64
		members  []uint64
		expected bool
	}{{9, []uint64{1, 2}, true}, {8, []uint64{1, 2, 3}, false}, {9, []uint64{1}, false}} {
		f := newReadinessFixture(t)
		f.runSlots(1, delayBySlots(test.lagSlots), test.members...)
		if isAhead := f.syncer.IsClockAhead(); isAhead != test.expected {
			t.Errorf("SERVE-11: is_clock_ahead=%t for %+v", isAhead, test)
		}
	}
}
