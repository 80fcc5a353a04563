package grid

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxCollectorPeriod = 16
	// minCollectors is the expected number of collectors that a period above 1 leaves.
	minCollectors  = 24
	maxSilentSlots = 3
)

type link struct {
	Origin
	collectorPeriod uint64
	// frameCount, hasSentSum and wasRefused are for the current slot.
	frameCount             int
	hasSentSum, wasRefused bool
	silentSlotCount        int
	// isNear marks the third of the foreign links with the shortest round trips.
	isNear bool
	// These are the latest Attendance frames in each direction.
	sentGroupIDs, receivedGroupIDs []uint64
}

type attachedSigner struct {
	Origin
	groupID      uint64
	hasValidVote bool
}

// ComputeCollectorPeriod returns the period that a node announces (GRID-LINK-3).
func ComputeCollectorPeriod(ownNodeCount, memberCount uint64) uint64 {
	return 1 << (bits.Len64(min(max(ownNodeCount*memberCount/minCollectors, 1), maxCollectorPeriod)) - 1)
}

// IsCollectorPeriod reports whether a node may announce a period.
func IsCollectorPeriod(period uint64) bool {
	return bits.OnesCount64(period) == 1 && period <= maxCollectorPeriod
}

// IsCollector reports whether a node collects sums for a block slot (GRID-COLLECTOR-1).
func IsCollector(key types.EdKey, period, blockSlot uint64) bool {
	var input [len(key) + 8]byte
	digest := merkle.HashBytes(binary.LittleEndian.AppendUint64(append(input[:0], key[:]...), blockSlot))
	return binary.LittleEndian.Uint64(digest[:])%period == 0
}

// SetCollectorPeriod sets the period that this node has announced last.
func (p *Pool) SetCollectorPeriod(period uint64) { p.collectorPeriod = period }

func (p *Pool) searchLink(key types.EdKey) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.links, key, func(current *link, key types.EdKey) int { return bytes.Compare(current.Key[:], key[:]) })
}

// HandleLinkState opens a link, or updates its collector period. A new link gets what it has missed in recent rounds (GRID-LINK-4).
func (p *Pool) HandleLinkState(origin Origin, collectorPeriod uint64) {
	index, isOpen := p.searchLink(origin.Key)
	if isOpen {
		p.links[index].collectorPeriod = collectorPeriod
		return
	}
	opened := &link{Origin: origin, collectorPeriod: collectorPeriod}
	p.links = slices.Insert(p.links, index, opened)
	for current := range p.visitRounds {
		if current.certificate != nil || int64(current.data.GetSlot()) < p.getClockSlot()-1 {
			continue
		}
		for _, kept := range current.votes {
			if kept.isRelayed && p.isVoteReceiver(kept, opened) {
				p.sendFrame([]types.EdKey{origin.Key}, KindVote, kept.signed)
			}
		}
		if current.flush.sent != nil && !p.isOwn(origin) && opened.isCollector(current) {
			p.sendOwnSum([]types.EdKey{origin.Key}, current)
		}
	}
}

// SetRoundTrips marks the near links (GRID-CERT-1). A link without a round trip is not near.
func (p *Pool) SetRoundTrips(roundTrips map[types.EdKey]time.Duration) {
	var foreignLinks []*link
	for _, index := range p.options.Random.Perm(len(p.links)) {
		current := p.links[index]
		current.isNear = false
		if _, isMeasured := roundTrips[current.Key]; isMeasured && !p.isOwn(current.Origin) {
			foreignLinks = append(foreignLinks, current)
		}
	}
	slices.SortStableFunc(foreignLinks, func(left, right *link) int { return cmp.Compare(roundTrips[left.Key], roundTrips[right.Key]) })
	for _, near := range foreignLinks[:(len(foreignLinks)+2)/3] {
		near.isNear = true
	}
}

// HandleSignerAttached adds a signer as an origin.
func (p *Pool) HandleSignerAttached(origin Origin, groupID uint64) {
	p.signers = append(p.signers, attachedSigner{Origin: origin, groupID: groupID})
}

// HandleOriginClosed removes a link or a signer. What a foreign link has sent unverified goes with it (GRID-ROUND-1).
func (p *Pool) HandleOriginClosed(origin Origin) {
	p.removeOrigin(origin)
	if !origin.IsSigner() && !p.isOwn(origin) {
		p.dropMessages(origin)
	}
}

func (p *Pool) removeOrigin(origin Origin) {
	if !origin.IsSigner() {
		p.attendance.linkClosedAt[origin.Member] = p.getTime()
	}
	p.links = slices.DeleteFunc(p.links, func(current *link) bool { return current.Origin == origin })
	p.signers = slices.DeleteFunc(p.signers, func(signer attachedSigner) bool { return signer.Origin == origin })
}

func (p *Pool) isOwn(origin Origin) bool { return origin.Member == p.options.Member }

func (l *link) isCollector(current *round) bool {
	return IsCollector(l.Key, l.collectorPeriod, current.data.GetSlot())
}

func (p *Pool) selectLinks(matches func(*link) bool) (keys []types.EdKey) {
	for _, current := range p.links {
		if matches(current) {
			keys = append(keys, current.Key)
		}
	}
	return keys
}

// sampleLinks returns up to count random links that match. The first nearCount of them are near ones, as far as such links match.
func (p *Pool) sampleLinks(count, nearCount int, matches func(*link) bool) (keys []types.EdKey) {
	var others []types.EdKey
	for _, index := range p.options.Random.Perm(len(p.links)) {
		current := p.links[index]
		if isPreferred := current.isNear && len(keys) < nearCount; isPreferred && matches(current) {
			keys = append(keys, current.Key)
		} else if len(others) < count && matches(current) {
			others = append(others, current.Key)
		}
	}
	return append(keys, others[:min(len(others), count-len(keys))]...)
}

func (p *Pool) sendFrame(links []types.EdKey, kind uint8, message any) {
	if len(links) > 0 {
		p.actions = append(p.actions, SendFrame{Links: links, Kind: kind, Message: message})
	}
}

// banOrigin removes an origin with everything unverified that only it has sent (GRID-BAN-1).
func (p *Pool) banOrigin(origin Origin, cause error) {
	p.actions = append(p.actions, BanOrigin{origin, cause})
	p.removeOrigin(origin)
	p.dropMessages(origin)
}

func (p *Pool) dropMessages(origin Origin) {
	for current := range p.visitRounds {
		delete(current.exchanges, origin.Key)
		current.deferred = slices.DeleteFunc(current.deferred, func(deferred message) bool { return deferred.origin == origin })
		current.claims = slices.DeleteFunc(current.claims, func(kept claim) bool { return !kept.isOwnFlush() && kept.removeOrigin(origin) })
		for _, kept := range slices.Clone(current.votes) {
			if kept.removeOrigin(origin) {
				current.removeVote(kept)
			}
		}
	}
}

// reportSilentLinks evaluates the slot that has ended.
func (p *Pool) reportSilentLinks() {
	wasCollecting := IsCollector(p.options.Key, p.collectorPeriod, uint64(p.getClockSlot()-1)) &&
		slices.ContainsFunc(p.links, func(current *link) bool { return current.hasSentSum })
	for _, current := range p.links {
		if current.hasSentSum {
			current.silentSlotCount = 0
		} else if wasCollecting && !p.isOwn(current.Origin) {
			current.silentSlotCount++
		}
		if current.silentSlotCount == maxSilentSlots {
			current.silentSlotCount = 0
			p.actions = append(p.actions, ReportSilentLink{current.Key})
		}
		current.frameCount, current.hasSentSum, current.wasRefused = 0, false, false
	}
}
