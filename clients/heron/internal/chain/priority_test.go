package chain

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// NET-PRIORITY-1.
func TestYieldWaitsForOneTransitionThatOccupiesEveryCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for transferCount, expected := range map[int]time.Duration{125: 0, 4096: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			reader, startedAt := new(Reader), time.Now()
			exitFirst := reader.gate.beginTransition(transferCount)
			time.AfterFunc(time.Second, func() {
				reader.gate.beginTransition(transferCount)
				exitFirst()
			})
			reader.YieldToTransition()
			if wait := time.Since(startedAt); wait != expected {
				t.Errorf("transfer_count=%d: wait=%s, expected %s", transferCount, wait, expected)
			}
		})
	}
}
