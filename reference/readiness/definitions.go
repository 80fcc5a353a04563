package readiness

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// The functions of this file are the definitions of SYNC-READY-1, in their order.

const (
	freshSlots   = 2
	currentSlots = 5
	// aheadSlots is one more than the distance that the fourth promise allows.
	aheadSlots = 3
	// stallSlots is the age of a head's certificate beyond which a node sees a stall.
	stallSlots = 4
)

func getSlot(position types.Position) int64 { return int64(position.GetSlot()) }

func getDistance(first, second int64) int64 { return max(first-second, second-first) }

func (r Rank) outranks(other Rank) bool { return types.Rank(r).Compare(types.Rank(other)) > 0 }

func selectPeers(peers []Peer, isSelected func(Peer) bool) []Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer Peer) bool { return !isSelected(peer) })
}

func hasMember(peers []Peer, member uint64) bool {
	return slices.ContainsFunc(peers, func(peer Peer) bool { return peer.Member == member })
}

func isLive(peer Peer) bool { return peer.IsLive }

func (v View) getConfig() types.Config {
	return types.Config{GenesisTime: v.GenesisTime, SlotDurationMs: v.SlotDurationMs}
}

func (v View) getClockSlot() int64 { return v.getConfig().SlotAt(v.NowMs) }

func (v View) sumStakes(isCounted func(member uint64) bool) (sum uint64) {
	for member, stake := range v.Stakes {
		if isCounted(uint64(member)) {
			sum += stake
		}
	}
	return sum
}

func (v View) getTotalStake() uint64 { return v.sumStakes(func(uint64) bool { return true }) }

func (v View) getStake(peers []Peer) uint64 {
	return v.sumStakes(func(member uint64) bool { return hasMember(peers, member) })
}

func (v View) hasStake(member uint64) bool {
	return member < uint64(len(v.Stakes)) && v.Stakes[member] > 0
}

func (v View) isFresh(report Report) bool {
	return getDistance(v.NowMs, report.ClockMs) <= freshSlots*int64(v.SlotDurationMs)
}

func (v View) isCurrent(peer Peer) bool {
	return peer.IsLive && getDistance(v.NowMs, peer.Latest.ClockMs) <= currentSlots*int64(v.SlotDurationMs)
}

func (v View) isFuture(report Report) bool {
	return report.Head.Height > 0 && v.getConfig().IsFutureSlot(report.Head.Position.GetSlot(), v.NowMs)
}

func (v View) isUnusable(report Report) bool {
	return v.isFuture(report) || report.HeadState == HeadFailed
}

func (v View) needsFetch(report Report) bool {
	if getSlot(report.FinalizedHorizon) > max(getSlot(v.FinalizedHorizon), getSlot(v.WaitingHorizon)) {
		return true
	}
	return report.Head.outranks(v.Head) && report.HeadState == HeadUnknown && !v.isFuture(report)
}

func (v View) isAhead(peer Peer) bool {
	report := peer.Latest
	isLater := getSlot(report.Head.Position) >= getSlot(v.Head.Position)+aheadSlots
	isEarly := v.isCurrent(peer) && v.isFuture(report)
	switch {
	case !v.needsFetch(report) && !isEarly:
		return false
	case getSlot(report.FinalizedHorizon) >= getSlot(v.Head.Position)+aheadSlots:
		return true
	case !report.Head.outranks(v.Head):
		return false
	case isEarly && isLater:
		return true
	}
	isJustifiedLater := getSlot(report.Head.JustifiedPosition) >= getSlot(v.Head.JustifiedPosition)+aheadSlots
	return report.Head.Height >= v.Head.Height+aheadSlots && (isLater || isJustifiedLater)
}

func (v View) completesPass(peer Peer) bool {
	return peer.IsLive && peer.Pass != nil && !v.needsFetch(*peer.Pass) && !v.isUnusable(*peer.Pass)
}

func (v View) isVouching(peer Peer) bool {
	if !v.completesPass(peer) || !peer.IsEstablished || !peer.IsBacked {
		return false
	}
	return v.isFresh(*peer.Pass) || v.isFresh(peer.Latest) && !v.needsFetch(peer.Latest)
}

func (v View) getVouchingStake(disputing []Peer) uint64 {
	vouching := selectPeers(v.Peers, v.isVouching)
	return v.sumStakes(func(member uint64) bool {
		isOwnVouch := member == v.Member && v.HasMarker && v.IsBacked
		return !hasMember(disputing, member) && (isOwnVouch || hasMember(vouching, member))
	})
}

func (v View) isDisputing(peer Peer) bool {
	report := peer.Latest
	if v.needsFetch(report) {
		return true
	}
	hadRecentHead := getDistance(getSlot(report.Head.Position), v.getConfig().SlotAt(report.ClockMs)) <= stallSlots
	return report.IsReady && !v.isFresh(report) && hadRecentHead && !slices.ContainsFunc(v.Peers, func(other Peer) bool {
		return other.IsLive && other.Latest.IsReady && v.isFresh(other.Latest) && !v.needsFetch(other.Latest) && !v.isUnusable(other.Latest)
	})
}

func (v View) holdsWithoutAnyClient(test func([]Peer) bool) bool {
	if !test(v.Peers) {
		return false
	}
	for _, disregarded := range v.Peers {
		others := selectPeers(v.Peers, func(peer Peer) bool { return peer.Client != disregarded.Client })
		hasWitness := slices.ContainsFunc(others, func(peer Peer) bool { return peer.IsLive && peer.IsEstablished && v.hasStake(peer.Member) })
		if hasWitness && !test(others) {
			return false
		}
	}
	return true
}

func (v View) isBehind() bool {
	return v.holdsWithoutAnyClient(func(peers []Peer) bool { return 3*v.getStake(selectPeers(peers, v.isAhead)) > v.getTotalStake() })
}

func (v View) isIsolated() bool {
	current := selectPeers(v.Peers, v.isCurrent)
	isHeadOld := max(getSlot(v.Head.JustifiedPosition), getSlot(v.Head.Position)) < v.getClockSlot()-stallSlots
	return v.ArePeersConfigured && (len(current) == 0 || isHeadOld && !v.hasStake(v.Member) && v.getStake(current) == 0)
}
