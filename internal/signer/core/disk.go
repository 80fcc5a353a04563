package core

import "fmt"

// backlogDelayDivisor gives the part of a slot in which the frames that waited during a slow write are read.
const backlogDelayDivisor = 10

// diskWrite is the writing of one event's Persist and LogSignature actions.
type diskWrite struct{ endTimeMs, durationMs int64 }

// RecordWriteDuration reports that the last event's writes have taken durationMs until now. No frame is
// read meanwhile, so with over a slot for each vote the signer would fall ever further behind (SIGNER-DISK-1).
func (c *Core) RecordWriteDuration(now Time, durationMs int64) {
	c.now, c.lastWrite = now, diskWrite{now.MonotonicMs, durationMs}
	const message = "SIGNER-DISK-1: the disk is too slow"
	if c.isDiskSlow() && c.admitWarning(warningKey{message: message}) {
		c.logger.Warn(message, "write_ms", durationMs, "slot_ms", c.slotMs)
	}
}

func (c *Core) isDiskSlow() bool {
	return c.lastWrite.durationMs >= c.slotMs && c.now.MonotonicMs-c.lastWrite.endTimeMs < maxVoteGapSlots*c.slotMs
}

// isReadingBacklog reports whether a frame may be as old as the last write, and newer ones may follow at once.
func (c *Core) isReadingBacklog() bool {
	return c.isDiskSlow() && !c.hasReached(c.lastWrite.endTimeMs+c.slotMs/backlogDelayDivisor)
}

func (c *Core) describeSlowDisk() string {
	return fmt.Sprintf("SIGNER-DISK-1: the last write took %d ms, expected far less than a slot of %d ms; check the disks of datadir and signature-log",
		c.lastWrite.durationMs, c.slotMs)
}
