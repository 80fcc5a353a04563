package parallel

import (
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestBatcherGivesEachCallerItsOwnResult(t *testing.T) {
	const callerCount = 5
	batchCount := 0
	batcher := &Batcher[int]{Verify: func(items []int) (invalid []int) {
		batchCount++
		for index, item := range items {
			if item < 0 {
				invalid = append(invalid, index)
			}
		}
		return invalid
	}}
	batcher.runMutex.Lock() // As during an earlier batch.
	var callers sync.WaitGroup
	for position := range callerCount {
		callers.Go(func() {
			items := make([]int, callerCount)
			items[position] = -1
			if invalid := batcher.FindInvalid(items, position%2 == 1); !slices.Equal(invalid, []int{position}) {
				t.Errorf("invalid=%v, expected [%d]", invalid, position)
			}
		})
	}
	for isComplete := false; !isComplete; runtime.Gosched() {
		batcher.mutex.Lock()
		isComplete = batcher.collecting != nil && len(batcher.collecting.items) == callerCount*callerCount
		batcher.mutex.Unlock()
	}
	batcher.runMutex.Unlock()
	callers.Wait()
	if batchCount != 1 {
		t.Fatalf("batch_count=%d, expected 1", batchCount)
	}
}

func TestUrgentCallerDoesNotWaitForOthers(t *testing.T) {
	batcher := &Batcher[int]{Verify: func([]int) []int { return []int{0} }, collectUntil: time.Now().Add(time.Hour)}
	if invalid := batcher.FindInvalid([]int{-1}, true); len(invalid) != 1 {
		t.Fatalf("invalid=%v, expected [0]", invalid)
	}
}
