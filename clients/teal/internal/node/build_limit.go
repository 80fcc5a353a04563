package node

import (
	"cmp"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// The build limit is at least minBuildLimit, and the block limit divided by buildLimitDivisor.
	minBuildLimit     = 1024
	buildLimitDivisor = 16
)

// buildLimit keeps this node's blocks as small as the network delivers within a slot (FORWARD-6). The zero value is no limit.
type buildLimit struct {
	transferCount float64
	// raisedSlot is the latest slot whose block has raised it.
	raisedSlot uint64
}

func (l *buildLimit) isSet() bool { return l.transferCount > 0 }

func (l *buildLimit) getMaxCount() int { return cmp.Or(int(l.transferCount), types.MaxTransfers) }

// noteImport takes the initial block of slot, which a ready node has imported delaySlots after that slot's start.
func (l *buildLimit) noteImport(slot uint64, transferCount, blockLimit int, delaySlots float64) {
	switch floor := max(minBuildLimit, blockLimit/buildLimitDivisor); {
	case delaySlots > 1 && transferCount > floor:
		l.transferCount = max(float64(floor), min(cmp.Or(l.transferCount, types.MaxTransfers), float64(transferCount)/delaySlots))
	case delaySlots < 1 && slot != l.raisedSlot:
		l.transferCount, l.raisedSlot = l.transferCount/max(delaySlots, 0.5), slot
		if l.transferCount >= float64(blockLimit) {
			l.transferCount = 0
		}
	}
}
