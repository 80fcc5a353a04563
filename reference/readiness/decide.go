package readiness

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

const (
	recentSlots = 2
	// liveChainSlots bounds the age of a certificate with which ready members can outweigh a false horizon.
	liveChainSlots = 8
	// behindSlots is how long a ready node may be behind, so that a block in transit does not end its readiness.
	behindSlots = 2
	// fetchingSlots is how long fetches that deliver no certificate may delay readiness.
	fetchingSlots = 2
)

// Decision is the result of Decide.
type Decision struct {
	IsReady bool
	// Reason names the row of the specification's table that applied.
	Reason string
	// IsBehind tells the caller whether View.BehindMs goes on counting.
	IsBehind bool
}

// row is one row of a decision table.
type row struct {
	applies bool
	isReady bool
	reason  string
}

// Decide implements SYNC-READY-2 for a syncing node and SYNC-READY-3 for a ready one.
func Decide(view View) Decision {
	rows := view.listSyncingRows()
	if view.IsReady {
		rows = view.listReadyRows()
	}
	first := rows[slices.IndexFunc(rows, func(r row) bool { return r.applies })]
	return Decision{IsReady: first.isReady, Reason: first.reason, IsBehind: view.isBehind()}
}

func (v View) listReadyRows() []row {
	return []row{
		{v.IsInterrupted, false, "interrupted"},
		{v.isIsolated(), false, "isolated"},
		{v.isBehind() && v.BehindMs >= behindSlots*v.SlotDurationMs, false, "behind"},
		{true, true, "ready"},
	}
}

func (v View) listSyncingRows() []row {
	clockSlot, total := v.getClockSlot(), v.getTotalStake()
	justifiedSlot := getSlot(v.Head.JustifiedPosition)
	isRecent := getSlot(v.Head.Position) >= clockSlot-recentSlots
	// Slot 0 has no block, so nothing can have been final before slot 1.
	isHorizonRecent := max(getSlot(v.FinalizedHorizon), 1) > clockSlot-recentSlots
	needsVouching := v.ArePeersConfigured && !v.IsAssumedSynced
	isWaitingInHeadSlot := v.WaitingHorizon.IsSegment() && v.WaitingHorizon.GetSlot() == v.Head.Position.GetSlot()
	isCertificateRecent := getSlot(v.MissingCertificatePosition) >= clockSlot-types.MaxCertificateAge
	areVouchersDisputed := func(peers []Peer) bool { return 3*v.getVouchingStake(selectPeers(peers, v.isDisputing)) <= total }
	isDisputed := func(peers []Peer) bool { return 3*v.getStake(selectPeers(peers, v.isDisputing)) >= total }
	return []row{
		{v.IsInterrupted, false, "interrupted"},
		{v.WaitingHorizon != types.Position{} && !isWaitingInHeadSlot, false, "waiting_proof"},
		{!v.IsPinEstablished, false, "pin"},
		{v.ArePeersConfigured && !slices.ContainsFunc(v.Peers, v.completesPass), false, "no_peer"},
		{v.isIsolated(), false, "isolated"},
		{v.isBehind(), false, "behind"},
		{v.areHeadsUnusable(), false, "unusable_heads"},
		{justifiedSlot >= clockSlot-liveChainSlots && v.holdsWithoutAnyClient(v.isHorizonLow), false, "low_horizon"},
		{isRecent && isHorizonRecent, true, "certified_head"},
		{v.ArePeersConfigured && !v.IsSettled && (!v.IsAssumedSynced || !isRecent), false, "settling"},
		{needsVouching && 3*v.getVouchingStake(nil) <= total, false, "too_few_vouch"},
		{isRecent, true, "recent_head"},
		{v.MissingCertificatePosition.IsAfter(v.Head.Position) && isCertificateRecent, false, "missing_certified_block"},
		{needsVouching && v.holdsWithoutAnyClient(areVouchersDisputed), false, "disputed_vouchers"},
		{!v.HasMarker, false, "never_synced"},
		{v.IsFetching && v.FetchingMs < fetchingSlots*v.SlotDurationMs, false, "fetching"},
		{v.holdsWithoutAnyClient(isDisputed), false, "disputed"},
		{true, true, "old_head"},
	}
}

func (v View) areHeadsUnusable() bool {
	live := selectPeers(v.Peers, isLive)
	usable := selectPeers(live, func(peer Peer) bool { return !v.isUnusable(peer.Latest) })
	return 2*(v.getStake(live)-v.getStake(usable)) > v.getStake(live)
}

func (v View) isHorizonLow(peers []Peer) bool {
	ready := selectPeers(peers, func(peer Peer) bool { return peer.IsLive && peer.Latest.IsReady })
	higher := selectPeers(ready, func(peer Peer) bool { return getSlot(peer.Latest.FinalizedHorizon) > getSlot(v.FinalizedHorizon) })
	return 2*v.getStake(higher) > v.getStake(ready)
}
