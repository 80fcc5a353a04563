package node

import (
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// The garbage collector gets a fixed budget instead of a fixed ratio: a small heap collects
// rarely, and a backlog or a reorg that fills the budget collects often and barely raises the
// peak. Most of the heap is pages without pointers, so a collection is cheap (journal/heron-memory.md).
const (
	heapBudgetBytes = 56 << 20
	minGCPercent    = 15
	maxGCPercent    = 100
	// tuningInterval is short enough to follow the burst of one block.
	tuningInterval = 250 * time.Millisecond
)

func chooseGCPercent(liveBytes uint64) int {
	return min(max(int(100*heapBudgetBytes/max(liveBytes, 1))-100, minGCPercent), maxGCPercent)
}

// newCollectorTuner returns a step that follows the live heap. GOGC in the environment turns it off.
func newCollectorTuner() func() time.Duration {
	samples, current := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, 0
	return func() time.Duration {
		if os.Getenv("GOGC") != "" {
			return 0
		}
		metrics.Read(samples)
		if percent := chooseGCPercent(samples[0].Value.Uint64()); percent != current {
			current = percent
			debug.SetGCPercent(percent)
		}
		return tuningInterval
	}
}
