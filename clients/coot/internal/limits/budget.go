package limits

import "sync"

// Budget limits a quantity in all and for each key. It is safe for concurrent use.
type Budget[Key comparable] struct {
	totalLimit, keyLimit int

	mutex sync.Mutex
	total int
	byKey map[Key]int
}

// NewBudget returns an unused budget.
func NewBudget[Key comparable](totalLimit, keyLimit int) *Budget[Key] {
	return &Budget[Key]{totalLimit: totalLimit, keyLimit: keyLimit, byKey: map[Key]int{}}
}

// TryAcquire takes amount and returns true, unless that would pass a limit.
func (b *Budget[Key]) TryAcquire(key Key, amount int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.total+amount > b.totalLimit || b.byKey[key]+amount > b.keyLimit {
		return false
	}
	b.total += amount
	b.byKey[key] += amount
	if b.byKey[key] == 0 {
		delete(b.byKey, key)
	}
	return true
}

// Release returns an acquired amount.
func (b *Budget[Key]) Release(key Key, amount int) { b.TryAcquire(key, -amount) }

// GetUsage reports the budget, of which one unit costs unitBytes.
func (b *Budget[Key]) GetUsage(name string, unitBytes int) Usage {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return CountUsage(name, b.total, b.totalLimit, unitBytes)
}
