package outbox

import (
	"cmp"
	"slices"
)

// waitingList has payments without a transfer. It may also have some that have since got one or are final. It has no claims.
type waitingList struct {
	entries []*entry
	// isUnsorted is set if entries is not in the order of the sequence numbers.
	isUnsorted bool
}

func (l *waitingList) addEntry(e *entry) {
	if len(l.entries) > 0 && l.entries[len(l.entries)-1].sequence > e.sequence {
		l.isUnsorted = true
	}
	e.isWaiting, l.entries = true, append(l.entries, e)
}

// findFirst returns the earliest payment without a transfer, or nil.
func (l *waitingList) findFirst() *entry {
	if l.isUnsorted {
		l.isUnsorted = false
		slices.SortFunc(l.entries, func(a, b *entry) int { return cmp.Compare(a.sequence, b.sequence) })
	}
	for len(l.entries) > 0 {
		first := l.entries[0]
		if first.transfer == nil && first.stage != StageFinalized {
			return first
		}
		first.isWaiting = false
		l.entries[0] = nil
		l.entries = l.entries[1:]
	}
	return nil
}
