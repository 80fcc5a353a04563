package pool

// These parameters limit forwarding while blocks are full, since most of it would be wasted (FORWARD-3 step 7).
const (
	recentBlockCount     = 4
	minFullBlockCount    = 2
	backlogLimitDivisor  = 16
	minBacklogPlanLength = 1024
)

// recentBlock describes one of the latest slots of which a block became the head.
type recentBlock struct {
	slot   uint64
	isFull bool
	// includedCount is the number of queued transfers that it included.
	includedCount int
}

// NoteHeadBlock must precede the UpdateHead for an imported block that has become the head. transferCount
// includes the earlier segments of its slot.
func (p *Pool) NoteHeadBlock(slot uint64, transferCount int) {
	if slot != p.recentBlocks[0].slot {
		copy(p.recentBlocks[1:], p.recentBlocks[:])
		p.recentBlocks[0] = recentBlock{slot: slot}
	}
	p.recentBlocks[0].isFull = transferCount >= p.blockLimit
}

// getPlanLimit returns the most transfers to forward for one slot.
func (p *Pool) getPlanLimit() int {
	fullCount, maxIncludedCount := 0, 0
	for _, block := range p.recentBlocks {
		if block.isFull {
			fullCount++
		}
		maxIncludedCount = max(maxIncludedCount, block.includedCount)
	}
	if fullCount < minFullBlockCount {
		return p.blockLimit
	}
	return min(p.blockLimit, max(2*maxIncludedCount, p.blockLimit/backlogLimitDivisor, minBacklogPlanLength))
}
