package core

import (
	"fmt"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

func (c *Core) handleNodeClock(conn *connection, clock *direct.NodeClock) error {
	if clock.ClockMs > maxPeerClockMs || clock.ClockStake > clock.TotalStake {
		return fmt.Errorf("SERVE-1: clock_ms=%d and clock_stake=%d, expected at most %d and total_stake=%d",
			clock.ClockMs, clock.ClockStake, maxPeerClockMs, clock.TotalStake)
	}
	if conn.hasRoundTrip && !c.isFenced && clock.ClockMs < conn.answeredClockMs {
		return fmt.Errorf("SIGNER-FENCE-1: clock_ms=%d, expected at least %d, which the node's peers had confirmed", clock.ClockMs, conn.answeredClockMs)
	}
	if conn.survey != nil && conn.clock != nil && !protection.IsClockPlausible(c.getNodeSlot(conn), c.config.Chain.SlotAt(int64(clock.ClockMs))) {
		conn.survey = &direct.ClockSurvey{} // It was measured against the clock before the step.
	}
	conn.clock, conn.clockTimeMs = clock, c.now.MonotonicMs
	return nil
}

func (conn *connection) handleClockSurvey(survey *direct.ClockSurvey) error {
	if survey.CurrentStake > survey.TotalStake || survey.LateStake > survey.TotalStake-survey.CurrentStake {
		return fmt.Errorf("SERVE-13: current_stake=%d and late_stake=%d, expected at most total_stake=%d together",
			survey.CurrentStake, survey.LateStake, survey.TotalStake)
	}
	conn.survey = survey
	return nil
}

// getNodeSlot returns the slot of the node's own clock, or its peer_slot before its first NodeClock.
func (c *Core) getNodeSlot(conn *connection) int64 {
	if conn.clock == nil {
		return c.getPeerSlot(conn)
	}
	return c.config.Chain.SlotAt(int64(conn.clock.ClockMs) + c.now.MonotonicMs - conn.clockTimeMs)
}

func hasClockQuorum(conn *connection) bool {
	return conn.clock != nil && protection.IsClockQuorum(conn.clock.ClockStake, conn.clock.TotalStake)
}

// getClockOffsetMs changes only when the system clock steps.
func (c *Core) getClockOffsetMs() int64 { return c.now.UnixMs - c.now.MonotonicMs }

// confirmsClock prefers the survey, which counts signers: one site can have nodes of most members.
func confirmsClock(conn *connection) bool {
	if conn.survey == nil {
		return hasClockQuorum(conn)
	}
	return conn.survey.CurrentStake > conn.survey.TotalStake/2
}

// contradictsClock reports whether so many signers are far behind that no quorum can vote for the clock's slot.
func contradictsClock(conn *connection) bool {
	return conn.survey != nil && conn.survey.LateStake > conn.survey.TotalStake/3
}

// confirmClock notes what recent blocks and the other members' clocks show about this one (SIGNER-CLOCK-2, SIGNER-CLOCK-3).
func (c *Core) confirmClock(usable []*connection) {
	if c.agreedHead == nil {
		return
	}
	isConfirmedByStake := c.hasRequiredClients(filterConnections(usable, confirmsClock))
	switch {
	case c.hasRequiredClients(filterConnections(usable, contradictsClock)):
		c.isClockAhead = true
	case isConfirmedByStake || c.clockSlot <= int64(c.agreedHead.JustifiedPosition.GetSlot())+maxCertificateAgeSlots:
		c.isClockAhead = false
	}
	if isConfirmedByStake || protection.IsHeadRecent(c.agreedHead.Position.GetSlot(), c.clockSlot) {
		c.confirmedOffsetMs = max(c.confirmedOffsetMs, c.getClockOffsetMs())
	}
}

// isClockConfirmed reports whether the record may move to the clock's slot. Nothing lowers it again.
func (c *Core) isClockConfirmed() bool {
	return !c.isClockAhead && c.getClockOffsetMs() <= c.confirmedOffsetMs+protection.MaxClockDifferenceSlots*c.slotMs
}

// findFenceCertifiedPosition returns J of SIGNER-FENCE-1. It needs an agreed head.
func (c *Core) findFenceCertifiedPosition(usable []*connection) types.Position {
	return types.MaxPosition(c.agreedHead.JustifiedPosition, c.findReachedPosition(usable, (*connection).getCertifiedPosition))
}

func (conn *connection) handlePeersAnswered() {
	conn.hasRoundTrip = true
	if conn.clock != nil {
		conn.answeredClockMs = conn.clock.ClockMs
	}
}

// isRoundTripPending reports whether the nodes' clocks may still be behind a slot in which an earlier process signed.
// No timeout ends this: any delay that it allowed for could be exceeded (SIGNER-FENCE-1).
func (c *Core) isRoundTripPending(usable []*connection) bool {
	return !c.hasRequiredClients(filterConnections(usable, func(conn *connection) bool {
		if conn.highestVersion < types.Version3 { // Such a node's frame promises less, and it may send none.
			return c.hasReached(c.startTimeMs + protection.MaxClockDifferenceSlots*c.slotMs)
		}
		return conn.hasRoundTrip
	}))
}

// applyFence raises the record above all that an earlier process may have signed, in case the
// stored one is old or missing (SIGNER-FENCE-1).
func (c *Core) applyFence(usable []*connection) {
	if c.isFenced || c.agreedHead == nil || c.isRoundTripPending(usable) {
		return
	}
	input := protection.FenceInput{
		Stored: c.protection.Record, ClockSlot: c.clockSlot, PeerSlot: c.getPeerSlot(usable[0]), HeadSlot: c.agreedHead.Position.GetSlot(),
		CertifiedPosition: c.findFenceCertifiedPosition(usable),
	}
	for _, conn := range usable {
		input.ClockSlot, input.PeerSlot = max(input.ClockSlot, c.getNodeSlot(conn)), max(input.PeerSlot, c.getPeerSlot(conn))
	}
	if earliest := c.earliestFence; earliest != nil { // Those clocks were past all earlier signatures too, so the wait below costs no slot.
		input.ClockSlot, input.PeerSlot = min(input.ClockSlot, earliest.ClockSlot), min(input.PeerSlot, earliest.PeerSlot)
	}
	if !protection.IsCertificatePlausible(input.CertifiedPosition.GetSlot(), c.clockSlot) {
		return // Either the certificate or the clock is wrong. Signing nothing is safe in both cases.
	}
	if !c.isClockConfirmed() {
		c.earliestFence = &input
		return
	}
	c.protection.Merge(protection.ComputeFence(input))
	c.isFenced, c.inheritedVoteSlot = true, c.protection.LastVoteSlot
	c.persistRecord(Persist{})
	c.logger.Info("SIGNER-FENCE-1: fence set", "clock_slot", c.clockSlot, "last_block_slot", c.protection.LastBlockSlot,
		"last_vote_slot", c.protection.LastVoteSlot, "lock_slot", c.protection.LockPosition.GetSlot())
}
