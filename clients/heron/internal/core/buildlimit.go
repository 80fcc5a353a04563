package core

import (
	"math"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// The build limit is at least minBuildLimit, and the block limit divided by minBuildLimitDivisor.
const (
	minBuildLimit        = 1024
	minBuildLimitDivisor = 16
)

// buildLimiter keeps blocks small enough to arrive within their slots (FORWARD-6). Its zero value sets no limit.
type buildLimiter struct {
	mutex sync.Mutex
	// limit is 0 while there is none.
	limit float64
	// raisedSlot is the latest slot whose timely block has raised it.
	raisedSlot uint64
}

// recordImport takes an initial block that a ready node has imported ageSlots after the start of its slot.
func (l *buildLimiter) recordImport(block *types.Block, ageSlots float64, blockLimit int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count, floor, slot := float64(len(block.Body.Transfers)), float64(max(minBuildLimit, blockLimit/minBuildLimitDivisor)), block.Header.GetSlot()
	switch {
	case ageSlots > 1 && count > floor && (l.limit == 0 || count/ageSlots < l.limit):
		l.limit = max(floor, count/ageSlots)
	case ageSlots < 1 && slot != l.raisedSlot:
		l.raisedSlot, l.limit = slot, l.limit/max(ageSlots, 0.5)
		if l.limit >= float64(blockLimit) {
			l.limit = 0
		}
	}
}

// getLimit returns the most transfers in one block or segment.
func (l *buildLimiter) getLimit() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limit == 0 {
		return math.MaxInt
	}
	return int(l.limit)
}

func (l *buildLimiter) hasLimit() bool { return l.getLimit() != math.MaxInt }
