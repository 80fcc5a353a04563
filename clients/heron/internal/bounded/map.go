// Package bounded has a map with a fixed capacity, and the report of a collection's memory.
package bounded

import (
	"container/list"
	"iter"
)

// Usage is the estimated size and the limit of one cache, pool or queue (NODE-MEMORY-1).
type Usage struct {
	Name       string
	Bytes      int
	LimitBytes int
}

// NewUsage reports a collection of count out of maxCount items of itemBytes each.
func NewUsage(name string, count, maxCount, itemBytes int) Usage {
	return Usage{Name: name, Bytes: count * itemBytes, LimitBytes: maxCount * itemBytes}
}

// Map evicts the entry that was put least recently. It is not safe for concurrent use.
type Map[K comparable, V any] struct {
	capacity int
	elements map[K]*list.Element
	order    list.List
}

type entry[K comparable, V any] struct {
	key   K
	value V
}

// NewMap returns an empty map for capacity entries.
func NewMap[K comparable, V any](capacity int) *Map[K, V] {
	return &Map[K, V]{capacity: capacity, elements: map[K]*list.Element{}}
}

// Put makes key the newest entry.
func (m *Map[K, V]) Put(key K, value V) {
	m.Delete(key)
	if m.IsFull() {
		m.TakeOldest()
	}
	m.elements[key] = m.order.PushBack(entry[K, V]{key, value})
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int { return len(m.elements) }

// IsFull reports whether a new key would evict an entry.
func (m *Map[K, V]) IsFull() bool { return len(m.elements) == m.capacity }

// TakeOldest removes and returns the oldest entry of a map that is not empty.
func (m *Map[K, V]) TakeOldest() (K, V) {
	oldest := m.order.Front().Value.(entry[K, V])
	m.Delete(oldest.key)
	return oldest.key, oldest.value
}

// Get returns the value of key.
func (m *Map[K, V]) Get(key K) (value V, isPresent bool) {
	if element := m.elements[key]; element != nil {
		return element.Value.(entry[K, V]).value, true
	}
	return value, false
}

// Has reports whether key is present.
func (m *Map[K, V]) Has(key K) bool { return m.elements[key] != nil }

// Delete removes key if it is present.
func (m *Map[K, V]) Delete(key K) {
	if element := m.elements[key]; element != nil {
		m.order.Remove(element)
		delete(m.elements, key)
	}
}

// Clear removes all entries.
func (m *Map[K, V]) Clear() {
	clear(m.elements)
	m.order.Init()
}

// All yields the entries, oldest first. The caller may delete the current one.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for element := m.order.Front(); element != nil; {
			current := element.Value.(entry[K, V])
			element = element.Next()
			if !yield(current.key, current.value) {
				return
			}
		}
	}
}

// GetUsage reports the map's memory for entries of entryBytes each.
func (m *Map[K, V]) GetUsage(name string, entryBytes int) Usage {
	return NewUsage(name, len(m.elements), m.capacity, entryBytes)
}
