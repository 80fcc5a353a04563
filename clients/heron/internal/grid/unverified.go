package grid

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of SEGMENT-SUM-1 and SEGMENT-SUM-2.
const (
	cautiousSlots = 64
	refusalSlots  = 32
)

// isCautious reports whether this node verifies each sum before it sends it (SEGMENT-SUM-1).
func (p *Pool) isCautious() bool { return p.getNow() < p.cautiousUntil }

// isFlushVerified implements SEGMENT-SUM-1.
func (p *Pool) isFlushVerified(r *round) bool {
	return r.data.GetBlockPosition().IsInitial() || p.isCautious() || !p.Chain.HasBlock(r.data.BlockRoot)
}

// becomeCautious may run inside a round's search for invalid terms, so it leaves the new flushes to the timer.
func (p *Pool) becomeCautious() {
	p.cautiousUntil = p.getNow() + p.Rules.Config.Slots(cautiousSlots)
	for _, r := range p.rounds {
		if p.needsVerifiedFlush(r) {
			p.lowerDeadline(r, p.getNow())
		}
	}
}

func (p *Pool) needsVerifiedFlush(r *round) bool {
	return r.isFlushUnverified && r.certificate == nil && p.isCautious()
}

// handleSumRefusal takes frame 30.
func (p *Pool) handleSumRefusal(l *link, payload []byte) error {
	if len(payload) > 0 {
		return newViolation("GRID-FRAME-1", rule.CodeMalformed, "a sum refusal has %d bytes, expected none", len(payload))
	}
	if !p.isOwn(l.Origin) {
		p.becomeCautious()
	}
	return nil
}

// refuseMember answers an invalid signature in frame 29, which is no violation (SEGMENT-SUM-2).
func (p *Pool) refuseMember(member uint64) {
	p.refusedUntil[member] = p.getNow() + p.Rules.Config.Slots(refusalSlots)
	for _, r := range p.rounds {
		r.claims = slices.DeleteFunc(r.claims, func(claim *term) bool { return claim.isUnvouched && !claim.isVerified && claim.member == member })
	}
	for _, l := range p.listLinks(func(l *link) bool { return l.Member == member }) {
		p.sendRefusal(l)
	}
}

func (p *Pool) sendRefusal(l *link) {
	refusalCount := l.refusals.Increment(p.getClockSlot())
	if refusalCount == 1 {
		p.sendFrame(l.Origin, wire.Frame{Kind: wire.KindSumRefusal})
	}
}
