// Package syncer implements sync.md. Syncer fetches records, states and blocks through the interfaces
// Peers, Node and Clock, and package readiness judges the result.
package syncer

import (
	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// State is a node's sync state, numbered as in NodeStatus.
type State uint8

// A node is in exactly one of these states, and answers head queries only when ready (SYNC-STATE-1).
const (
	StateSyncing State = iota
	StateReady
	StateDiverged
	StateUpgradeRequired
)

// IsHalted reports whether the node cannot follow the chain, and only serves and forwards what it has.
func (s State) IsHalted() bool { return s == StateDiverged || s == StateUpgradeRequired }

// IsCatchingUp reports whether the node seeks later blocks with credentials that its state cannot verify (NET-SESSION-4, FC-UPGRADE-1).
func (s State) IsCatchingUp() bool { return s == StateSyncing || s == StateUpgradeRequired }

func (s State) String() string {
	return [...]string{"syncing", "ready", "diverged", "upgrade_required"}[s]
}

const (
	maxTickGapSlots = 4
	maxReplaySlots  = 64
)

// Need is what a peer's status calls for (SYNC-FETCH-1, SYNC-FETCH-2).
type Need struct {
	Record, Blocks bool
	// HasFutureHead is true if the peer's head outranks the node's, but cannot be imported yet.
	HasFutureHead bool
}

// CallsForFetch reports whether anything must be requested.
func (n Need) CallsForFetch() bool { return n.Record || n.Blocks }

// GetNeed compares a status with the chain. No block of the tree outranks the head.
func GetNeed(network *types.Network, view *chain.View, status *wire.Status, nowMs int64) (need Need) {
	horizon := types.GetLater(view.FinalizedHorizon, view.WaitingHorizon)
	need.Blocks = view.IsProofWaiting && !status.FinalizedHorizon.IsBefore(horizon) && !view.HasFailed(view.WaitingRoot)
	need.Record = status.FinalizedHorizon.IsAfter(horizon)
	if status.Head.Outranks(&view.GetHead().Header) {
		need.HasFutureHead = network.IsFuture(status.Head.GetSlot(), nowMs)
		need.Blocks = need.Blocks || !need.HasFutureHead && !view.HasHeaderFailed(&status.Head)
	}
	return need
}

// ShouldSyncFromCheckpoint reports whether to download a state rather than replay blocks (SYNC-JUMP-1).
// isReplayImpossible says that no peer served the next blocks.
func ShouldSyncFromCheckpoint(tree *chain.Chain, isReplayImpossible bool) bool {
	waiting := tree.GetWaitingRecord()
	if waiting == nil || tree.GetDivergence() != nil {
		return false
	}
	epochStart, head := tree.Verifier.GetEpochStart(waiting.GetSource().Position), &tree.GetHead().Header
	if isReplayImpossible {
		return epochStart.IsAfter(tree.GetFinalized().Header.Position)
	}
	return epochStart.IsAfter(head.Position) && (epochStart.GetSlot()-head.GetSlot() > maxReplaySlots || head.Height == 0)
}

// IsClockStep reports whether two readings of the clock slot meet SYNC-RETURN-1 (a).
func IsClockStep(lastTickSlot, clockSlot int64) bool {
	return max(clockSlot-lastTickSlot, lastTickSlot-clockSlot) > maxTickGapSlots
}
