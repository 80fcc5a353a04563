package core

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// The durations of spec/segments.md, for a segment interval of at least types.DefaultSegmentIntervalMs.
const (
	initialBlockRoundMs   = 150
	segmentConfirmationMs = 100
	// A segment that is not initial gets votes until voteMarginMs before its slot's end, and locks until lockGraceMs after it.
	// The next builder waits twice that grace, so that it has every certificate on which a signer may have locked.
	voteMarginMs = 100
	lockGraceMs  = 250
	// importingLifetimeMs is twice the period at which a node repeats importing_position.
	importingLifetimeMs = 500
)

// schedule is what the usable nodes say about the timing of segments, as of the current event.
type schedule struct {
	segmentLimit            uint64
	intervalMs, roundTripMs int64
	// unixMs and slot time proposals, votes and locks. With one segment a slot they are the signer's own clock.
	// Safety never reads them.
	unixMs, slot int64
}

func (s schedule) scale(durationMs int64) int64 {
	return durationMs * min(s.intervalMs, types.DefaultSegmentIntervalMs) / types.DefaultSegmentIntervalMs
}

// updateSchedule follows the peers' clock within a sixth of a slot, because a slot's last segment and the next slot's
// first are only moments apart, so that a clock error which a whole block would tolerate orphans one of them.
func (c *Core) updateSchedule(usable []*connection) {
	s := schedule{segmentLimit: 1, unixMs: c.now.UnixMs}
	if len(usable) > 0 {
		s.segmentLimit, s.roundTripMs = types.MaxSegments, c.slotMs
	}
	var peerClocksMs []int64
	for _, conn := range usable {
		s.segmentLimit = min(s.segmentLimit, max(conn.segmentStatus.SegmentLimit, 1))
		s.roundTripMs = int64(min(uint64(s.roundTripMs), conn.segmentStatus.RoundTripMs))
		peerClocksMs = append(peerClocksMs, c.getPeerClockMs(conn))
	}
	if s.segmentLimit > 1 {
		slices.Sort(peerClocksMs)
		s.unixMs = min(max(peerClocksMs[len(peerClocksMs)/2], s.unixMs-c.slotMs/6), s.unixMs+c.slotMs/6)
	}
	s.intervalMs, s.slot = c.slotMs/int64(s.segmentLimit), c.config.Chain.SlotAt(s.unixMs)
	c.schedule = s
	c.setTimer(c.getSlotStartMs(s.slot + 1))
}

// getSlotStartMs returns the monotonic time at which slot starts by the schedule's clock.
func (c *Core) getSlotStartMs(slot int64) int64 {
	return c.now.MonotonicMs + c.config.Chain.SlotStartMs(0) + slot*c.slotMs - c.schedule.unixMs
}

// getSlotEndMs is getSlotStartMs of the slot after that of position.
func (c *Core) getSlotEndMs(position types.Position) int64 {
	return c.getSlotStartMs(int64(position.GetSlot()) + 1)
}
