package grid

import (
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// sumTrust says which sums may cross a link unverified (SEGMENT-SUM-1, SEGMENT-SUM-2). Its times are monotonic.
type sumTrust struct {
	// refusedUntil has the members of which an unverified sum was invalid.
	refusedUntil map[uint64]time.Duration
	// Before cautiousUntil, this node verifies its own sums.
	cautiousUntil time.Duration
}

// refuseMember drops a member's unverified sums, now and for a while, so that it cannot cause a bisection in each round.
func (p *Pool) refuseMember(member uint64) {
	p.trust.refusedUntil[member] = p.getTime() + p.config.GetDuration(timing.SumRefusal)
	for current := range p.visitRounds {
		current.claims = slices.DeleteFunc(current.claims, func(kept claim) bool { return kept.member == member && kept.isUnvouched && !kept.isVerified })
	}
	p.sendRefusals(func(receiver *link) bool { return receiver.Member == member })
}

// sendRefusals sends frame 30 on the links that match and have had none in this slot.
func (p *Pool) sendRefusals(matches func(*link) bool) {
	var keys []types.EdKey
	for _, receiver := range p.links {
		if !receiver.wasRefused && matches(receiver) {
			receiver.wasRefused, keys = true, append(keys, receiver.Key)
		}
	}
	p.sendFrame(keys, KindSumRefusal, nil)
}

// admitUnverifiedSum reports whether frame 29 from origin becomes a claim, and otherwise repeats the refusal.
func (p *Pool) admitUnverifiedSum(origin Origin) bool {
	if p.getTime() >= p.trust.refusedUntil[origin.Member] {
		return true
	}
	p.sendRefusals(func(receiver *link) bool { return receiver.Origin == origin })
	return false
}

func (p *Pool) handleRefusal(sender *link, payload []byte) error {
	if len(payload) > 0 {
		return p.reportViolation(sender.Origin, fmt.Errorf("GRID-FRAME-1: SumRefusal has %d bytes, expected 0", len(payload)))
	}
	if !p.isOwn(sender.Origin) {
		p.becomeCautious()
	}
	return nil
}

func (p *Pool) isCautious() bool { return p.getTime() < p.trust.cautiousUntil }

// becomeCautious schedules the verified flushes. It runs none, because its caller may be in the middle of a bisection.
func (p *Pool) becomeCautious() {
	p.trust.cautiousUntil = p.getTime() + p.config.GetDuration(timing.SumCaution)
	for current := range p.visitRounds {
		if current.flush.isUnverified {
			current.deadline, p.deadline = 0, 0
		}
	}
}
