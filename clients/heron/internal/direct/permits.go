package direct

import (
	"sync"
	"time"
)

const (
	// After a stall, every node forwards full batches to the proposer at once, and the pool
	// verifies one at a time. Without a permit, a batch above smallBatchBytes stays in its socket.
	maxBatchPermits = 4
	smallBatchBytes = 32 << 10
)

// permitPool limits the large payloads in memory. Its capacity is the number of permits.
type permitPool chan struct{}

// runWithPermit calls read and then handle with a permit. A read that takes longer than lease
// loses the permit and continues without it.
func (p permitPool) runWithPermit(lease time.Duration, read, handle func() error) error {
	p <- struct{}{}
	release := sync.OnceFunc(func() { <-p })
	defer release()
	timer := time.AfterFunc(lease, release)
	err := read()
	timer.Stop()
	if err != nil {
		return err
	}
	return handle()
}
