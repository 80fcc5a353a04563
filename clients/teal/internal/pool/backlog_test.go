package pool

import "testing"

func TestPlanLimitFollowsInclusionsInABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		blocks               [recentBlockCount]recentBlock
		blockLimit, expected int
	}{
		"one full block":      {[recentBlockCount]recentBlock{{0, true, 5}}, 10_000, 10_000},
		"twice the maximum":   {[recentBlockCount]recentBlock{{0, true, 5}, {0, false, 900}, {0, true, 7}}, 10_000, 1800},
		"absolute minimum":    {[recentBlockCount]recentBlock{{0, true, 5}, {0, true, 5}}, 10_000, 1024},
		"relative minimum":    {[recentBlockCount]recentBlock{{0, true, 5}, {0, true, 5}}, 64_000, 4000},
		"at most block limit": {[recentBlockCount]recentBlock{{0, true, 9000}, {0, true, 5}}, 10_000, 10_000},
	} {
		pool := Pool{blockLimit: test.blockLimit, recentBlocks: test.blocks}
		if actual := pool.getPlanLimit(); actual != test.expected {
			t.Errorf("%s: limit=%d, expected %d", name, actual, test.expected)
		}
	}
}
