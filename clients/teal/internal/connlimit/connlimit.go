// Package connlimit bounds a set of connections by closing the oldest, so that connections which do
// nothing cannot keep a new one out.
package connlimit

import (
	"cmp"
	"container/list"
	"io"
	"net/netip"
	"sync"
	"syscall"
)

type entry[K comparable] struct {
	key        K
	connection io.Closer
	queue      *list.List
	source     netip.Prefix
}

// Set holds at most a fixed number of connections. It is safe for concurrent use.
type Set[K comparable] struct {
	limit int

	mutex        sync.Mutex
	idle, active list.List // Each is ordered by the time of the last Put, oldest first.
	elements     map[K]*list.Element
	sourceCounts map[netip.Prefix]int
}

// New returns an empty set. limit must be positive.
func New[K comparable](limit int) *Set[K] {
	return &Set[K]{limit: limit, elements: map[K]*list.Element{}, sourceCounts: map[netip.Prefix]int{}}
}

// Put adds a connection or renews its age. If the set is full, it first closes the oldest idle
// connection, or the oldest active one if none is idle. Close must not block.
func (s *Set[K]) Put(key K, connection io.Closer, isActive bool) {
	s.putEntry(key, connection, isActive, netip.Prefix{})
}

// PutFromSource adds an idle connection. If the set is full, it first closes the oldest connection of the
// source that has the most, counting the new one (NET-TRANSPORT-2). A set takes either Put or PutFromSource.
func (s *Set[K]) PutFromSource(key K, connection io.Closer, source netip.Prefix) {
	s.putEntry(key, connection, false, source)
}

func (s *Set[K]) selectEvicted() (evicted entry[K]) {
	maxCount := 0
	for element := cmp.Or(s.idle.Front(), s.active.Front()); element != nil && 2*maxCount <= s.limit; element = element.Next() {
		if current := element.Value.(entry[K]); s.sourceCounts[current.source] > maxCount {
			evicted, maxCount = current, s.sourceCounts[current.source]
		}
	}
	return evicted
}

func (s *Set[K]) putEntry(key K, connection io.Closer, isActive bool, source netip.Prefix) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.removeLocked(key)
	s.sourceCounts[source]++
	if len(s.elements) == s.limit {
		oldest := s.selectEvicted()
		s.removeLocked(oldest.key)
		_ = oldest.connection.Close()
	}
	queue := &s.idle
	if isActive {
		queue = &s.active
	}
	s.elements[key] = queue.PushBack(entry[K]{key, connection, queue, source})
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
		removed := element.Value.(entry[K])
		removed.queue.Remove(element)
		s.sourceCounts[removed.source]--
		if s.sourceCounts[removed.source] == 0 {
			delete(s.sourceCounts, removed.source)
		}
		delete(s.elements, key)
	}
}

// fullDescriptorCount is twice the sum of the limits of the API, of the unauthenticated connections of the peer and
// direct ports, and of DIRECT-2.
const fullDescriptorCount = 12288

// ScaleLimit lowers one of those limits so that together they take at most half of the process's file
// descriptors, and the store always has enough (NET-TRANSPORT-1).
func ScaleLimit(limit int) int {
	descriptors := syscall.Rlimit{Cur: fullDescriptorCount}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors) // It fails only for an invalid argument.
	return max(1, limit*int(min(descriptors.Cur, fullDescriptorCount))/fullDescriptorCount)
}
