package pool

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// omissionIntervals is the number of segment intervals for which a proposer may leave out a transfer (SEGMENT-OMIT-1).
const omissionIntervals = 4

// Omission is a slot whose proposer has kept leaving out a queued transfer of Sender.
type Omission struct{ Slot, Member, Sender uint64 }

// omissionDetector follows the heads that the queues follow. Pool.mutex guards it.
type omissionDetector struct {
	// position is the latest head's, whose view has had a head since the monotonic time viewStartedAt.
	position      types.Position
	viewStartedAt time.Duration
	// latest waits for Pool.FollowChain, unless isTaken.
	latest  Omission
	isTaken bool
}

// detectOmission implements SEGMENT-OMIT-1 for a new head that the queues continue. Most heads end before the scan of the queues.
func (p *Pool) detectOmission() {
	d, head, now := &p.omissions, p.view.Head, p.chain.Clock.Monotonic()
	position, slot := head.Header.Position, head.Header.GetSlot()
	if !position.ContinuesView(d.position) {
		d.viewStartedAt = now
	}
	d.position = position
	deadline := now - omissionIntervals*p.chain.GetSegmentInterval()
	if d.viewStartedAt > deadline || position.GetNumber() <= 1 || slot == d.latest.Slot || int64(slot) != p.chain.GetClockSlot() ||
		p.isHeadFrozen || p.view.IsHeadBulk(&p.chain.Rules.Config) {
		return
	}
	for _, q := range p.queues {
		if len(q.hashes) > 0 && q.waitingSince <= deadline {
			if p.chain.IsStreaming() {
				d.latest, d.isTaken = Omission{slot, p.view.HeadState.Core.Groups[head.Header.Proposer].Member, q.sender}, false
			}
			return
		}
	}
}

func (d *omissionDetector) takeOmission() *Omission {
	if d.isTaken || d.latest.Slot == 0 {
		return nil
	}
	d.isTaken = true
	return new(d.latest)
}
