package limits

import (
	"io"
	"net/netip"
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"
)

// IdleSet bounds the connections that are idle or have not authenticated, by closing the oldest of the source that has the most.
// A listener that stopped accepting instead would let such connections lock everybody out. It is safe for concurrent use.
type IdleSet[Key comparable] struct {
	limit       int
	mutex       sync.Mutex
	connections *lru.Cache[Key, idleConnection]
}

type idleConnection struct {
	io.Closer
	source netip.Prefix
}

// NewIdleSet returns an empty set.
func NewIdleSet[Key comparable](limit int) *IdleSet[Key] {
	return &IdleSet[Key]{limit: limit, connections: NewCache[Key, idleConnection](limit + 1)}
}

// Add makes a connection the newest of the set. All connections that it adds have one source.
func (s *IdleSet[Key]) Add(key Key, connection io.Closer) {
	s.AddFromSource(key, connection, netip.Prefix{})
}

// AddFromSource is Add for a listener on which one host must displace only its own connections (NET-TRANSPORT-2).
func (s *IdleSet[Key]) AddFromSource(key Key, connection io.Closer, source netip.Prefix) {
	var evicted io.Closer
	s.mutex.Lock()
	s.connections.Add(key, idleConnection{connection, source})
	if s.connections.Len() > s.limit {
		evicted = s.evictConnection()
	}
	s.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close()
	}
}

func (s *IdleSet[Key]) evictConnection() io.Closer {
	oldestFirst, counts, maxCount := s.connections.Values(), map[netip.Prefix]int{}, 0
	for _, connection := range oldestFirst {
		counts[connection.source]++
		maxCount = max(maxCount, counts[connection.source])
	}
	index := slices.IndexFunc(oldestFirst, func(connection idleConnection) bool { return counts[connection.source] == maxCount })
	s.connections.Remove(s.connections.Keys()[index])
	return oldestFirst[index].Closer
}

// Remove exempts a connection that is in use or closed.
func (s *IdleSet[Key]) Remove(key Key) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.connections.Remove(key)
}

// Contains reports whether a connection is in the set.
func (s *IdleSet[Key]) Contains(key Key) bool { return s.connections.Contains(key) }

// GetUsage reports the set.
func (s *IdleSet[Key]) GetUsage(name string, connectionBytes int) Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return CountUsage(name, s.connections.Len(), s.limit, connectionBytes)
}

// Protect keeps a connection of the set open while it is in use. It still counts toward the limit.
func (s *IdleSet[Key]) Protect(key Key) (release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	connection, isOpen := s.connections.Peek(key)
	s.connections.Remove(key)
	s.limit--
	return func() {
		s.mutex.Lock()
		s.limit++
		s.mutex.Unlock()
		if isOpen {
			s.AddFromSource(key, connection.Closer, connection.source)
		}
	}
}
