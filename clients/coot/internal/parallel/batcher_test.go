package parallel

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestBatcherGivesEachCallerItsOwnResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchCount := 0
		batcher := &Batcher[int]{Interval: time.Second, Verify: func(items []int) (invalid []int) {
			batchCount++
			for index, item := range items {
				if item < 0 {
					invalid = append(invalid, index)
				}
			}
			return invalid
		}}
		start := time.Now()
		if invalid := batcher.FindInvalid([]int{1}); invalid != nil || time.Since(start) > 0 {
			t.Fatalf("invalid=%v after %s, expected none at once", invalid, time.Since(start))
		}
		var callers sync.WaitGroup
		for position := range 5 {
			callers.Go(func() {
				items := make([]int, 5)
				items[position] = -1
				if invalid := batcher.FindInvalid(items); !slices.Equal(invalid, []int{position}) {
					t.Errorf("invalid=%v, expected [%d]", invalid, position)
				}
			})
		}
		if callers.Wait(); batchCount != 2 {
			t.Fatalf("batch_count=%d, expected 2", batchCount)
		}
	})
}

func TestLargeCallerEndsTheDelayOfAWaitingBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batcher, start := &Batcher[int]{Verify: func([]int) []int { return nil }, Interval: time.Second, BusyItems: 4}, time.Now()
		batcher.FindInvalid(make([]int, 4))
		go batcher.FindInvalid(make([]int, 1))
		synctest.Wait()
		if batcher.FindInvalid(make([]int, 4)); time.Since(start) != 0 {
			t.Fatalf("delay=%s, expected 0", time.Since(start))
		}
	})
}
