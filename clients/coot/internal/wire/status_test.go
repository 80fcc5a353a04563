package wire

import "testing"

func TestPeerClockIsTheMeanOfTheMiddleHalf(t *testing.T) {
	const baseMs, slotDurationMs = 1_000_000, 6000
	for name, current := range map[string]struct {
		offsetsMs, weights []uint64
		ownMs, expectedMs  uint64
	}{
		"no weight":        {[]uint64{900}, []uint64{0}, 7, 7},
		"half, own early":  {[]uint64{900, 0, 900, 0}, []uint64{1, 1, 1, 1}, 0, 450},
		"half, own late":   {[]uint64{900, 0, 900, 0}, []uint64{1, 1, 1, 1}, 900, 450},
		"a quarter":        {[]uint64{0, 0, 900, 0}, []uint64{1, 1, 1, 1}, 900, 0},
		"split and capped": {[]uint64{0, 1 << 61}, []uint64{7 << 58, 3 << 58}, 0, 100},
	} {
		var samples []ClockSample
		for index, offsetMs := range current.offsetsMs {
			samples = append(samples, ClockSample{baseMs + offsetMs, current.weights[index]})
		}
		if actual := combineClocks(samples, baseMs+current.ownMs, slotDurationMs) - baseMs; actual != current.expectedMs {
			t.Errorf("NET-STATUS-2: %s: offset_ms=%d, expected %d", name, actual, current.expectedMs)
		}
	}
}
