package core

import (
	"fmt"
	"strings"

	"puddlewick.example/puddlewick/internal/signer/protection"
)

const (
	// maxVoteGapSlots without a vote are normal: proposers miss slots, and a start skips up to three.
	maxVoteGapSlots      = 4
	warningIntervalSlots = 4
)

// SignatureCount counts one kind of signature of this process.
type SignatureCount struct{ Count, LastSlot uint64 }

func (s *SignatureCount) recordSlot(slot uint64) { s.Count, s.LastSlot = s.Count+1, slot }

// Activity is what this process has signed.
type Activity struct{ Blocks, Votes, FinalizeVotes SignatureCount }

// Status is the signer's state for an operator.
type Status struct {
	Activity
	ClockSlot                int64
	LockSlot, AgreedHeadSlot uint64
	UsableClientCount        int
	// BlockRoundMs and PacingDelayMs are R and G of SEGMENT-PACE-1.
	BlockRoundMs, PacingDelayMs int64
	// Problem says why the signer is not voting, and is empty if it is.
	Problem string
}

// GetStatus returns the state as of the last event.
func (c *Core) GetStatus() Status {
	status := Status{Activity: c.activity, ClockSlot: c.clockSlot, LockSlot: c.protection.LockPosition.GetSlot(),
		UsableClientCount: c.countClients(c.listUsableConnections())}
	status.BlockRoundMs, status.PacingDelayMs = c.getBlockRoundMs(), c.getPacingDelayMs()
	if c.agreedHead != nil {
		status.AgreedHeadSlot = c.agreedHead.Position.GetSlot()
	}
	// Only a signer that was fenced before genesis misses no slot.
	isFirstVotePending := c.activity.Votes.Count == 0 && (!c.isFenced || c.inheritedVoteSlot > 0)
	switch {
	case c.isDiskSlow():
		status.Problem = c.describeSlowDisk()
	case c.agreedHead == nil || isFirstVotePending || c.isVoteOverdue():
		status.Problem = c.explainMissingVote()
	}
	return status
}

func (c *Core) isVoteOverdue() bool {
	isBlockExpected := c.clockSlot >= maxVoteGapSlots || c.agreedHead == nil
	return isBlockExpected && c.now.MonotonicMs-c.lastVoteTimeMs >= maxVoteGapSlots*c.slotMs
}

// warnAboutMissingVote needs no timer of its own, because the timer is due at the start of each slot.
func (c *Core) warnAboutMissingVote() {
	const message = "SIGNER-VOTE-1: not voting"
	if c.isVoteOverdue() && c.admitWarning(warningKey{message: message}) {
		c.logger.Warn(message, "reason", c.explainMissingVote(), "clock_slot", c.clockSlot, "last_signed_slot", c.activity.Votes.LastSlot)
	}
}

func (c *Core) explainMissingVote() string {
	usable, head := c.listUsableConnections(), c.agreedHead
	if !c.hasRequiredClients(usable) {
		return fmt.Sprintf("usable clients=%d, expected at least %d (%s)", c.countClients(usable), c.config.RequiredClients, c.describeClients())
	}
	if head == nil {
		return fmt.Sprintf("the clients agree on no header (%s)", c.describeClients())
	}
	refusal := c.protection.CheckVote(head.Rank(), head.ParentRoot)
	switch {
	case c.isClockAhead:
		return fmt.Sprintf("SIGNER-CLOCK-3: the signers of over a third of the stake were more than 8 slots behind clock_slot=%d; check this clock and theirs",
			c.clockSlot)
	case !c.isClockConfirmed():
		return fmt.Sprintf("SIGNER-CLOCK-2: clock_slot=%d is far past the head's slot=%d, and too little stake has confirmed it; "+
			"check the clock, or wait for more members", c.clockSlot, head.Position.GetSlot())
	case !c.isFenced && c.isRoundTripPending(usable):
		return "SIGNER-FENCE-1: waiting until members with over a third of the stake have confirmed the nodes' clocks; check those clocks and the nodes' peers"
	case !c.isFenced:
		return fmt.Sprintf("SIGNER-FENCE-1: the nodes report a certificate for slot=%d, far past clock_slot=%d; check the clocks, or restart the nodes (%s)",
			c.findFenceCertifiedPosition(usable).GetSlot(), c.clockSlot, c.describeClients())
	case c.clockSlot <= int64(c.inheritedVoteSlot):
		return fmt.Sprintf("the fence or the record forbids votes up to slot %d", c.inheritedVoteSlot)
	case refusal == protection.SlotNotAboveLastVote:
		return fmt.Sprintf("the clients agree on no block after slot %d (%s)", head.Position.GetSlot(), c.describeClients())
	case refusal == protection.SourceBelowLock:
		return fmt.Sprintf("the head has justified_slot=%d, expected at least lock_slot=%d", head.JustifiedPosition.GetSlot(), c.protection.LockPosition.GetSlot())
	case refusal == protection.RankNotAboveLastVote:
		return fmt.Sprintf("the head has rank=%+v, expected more than the last vote's %+v", head.Rank(), c.protection.LastRank)
	case !protection.IsSlotSignable(head.Position.GetSlot(), c.clockSlot):
		return fmt.Sprintf("the head has slot=%d, which is ahead of the signer's clock", head.Position.GetSlot())
	default:
		return fmt.Sprintf("too few clients offer the head of slot %d: it arrived over 4 slots late, or group %d is not in its committee",
			head.Position.GetSlot(), c.config.GroupID)
	}
}

func (c *Core) describeClients() string {
	var descriptions []string
	for _, list := range c.lists {
		descriptions = append(descriptions, c.config.Nodes[list.nodes[0]].Client+": "+c.describeState(list.current))
	}
	return strings.Join(descriptions, "; ")
}

func (c *Core) describeState(conn *connection) string {
	switch {
	case conn == nil:
		return "not connected"
	case !c.isUsable(conn):
		return c.findProblem(conn)
	default:
		return fmt.Sprintf("head %.10s at slot %d", conn.status.Head.Root(), conn.status.Head.Position.GetSlot())
	}
}

type warningKey struct {
	message string
	node    int
}

// admitWarning limits the rate of each warning, so that a lasting fault cannot fill the disk.
func (c *Core) admitWarning(key warningKey) bool {
	lastTimeMs, exists := c.warningTimesMs[key]
	if exists && c.now.MonotonicMs-lastTimeMs < warningIntervalSlots*c.slotMs {
		return false
	}
	c.warningTimesMs[key] = c.now.MonotonicMs
	return true
}

func (c *Core) warnAboutNode(conn *connection, message string, attributes ...any) {
	if c.admitWarning(warningKey{message, conn.node}) {
		c.logger.With("node", c.describeNode(conn)).Warn(message, attributes...)
	}
}
