package core

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// The durations of spec/segments.md, for a segment interval of at least types.DefaultSegmentIntervalMs.
const (
	initialBlockRoundMs   = 150
	segmentConfirmationMs = 100
	// requestMarginMs is the end of a slot in which no segment is requested.
	requestMarginMs = 250
	// signatureMarginMs is the end of a slot in which no segment is signed, and in which a vote allows no early lock.
	signatureMarginMs = 100
	// lockGraceMs follows the end of a slot. After a site's loss, its last certificate arrives at about that end.
	lockGraceMs = 100
	// initialLockMarginMs is the end of a slot in which the signer does not lock early on the initial segment.
	initialLockMarginMs = 250
	// lateBuildMs is what a request leaves the builder when the segment will be too late for an early lock.
	lateBuildMs = 100
	// minBuildMs is what every request leaves the builder.
	minBuildMs = 25
	// importingLifetimeMs is twice the period at which a node repeats importing_position.
	importingLifetimeMs = 500
)

// schedule is what the usable nodes say about the timing of segments, as of the current event.
type schedule struct {
	segmentLimit            uint64
	intervalMs, roundTripMs int64
	// genesisMs, the monotonic time of slot 0, and slot time proposals, votes and locks. With one segment a slot
	// they follow the signer's own clock. Safety never reads them.
	genesisMs, slot int64
}

func (s schedule) scaleDuration(durationMs int64) int64 {
	return durationMs * min(s.intervalMs, types.DefaultSegmentIntervalMs) / types.DefaultSegmentIntervalMs
}

// updateSchedule follows the peers' clock within a sixth of a slot, because a slot's last segment and the next slot's
// first are only moments apart, so that a clock error which a whole block would tolerate orphans one of them.
func (c *Core) updateSchedule(usable []*connection) {
	s, unixMs := schedule{segmentLimit: 1}, c.now.UnixMs
	if len(usable) > 0 {
		s.segmentLimit = types.MaxSegments
	}
	var peerClocksMs, roundTripsMs []int64
	for _, conn := range usable {
		s.segmentLimit = min(s.segmentLimit, max(conn.segmentStatus.SegmentLimit, 1))
		roundTripsMs = append(roundTripsMs, int64(min(uint64(c.slotMs), conn.segmentStatus.RoundTripMs)))
		peerClocksMs = append(peerClocksMs, c.getPeerClockMs(conn))
	}
	if s.segmentLimit > 1 {
		s.roundTripMs = findMedian(roundTripsMs)
		unixMs = min(max(findMedian(peerClocksMs), unixMs-c.slotMs/6), unixMs+c.slotMs/6)
	}
	s.intervalMs, s.slot = c.slotMs/int64(s.segmentLimit), c.config.Chain.SlotAt(unixMs)
	s.genesisMs = c.now.MonotonicMs + c.config.Chain.SlotStartMs(0) - unixMs
	c.schedule = s
	c.setTimer(c.getSlotStartMs(s.slot + 1))
}

// findMedian sorts values, and returns the higher of two middle ones.
func findMedian(values []int64) int64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// getSlotStartMs returns the monotonic time at which slot starts by the schedule's clock.
func (c *Core) getSlotStartMs(slot int64) int64 {
	return c.schedule.genesisMs + slot*c.slotMs
}

// getSlotEndMs is getSlotStartMs of the slot after that of position.
func (c *Core) getSlotEndMs(position types.Position) int64 {
	return c.getSlotStartMs(int64(position.GetSlot()) + 1)
}
