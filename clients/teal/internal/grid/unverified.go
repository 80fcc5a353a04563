package grid

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// cautionSlots is how long a node verifies its own sums after one may have been invalid (SEGMENT-SUM-1).
	cautionSlots = 64
	// refusalSlots is how long a member's unverified sums are refused after an invalid one (SEGMENT-SUM-2).
	refusalSlots = 32
)

// unverifiedSum is the body of frame 29: a sum that its sender has not verified.
type unverifiedSum wire.MemberSum

func (p *Pool) canFlushUnverified(current *round) bool {
	return !current.data.GetBlockPosition().IsInitial() && p.getClockSlot() >= p.cautionEndSlot && p.chain.HasBlock != nil && p.chain.HasBlock(&current.data)
}

// flushUnverified sends the sum of the counted votes as frame 29. It reports false if the sum must be verified.
func (p *Pool) flushUnverified(current *round, targets []*Origin) bool {
	if current.ownSum != nil || !p.canFlushUnverified(current) {
		return false
	}
	sum := current.addClaims(current.ownVotes)
	if sum == nil {
		return false
	}
	current.replaceOwnClaim(sum)
	current.hasSentUnverified = true
	p.sendFrame(wire.KindUnverifiedSum, &sum.MemberSum, targets...)
	return true
}

// becomeCautious makes the rounds in which collectors may have dropped this node's sum flush again.
func (p *Pool) becomeCautious() {
	p.cautionEndSlot = p.getClockSlot() + cautionSlots
	for _, current := range p.rounds {
		if current.hasSentUnverified && current.certificate == nil {
			current.hasSentUnverified, current.needsVerifiedFlush = false, true
			p.touchRound(current)
		}
	}
}

func (p *Pool) isRefused(member uint64) bool {
	endSlot, found := p.refusalEndSlots[member]
	return found && p.getClockSlot() < endSlot
}

func (p *Pool) receiveUnverifiedSum(current *round, origin *Origin, sum *wire.MemberSum) error {
	if p.isRefused(origin.Entry.Member) {
		p.sendRefusal(origin)
		return nil
	}
	return p.receiveSum(current, origin, sum, false)
}

// sendRefusal sends frame 30, at most once in a slot.
func (p *Pool) sendRefusal(link *Origin) {
	if !link.hasRefusal {
		link.hasRefusal = true
		p.sendFrame(wire.KindSumRefusal, &struct{}{}, link)
	}
}

// refuseMember replaces the ban for an invalid sum of frame 29: its sender may only have added another node's invalid vote.
func (p *Pool) refuseMember(member uint64) {
	p.refusalEndSlots[member] = p.getClockSlot() + refusalSlots
	for _, current := range p.rounds {
		current.claims = slices.DeleteFunc(current.claims, func(other *claim) bool { return other.isSentUnverified && other.Member == member })
	}
	for _, link := range p.selectLinks(func(link *Origin) bool { return link.Entry.Member == member }) {
		p.sendRefusal(link)
	}
}
