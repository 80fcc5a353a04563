package heaplimit

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestGrowthFollowsTheAllocationRateOnlyWhileHealthy(t *testing.T) {
	isHealthy, now, allocatedBytes := true, time.Unix(1, 0), uint64(0)
	current := &limiter{isHealthy: func() bool { return isHealthy }, importedTransfers: new(atomic.Uint64)}
	for _, step := range []struct {
		isHealthy                     bool
		bytesPerSecond, expectedBytes uint64
	}{
		{true, 1 << 20, minGrowthBytes}, {true, 1 << 20, minGrowthBytes}, {false, 40 << 20, minGrowthBytes},
		{true, 40 << 20, 60 << 20}, {false, 1 << 20, 60 << 20}, {true, 1 << 30, maxLoadBytes}, {true, 1 << 20, minGrowthBytes},
	} {
		isHealthy, now, allocatedBytes = step.isHealthy, now.Add(4*time.Second), allocatedBytes+4*step.bytesPerSecond
		if actual := current.computeGrowth(baseLiveBytes, allocatedBytes, now); actual != step.expectedBytes {
			t.Errorf("step=%+v: growth_bytes=%d", step, actual)
		}
	}
}

func TestOnlyASustainedHighLoadAllowsFurtherGrowth(t *testing.T) {
	const bytesPerSecond = 10 << 20
	isHealthy, now, allocatedBytes := true, time.Unix(1, 0), uint64(0)
	current := &limiter{isHealthy: func() bool { return isHealthy }, importedTransfers: new(atomic.Uint64)}
	for _, step := range []struct {
		name                                     string
		isHealthy                                bool
		seconds, transfersPerSecond, expectedMiB uint64
	}{
		{"standard load", true, 30, 333, 0}, {"bulk file", true, 4, 8333, 0}, {"tenfold burst", true, 60, 3333, 0}, {"backlog", false, 60, 40_000, 0},
		{"high load", true, 14, 7000, 80}, {"standard load again", true, 6, 333, 0},
	} {
		isHealthy = step.isHealthy
		for range step.seconds {
			now, allocatedBytes = now.Add(time.Second), allocatedBytes+bytesPerSecond
			current.importedTransfers.Add(step.transfersPerSecond)
			current.computeGrowth(baseLiveBytes, allocatedBytes, now)
		}
		if actual := (current.getHighLoadGrowth() + 1<<19) >> 20; actual != step.expectedMiB {
			t.Errorf("%s: growth_mib=%d, expected %d", step.name, actual, step.expectedMiB)
		}
	}
}
