package wire

import (
	"testing"
)

func TestMedianWeighsStakeAndBreaksTiesTowardsTheOwnClock(t *testing.T) {
	for _, test := range []struct {
		samples              []clockSample
		ownClockMs, expected int64
	}{
		{nil, 7, 7},
		{[]clockSample{{1, 0}}, 7, 7},
		{[]clockSample{{90, 1}, {91, 1}, {10, 3}}, 50, 10},
		{[]clockSample{{10, 1}, {20, 1}}, 5, 10},
		{[]clockSample{{10, 1}, {20, 1}}, 15, 15},
		{[]clockSample{{10, 1}, {17, 0}, {20, 1}}, 25, 20},
	} {
		if actual := computeMedian(test.samples, test.ownClockMs); actual != test.expected {
			t.Errorf("samples=%v, own_clock_ms=%d: median=%d, expected %d", test.samples, test.ownClockMs, actual, test.expected)
		}
	}
}
