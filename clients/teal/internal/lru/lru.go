// Package lru constructs the caches of golang-lru for capacities that are constants.
package lru

import lru "github.com/hashicorp/golang-lru/v2"

// Cache is a map that evicts its least recently used entry. It is safe for concurrent use.
type Cache[K comparable, V any] = lru.Cache[K, V]

// New returns a cache of at most capacity entries. It panics unless capacity is positive.
func New[K comparable, V any](capacity int) *Cache[K, V] {
	cache, err := lru.New[K, V](capacity)
	if err != nil {
		panic(err)
	}
	return cache
}
