// Package syncer decides when a node is ready and what it fetches (sync.md).
//
// Machine is the state machine: it performs no I/O and returns tasks. Fetcher runs a task over a
// Network that its owner supplies.
package syncer

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// State is a node's sync state, numbered as in NodeStatus.
type State uint8

// The states of SYNC-STATE-1.
const (
	Syncing State = iota
	Ready
	Diverged
	UpgradeRequired
)

// RunsPasses reports whether the node may lack later blocks, and uses every means to get them. In
// upgrade_required, one of those may have moved the upgrade (FC-UPGRADE-1).
func (s State) RunsPasses() bool { return s == Syncing || s == UpgradeRequired }

func (s State) String() string {
	return [...]string{"syncing", "ready", "diverged", "upgrade_required"}[s]
}

const (
	maxTickGapSlots   = 4
	proofTimeoutSlots = 4
	maxHeadLagSlots   = 2
	exclusionSlots    = 32
	// maxProofDeadlines exceeds the proofs of proofTimeoutSlots slots, except during a catch-up.
	maxProofDeadlines = 64
)

// Options configures a Machine. The functions must not block or call the Machine.
type Options struct {
	Chain *chain.Chain
	// Member is the node's own.
	Member uint64
	// IsSyncAssumed is --assume-synced.
	IsSyncAssumed bool
	// OnStakeUnmet follows the first pass after which only a condition on stake keeps the node syncing.
	OnStakeUnmet func()
	// ArePeersConfigured implements the definition in SYNC-ROUND-2.
	ArePeersConfigured func() bool
	// HasSigner reports whether a signer is attached.
	HasSigner func() bool
	// OnStateChange follows each change of the state.
	OnStateChange func()
	// GetFetchDelay returns how long a ready node leaves a block to its assembly, or 0 (PART-SYNC-1).
	GetFetchDelay func(root types.Root) time.Duration
}

// Machine is safe for concurrent use.
type Machine struct {
	Options
	config *types.Config
	// isMarkerAssumed is set for a process that started before genesis, until its clock steps forward from startOffsetMs.
	isMarkerAssumed atomic.Bool
	startOffsetMs   int64

	mutex      sync.Mutex
	state      State
	peers      map[types.EdKey]*peerState
	exclusions map[types.EdKey]exclusion
	// isEstablished marks the peers that have been ready before (NET-STATUS-4).
	isEstablished map[types.EdKey]bool
	// refusingMembers have refused the node with unknown_member since it was last ready (API-AUTH-3).
	refusingMembers memberSet
	// failedHead is the latest announced head whose chain had a failed block.
	failedHead types.Root
	// running lists the tasks that have not ended. All but one are slow (SYNC-FETCH-3).
	running []*Task
	// surplusLimitedUntil is when each member's fetches may import surplus blocks again (SYNC-FETCH-6).
	surplusLimitedUntil map[Peer]time.Duration
	// slowUntil is when each member that had a slow fetch stops being asked last.
	slowUntil map[Peer]time.Duration
	// unsupportedRetryAt limits fetches of a version that this program lacks to one a slot (FC-UPGRADE-1).
	unsupportedRetryAt   time.Duration
	lastTickSlot         int64
	proofs, certificates deadlineList
	// behindThird times SYNC-RETURN-1 (d), and behindMajority the last case of NET-PEERS-6.
	behindThird, behindMajority conditionTimer
	period                      syncingPeriod
	stateChangeCount            uint64
	// newLivePeerCount rises whenever a peer becomes live.
	newLivePeerCount uint64
	// These times limit the rate of log records.
	nextPinErrorAt, nextConflictErrorAt time.Duration
}

// NewMachine returns a machine in the syncing state.
func NewMachine(options Options) *Machine {
	m := &Machine{
		Options: options, config: &options.Chain.Rules.Config, lastTickSlot: options.Chain.GetClockSlot(), isEstablished: map[types.EdKey]bool{},
		peers: map[types.EdKey]*peerState{}, exclusions: map[types.EdKey]exclusion{}, surplusLimitedUntil: map[Peer]time.Duration{}, slowUntil: map[Peer]time.Duration{},
	}
	m.startOffsetMs = m.getClockOffsetMs()
	m.isMarkerAssumed.Store(m.Chain.GetClockSlot() < 0)
	return m
}

// getClockOffsetMs returns the system clock minus the monotonic clock.
func (m *Machine) getClockOffsetMs() int64 { return m.Chain.Clock.NowMs() - m.getNow().Milliseconds() }

// HasSyncedMarker reports whether the store has the synced marker, or the process acts as if it had.
// Before genesis there is nothing to miss, but that is only the word of the node's clock (SYNC-ROUND-2).
func (m *Machine) HasSyncedMarker() bool {
	if m.isMarkerAssumed.Load() && m.getClockOffsetMs()-m.startOffsetMs > m.config.Slots(maxTickGapSlots).Milliseconds() {
		m.isMarkerAssumed.Store(false)
	}
	return m.isMarkerAssumed.Load() || m.Chain.Store.WasSynced()
}

func (m *Machine) getNow() time.Duration { return m.Chain.Clock.Monotonic() }

func (m *Machine) setState(state State, cause string) {
	if m.state == state {
		return
	}
	m.state, m.period = state, syncingPeriod{}
	m.stateChangeCount++
	if state == Ready {
		m.refusingMembers = memberSet{}
	}
	m.IsSyncAssumed = m.IsSyncAssumed && state != Ready
	m.Chain.Logger.Info("sync state changed", "state", state.String(), "cause", cause, "head_slot", m.Chain.GetView().Head.Header.Slot)
	m.OnStateChange()
}

// RefreshState applies SYNC-RETURN-1 and a required upgrade, and returns the state. No write to disk
// and no import runs under m.mutex, so neither delays it (SYNC-RETURN-2).
func (m *Machine) RefreshState() State {
	state, _ := m.RefreshStateVersion()
	return state
}

// RefreshStateVersion is RefreshState, with a version that rises at each change of the state.
func (m *Machine) RefreshStateVersion() (state State, version uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detectClockGap()
	m.updateUpgradeState()
	m.expireReadiness()
	return m.state, m.stateChangeCount
}

// detectClockGap starts a new period of syncing after a pause or a clock step (SYNC-RETURN-1 a,
// SYNC-ROUND-4). It handles each gap once, so that it keeps the statuses that follow the gap.
func (m *Machine) detectClockGap() (clockSlot int64) {
	clockSlot = m.Chain.GetClockSlot()
	if max(clockSlot-m.lastTickSlot, m.lastTickSlot-clockSlot) <= maxTickGapSlots {
		return clockSlot
	}
	m.lastTickSlot, m.period = clockSlot, syncingPeriod{}
	for _, peer := range m.peers {
		peer.isStale = true
	}
	if m.state == Ready {
		m.setState(Syncing, "SYNC-RETURN-1: a pause or a clock step")
	}
	return clockSlot
}

// Tick implements SYNC-RETURN-1 and SYNC-ROUND-4. The node calls it at least once a slot.
func (m *Machine) Tick() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastTickSlot = m.detectClockGap()
	m.updateUpgradeState()
	m.expireReadiness()
	m.logUnavailablePin()
	now := m.getNow()
	maps.DeleteFunc(m.exclusions, func(_ types.EdKey, excluded exclusion) bool { return now >= excluded.until })
	maps.DeleteFunc(m.slowUntil, func(_ Peer, until time.Duration) bool { return now >= until })
	maps.DeleteFunc(m.surplusLimitedUntil, func(_ Peer, until time.Duration) bool { return now >= until })
}

// UpdateDivergence implements chain.Hooks.OnDivergence.
func (m *Machine) UpdateDivergence() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failedHead = (types.Root{})
	if m.state == UpgradeRequired {
		return
	}
	if m.Chain.Failures.IsDiverged() {
		m.setState(Diverged, "FC-DIVERGE-2")
	} else if m.state == Diverged {
		m.setState(Syncing, "FC-DIVERGE-3")
	}
}

// updateUpgradeState keeps a node that cannot follow the chain from answering with an old head (FC-UPGRADE-1).
func (m *Machine) updateUpgradeState() {
	switch {
	case m.Chain.IsUpgradeRequired():
		m.setState(UpgradeRequired, "FC-UPGRADE-1")
	case m.state == UpgradeRequired && m.Chain.Failures.IsDiverged():
		m.setState(Diverged, "FC-DIVERGE-2")
	case m.state == UpgradeRequired:
		m.setState(Syncing, "FC-UPGRADE-1: the upgrade has moved")
	}
}
