package node

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// NODE-STORE-4
func TestMaintenanceIsDeferredForAtMostOneHead(t *testing.T) {
	schedule := maintenanceSchedule{config: &types.Config{SlotDurationMs: 1000}, offset: 500 * time.Millisecond}
	for _, step := range []struct {
		headSlot              uint64
		nowMs, expectedWaitMs int64
	}{{1, 1100, 400}, {1, 1200, 300}, {1, 1500, 0}, {2, 2100, 400}, {3, 3100, 0}, {4, 9000, 0}, {9, 1000, 0}} {
		if wait := schedule.takeWait(step.headSlot, step.nowMs); wait.Milliseconds() != step.expectedWaitMs {
			t.Fatalf("step=%+v gave wait=%s", step, wait)
		}
	}
}
