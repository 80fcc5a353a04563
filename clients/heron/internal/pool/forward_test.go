package pool

import "testing"

func TestForwardLimitFollowsTheShareOfFullBlocks(t *testing.T) {
	for _, test := range []struct {
		inclusions           []inclusion
		blockLimit, expected int
	}{
		{[]inclusion{{true, 10}, {false, 10}}, 10_000, 10_000},
		{[]inclusion{{true, 10}, {true, 10}}, 10_000, 1024},
		{[]inclusion{{true, 10}, {true, 10}}, 32_000, 2000},
		{[]inclusion{{true, 10}, {false, 3000}, {true, 10}}, 10_000, 6000},
		{[]inclusion{{true, 9000}, {true, 10}}, 10_000, 10_000},
		{[]inclusion{{true, 1}, {true, 1}}, 16, 16},
	} {
		if actual := computeForwardLimit(test.inclusions, test.blockLimit); actual != test.expected {
			t.Errorf("limit=%d for %+v", actual, test)
		}
	}
}
