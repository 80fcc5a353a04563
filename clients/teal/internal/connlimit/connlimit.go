// Package connlimit bounds a set of connections by closing the oldest, so that connections which do
// nothing cannot keep a new one out.
package connlimit

import (
	"cmp"
	"container/list"
	"io"
	"sync"
	"syscall"
)

type entry[K comparable] struct {
	key        K
	connection io.Closer
	queue      *list.List
}

// Set holds at most a fixed number of connections. It is safe for concurrent use.
type Set[K comparable] struct {
	limit int

	mutex        sync.Mutex
	idle, active list.List // Each is ordered by the time of the last Put, oldest first.
	elements     map[K]*list.Element
}

// New returns an empty set. limit must be positive.
func New[K comparable](limit int) *Set[K] {
	return &Set[K]{limit: limit, elements: map[K]*list.Element{}}
}

// Put adds a connection or renews its age. If the set is full, it first closes the oldest idle
// connection, or the oldest active one if none is idle. Close must not block.
func (s *Set[K]) Put(key K, connection io.Closer, isActive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(key)
	if len(s.elements) == s.limit {
		oldest := cmp.Or(s.idle.Front(), s.active.Front()).Value.(entry[K])
		s.removeLocked(oldest.key)
		_ = oldest.connection.Close()
	}
	queue := &s.idle
	if isActive {
		queue = &s.active
	}
	s.elements[key] = queue.PushBack(entry[K]{key, connection, queue})
}

// CloseIfPresent closes and forgets a connection unless it was removed or its key was reused.
func (s *Set[K]) CloseIfPresent(key K, connection io.Closer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if element := s.elements[key]; element != nil && element.Value.(entry[K]).connection == connection {
		s.removeLocked(key)
		_ = connection.Close()
	}
}

// Remove forgets a connection without closing it.
func (s *Set[K]) Remove(key K) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(key)
}

func (s *Set[K]) removeLocked(key K) {
	if element := s.elements[key]; element != nil {
		element.Value.(entry[K]).queue.Remove(element)
		delete(s.elements, key)
	}
}

// fullDescriptorCount is twice the sum of the limits of the peer port, the direct port and the API.
const fullDescriptorCount = 8192

// ScaleLimit lowers one of those limits so that together they take at most half of the process's file
// descriptors, and the store always has enough (NET-TRANSPORT-1).
func ScaleLimit(limit int) int {
	descriptors := syscall.Rlimit{Cur: fullDescriptorCount}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for an invalid argument.
	return max(1, limit*int(min(descriptors.Cur, fullDescriptorCount))/fullDescriptorCount)
}
