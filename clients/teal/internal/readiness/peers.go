package readiness

import "puddlewick.example/puddlewick/clients/teal/internal/types"

// predicate selects peers.
type predicate func(*Peer) bool

func combinePredicates(first, second predicate) predicate {
	return func(peer *Peer) bool { return first(peer) && second(peer) }
}

func (v *View) hasPeer(isSelected predicate) bool {
	for index := range v.Peers {
		if isSelected(&v.Peers[index]) {
			return true
		}
	}
	return false
}

// selectMembers tells for each member of Stakes whether it has a selected peer.
func (v *View) selectMembers(isSelected predicate) []bool {
	hasSelected := make([]bool, len(v.Stakes))
	for index := range v.Peers {
		if peer := &v.Peers[index]; peer.Member < uint64(len(v.Stakes)) && isSelected(peer) {
			hasSelected[peer.Member] = true
		}
	}
	return hasSelected
}

func (v *View) sumMemberStakes(isCounted func(member int) bool) (sum uint64) {
	for member, stake := range v.Stakes {
		if isCounted(member) {
			sum += stake
		}
	}
	return sum
}

func (v *View) sumTotalStake() uint64 { return v.sumMemberStakes(func(int) bool { return true }) }

// sumStake returns the stake of the members that have a selected peer.
func (v *View) sumStake(isSelected predicate) uint64 {
	hasSelected := v.selectMembers(isSelected)
	return v.sumMemberStakes(func(member int) bool { return hasSelected[member] })
}

func (v *View) hasStake(member uint64) bool {
	return member < uint64(len(v.Stakes)) && v.Stakes[member] > 0
}

// isWithin reports whether the slot of position is at least clock_slot - ageSlots.
func (v *View) isWithin(position types.Position, ageSlots int64) bool {
	return !v.Config.IsOlderThan(position.GetSlot(), ageSlots, v.NowMs)
}

func measureDistance(a, b int64) uint64 { return uint64(max(a, b) - min(a, b)) }

func (r *Report) getClockMs() int64 { return int64(min(r.ClockMs, 1<<62)) }

func (v *View) isFresh(report *Report) bool {
	return measureDistance(v.NowMs, report.getClockMs()) <= maxFreshAge*v.Config.SlotDurationMs
}

// IsCurrent reports whether a peer is live and its latest status was written within 5 slots of the clock.
func (v *View) IsCurrent(peer *Peer) bool {
	return peer.IsLive && measureDistance(v.NowMs, peer.Latest.getClockMs()) <= maxCurrentAge*v.Config.SlotDurationMs
}

func (v *View) isFuture(report *Report) bool {
	return report.Head.Height > 0 && v.Config.IsFuture(report.Head.GetSlot(), v.NowMs)
}

func (v *View) isUnusable(report *Report) bool {
	return v.isFuture(report) || report.HeadState == HeadFailed
}

func (v *View) needsFetch(report *Report) bool {
	return report.FinalizedHorizon.GetSlot() > max(v.FinalizedHorizon.GetSlot(), v.WaitingHorizon.GetSlot()) ||
		report.Head.Outranks(&v.Head) && report.HeadState == HeadUnknown && !v.isFuture(report)
}

// IsAhead reports whether a peer's chain leads the node's by more than ordinary delays explain.
func (v *View) IsAhead(peer *Peer) bool {
	report, leadSlot := &peer.Latest, v.Head.GetSlot()+minLead
	isLater := report.Head.GetSlot() >= leadSlot
	isEarly := v.IsCurrent(peer) && v.isFuture(report) // The node's clock is slow, so it cannot fetch that head.
	switch {
	case !v.needsFetch(report) && !isEarly:
		return false
	case report.FinalizedHorizon.GetSlot() >= leadSlot:
		return true
	case !report.Head.Outranks(&v.Head):
		return false
	case isEarly && isLater:
		return true
	}
	hasMoreBlocks := report.Head.Height > v.Head.Height && report.Head.Height-v.Head.Height >= minLead
	return hasMoreBlocks && (isLater || report.Head.GetJustifiedSlot() >= v.Head.GetJustifiedSlot()+minLead)
}

// HasCompletedPass reports whether the node has all that a live peer announced for the pass.
func (v *View) HasCompletedPass(peer *Peer) bool {
	return peer.IsLive && peer.Pass != nil && !v.needsFetch(peer.Pass) && !v.isUnusable(peer.Pass)
}

// IsVouching reports whether a peer speaks for its member that nothing later exists.
func (v *View) IsVouching(peer *Peer) bool {
	return v.HasCompletedPass(peer) && peer.IsEstablished && peer.IsBacked && (v.isFresh(peer.Pass) || v.isFresh(&peer.Latest) && !v.needsFetch(&peer.Latest))
}

func (v *View) sumVouchingStake(isDisputing predicate) uint64 {
	vouches, disputes := v.selectMembers(v.IsVouching), v.selectMembers(isDisputing)
	return v.sumMemberStakes(func(member int) bool {
		return !disputes[member] && (vouches[member] || uint64(member) == v.Member && v.HasMarker && v.IsBacked)
	})
}

// isDisputing also covers a ready peer whose later statuses may be waiting behind the blocks that this node lacks.
func (v *View) isDisputing(peer *Peer) bool {
	report := &peer.Latest
	if v.needsFetch(report) {
		return true
	}
	hadRecentHead := measureDistance(int64(report.Head.GetSlot()), v.Config.GetSlotAt(report.getClockMs())) <= maxCertifiedAge
	return report.IsReady && !v.isFresh(report) && hadRecentHead && !v.hasPeer(v.confirmsHead)
}

func (v *View) confirmsHead(peer *Peer) bool {
	report := &peer.Latest
	return peer.IsLive && report.IsReady && v.isFresh(report) && !v.needsFetch(report) && !v.isUnusable(report)
}

// holdsWithoutAnyClient reports whether test holds for all peers, and also without the peers of any one client.
// Every member runs every client, so one client's bug speaks for all of the stake.
func (v *View) holdsWithoutAnyClient(test func(isSelected predicate) bool) bool {
	if !test(func(*Peer) bool { return true }) {
		return false
	}
	isTested := map[string]bool{}
	for index := range v.Peers {
		client := v.Peers[index].Client
		isOther := func(peer *Peer) bool { return peer.Client != client }
		if !isTested[client] && v.hasPeer(combinePredicates(isOther, v.isStakedWitness)) && !test(isOther) {
			return false
		}
		isTested[client] = true
	}
	return true
}

func (v *View) isStakedWitness(peer *Peer) bool {
	return peer.IsLive && peer.IsEstablished && v.hasStake(peer.Member)
}

func (v *View) isBehind() bool {
	return v.holdsWithoutAnyClient(func(isSelected predicate) bool {
		return 3*v.sumStake(combinePredicates(isSelected, v.IsAhead)) > v.sumTotalStake()
	})
}

func (v *View) isIsolated() bool {
	isStalled := !v.isWithin(v.Head.JustifiedPosition, maxCertifiedAge) && !v.isWithin(v.Head.Position, maxCertifiedAge)
	return v.ArePeersConfigured && (!v.hasPeer(v.IsCurrent) || isStalled && !v.hasStake(v.Member) && v.sumStake(v.IsCurrent) == 0)
}

func (v *View) areHeadsUnusable() bool {
	liveStake := v.sumStake(func(peer *Peer) bool { return peer.IsLive })
	usableStake := v.sumStake(func(peer *Peer) bool { return peer.IsLive && !v.isUnusable(&peer.Latest) })
	return 2*(liveStake-usableStake) > liveStake
}

// isHorizonLow reports whether most of the ready stake has finalized further.
func (v *View) isHorizonLow(isSelected predicate) bool {
	isReady := combinePredicates(isSelected, func(peer *Peer) bool { return peer.IsLive && peer.Latest.IsReady })
	isFurther := func(peer *Peer) bool { return peer.Latest.FinalizedHorizon.GetSlot() > v.FinalizedHorizon.GetSlot() }
	return 2*v.sumStake(combinePredicates(isReady, isFurther)) > v.sumStake(isReady)
}
