package simulation

import "testing"

// TestResyncIsDueUnlessTicksCanMissIt checks which pairs of clock changes must cause SYNC-RETURN-1 (a).
func TestResyncIsDueUnlessTicksCanMissIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		firstStepMs, gapMs, changeMs int64
		isPause, expected            bool
	}{
		"steps whose sum is 3.8 slots":   {-16469, 1068, 39140, false, false},
		"the same steps a slot apart":    {-16469, slotMs, 39140, false, true},
		"a sum just below 5 slots":       {-2*slotMs - 1, 1, 7 * slotMs, false, false},
		"a sum of 5 slots":               {-2 * slotMs, 1, 7 * slotMs, false, true},
		"a sum just above -6 slots":      {slotMs + 1, 1, -7 * slotMs, false, false},
		"a sum of -6 slots":              {slotMs, 1, -7 * slotMs, false, true},
		"a long step that is undone":     {-9 * slotMs, 1, 9 * slotMs, false, false},
		"a long step that is reduced":    {-9 * slotMs, 1, slotMs, false, true},
		"a pause that a step cancels":    {-3 * slotMs, 1, 6 * slotMs, true, false},
		"a pause a slot after that step": {-3 * slotMs, slotMs, 6 * slotMs, true, true},
		"a pause after a step forward":   {3 * slotMs, 1, 6 * slotMs, true, true},
	} {
		n := &nodeProcess{process: &process{machine: &machine{world: &world{}}}, view: Observation{State: Ready}}
		n.recordClockStep(testCase.firstStepMs)
		n.world.nowMs = testCase.gapMs
		if testCase.isPause {
			n.world.nowMs += testCase.changeMs
			n.expectResync(testCase.gapMs, testCase.changeMs)
		} else {
			n.recordClockStep(testCase.changeMs)
		}
		if n.isResyncDue != testCase.expected {
			t.Errorf("%s: isResyncDue=%t, expected %t", name, n.isResyncDue, testCase.expected)
		}
	}
}
