// Package syncer implements sync.md. Machine decides when a node is ready and performs no I/O.
// Syncer fetches records, states and blocks through the interfaces Peers and Node.
package syncer

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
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
	maxHeadAgeSlots               = 2
	maxJustifiedAgeSlots          = 4
	maxTickGapSlots               = 4
	maxMissingCertificateAgeSlots = 32
	maxReplaySlots                = 64
	// Only a live chain has correct ready members to outweigh a false horizon.
	maxLiveChainAgeSlots = 8
)

// Need is what a peer's status calls for (SYNC-FETCH-1, SYNC-FETCH-2).
type Need struct {
	Record, Blocks bool
	// IsHeadUnusable is true for a head that is in the future, failed or a failed descendant.
	IsHeadUnusable bool
}

// CallsForFetch reports whether anything must be requested.
func (n Need) CallsForFetch() bool { return n.Record || n.Blocks }

// GetNeed compares a status with the chain. No block of the tree outranks the head.
func GetNeed(network *types.Network, view *chain.View, status *wire.Status, nowMs int64) (need Need) {
	horizon := max(view.FinalizedHorizon, view.WaitingHorizon)
	need.Blocks = view.IsProofWaiting && status.FinalizedHorizon >= horizon && !view.HasFailed(view.WaitingRoot)
	need.Record = status.FinalizedHorizon > horizon
	if status.Head != view.GetHead().Header {
		root := status.Head.ComputeRoot()
		need.IsHeadUnusable = network.IsFuture(status.Head.Slot, nowMs) && root != network.GenesisRoot || view.HasFailed(root)
		need.Blocks = need.Blocks || !need.IsHeadUnusable && status.Head.Outranks(&view.GetHead().Header)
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
	epochStart, head := tree.Verifier.GetEpochStart(waiting.GetSource().Slot), &tree.GetHead().Header
	if isReplayImpossible {
		return epochStart > tree.GetFinalized().Header.Slot
	}
	return epochStart > head.Slot && (epochStart-head.Slot > maxReplaySlots || head.Height == 0)
}

// Pass is the outcome of one pass (SYNC-ROUND-1).
type Pass struct {
	IsConfigured bool
	// HasImported is also true while an earlier fetch that has imported a block is open.
	HasImported bool
	// HasOpenFirstFetch is true while a member's first fetch of blocks in this period of syncing is open.
	HasOpenFirstFetch bool
	// SyncingSince is the start of the period of syncing in which the pass started.
	SyncingSince time.Time
	// Delay is the time from the first status of this period of syncing to the pass's start.
	Delay time.Duration
	// CompletedMembers has the members of which a live peer completed the pass.
	CompletedMembers map[uint64]bool
	// VouchingMembers has those of which such a peer also vouched, as of EndedAt.
	VouchingMembers map[uint64]bool
	EndedAt         time.Time
	// SampledStake is that of the members with a live peer. Of it, UnusableStake announces only heads that
	// this node cannot use.
	SampledStake, UnusableStake uint64
	// Claims are those of all peers, and Alternatives those without each client that can be disregarded.
	Claims
	Alternatives []Claims
}

// isObjectionUpheld reports whether hasObjection is true with all peers, and also with any one client disregarded (SYNC-ROUND-5).
func (p *Pass) isObjectionUpheld(hasObjection func(Claims) bool) bool {
	return hasObjection(p.Claims) && !slices.ContainsFunc(p.Alternatives, func(claims Claims) bool { return !hasObjection(claims) })
}

// Claims is what some peers say, without proof, about a better chain.
type Claims struct {
	// AheadMembers has the members with an authenticated peer, live or not, that calls for a fetch.
	AheadMembers map[uint64]bool
	// ReadyHorizons has, for each member, the highest finalized_horizon of its live peers that are ready.
	ReadyHorizons map[uint64]uint64
}

// Observation is what Machine needs to know of the node.
type Observation struct {
	ClockSlot        int64
	Head             *types.BlockHeader
	IsProofWaiting   bool
	FinalizedHorizon uint64
	Voters           *committee.Committee
	// MissingCertificateSlot is the result of Monitor.GetMissingCertificateSlot.
	MissingCertificateSlot uint64
	// IsIsolated is the condition of SYNC-RETURN-1 (b), and IsThirdAhead that of (d) without its wait.
	IsIsolated, IsThirdAhead bool
}

// Machine holds the state of SYNC-ROUND-2 and SYNC-RETURN-1. It is not safe for concurrent use.
type Machine struct {
	State State
	// HasSynced is the store's record that this node has been synced before.
	HasSynced bool
	// AssumesSynced waives the conditions on the members that vouch until the node is first ready.
	AssumesSynced bool
	OwnMember     uint64
	SlotDuration  time.Duration
}

// IsClockStep reports whether two readings of the clock slot meet SYNC-RETURN-1 (a).
func IsClockStep(lastTickSlot, clockSlot int64) bool {
	return max(clockSlot-lastTickSlot, lastTickSlot-clockSlot) > maxTickGapSlots
}

// Verdict says whether a finished sync pass lets the node become ready (SYNC-ROUND-2).
type Verdict int

const (
	// VerdictSyncing leaves the state as it is.
	VerdictSyncing Verdict = iota
	// VerdictLacksStake does too, but peers of further members would change that (NET-PEERS-6).
	VerdictLacksStake
	// VerdictReady means that the node has become ready.
	VerdictReady
)

// HandlePass decides whether a pass makes the node ready (SYNC-ROUND-2).
func (m *Machine) HandlePass(pass Pass, observation Observation) Verdict {
	if m.State != StateSyncing || observation.IsProofWaiting {
		return VerdictSyncing
	}
	if 2*pass.UnusableStake > pass.SampledStake {
		return VerdictLacksStake
	}
	if pass.IsConfigured && len(pass.CompletedMembers) == 0 {
		return VerdictSyncing
	}
	if observation.IsIsolated || observation.IsThirdAhead || pass.isObjectionUpheld(func(claims Claims) bool { return isFinalityBehind(claims, observation) }) {
		return VerdictLacksStake
	}
	isRecent := int64(observation.Head.Slot) >= observation.ClockSlot-maxHeadAgeSlots
	isCertified := isRecent && int64(observation.Head.JustifiedSlot) >= observation.ClockSlot-maxJustifiedAgeSlots
	missingSlot := observation.MissingCertificateSlot
	lacksCertifiedBlock := missingSlot > observation.Head.Slot && int64(missingSlot) >= observation.ClockSlot-maxMissingCertificateAgeSlots
	isSettled := m.HasSynced && !pass.HasImported && !pass.HasOpenFirstFetch && !lacksCertifiedBlock
	voters := observation.Voters
	lacksVouchers := func(claims Claims) bool { return !m.isVouchedFor(pass, claims, voters, isRecent) }
	isThirdAhead := func(claims Claims) bool { return 3*SumStake(voters, claims.AheadMembers) >= voters.GetActiveStake() }
	switch {
	case isCertified:
	case !isRecent && !isSettled, pass.IsConfigured && pass.Delay < m.SlotDuration:
		return VerdictSyncing
	case pass.IsConfigured && !m.AssumesSynced && pass.isObjectionUpheld(lacksVouchers),
		!isRecent && pass.isObjectionUpheld(isThirdAhead):
		return VerdictLacksStake
	}
	m.State, m.HasSynced, m.AssumesSynced = StateReady, true, false
	return VerdictReady
}

// isFinalityBehind reports whether the chain is live and more than half of the ready members' stake has finalized further.
func isFinalityBehind(claims Claims, observation Observation) bool {
	var readyStake, aheadStake uint64
	for member, horizon := range claims.ReadyHorizons {
		stake := observation.Voters.GetMemberStake(member)
		readyStake += stake
		if horizon > observation.FinalizedHorizon {
			aheadStake += stake
		}
	}
	return 2*aheadStake > readyStake && int64(observation.Head.JustifiedSlot) >= observation.ClockSlot-maxLiveChainAgeSlots
}

// isVouchedFor reports whether more than a third of the stake vouches for the head. For one that is not
// recent, a member with a peer that knows better does not count.
func (m *Machine) isVouchedFor(pass Pass, claims Claims, voters *committee.Committee, isRecent bool) bool {
	isCounted := map[uint64]bool{}
	for _, member := range voters.ListStakedMembers() {
		vouches := pass.VouchingMembers[member] || member == m.OwnMember && m.HasSynced
		isCounted[member] = vouches && (isRecent || !claims.AheadMembers[member])
	}
	return ExceedsThird(SumStake(voters, isCounted), voters.GetActiveStake())
}
