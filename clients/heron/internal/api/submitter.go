package api

import (
	"runtime"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// maxGroupedRequest is the size from which a request gains little from a group.
	maxGroupedRequest = 256
	maxGroupTransfers = 4096
)

// submitter is a group commit: the small submissions that arrive while one group is processed form the
// next, and share one signature batch and one fsync. No timer runs, so a request waits only for earlier ones.
type submitter struct {
	process func([]types.SignedTransfer) []pool.Status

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

// join returns the request's group and its offset there. If the request opens the group, previous is the one before it, or nil.
func (s *submitter) join(transfers []types.SignedTransfer) (group, previous *submissionGroup, offset int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.latest == nil || s.latest.isClosed || len(s.latest.transfers) >= maxGroupTransfers {
		previous, s.latest = s.latest, &submissionGroup{done: make(chan struct{})}
	}
	offset = len(s.latest.transfers)
	s.latest.transfers = append(s.latest.transfers, transfers...)
	return s.latest, previous, offset
}

// submit is pool.Pool.Submit. The request that opens a group also processes it.
func (s *submitter) submit(transfers []types.SignedTransfer) []pool.Status {
	if len(transfers) == 0 || len(transfers) >= maxGroupedRequest {
		return s.process(transfers)
	}
	group, previous, offset := s.join(transfers)
	if offset == 0 {
		if previous != nil {
			<-previous.done
		}
		runtime.Gosched() // On a saturated core, the requests that have already arrived join too.
		s.mutex.Lock()
		group.isClosed = true
		s.mutex.Unlock()
		group.statuses = s.process(group.transfers)
		close(group.done)
	}
	<-group.done
	return group.statuses[offset:][:len(transfers)]
}
