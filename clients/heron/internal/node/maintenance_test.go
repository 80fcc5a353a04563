package node

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestMaintenanceIsDueOnceInEachSlotAtItsOffset(t *testing.T) {
	schedule := maintenanceSchedule{config: &types.Config{SlotDurationMs: 6000}, offset: 2 * time.Second}
	for _, step := range []struct {
		nowMs, expectedWaitMs int64
		isExpected            bool
	}{{6100, 1900, false}, {8000, 6000, true}, {9000, 5000, false}, {60_000, 2000, true}, {8500, 5500, true}} {
		if isDue, wait := schedule.takeDue(step.nowMs); isDue != step.isExpected || wait.Milliseconds() != step.expectedWaitMs {
			t.Errorf("step=%+v: isDue=%t and wait=%s", step, isDue, wait)
		}
	}
}
