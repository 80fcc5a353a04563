package api

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const (
	// A node is busy if it took minBusyTransfers transfers in the last window.
	minBusyTransfers = 16
	// maxGroupedRequest is the size from which a request gains little from a group.
	maxGroupedRequest = 256
	maxGroupTransfers = 4096
	maxGroupWindow    = 30 * time.Millisecond
)

// submitter merges the small, concurrent submissions of a busy node, so that they share one
// signature batch and one fsync. A lone client and a lightly loaded node never wait.
type submitter struct {
	process func([]types.SignedTransfer) []pool.Status
	window  time.Duration

	mutex       sync.Mutex
	open        *submissionGroup
	activeCount int
	// lastOverlapAt is when a request last arrived during another. On one core, requests that
	// are not grouped mostly run in sequence, so activeCount alone misses concurrent clients.
	lastOverlapAt time.Time
	// recentCount transfers have finished since recentStart.
	recentCount int
	recentStart time.Time
}

type submissionGroup struct {
	transfers []types.SignedTransfer
	statuses  []pool.Status
	done      chan struct{}
}

// join returns the group that the request belongs to, or nil if it runs alone, and its offset there.
func (s *submitter) join(transfers []types.SignedTransfer) (group *submissionGroup, offset int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeCount++
	if s.activeCount > 1 {
		s.lastOverlapAt = time.Now()
	}
	isBusy := time.Since(s.lastOverlapAt) < 2*s.window && s.recentCount >= minBusyTransfers && time.Since(s.recentStart) < 2*s.window
	if len(transfers) == 0 || len(transfers) >= maxGroupedRequest || s.open == nil && !isBusy {
		return nil, 0
	}
	if s.open == nil || len(s.open.transfers) >= maxGroupTransfers {
		s.open = &submissionGroup{done: make(chan struct{})}
	}
	offset = len(s.open.transfers)
	s.open.transfers = append(s.open.transfers, transfers...)
	return s.open, offset
}

func (s *submitter) leave(transferCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeCount--
	if time.Since(s.recentStart) > s.window {
		s.recentStart, s.recentCount = time.Now(), 0
	}
	s.recentCount += transferCount
}

// submit is pool.Pool.Submit. The request that opens a group also processes it.
func (s *submitter) submit(transfers []types.SignedTransfer) []pool.Status {
	group, offset := s.join(transfers)
	defer s.leave(len(transfers))
	if group == nil {
		return s.process(transfers)
	}
	if offset == 0 {
		time.Sleep(s.window)
		s.mutex.Lock()
		if s.open == group {
			s.open = nil
		}
		s.mutex.Unlock()
		group.statuses = s.process(group.transfers)
		close(group.done)
	}
	<-group.done
	return group.statuses[offset:][:len(transfers)]
}
