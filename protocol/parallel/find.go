package parallel

import (
	"runtime"
	"slices"
	"sync"
)

// FindInvalid returns the lowest index below count for which isValid is false,
// or -1. It spreads long lists of signature checks over all cores.
func FindInvalid(count int, isValid func(index int) bool) int {
	const minimumChecksPerWorker = 64
	workerCount := min(runtime.GOMAXPROCS(0), count/minimumChecksPerWorker+1)
	results := make([]bool, count)
	runWorker := func(worker int) {
		for index := worker; index < count; index += workerCount {
			results[index] = isValid(index)
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { runWorker(worker) })
	}
	runWorker(0)
	workers.Wait()
	return slices.Index(results, false)
}
