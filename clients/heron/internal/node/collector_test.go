package node

import (
	"runtime"
	"testing"
)

func TestMemoryLimitLeavesHeadroom(t *testing.T) {
	for _, c := range []struct{ maxTransfers, liveMiB, expectedMiB uint64 }{
		{10_000, 30, 72}, {10_000, 200, 240}, {10_000, 1000, 1306}, {4096, 60, 86}, {36_864, 60, 176}, {102_400, 100, 248}, {204_800, 100, 300},
	} {
		if limit := chooseMemoryLimit(c.maxTransfers, c.liveMiB<<20, 20<<20, minHeadroomPercent); limit != c.expectedMiB<<20 {
			t.Errorf("%+v: limit=%d bytes", c, limit)
		}
	}
}

func TestStepRunsAfterEachCollection(t *testing.T) {
	const expectedCount = 4
	counts, count := make(chan int, expectedCount), 0
	runAfterEachCollection(func() bool {
		count++
		counts <- count
		return count < expectedCount
	})
	for collectionCount := 0; len(counts) < expectedCount; collectionCount++ {
		runtime.GC()
		if collectionCount == 100_000 {
			t.Fatalf("the step ran %d times, expected %d", len(counts), expectedCount)
		}
	}
}
