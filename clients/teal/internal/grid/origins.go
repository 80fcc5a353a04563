package grid

import (
	"encoding/binary"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	nodesPerPeriod = 24
	maxSilentSlots = 3
	// maxListedKeys bounds the memory of which own nodes a LinkState has named.
	maxListedKeys = 4 * wire.MaxPeerEntries
)

// IsCollector reports whether the node with key collects the sums for blockSlot (GRID-COLLECTOR-1).
func IsCollector(key types.EdKey, period, blockSlot uint64) bool {
	var input [len(key) + 8]byte
	copy(input[:], key[:])
	binary.LittleEndian.PutUint64(input[len(key):], blockSlot)
	digest := merkle.HashBytes(input[:])
	return binary.LittleEndian.Uint64(digest[:])%period == 0
}

func (o *Origin) isCollector(current *round) bool {
	return IsCollector(o.Entry.PublicKey, o.Period, current.data.GetBlockSlot())
}

func (p *Pool) isOwn(origin *Origin) bool { return origin.Entry.Member == p.Self.Member }

func (p *Pool) isForeign(origin *Origin) bool { return !p.isOwn(origin) }

// isTrusted reports whether an origin has the larger quotas.
func (p *Pool) isTrusted(origin *Origin) bool { return p.isOwn(origin) || p.Verifier.IsDevelopment }

func (p *Pool) selectLinks(isSelected func(*Origin) bool) (selected []*Origin) {
	for _, link := range p.links {
		if isSelected(link) {
			selected = append(selected, link)
		}
	}
	return selected
}

// sampleLinks returns at most count of the selected links, in random order.
func (p *Pool) sampleLinks(count int, isSelected func(*Origin) bool) []*Origin {
	selected := p.selectLinks(isSelected)
	p.Random.Shuffle(len(selected), func(a, b int) { selected[a], selected[b] = selected[b], selected[a] })
	return selected[:min(count, len(selected))]
}

// CountLinks returns the number of open links.
func (p *Pool) CountLinks() int { return len(p.links) }

func (e OriginOpened) applyTo(p *Pool) {
	if e.Origin.IsSigner {
		p.signers = append(p.signers, e.Origin)
		return
	}
	p.links = append(p.links, e.Origin)
	for _, current := range p.rounds {
		if current.certificate == nil && int64(current.data.GetBlockSlot()) >= p.getClockSlot()-1 {
			p.replayRound(current, e.Origin)
		}
	}
}

// replayRound sends a new link what it has missed, because nothing else is ever sent twice (GRID-LINK-4).
func (p *Pool) replayRound(current *round, link *Origin) {
	for _, relayed := range current.relays {
		if relayed.isTarget(link) && len(relayed.vote.origins) > 0 {
			p.sendFrame(wire.KindPointVote, &relayed.vote.PointVote, link)
		}
	}
	if current.flushCount > 0 && p.isForeign(link) && link.isCollector(current) {
		p.sendSum(p.sumOwnVotes(current), link)
	}
}

func (e OriginClosed) applyTo(p *Pool) {
	p.removeOrigin(e.Origin)
	if e.Origin.IsSigner || p.isOwn(e.Origin) {
		return
	}
	// Otherwise a member could reconnect to renew its quotas.
	p.withdrawMessages(e.Origin)
	p.dropRounds((*round).isEmpty)
}

func (p *Pool) removeOrigin(origin *Origin) {
	if p.chain.IsReady && !origin.IsSigner {
		p.attendance.linkLossTimes[origin.Entry.Member] = p.now.Monotonic
	}
	origin.isClosed = true
	isClosed := func(other *Origin) bool { return other.isClosed }
	p.links, p.signers = slices.DeleteFunc(p.links, isClosed), slices.DeleteFunc(p.signers, isClosed)
}

// banOrigin closes an origin and withdraws its messages.
func (p *Pool) banOrigin(origin *Origin, cause error) {
	if !origin.isWithdrawn {
		p.removeOrigin(origin)
		p.withdrawMessages(origin)
		p.actions = append(p.actions, Ban{origin, cause})
	}
}

// withdrawMessages drops an origin's requests, and everything unverified that only it has sent.
func (p *Pool) withdrawMessages(origin *Origin) {
	origin.isWithdrawn = true
	for _, kept := range p.votes {
		for _, current := range kept {
			current.origins = slices.DeleteFunc(current.origins, func(other *Origin) bool { return other == origin })
		}
	}
	for _, current := range p.rounds {
		delete(current.peers, origin)
		current.deferred = slices.DeleteFunc(current.deferred, func(other message) bool { return other.origin == origin })
	}
	p.dropWithdrawn()
}

func (p *Pool) dropWithdrawn() {
	for key, kept := range p.votes {
		p.votes[key] = slices.DeleteFunc(kept, (*vote).isWithdrawn)
	}
	for _, current := range p.rounds {
		current.claims = slices.DeleteFunc(current.claims, (*claim).isWithdrawn)
		if slices.ContainsFunc(current.ownVotes, (*claim).isWithdrawn) {
			current.ownVotes, current.ownSum = slices.DeleteFunc(current.ownVotes, (*claim).isWithdrawn), nil
		}
	}
}

// GetLinkState returns the LinkState that opens a link.
func (p *Pool) GetLinkState() *wire.LinkState {
	linkState := &wire.LinkState{CollectorPeriod: p.period, Nodes: []wire.PeerEntry{p.Self}}
	for _, link := range p.links {
		if p.isOwn(link) && len(linkState.Nodes) < wire.MaxPeerEntries {
			linkState.Nodes = append(linkState.Nodes, link.Entry)
		}
	}
	return linkState
}

func (p *Pool) computePeriod(ownNodeCount int) uint64 {
	members := map[uint64]bool{p.Self.Member: true}
	for _, link := range p.links {
		if p.chain.HeadSchedule.GetMemberWeight(link.Entry.Member) > 0 {
			members[link.Entry.Member] = true
		}
	}
	return ComputePeriod(ownNodeCount, len(members))
}

// ComputePeriod returns the collector period of GRID-LINK-3.
func ComputePeriod(ownNodeCount, memberCount int) uint64 {
	period := wire.MaxCollectorPeriod
	for period > 1 && period > ownNodeCount*memberCount/nodesPerPeriod {
		period /= 2
	}
	return uint64(period)
}

// announceLinkState sends the changes of GRID-LINK-3. Running once a slot limits their rate.
func (p *Pool) announceLinkState() {
	linkState := p.GetLinkState()
	p.period = p.computePeriod(len(linkState.Nodes))
	linkState.CollectorPeriod = p.period
	if len(p.listedKeys) > maxListedKeys {
		clear(p.listedKeys)
	}
	listedCount := len(p.listedKeys)
	for _, entry := range linkState.Nodes[1:] {
		p.listedKeys[entry.PublicKey] = true
	}
	targets := p.selectLinks(func(link *Origin) bool { return len(p.listedKeys) > listedCount || link.SentPeriod != p.period })
	p.sendFrame(wire.KindLinkState, linkState, targets...)
	for _, link := range targets {
		link.SentPeriod = p.period
	}
}

// reportSilentLinks closes the previous slot's counters.
func (p *Pool) reportSilentLinks() {
	expectedSums := IsCollector(p.Self.PublicKey, p.period, uint64(p.getClockSlot()-1)) &&
		slices.ContainsFunc(p.links, func(link *Origin) bool { return link.hasSentSum })
	for _, link := range p.links {
		if link.hasSentSum {
			link.silentSlotCount = 0
		} else if expectedSums && p.isForeign(link) {
			link.silentSlotCount++
		}
		link.hasSentSum, link.hasRefusal, link.frameCount = false, false, 0
		if link.silentSlotCount == maxSilentSlots {
			link.silentSlotCount = 0
			p.actions = append(p.actions, ReplaceSilent{link})
		}
	}
}
