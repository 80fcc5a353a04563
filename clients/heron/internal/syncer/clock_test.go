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
