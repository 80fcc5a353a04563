package grid

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/digest"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// MaxLinksPerMember is the number of links that a node accepts from a foreign member (GRID-LINK-1).
	MaxLinksPerMember  = 16
	maxCollectorPeriod = 16
	// nodesPerPeriodStep keeps at least 24 collectors in each slot (GRID-LINK-3).
	nodesPerPeriodStep = 24
	// silentSlotCount collector slots without a sum make a link silent (GRID-LINK-2).
	silentSlotCount = 3
)

type link struct {
	Origin
	collectorPeriod  uint64
	frames, refusals bounded.SlotCounter
	// isNear is set for the third of the foreign links with the shortest round trips (GRID-CERT-1).
	isNear bool
	// draw is the link's value of drawCollector for the block slot before drawEndSlot.
	draw, drawEndSlot uint64
	// lastSumSlot is the latest block slot of a sum from the link, or else the slot in which it opened.
	lastSumSlot uint64
	// sentGroupIDs and receivedGroupIDs are the latest Attendance in each direction, ascending.
	sentGroupIDs, receivedGroupIDs []uint64
}

// ComputeCollectorPeriod returns the period of a node whose member has ownNodeCount linked nodes,
// itself included, and that has links to foreignMemberCount staked members.
func ComputeCollectorPeriod(ownNodeCount, foreignMemberCount int) uint64 {
	limit := min(max(ownNodeCount*(foreignMemberCount+1)/nodesPerPeriodStep, 1), maxCollectorPeriod)
	return 1 << (bits.Len(uint(limit)) - 1)
}

// IsValidCollectorPeriod reports whether a LinkState may announce period.
func IsValidCollectorPeriod(period uint64) bool {
	return bits.OnesCount64(period) == 1 && period <= maxCollectorPeriod
}

// IsCollector reports whether the node with key, which has announced period, collects for blockSlot (GRID-COLLECTOR-1).
func IsCollector(key types.EdKey, period, blockSlot uint64) bool {
	return drawCollector(key, blockSlot)%period == 0
}

func drawCollector(key types.EdKey, blockSlot uint64) uint64 {
	var input [40]byte
	copy(input[:], key[:])
	binary.LittleEndian.PutUint64(input[32:], blockSlot)
	hash := digest.Sum(input[:])
	return binary.LittleEndian.Uint64(hash[:])
}

func (l *link) isCollector(blockSlot uint64) bool {
	if l.drawEndSlot != blockSlot+1 {
		l.draw, l.drawEndSlot = drawCollector(l.Key, blockSlot), blockSlot+1
	}
	return l.draw%l.collectorPeriod == 0
}

func (p *Pool) isCollector(blockSlot uint64) bool {
	return IsCollector(p.Self.Key, p.collectorPeriod, blockSlot)
}

// SetCollectorPeriod records the period that this node has announced.
func (p *Pool) SetCollectorPeriod(period uint64) { p.collectorPeriod = period }

// SetLinkPeriod records a valid period that a link has announced.
func (p *Pool) SetLinkPeriod(key types.EdKey, period uint64) {
	if l := p.linksByKey[key]; l != nil {
		l.collectorPeriod = period
	}
}

// SetRoundTrips determines the near links. A link without an entry in roundTrips is not near.
func (p *Pool) SetRoundTrips(roundTrips map[types.EdKey]time.Duration) {
	foreign := p.listLinks(func(l *link) bool { return !p.isOwn(l.Origin) })
	nearCount := (len(foreign) + 2) / 3
	for _, l := range foreign {
		l.isNear = false
	}
	measured := slices.DeleteFunc(foreign, func(l *link) bool { return roundTrips[l.Key] == 0 })
	slices.SortStableFunc(measured, func(a, b *link) int { return cmp.Compare(roundTrips[a.Key], roundTrips[b.Key]) })
	for _, l := range measured[:min(nearCount, len(measured))] {
		l.isNear = true
	}
}

// OpenLink follows each new connection of a link. Nothing is ever sent again, so the
// link gets what it has missed in the rounds that still need it (GRID-LINK-4).
func (p *Pool) OpenLink(origin Origin, collectorPeriod uint64) {
	l, clockSlot := p.linksByKey[origin.Key], p.getClockSlot()
	if l == nil {
		l = &link{Origin: origin, lastSumSlot: uint64(max(clockSlot, 0))}
		p.links, p.linksByKey[origin.Key] = append(p.links, l), l
	}
	l.collectorPeriod = collectorPeriod
	for _, r := range p.rounds {
		if r.certificate != nil || types.IsOlder(r.blockSlot, clockSlot, 1) {
			continue
		}
		for _, vote := range r.submitted {
			if p.isVoteRecipient(r, vote.term, l) {
				p.sendFrame(l.Origin, wire.NewFrame(wire.KindVote, vote.term.vote))
			}
		}
		if r.flushed != nil && !p.isOwn(origin) && l.isCollector(r.blockSlot) {
			if sum := p.sumOwnVotes(r); sum != nil {
				p.sendFrame(l.Origin, sum.toSumFrame(r))
			}
		}
	}
}

// CloseLink removes a link. A foreign link's unverified frames go with it, so that reconnecting does not renew its quota.
func (p *Pool) CloseLink(key types.EdKey) {
	l := p.linksByKey[key]
	delete(p.linksByKey, key)
	p.links = slices.DeleteFunc(p.links, func(other *link) bool { return other == l })
	for _, r := range p.rounds {
		delete(r.exchanges, l)
	}
	if l != nil && !p.isOwn(l.Origin) {
		p.dropUnverifiedFrames(l.Origin)
		p.attendance.linkClosedAt[l.Member] = p.getNow()
	}
}

// ListForeignCollectors returns the links that get this node's sums for blockSlot.
func (p *Pool) ListForeignCollectors(blockSlot uint64) (origins []Origin) {
	for _, l := range p.listLinks(func(l *link) bool { return !p.isOwn(l.Origin) && l.isCollector(blockSlot) }) {
		origins = append(origins, l.Origin)
	}
	return origins
}

// ListSilentLinks returns the foreign links that sent no sum in this node's last three slots as a collector.
func (p *Pool) ListSilentLinks() (keys []types.EdKey) {
	finished := slices.DeleteFunc(slices.Clone(p.collectedSlots), func(slot uint64) bool { return int64(slot) >= p.getClockSlot() })
	for _, l := range p.links {
		if len(finished) >= silentSlotCount && !p.isOwn(l.Origin) && l.lastSumSlot < finished[len(finished)-silentSlotCount] {
			keys = append(keys, l.Key)
		}
	}
	return keys
}

func (p *Pool) recordSum(l *link, blockSlot uint64) {
	l.lastSumSlot = max(l.lastSumSlot, blockSlot)
	count := len(p.collectedSlots)
	if (count == 0 || p.collectedSlots[count-1] < blockSlot) && p.isCollector(blockSlot) {
		p.collectedSlots = append(p.collectedSlots[max(0, count-silentSlotCount):], blockSlot)
	}
}

func (p *Pool) listLinks(isMatch func(*link) bool) (links []*link) {
	for _, l := range p.links {
		if isMatch(l) {
			links = append(links, l)
		}
	}
	return links
}

// sampleLinks returns up to count random links that satisfy isMatch.
func (p *Pool) sampleLinks(count int, isMatch func(*link) bool) []*link {
	links := p.listLinks(isMatch)
	p.Random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	return links[:min(count, len(links))]
}

func (p *Pool) sendFrame(to Origin, frame wire.Frame) {
	p.actions.Messages = append(p.actions.Messages, Message{to, frame})
}

func (p *Pool) sendToLinks(links []*link, frame wire.Frame) {
	for _, l := range links {
		p.sendFrame(l.Origin, frame)
	}
}

// banOrigin drops an origin and the unverified claims that only it has sent (GRID-BAN-1).
func (p *Pool) banOrigin(origin Origin, cause error) {
	if p.isBanPending(origin) {
		return
	}
	p.actions.Bans = append(p.actions.Bans, Ban{origin, cause})
	if origin.IsSigner() {
		p.DetachSigner(origin)
	} else {
		p.CloseLink(origin.Key)
	}
	p.dropUnverifiedFrames(origin)
}

func (p *Pool) dropUnverifiedFrames(origin Origin) {
	for _, r := range p.rounds {
		p.dropDeferred(r, func(frame deferredFrame) bool { return frame.origin == origin })
		for _, t := range slices.Concat(r.votes, r.claims) {
			t.origins = slices.DeleteFunc(t.origins, func(other Origin) bool { return other == origin })
			if len(t.origins) == 0 && !t.isVerified {
				p.dropTerm(r, t)
			}
		}
	}
}

func (p *Pool) isBanPending(origin Origin) bool {
	return slices.ContainsFunc(p.actions.Bans, func(ban Ban) bool { return ban.Origin == origin })
}
