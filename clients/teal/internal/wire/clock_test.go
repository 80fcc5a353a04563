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

func TestPeerClockIsTheClampedMeanOfTheMiddleHalf(t *testing.T) {
	for _, test := range []struct {
		clocks               MemberClocks
		ownClockMs, expected int64
	}{
		{MemberClocks{}, 7, 7},
		{MemberClocks{0: 0, 1: 0, 2: 900, 3: 900}, 0, 450},
		{MemberClocks{0: 0, 1: 0, 2: 900, 3: 900}, 900, 450},
		{MemberClocks{0: 0, 1: 0, 2: 0, 3: 900}, 900, 0},
		{MemberClocks{0: 0, 1: 0, 2: 1 << 62}, 0, 167},
	} {
		if actual := test.clocks.ComputePeerClockMs(func(uint64) uint64 { return 5 }, test.ownClockMs, 6000); actual != test.expected {
			t.Errorf("clocks=%v, own_clock_ms=%d: peer_clock_ms=%d, expected %d", test.clocks, test.ownClockMs, actual, test.expected)
		}
	}
}
