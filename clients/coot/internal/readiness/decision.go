package readiness

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The ages of SYNC-READY-2 and the wait of SYNC-READY-3, in slots.
const (
	maxHeadAgeSlots     = 2
	maxFinalityAgeSlots = 1
	// Peers' horizons count only while the justified slot is within maxHorizonAgeSlots. After an outage, a false one could not be refuted.
	maxHorizonAgeSlots = 8
	behindTimeoutSlots = 2
	// FetchingTimeoutSlots is how long open fetches delay readiness without delivering a certificate.
	FetchingTimeoutSlots = 2
)

// ReasonFetching is the reason that starts View.FetchingMs.
const ReasonFetching = "fetching"

// Decision is the row of SYNC-READY-2 or SYNC-READY-3 that applies.
type Decision struct {
	IsReady bool
	Reason  string
	// LacksStake says that more peers may end the reason (NET-PEERS-6).
	LacksStake bool
	// IsBehind says that members with over a third of the stake are ahead, whatever the reason is.
	IsBehind bool
}

func becomeReady(reason string) Decision  { return Decision{IsReady: true, Reason: reason} }
func keepSyncing(reason string) Decision  { return Decision{Reason: reason} }
func waitForStake(reason string) Decision { return Decision{Reason: reason, LacksStake: true} }

// DecideReadiness is evaluated after each pass of a syncing node, and at least in each slot for a ready one.
func DecideReadiness(view *View) (decision Decision) {
	isBehind := view.holdsWithoutAnyClient(func(peers []*Peer) bool { return 3*view.SumStake(peers, view.IsAhead) > view.getTotalStake() })
	if view.IsReady {
		decision = view.decideWhileReady(isBehind)
	} else {
		decision = view.decideAfterPass(isBehind)
	}
	decision.IsBehind = isBehind
	return decision
}

// decideWhileReady never ends readiness for an old head alone, so a node that is cut off with a minority keeps making unfinalized blocks.
func (v *View) decideWhileReady(isBehind bool) Decision {
	switch {
	case v.IsInterrupted:
		return keepSyncing("interrupted")
	case v.isIsolated():
		return keepSyncing("isolated")
	case isBehind && v.BehindMs >= behindTimeoutSlots*v.Config.SlotDurationMs:
		return keepSyncing("behind")
	}
	return becomeReady("ready")
}

func (v *View) decideAfterPass(isBehind bool) Decision {
	// A slow joiner would never be ready if it waited for each further segment of its head's slot.
	isWaitingInHeadSlot := v.WaitingHorizon.IsSegment() && v.WaitingHorizon.GetSlot() == v.Head.Position.GetSlot()
	switch {
	case v.IsInterrupted:
		return keepSyncing("interrupted")
	case !v.WaitingHorizon.IsZero() && !isWaitingInHeadSlot:
		return keepSyncing("waiting_proof")
	case !v.IsPinEstablished:
		return keepSyncing("pin")
	case v.ArePeersConfigured && !slices.ContainsFunc(v.Peers, v.completesPass):
		return keepSyncing("no_peer")
	case v.isIsolated():
		return keepSyncing("isolated")
	case isBehind:
		return keepSyncing("behind")
	case v.isMostStakeUnusable():
		return waitForStake("unusable_heads")
	case v.isWithin(v.Head.Justified, maxHorizonAgeSlots) && v.holdsWithoutAnyClient(v.isMostReadyStakeFurther):
		return waitForStake("low_horizon")
	case v.isWithin(v.Head.Position, maxHeadAgeSlots) && v.hasRecentFinality():
		return becomeReady("certified_head")
	}
	return v.decideUncertifiedHead()
}

// hasRecentFinality needs nobody's word. A recent certificate would: a member's nodes that restart together have one.
func (v *View) hasRecentFinality() bool {
	return !v.Config.IsOlderThan(max(v.Horizon.GetSlot(), 1), maxFinalityAgeSlots, v.Now)
}

// decideUncertifiedHead trusts the statuses of other members, since the node has no recent finality proof.
func (v *View) decideUncertifiedHead() Decision {
	needsVouching, isRecent := v.ArePeersConfigured && !v.IsAssumedSynced, v.isWithin(v.Head.Position, maxHeadAgeSlots)
	switch {
	case v.ArePeersConfigured && !v.IsSettled && (needsVouching || !isRecent):
		return keepSyncing("settling")
	case needsVouching && v.lacksVouchingStake(nil):
		return waitForStake("too_few_vouch")
	case isRecent:
		return becomeReady("recent_head")
	case v.MissingCertificate.IsAfter(v.Head.Position) && v.isWithin(v.MissingCertificate, types.MaxCertificateAge):
		return keepSyncing("missing_certified_block")
	case needsVouching && v.holdsWithoutAnyClient(v.lacksVouchingStake):
		return waitForStake("disputed_vouchers")
	case !v.HasMarker:
		return keepSyncing("never_synced")
	case v.IsFetching && v.FetchingMs < FetchingTimeoutSlots*v.Config.SlotDurationMs:
		return keepSyncing(ReasonFetching)
	case v.holdsWithoutAnyClient(func(peers []*Peer) bool { return 3*v.SumStake(peers, v.isDisputing) >= v.getTotalStake() }):
		return keepSyncing("disputed")
	}
	return becomeReady("old_head")
}

func (v *View) isMostStakeUnusable() bool {
	usableStake := v.SumStake(v.Peers, func(peer *Peer) bool { return peer.IsLive && !v.isUnusable(&peer.Latest) })
	return 2*usableStake < v.SumStake(v.Peers, func(peer *Peer) bool { return peer.IsLive })
}

func (v *View) isMostReadyStakeFurther(peers []*Peer) bool {
	isReady := func(peer *Peer) bool { return peer.IsLive && peer.Latest.IsReady }
	isFurther := func(peer *Peer) bool { return isReady(peer) && peer.Latest.Horizon.GetSlot() > v.Horizon.GetSlot() }
	return 2*v.SumStake(peers, isFurther) > v.SumStake(peers, isReady)
}
