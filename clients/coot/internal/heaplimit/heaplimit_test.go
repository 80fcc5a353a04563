package heaplimit

import (
	"testing"
	"time"
)

func TestGrowthFollowsTheAllocationRateOnlyWhileHealthy(t *testing.T) {
	isHealthy, now, allocatedBytes := true, time.Unix(1, 0), uint64(0)
	current := &limiter{isHealthy: func() bool { return isHealthy }}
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
