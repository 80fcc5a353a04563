package api

import (
	"runtime"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// minLargeRequest is the size from which a request would noticeably delay single payments in its group.
	minLargeRequest   = 256
	maxGroupTransfers = 4096
)

// submitter is a group commit: the submissions that arrive while one group is processed form the
// next, and share one signature batch and one fsync. No timer runs, so a request waits only for earlier ones.
type submitter struct {
	// yield runs before a group closes.
	yield   func()
	process func([]types.SignedTransfer) []pool.Status
	// Small and large requests have separate groups, so at most two groups compete with the node's other work.
	small, large groupQueue
}

type groupQueue struct {
	// mutex guards latest, and the transfers and isClosed of each group.
	mutex  sync.Mutex
	latest *submissionGroup
}

type submissionGroup struct {
	transfers []types.SignedTransfer
	isClosed  bool
	statuses  []pool.Status
	done      chan struct{}
}

// joinGroup returns the request's group and its offset there. If the request opens the group, previous is the one before it, or nil.
func (q *groupQueue) joinGroup(transfers []types.SignedTransfer) (group, previous *submissionGroup, offset int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.latest == nil || q.latest.isClosed || len(q.latest.transfers) >= maxGroupTransfers {
		previous, q.latest = q.latest, &submissionGroup{done: make(chan struct{})}
	}
	offset = len(q.latest.transfers)
	q.latest.transfers = append(q.latest.transfers, transfers...)
	return q.latest, previous, offset
}

// submitTransfers is pool.Pool.Submit. The request that opens a group also processes it.
func (s *submitter) submitTransfers(transfers []types.SignedTransfer) []pool.Status {
	if len(transfers) == 0 {
		return nil
	}
	queue := &s.small
	if len(transfers) >= minLargeRequest {
		queue = &s.large
	}
	group, previous, offset := queue.joinGroup(transfers)
	if offset == 0 {
		if previous != nil {
			<-previous.done
		}
		s.yield()
		runtime.Gosched() // On a saturated core, the requests that have already arrived join too.
		queue.mutex.Lock()
		group.isClosed = true
		queue.mutex.Unlock()
		group.statuses = s.process(group.transfers)
		close(group.done)
	}
	<-group.done
	return group.statuses[offset:][:len(transfers)]
}
