package syncer

import "testing"

func TestMedianIsWeightedAndNearestToTheOwnClock(t *testing.T) {
	const ownMs = 50
	for expected, samples := range map[int64][]clockSample{
		ownMs: {{10, 1}, {90, 1}}, 10: {{90, 1}, {91, 1}, {10, 3}}, 60: {{60, 2}, {70, 0}, {90, 2}},
	} {
		if actual := computeMedian(samples, ownMs); actual != expected {
			t.Errorf("samples=%v: median=%d, expected %d", samples, actual, expected)
		}
	}
	if actual := computeMedian([]clockSample{{10, 0}}, ownMs); actual != ownMs {
		t.Errorf("median=%d without stake, expected the own clock", actual)
	}
}

func TestPeerClockIsTheMeanOfTheMiddleHalf(t *testing.T) {
	for _, test := range []struct {
		samples           []clockSample
		ownMs, expectedMs int64
	}{
		{[]clockSample{{0, 1}, {0, 1}, {900, 1}, {900, 1}}, 0, 450},
		{[]clockSample{{0, 1}, {0, 1}, {900, 1}, {900, 1}}, 900, 450},
		{[]clockSample{{0, 1}, {0, 1}, {0, 1}, {900, 1}}, 900, 0},
		{[]clockSample{{0, 5}, {60_000, 3}}, 0, 250},
		{[]clockSample{{900, 0}}, 50, 50},
	} {
		if actualMs := computePeerClock(test.samples, test.ownMs, 1000); actualMs != test.expectedMs {
			t.Errorf("samples=%v and own_ms=%d: peer_clock_ms=%d, expected %d", test.samples, test.ownMs, actualMs, test.expectedMs)
		}
	}
}
