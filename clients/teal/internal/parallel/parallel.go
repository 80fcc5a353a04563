// Package parallel splits CPU-bound work over the available cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// ForRanges calls work(start, end) on disjoint ranges that cover [0, count) and returns when all
// calls have returned. The ranges have equal sizes of at most maxSize, and count is split below
// maxSize only while each core gets at least minSize elements.
func ForRanges(count, minSize, maxSize int, work func(start, end int)) {
	if count == 0 {
		return
	}
	workerCount := max(1, min(runtime.GOMAXPROCS(0), count/minSize))
	rangeCount := max(workerCount, (count+maxSize-1)/maxSize)
	var next atomic.Int64
	runWorker := func() {
		for index := int(next.Add(1)) - 1; index < rangeCount; index = int(next.Add(1)) - 1 {
			work(index*count/rangeCount, (index+1)*count/rangeCount)
		}
	}
	var group sync.WaitGroup
	for range workerCount - 1 {
		group.Go(runWorker)
	}
	runWorker()
	group.Wait()
}
