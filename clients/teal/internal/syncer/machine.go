// Package syncer implements sync.md. Machine decides when a node is ready and performs no I/O.
// Syncer fetches records, states and blocks through the interfaces Peers and Node.
package syncer

import (
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// State is a node's sync state, numbered as in NodeStatus.
type State uint8

// The states of SYNC-STATE-1.
const (
	StateSyncing State = iota
	StateReady
	StateDiverged
)

func (s State) String() string { return [...]string{"syncing", "ready", "diverged"}[s] }

const (
	maxHeadAgeSlots   = 2
	maxTickGapSlots   = 4
	proofTimeoutTicks = 4
	maxReplaySlots    = 64
)

// Need is what a peer's status calls for (SYNC-FETCH-1, SYNC-FETCH-2).
type Need struct {
	Record, Blocks bool
	// IsHeadUnusable is true for a head that is in the future, failed or a follower.
	IsHeadUnusable bool
}

// CallsForFetch reports whether anything must be requested.
func (n Need) CallsForFetch() bool { return n.Record || n.Blocks }

// GetNeed compares a status with the tree.
func GetNeed(tree *chain.Chain, status *wire.Status, nowMs int64) (need Need) {
	boundary := tree.GetFinalizedBoundary()
	source, isWaiting := tree.GetWaitingSource()
	if isWaiting {
		boundary = max(boundary, tree.Verifier.GetBoundary(source.Slot))
	}
	need.Record, need.Blocks = status.FinalizedBoundary > boundary, isWaiting && status.FinalizedBoundary >= boundary && tree.GetFailure(source.Root) == nil
	if status.Head != tree.GetHead().Header {
		root := status.Head.ComputeRoot()
		need.IsHeadUnusable = tree.Verifier.IsFuture(status.Head.Slot, nowMs) && root != tree.Verifier.GenesisRoot || tree.GetFailure(root) != nil
		need.Blocks = need.Blocks || !need.IsHeadUnusable && status.Head.Outranks(&tree.GetHead().Header) && tree.GetEntry(root) == nil
	}
	return need
}

// ShouldJump implements SYNC-JUMP-1. isReplayImpossible says that no peer served the next blocks.
func ShouldJump(tree *chain.Chain, isReplayImpossible bool) bool {
	source, isWaiting := tree.GetWaitingSource()
	epochStart, head := tree.Verifier.GetEpochStart(source.Slot), &tree.GetHead().Header
	return isWaiting && tree.GetDivergence() == nil && epochStart > head.Slot && (epochStart-head.Slot > maxReplaySlots || head.Height == 0 || isReplayImpossible)
}

// Round is the outcome of one round (SYNC-ROUND-1).
type Round struct {
	IsConfigured bool
	HasImported  bool
	// SyncingSince is the start of the period of syncing in which the round started.
	SyncingSince time.Time
	// Delay is the time from the first status of this period of syncing to the round's start.
	Delay time.Duration
	// LiveCount counts the live peers. Of them, CompletedCount completed the round, FetchCount are
	// in the rounds and still call for a fetch, and UnusableCount announce an unusable head.
	LiveCount, CompletedCount, FetchCount, UnusableCount int
}

// Observation is what Machine needs to know of the node.
type Observation struct {
	ClockSlot         int64
	Head              *types.BlockHeader
	IsProofWaiting    bool
	HighestSourceSlot uint64
	// IsIsolated is true if peers are configured and none is live.
	IsIsolated bool
}

// Machine holds the state of SYNC-ROUND-2 and SYNC-RETURN-1. It is not safe for concurrent use.
type Machine struct {
	State State
	// HasSynced is the store's record that this node has been synced before.
	HasSynced    bool
	LastTickSlot int64
	SlotDuration time.Duration
	// sourceSlots has the highest verified source.slot as of each recent tick, oldest first.
	sourceSlots [proofTimeoutTicks + 1]uint64
}

// IsClockStep reports whether two readings of the clock slot meet SYNC-RETURN-1 (a).
func IsClockStep(lastTickSlot, clockSlot int64) bool {
	return max(clockSlot-lastTickSlot, lastTickSlot-clockSlot) > maxTickGapSlots
}

// HandleTick implements SYNC-RETURN-1. It returns the cause if the node has returned to syncing.
func (m *Machine) HandleTick(observation Observation) (cause string) {
	isNewProofDue := m.sourceSlots[1] > m.sourceSlots[0]
	switch {
	case m.State != StateReady:
	case IsClockStep(m.LastTickSlot, observation.ClockSlot):
		cause = "the process was paused or the clock stepped"
	case observation.IsIsolated:
		cause = "no peer is live"
	case isNewProofDue && observation.Head.JustifiedSlot < m.sourceSlots[1]:
		cause = "the head is behind a finality proof"
	}
	if cause != "" {
		m.State = StateSyncing
	}
	copy(m.sourceSlots[:], m.sourceSlots[1:])
	m.LastTickSlot, m.sourceSlots[proofTimeoutTicks] = observation.ClockSlot, observation.HighestSourceSlot
	return cause
}

// HandleRound implements SYNC-ROUND-2 and reports whether the node has become ready.
func (m *Machine) HandleRound(round Round, observation Observation) bool {
	if m.State != StateSyncing || observation.IsProofWaiting || round.IsConfigured && round.CompletedCount == 0 || 2*round.UnusableCount > round.LiveCount {
		return false
	}
	isRecent := int64(observation.Head.Slot) >= observation.ClockSlot-maxHeadAgeSlots
	isSettled := !round.HasImported && round.FetchCount == 0 && (!round.IsConfigured || round.Delay >= m.SlotDuration)
	if !isRecent && (!isSettled || !m.HasSynced) {
		return false
	}
	m.State, m.HasSynced, m.LastTickSlot = StateReady, true, observation.ClockSlot
	return true
}
