package edverify

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// maxBatchCount bounds the working memory of all callers, whatever the number of cores.
	maxBatchCount = 4
	// batchIdleTimeout is the time without use after which a batch is left to the collector.
	batchIdleTimeout = 30 * time.Second
)

// batchPool limits the batches in use and reuses the most recently released one.
// A sync.Pool would retain up to two batches for each core.
type batchPool struct {
	semaphore chan struct{}
	mutex     sync.Mutex
	idle      []idleBatch // In the order of release.
}

type idleBatch struct {
	batch       *batch
	releaseTime time.Time
}

// sharedBatches has at most one batch for each core, because a preempted caller keeps its batch.
var sharedBatches = newBatchPool(min(runtime.GOMAXPROCS(0), maxBatchCount))

func newBatchPool(limit int) *batchPool {
	return &batchPool{semaphore: make(chan struct{}, limit)}
}

// acquireBatch blocks while the pool is at its limit.
func (p *batchPool) acquireBatch() *batch {
	p.semaphore <- struct{}{}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idle) == 0 {
		return &batch{keyIndices: map[[32]byte]int{}}
	}
	lastIndex := len(p.idle) - 1
	acquired := p.idle[lastIndex].batch
	p.idle = slices.Delete(p.idle, lastIndex, lastIndex+1)
	return acquired
}

func (p *batchPool) releaseBatch(released *batch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	p.idle = slices.DeleteFunc(p.idle, func(idle idleBatch) bool { return now.Sub(idle.releaseTime) > batchIdleTimeout })
	p.idle = append(p.idle, idleBatch{batch: released, releaseTime: now})
	<-p.semaphore
}
