// Package parallel runs independent tasks on all available cores, and merges concurrent small ones.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Run calls task(0) to task(taskCount-1) on up to GOMAXPROCS goroutines and returns when all have finished.
func Run(taskCount int, task func(index int)) { runOnWorkers(taskCount, taskCount, task) }

func runOnWorkers(taskCount, maxWorkerCount int, task func(index int)) {
	var next atomic.Int64
	work := func() {
		for index := int(next.Add(1)) - 1; index < taskCount; index = int(next.Add(1)) - 1 {
			task(index)
		}
	}
	var workers sync.WaitGroup
	for range min(taskCount, maxWorkerCount, runtime.GOMAXPROCS(0)) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// RunRanges splits [0, itemCount) into consecutive ranges of at most rangeLength items and runs task on each.
// It uses one goroutine for each minWorkerItems, which should take some milliseconds: waking a thread costs CPU time,
// and on a busy host the caller can wait a whole time slice for one that was preempted.
func RunRanges(itemCount, rangeLength, minWorkerItems int, task func(start, end int)) {
	runOnWorkers((itemCount+rangeLength-1)/rangeLength, itemCount/minWorkerItems, func(index int) {
		task(index*rangeLength, min(itemCount, (index+1)*rangeLength))
	})
}
