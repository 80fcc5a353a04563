package readiness

import "puddlewick.example/puddlewick/clients/heron/internal/types"

// Limits of SYNC-READY-2 and SYNC-READY-3, in slots.
const (
	maxHeadAgeSlots = 2
	// After an outage no correct peer is ready, so one false horizon would be the majority. The comparison needs a live chain.
	maxLiveJustifiedAgeSlots      = 8
	maxMissingCertificateAgeSlots = 32
	maxBehindSlots                = 2
	// A horizon of the previous slot is after whatever was final two slots ago.
	maxRecentHorizonAgeSlots = 1
	// MaxFetchingSlots is how long open fetches that deliver no certificate delay readiness.
	MaxFetchingSlots = 2
)

// Reason names the row of SYNC-READY-2 or SYNC-READY-3 that has decided.
type Reason string

// The reasons for which a node is ready.
const (
	ReasonReady         Reason = "ready"
	ReasonCertifiedHead Reason = "certified_head"
	ReasonRecentHead    Reason = "recent_head"
	ReasonOldHead       Reason = "old_head"
)

// The reasons for which a node is syncing.
const (
	ReasonInterrupted           Reason = "interrupted"
	ReasonWaitingProof          Reason = "waiting_proof"
	ReasonPin                   Reason = "pin"
	ReasonNoPeer                Reason = "no_peer"
	ReasonIsolated              Reason = "isolated"
	ReasonBehind                Reason = "behind"
	ReasonUnusableHeads         Reason = "unusable_heads"
	ReasonLowHorizon            Reason = "low_horizon"
	ReasonSettling              Reason = "settling"
	ReasonTooFewVouch           Reason = "too_few_vouch"
	ReasonMissingCertifiedBlock Reason = "missing_certified_block"
	ReasonDisputedVouchers      Reason = "disputed_vouchers"
	ReasonNeverSynced           Reason = "never_synced"
	ReasonFetching              Reason = "fetching"
	ReasonDisputed              Reason = "disputed"
)

// IsReady reports whether the node is ready for this reason.
func (r Reason) IsReady() bool {
	return r == ReasonReady || r == ReasonCertifiedHead || r == ReasonRecentHead || r == ReasonOldHead
}

// IsOfStake reports whether peers of more members may end the reason (NET-PEERS-6).
func (r Reason) IsOfStake() bool {
	return r == ReasonUnusableHeads || r == ReasonLowHorizon || r == ReasonTooFewVouch || r == ReasonDisputedVouchers
}

// Decision is the result of Decide.
type Decision struct {
	Reason Reason
	// IsBehind is set if members with over a third of the stake are ahead. They cannot all be faulty.
	IsBehind bool
}

// Decide implements SYNC-READY-2 for a syncing node after a pass, and SYNC-READY-3 for a ready one.
func Decide(v *View) Decision {
	isBehind := v.holdsWithoutAnyClient(func(isCounted Filter) bool {
		return 3*v.GetStake(isCounted.intersectWith(v.IsAhead)) > v.GetTotalStake()
	})
	if v.IsReady {
		return Decision{v.decideForReady(isBehind), isBehind}
	}
	return Decision{v.decideAfterPass(isBehind), isBehind}
}

// decideForReady has no row for an old head, so a node that is cut off with a minority keeps making unfinalized blocks.
func (v *View) decideForReady(isBehind bool) Reason {
	switch {
	case v.IsInterrupted:
		return ReasonInterrupted
	case v.isIsolated():
		return ReasonIsolated
	case isBehind && v.BehindMs >= maxBehindSlots*int64(v.Config.SlotDurationMs):
		return ReasonBehind
	}
	return ReasonReady
}

func (v *View) decideAfterPass(isBehind bool) Reason {
	isRecent := !v.isOlder(v.Head.Position, maxHeadAgeSlots)
	// Another segment of the head's slot is always about to be finalized, and a slow node would wait for one after the other.
	isProofOfHeadSlot := v.WaitingHorizon.IsSegment() && v.WaitingHorizon.GetSlot() == v.Head.Position.GetSlot()
	switch {
	case v.IsInterrupted:
		return ReasonInterrupted
	case !v.WaitingHorizon.IsZero() && !isProofOfHeadSlot:
		return ReasonWaitingProof
	case !v.IsPinEstablished:
		return ReasonPin
	case v.ArePeersConfigured && !v.hasPeer(v.completesPass):
		return ReasonNoPeer
	case v.isIsolated():
		return ReasonIsolated
	case isBehind:
		return ReasonBehind
	case v.areMostHeadsUnusable():
		return ReasonUnusableHeads
	case !v.isOlder(v.Head.JustifiedPosition, maxLiveJustifiedAgeSlots) && v.holdsWithoutAnyClient(v.areMostHorizonsHigher):
		return ReasonLowHorizon
	case isRecent && !types.IsOlder(max(v.FinalizedHorizon.GetSlot(), 1), v.Config.SlotAt(v.NowMs), maxRecentHorizonAgeSlots):
		return ReasonCertifiedHead
	}
	return v.decideByVouchers(isRecent)
}

// decideByVouchers applies when no recent finality proof vouches for the head, so that members must.
func (v *View) decideByVouchers(isRecent bool) Reason {
	needsVouching := v.ArePeersConfigured && !v.IsAssumedSynced
	switch {
	case v.ArePeersConfigured && !v.IsSettled && (!v.IsAssumedSynced || !isRecent):
		return ReasonSettling
	case needsVouching && v.lacksVouchers(MemberSet{}):
		return ReasonTooFewVouch
	case isRecent:
		return ReasonRecentHead
	case v.MissingCertificate.IsAfter(v.Head.Position) && !v.isOlder(v.MissingCertificate, maxMissingCertificateAgeSlots):
		return ReasonMissingCertifiedBlock
	case needsVouching && v.holdsWithoutAnyClient(func(isCounted Filter) bool {
		return v.lacksVouchers(v.FindMembers(isCounted.intersectWith(v.isDisputing)))
	}):
		return ReasonDisputedVouchers
	case !v.HasMarker:
		return ReasonNeverSynced
	case v.IsFetching && v.FetchingMs < MaxFetchingSlots*int64(v.Config.SlotDurationMs):
		return ReasonFetching
	case v.holdsWithoutAnyClient(func(isCounted Filter) bool {
		return 3*v.GetStake(isCounted.intersectWith(v.isDisputing)) >= v.GetTotalStake()
	}):
		return ReasonDisputed
	}
	return ReasonOldHead
}

func (v *View) isIsolated() bool {
	if !v.ArePeersConfigured {
		return false
	}
	isStalled := v.isOlder(v.Head.JustifiedPosition, StallSlots) && v.isOlder(v.Head.Position, StallSlots)
	return !v.hasPeer(v.IsCurrent) || isStalled && !v.hasStake(v.Member) && v.GetStake(v.IsCurrent) == 0
}

func (v *View) areMostHeadsUnusable() bool {
	liveStake := v.GetStake(isLive)
	usableStake := v.GetStake(func(p *Peer) bool { return p.IsLive && !v.isUnusable(&p.Latest) })
	return 2*(liveStake-usableStake) > liveStake
}

func (v *View) areMostHorizonsHigher(isCounted Filter) bool {
	isReady := isCounted.intersectWith(func(p *Peer) bool { return p.IsLive && p.Latest.IsReady })
	isHigher := func(p *Peer) bool { return p.Latest.FinalizedHorizon.GetSlot() > v.FinalizedHorizon.GetSlot() }
	return 2*v.GetStake(isReady.intersectWith(isHigher)) > v.GetStake(isReady)
}

// lacksVouchers reports whether the members that vouch and do not dispute may miss a quorum entirely.
func (v *View) lacksVouchers(disputing MemberSet) bool {
	vouchers := v.FindMembers(v.isVouching)
	if v.HasMarker && v.IsBacked && v.Member < types.MaxMembers {
		vouchers[v.Member] = true
	}
	for member, isDisputing := range disputing {
		vouchers[member] = vouchers[member] && !isDisputing
	}
	return 3*v.SumStakes(vouchers) <= v.GetTotalStake()
}
