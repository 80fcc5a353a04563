package core

import "puddlewick.example/puddlewick/internal/signer/protection"

const (
	// restartSlots is how many slots after the exit the next process may set its fence without missing a proposal.
	restartSlots = 1
	// The handover takes at most maxHandoverSlots and maxHandoverMs, which is below systemd's default TimeoutStopSec of 90 s.
	maxHandoverSlots = 8
	maxHandoverMs    = 60_000
)

// handover is the state of SIGNER-STOP-1.
type handover struct {
	isRequested, isComplete bool
	deadlineMs              int64
}

// HandleStopRequest starts the handover. The signer works as before until IsHandoverComplete.
func (c *Core) HandleStopRequest(now Time) []Action {
	return c.handleEvent(now, func() {
		if c.handover.isRequested {
			return
		}
		timeoutMs := min(maxHandoverSlots*c.slotMs, maxHandoverMs)
		c.handover = handover{isRequested: true, deadlineMs: now.MonotonicMs + timeoutMs}
		c.logger.Info("SIGNER-STOP-1: stopping once a restart would miss no proposal; a second signal stops at once", "timeout_ms", timeoutMs)
	})
}

// IsHandoverComplete reports whether the process should exit after the last event's actions.
func (c *Core) IsHandoverComplete() bool { return c.handover.isComplete }

// advanceHandover needs no timer but the deadline's, because the timer is due at the start of each slot.
func (c *Core) advanceHandover() {
	if !c.handover.isRequested || c.handover.isComplete {
		return
	}
	isWaitUseful := c.isFenced && c.hasRequiredClients(c.listUsableConnections()) && !c.isOnlyProposer()
	slot, isMissed := c.findSlotMissedByRestart()
	if isMissed && isWaitUseful && !c.hasReached(c.handover.deadlineMs) {
		return
	}
	c.handover.isComplete = true
	if isMissed {
		c.logger.Warn("SIGNER-STOP-1: stopping, although a restart misses a proposal", "clock_slot", c.clockSlot, "proposal_slot", slot)
	} else {
		c.logger.Info("SIGNER-STOP-1: stopping", "clock_slot", c.clockSlot)
	}
}

// findSlotMissedByRestart returns the first slot whose block this group is making as a backup, or is
// scheduled to make before the fence of the next process ends.
func (c *Core) findSlotMissedByRestart() (uint64, bool) {
	lastSlot := max(c.clockSlot, c.schedule.slot) + restartSlots + protection.FenceMarginSlots
	for slot := max(c.schedule.slot, 1); slot <= lastSlot; slot++ {
		if c.isProposalSlot(uint64(slot)) || uint64(slot) == c.protection.LastBlock.Position.GetSlot() {
			return uint64(slot), true
		}
	}
	return 0, false
}

// isOnlyProposer reports whether the group has every slot that nodes list in advance (SERVE-1).
func (c *Core) isOnlyProposer() bool {
	for slot := max(c.clockSlot, 1); slot <= max(c.clockSlot, 0)+maxBackupLeadSlots; slot++ {
		if !c.isProposalSlot(uint64(slot)) {
			return false
		}
	}
	return true
}
