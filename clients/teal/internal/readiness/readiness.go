// Package readiness is the function of readiness.md, which decides whether a node may vote, propose, take
// submissions and answer head queries. It performs no I/O and reads no clock.
package readiness

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// The limits of SYNC-READY-1 to SYNC-READY-3, in slots.
const (
	maxFreshAge              = 2
	maxCurrentAge            = 5
	minLead                  = 3
	maxRecentHeadAge         = 2
	maxCertifiedAge          = 4
	maxLiveChainAge          = 8
	maxMissingCertificateAge = 32
	maxBehindDuration        = 2
	maxFinalizedAge          = 1
	// MaxFetchingSlots is how long open fetches that deliver no certificate delay readiness.
	MaxFetchingSlots = 2
)

// HeadState tells what the node knows of a reported head.
type HeadState string

// A head that is a failed descendant counts as failed.
const (
	HeadFailed  HeadState = "failed"
	HeadKnown   HeadState = "known"
	HeadUnknown HeadState = "unknown"
)

// Report is a peer's status. Of its head only the rank is read.
type Report struct {
	ClockMs          uint64
	Head             types.BlockHeader
	FinalizedHorizon types.Position
	IsReady          bool
	HeadState        HeadState
}

// Peer is an authenticated peer that has sent a status.
type Peer struct {
	Member                          uint64
	Client                          string
	IsLive, IsEstablished, IsBacked bool
	Latest                          Report
	// Pass is nil unless the peer took part in the pass that has just ended.
	Pass *Report
}

// View is the input of Decide. readiness.md defines its fields.
type View struct {
	Config  *types.Config
	NowMs   int64
	IsReady bool

	Head                                                 types.BlockHeader
	FinalizedHorizon, WaitingHorizon, MissingCertificate types.Position

	Member uint64
	// Stakes has each member's stake, by index.
	Stakes []uint64
	Peers  []Peer

	IsBacked, ArePeersConfigured, IsPinEstablished, HasMarker bool
	IsAssumedSynced, IsSettled, IsFetching, IsInterrupted     bool
	BehindMs, FetchingMs                                      uint64
}

// Reason names the row of SYNC-READY-2 or SYNC-READY-3 that decided.
type Reason string

// The reasons for which further peers may end syncing (NET-PEERS-6).
const (
	reasonUnusableHeads    Reason = "unusable_heads"
	reasonLowHorizon       Reason = "low_horizon"
	reasonTooFewVouch      Reason = "too_few_vouch"
	reasonDisputedVouchers Reason = "disputed_vouchers"
)

// ReasonIsolated is the reason of a node that has no current peer or, in a stall, no stake among itself and those peers.
const ReasonIsolated Reason = "isolated"

// ReasonFetching is the reason of a node that waits for an open fetch.
const ReasonFetching Reason = "fetching"

// IsOfStake reports whether peers of further members may remove the reason.
func (r Reason) IsOfStake() bool {
	return slices.Contains([]Reason{reasonUnusableHeads, reasonLowHorizon, reasonTooFewVouch, reasonDisputedVouchers}, r)
}

// Decision is the result of Decide.
type Decision struct {
	IsReady  bool
	Reason   Reason
	IsBehind bool
}

// Decide applies SYNC-READY-3 to a ready node, and SYNC-READY-2 to a syncing one that has finished a pass.
func Decide(view *View) Decision {
	decision := Decision{IsBehind: view.isBehind()}
	if view.IsReady {
		decision.IsReady, decision.Reason = view.decideWhileReady(decision.IsBehind)
	} else if decision.Reason = view.findObjection(decision.IsBehind); decision.Reason == "" {
		decision.IsReady, decision.Reason = view.judgeHead()
	}
	return decision
}

func (v *View) decideWhileReady(isBehind bool) (bool, Reason) {
	switch {
	case v.IsInterrupted:
		return false, "interrupted"
	case v.isIsolated():
		return false, ReasonIsolated
	case isBehind && v.BehindMs >= maxBehindDuration*v.Config.SlotDurationMs:
		return false, "behind"
	}
	return true, "ready"
}

// findObjection returns the reason to stay syncing however recent the head is, or "".
func (v *View) findObjection(isBehind bool) Reason {
	// With many segments in a slot, a later one is final by the time that a joining node has imported the last.
	isWaitingInHeadSlot := v.WaitingHorizon.IsSegment() && v.WaitingHorizon.GetSlot() == v.Head.GetSlot()
	switch {
	case v.IsInterrupted:
		return "interrupted"
	case !v.WaitingHorizon.IsZero() && !isWaitingInHeadSlot:
		return "waiting_proof"
	case !v.IsPinEstablished:
		return "pin"
	case v.ArePeersConfigured && !v.hasPeer(v.HasCompletedPass):
		return "no_peer"
	case v.isIsolated():
		return ReasonIsolated
	case isBehind:
		return "behind"
	case v.areHeadsUnusable():
		return reasonUnusableHeads
	case v.isWithin(v.Head.JustifiedPosition, maxLiveChainAge) && v.holdsWithoutAnyClient(v.isHorizonLow):
		return reasonLowHorizon
	}
	return ""
}

// judgeHead decides by the head's age. Unless a recent finality proof vouches for the head, members must.
func (v *View) judgeHead() (bool, Reason) {
	isRecent, needsVouching := v.isWithin(v.Head.Position, maxRecentHeadAge), v.ArePeersConfigured && !v.IsAssumedSynced
	total := v.sumTotalStake()
	lacksUndisputedVouchers := func(isSelected predicate) bool {
		return 3*v.sumVouchingStake(combinePredicates(isSelected, v.isDisputing)) <= total
	}
	isDisputed := func(isSelected predicate) bool {
		return 3*v.sumStake(combinePredicates(isSelected, v.isDisputing)) >= total
	}
	switch {
	case isRecent && v.isWithin(types.NewPlainPosition(max(v.FinalizedHorizon.GetSlot(), 1)), maxFinalizedAge):
		return true, "certified_head"
	case v.ArePeersConfigured && !v.IsSettled && (!v.IsAssumedSynced || !isRecent):
		return false, "settling"
	case needsVouching && 3*v.sumVouchingStake(func(*Peer) bool { return false }) <= total:
		return false, reasonTooFewVouch
	case isRecent:
		return true, "recent_head"
	case v.MissingCertificate.IsAfter(v.Head.Position) && v.isWithin(v.MissingCertificate, maxMissingCertificateAge):
		return false, "missing_certified_block"
	case needsVouching && v.holdsWithoutAnyClient(lacksUndisputedVouchers):
		return false, reasonDisputedVouchers
	case !v.HasMarker:
		return false, "never_synced"
	case v.IsFetching && v.FetchingMs < MaxFetchingSlots*v.Config.SlotDurationMs:
		return false, ReasonFetching
	case v.holdsWithoutAnyClient(isDisputed):
		return false, "disputed"
	}
	return true, "old_head"
}
