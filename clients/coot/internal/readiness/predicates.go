package readiness

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The distances of SYNC-READY-1, in slots.
const (
	// MaxFreshAgeSlots and MaxCurrentAgeSlots bound the difference between a status's clock and the node's.
	MaxFreshAgeSlots   = 2
	MaxCurrentAgeSlots = 5
	// minAheadDistance is also a number of blocks.
	minAheadDistance = 3
	// A status shows block production if its head is within maxStatusHeadAgeSlots of its own clock.
	maxStatusHeadAgeSlots = 4
	stallSlots            = 4
)

func (v *View) isWithin(position types.Position, ageSlots int64) bool {
	return !v.Config.IsOlderThan(position.GetSlot(), ageSlots, v.Now)
}

func (v *View) hasClockWithin(report *Report, distanceSlots int64) bool {
	differenceMs := v.Now.UnixMilli() - report.ClockMs
	return max(differenceMs, -differenceMs) <= distanceSlots*int64(v.Config.SlotDurationMs)
}

func (v *View) isFresh(report *Report) bool { return v.hasClockWithin(report, MaxFreshAgeSlots) }

// IsCurrent reports whether a peer is live and about agrees with the node's clock.
func (v *View) IsCurrent(peer *Peer) bool {
	return peer.IsLive && v.hasClockWithin(&peer.Latest, MaxCurrentAgeSlots)
}

func (v *View) isFuture(report *Report) bool {
	return report.Head.Height > 0 && v.Config.IsFuture(report.Head.Position.GetSlot(), v.Now)
}

func (v *View) isUnusable(report *Report) bool {
	return v.isFuture(report) || report.HeadState == HeadFailed
}

func (v *View) needsFetch(report *Report) bool {
	return report.Horizon.GetSlot() > max(v.Horizon.GetSlot(), v.WaitingHorizon.GetSlot()) ||
		report.Head.outranks(v.Head) && report.HeadState == HeadUnknown && !v.isFuture(report)
}

// isCaughtUpWith reports whether a status gives the node no reason to doubt its head.
func (v *View) isCaughtUpWith(report *Report) bool {
	return !v.needsFetch(report) && !v.isUnusable(report)
}

func isFarAfter(position, base types.Position) bool {
	return position.GetSlot() >= base.GetSlot()+minAheadDistance
}

// IsAhead reports whether a peer, live or not, announces a chain that is several slots beyond the node's.
func (v *View) IsAhead(peer *Peer) bool {
	report, head := &peer.Latest, peer.Latest.Head
	// A node with a slow clock cannot fetch the head of a correct peer.
	isEarly, isLater := v.IsCurrent(peer) && v.isFuture(report), isFarAfter(head.Position, v.Head.Position)
	switch {
	case !v.needsFetch(report) && !isEarly:
		return false
	case isFarAfter(report.Horizon, v.Head.Position):
		return true
	case !head.outranks(v.Head):
		return false
	case isEarly && isLater:
		return true
	}
	isHigher := head.Height > v.Head.Height && head.Height-v.Head.Height >= minAheadDistance
	return isHigher && (isLater || isFarAfter(head.Justified, v.Head.Justified))
}

func (v *View) completesPass(peer *Peer) bool {
	return peer.IsLive && peer.Pass != nil && v.isCaughtUpWith(peer.Pass)
}

func (v *View) isVouching(peer *Peer) bool {
	return v.completesPass(peer) && peer.IsEstablished && peer.IsBacked && (v.isFresh(peer.Pass) || v.isFresh(&peer.Latest) && !v.needsFetch(&peer.Latest))
}

// isDisputing reports whether a peer has, or may have, a better head. On congested links the nodes that lag
// get each other's statuses in time, while those of the nodes that have the blocks wait behind the blocks.
func (v *View) isDisputing(peer *Peer) bool {
	report := &peer.Latest
	if v.needsFetch(report) {
		return true
	}
	headAgeSlots := v.Config.GetSlotAt(time.UnixMilli(report.ClockMs)) - int64(report.Head.Position.GetSlot())
	isDelayedProducer := report.IsReady && !v.isFresh(report) && max(headAgeSlots, -headAgeSlots) <= maxStatusHeadAgeSlots
	return isDelayedProducer && !slices.ContainsFunc(v.Peers, func(other *Peer) bool {
		return other.IsLive && other.Latest.IsReady && v.isFresh(&other.Latest) && v.isCaughtUpWith(&other.Latest)
	})
}

func (v *View) getStake(member uint64) uint64 {
	if member >= uint64(len(v.Stakes)) {
		return 0
	}
	return v.Stakes[member]
}

func (v *View) getTotalStake() (total uint64) {
	for _, stake := range v.Stakes {
		total += stake
	}
	return total
}

func selectMembers(peers []*Peer, matches func(*Peer) bool) map[uint64]bool {
	members := map[uint64]bool{}
	for _, peer := range peers {
		if matches(peer) {
			members[peer.Member] = true
		}
	}
	return members
}

// SumStake returns the stake of the members that have one of peers that matches.
func (v *View) SumStake(peers []*Peer, matches func(*Peer) bool) (sum uint64) {
	for member := range selectMembers(peers, matches) {
		sum += v.getStake(member)
	}
	return sum
}

// lacksVouchingStake reports whether at most a third of the stake vouches, without the members of those of peers that dispute.
func (v *View) lacksVouchingStake(peers []*Peer) bool {
	vouching, disputing := selectMembers(v.Peers, v.isVouching), selectMembers(peers, v.isDisputing)
	if v.HasMarker && v.IsBacked {
		vouching[v.Member] = true
	}
	var sum uint64
	for member := range vouching {
		if !disputing[member] {
			sum += v.getStake(member)
		}
	}
	return 3*sum <= v.getTotalStake()
}

// holdsWithoutAnyClient reports whether test holds for all peers, and also with any one client disregarded.
// Every member runs every client, so one client's bug speaks for all of the stake.
func (v *View) holdsWithoutAnyClient(test func(peers []*Peer) bool) bool {
	if !test(v.Peers) {
		return false
	}
	clients := map[string]bool{}
	for _, peer := range v.Peers {
		clients[peer.Client] = true
	}
	for client := range clients {
		others := slices.DeleteFunc(slices.Clone(v.Peers), func(peer *Peer) bool { return peer.Client == client })
		canDisregard := v.SumStake(others, func(peer *Peer) bool { return peer.IsLive && peer.IsEstablished }) > 0
		if canDisregard && !test(others) {
			return false
		}
	}
	return true
}

func (v *View) isIsolated() bool {
	isStalled := !v.isWithin(v.Head.Justified, stallSlots) && !v.isWithin(v.Head.Position, stallSlots)
	hasNoStake := v.getStake(v.Member) == 0 && v.SumStake(v.Peers, v.IsCurrent) == 0
	return v.ArePeersConfigured && (!slices.ContainsFunc(v.Peers, v.IsCurrent) || isStalled && hasNoStake)
}
