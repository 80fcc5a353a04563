// Package readiness is the pure function that decides whether a node is ready (readiness.md).
package readiness

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Ages and distances of SYNC-READY-1, in slots unless the name says otherwise.
const (
	maxFreshAgeSlots   = 2
	maxCurrentAgeSlots = 5
	minAheadSlots      = 3
	minAheadBlocks     = 3
	// StallSlots is the age of the head's justified slot above which a node sees a stall (NET-PEERS-4).
	StallSlots = 4
	// maxActiveHeadAgeSlots is the age of a head, by its own node's clock, up to which blocks were being made.
	maxActiveHeadAgeSlots = 4
)

// HeadState is what the node knows of a peer's head.
type HeadState uint8

// The values of Report.HeadState.
const (
	HeadUnknown HeadState = iota
	HeadKnown
	// HeadFailed is a failed block or a descendant of one.
	HeadFailed
)

// Report is a peer's status. ClockMs is in 0..2^62.
type Report struct {
	ClockMs          int64
	Head             types.Rank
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
	// Pass is the status with which the peer took part in the pass that has just ended, or nil.
	Pass *Report
}

// View is the whole input of Decide.
type View struct {
	// Config supplies the genesis time and the slot duration.
	Config *types.Config
	NowMs  int64
	// IsReady is the node's state so far.
	IsReady bool
	Head    types.Rank
	// WaitingHorizon is zero without a waiting proof, and MissingCertificate if the highest certificate's block is in the tree.
	FinalizedHorizon, WaitingHorizon, MissingCertificate types.Position
	Member                                               uint64
	// Stakes has each member's stake. Their sum is at most 2^60.
	Stakes []uint64
	Peers  []Peer

	IsBacked, ArePeersConfigured, IsPinEstablished, HasMarker, IsAssumedSynced bool
	IsSettled, IsFetching, IsInterrupted                                       bool
	// BehindMs is how long every evaluation has given IsBehind.
	BehindMs int64
	// FetchingMs is the time since the period's first ReasonFetching with the head's justified position, or 0.
	FetchingMs int64
}

// Filter selects peers.
type Filter func(*Peer) bool

func isAny(*Peer) bool    { return true }
func isLive(p *Peer) bool { return p.IsLive }

func (f Filter) intersectWith(other Filter) Filter {
	return func(p *Peer) bool { return f(p) && other(p) }
}

// MemberSet marks members by index.
type MemberSet [types.MaxMembers]bool

// FindMembers returns the members that have a peer that passes filter.
func (v *View) FindMembers(filter Filter) (members MemberSet) {
	for index := range v.Peers {
		if p := &v.Peers[index]; p.Member < types.MaxMembers && !members[p.Member] && filter(p) {
			members[p.Member] = true
		}
	}
	return members
}

// SumStakes returns the stake of members.
func (v *View) SumStakes(members MemberSet) (stake uint64) {
	for member, memberStake := range v.Stakes[:min(len(v.Stakes), len(members))] {
		if members[member] {
			stake += memberStake
		}
	}
	return stake
}

// GetStake returns the stake of the members that have a peer that passes filter.
func (v *View) GetStake(filter Filter) uint64 { return v.SumStakes(v.FindMembers(filter)) }

// GetTotalStake returns the stake of all members.
func (v *View) GetTotalStake() (total uint64) {
	for _, stake := range v.Stakes {
		total += stake
	}
	return total
}

func (v *View) hasStake(member uint64) bool {
	return member < uint64(len(v.Stakes)) && v.Stakes[member] > 0
}

func (v *View) hasPeer(filter Filter) bool {
	return slices.ContainsFunc(v.Peers, func(p Peer) bool { return filter(&p) })
}

// isOlder reports whether position's slot is more than ageSlots before the clock's.
func (v *View) isOlder(position types.Position, ageSlots int64) bool {
	return types.IsOlder(position.GetSlot(), v.Config.SlotAt(v.NowMs), ageSlots)
}

func getDistance(a, b int64) int64 { return max(a-b, b-a) }

// IsFresh reports whether a status was written at about nowMs. The time of its arrival would hide its wait in a queue (NET-STATUS-5).
func IsFresh(config *types.Config, clockMs, nowMs int64) bool {
	return getDistance(clockMs, nowMs) <= maxFreshAgeSlots*int64(config.SlotDurationMs)
}

// IsCurrent is IsFresh with the longer limit for a live peer's latest status.
func IsCurrent(config *types.Config, clockMs, nowMs int64) bool {
	return getDistance(clockMs, nowMs) <= maxCurrentAgeSlots*int64(config.SlotDurationMs)
}

func (v *View) isFresh(r *Report) bool { return IsFresh(v.Config, r.ClockMs, v.NowMs) }

// IsCurrent reports whether a peer is live, and agrees with the node's clock.
func (v *View) IsCurrent(p *Peer) bool {
	return p.IsLive && IsCurrent(v.Config, p.Latest.ClockMs, v.NowMs)
}

// isFuture is false for the genesis block, which is no sign of a wrong clock before genesis.
func (v *View) isFuture(r *Report) bool {
	return r.Head.Height > 0 && v.Config.IsFuture(r.Head.Position.GetSlot(), v.NowMs)
}

// isUnusable reports whether the head suggests that this node's clock or its transition is wrong.
func (v *View) isUnusable(r *Report) bool { return v.isFuture(r) || r.HeadState == HeadFailed }

func (v *View) needsFetch(r *Report) bool {
	return r.FinalizedHorizon.GetSlot() > max(v.FinalizedHorizon.GetSlot(), v.WaitingHorizon.GetSlot()) ||
		r.Head.Outranks(v.Head) && r.HeadState == HeadUnknown && !v.isFuture(r)
}

// IsAhead reports whether a peer, live or not, claims to be more than two slots ahead of the node.
func (v *View) IsAhead(p *Peer) bool {
	r := &p.Latest
	isLater := r.Head.Position.GetSlot() >= v.Head.Position.GetSlot()+minAheadSlots
	isEarly := v.IsCurrent(p) && v.isFuture(r) // The node's clock is slow, so it cannot fetch that head.
	switch {
	case !v.needsFetch(r) && !isEarly:
		return false
	case r.FinalizedHorizon.GetSlot() >= v.Head.Position.GetSlot()+minAheadSlots:
		return true
	case !r.Head.Outranks(v.Head):
		return false
	case isEarly && isLater:
		return true
	}
	isJustifiedLater := r.Head.JustifiedPosition.GetSlot() >= v.Head.JustifiedPosition.GetSlot()+minAheadSlots
	return r.Head.Height >= v.Head.Height+minAheadBlocks && (isLater || isJustifiedLater)
}

func (v *View) completesPass(p *Peer) bool {
	return p.IsLive && p.Pass != nil && !v.needsFetch(p.Pass) && !v.isUnusable(p.Pass)
}

func (v *View) isVouching(p *Peer) bool {
	return v.completesPass(p) && p.IsEstablished && p.IsBacked && (v.isFresh(p.Pass) || v.isFresh(&p.Latest) && !v.needsFetch(&p.Latest))
}

// isDisputing reports whether a peer has, or may have, something later than the node's head. On congested links the
// nodes that lag get each other's statuses in time, while those of the others wait behind blocks.
func (v *View) isDisputing(p *Peer) bool {
	r := &p.Latest
	if v.needsFetch(r) {
		return true
	}
	wasHeadActive := getDistance(int64(r.Head.Position.GetSlot()), v.Config.SlotAt(r.ClockMs)) <= maxActiveHeadAgeSlots
	return r.IsReady && !v.isFresh(r) && wasHeadActive && !v.hasPeer(func(other *Peer) bool {
		latest := &other.Latest
		return other.IsLive && latest.IsReady && v.isFresh(latest) && !v.needsFetch(latest) && !v.isUnusable(latest)
	})
}

// holdsWithoutAnyClient reports whether test is true of all peers, and also with any one client
// disregarded. Every member runs every client, so one client's bug speaks for all of the stake.
func (v *View) holdsWithoutAnyClient(test func(isCounted Filter) bool) bool {
	if !test(isAny) {
		return false
	}
	isTested := map[string]bool{}
	for index := range v.Peers {
		client := v.Peers[index].Client
		if isTested[client] {
			continue
		}
		isTested[client] = true
		hasOtherClient := Filter(func(p *Peer) bool { return p.Client != client })
		hasWitness := v.hasPeer(hasOtherClient.intersectWith(func(p *Peer) bool { return p.IsLive && p.IsEstablished && v.hasStake(p.Member) }))
		if hasWitness && !test(hasOtherClient) {
			return false
		}
	}
	return true
}
