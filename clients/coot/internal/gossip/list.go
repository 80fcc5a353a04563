package gossip

import (
	"slices"
	"sync"
)

// lockedList is a pool's items in the order of arrival. The zero value is empty.
type lockedList[T any] struct {
	mutex sync.Mutex
	items []T
}

func (l *lockedList[T]) listItems() []T {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.items)
}

func (l *lockedList[T]) removeIf(matches func(T) bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.items = slices.DeleteFunc(l.items, matches)
}

// appendIf appends an item unless check fails on the current items.
func (l *lockedList[T]) appendIf(item T, check func(items []T) error) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	err := check(l.items)
	if err == nil {
		l.items = append(l.items, item)
	}
	return err
}
