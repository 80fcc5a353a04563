// Package syncer decides when a node is ready and what it fetches (sync.md).
//
// Machine is the state machine: it performs no I/O and returns tasks. Fetcher runs a task over a
// Network that its owner supplies.
package syncer

import (
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// State is a node's sync state, numbered as in NodeStatus.
type State uint8

// The states of SYNC-STATE-1.
const (
	Syncing State = iota
	Ready
	Diverged
)

func (s State) String() string { return [...]string{"syncing", "ready", "diverged"}[s] }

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
	// ArePeersConfigured implements the definition in SYNC-ROUND-2.
	ArePeersConfigured func() bool
	// OnStateChange follows each change of GetState.
	OnStateChange func()
	// GetFetchDelay returns how long a ready node leaves a block to its assembly, or 0 (PART-SYNC-1).
	GetFetchDelay func(root types.Root) time.Duration
}

type peerState struct {
	key      types.EdKey
	status   wire.Status
	headRoot types.Root
	isSource bool
	// receivedAt is when the status arrived, announcedAt when its head or horizon first did.
	receivedAt, announcedAt time.Duration
	// isStale is set if the status arrived before the latest pause or clock step (SYNC-ROUND-4).
	isStale bool
	// isAttempted is set once a ready node has acted on this status.
	isAttempted bool
	// lastEmptyFetchAt is when the peer's latest task ended, if it imported nothing; otherwise 0.
	lastEmptyFetchAt time.Duration
	// orphan is a block with an unknown parent that the peer gossiped, or nil.
	orphan *types.BlockHeader
}

type exclusion struct {
	until     time.Duration
	isTimeout bool
}

type proofDeadline struct {
	sourceSlot uint64
	deadline   time.Duration
}

// Machine is safe for concurrent use.
type Machine struct {
	Options
	config *types.Config

	mutex      sync.Mutex
	state      State
	peers      map[types.EdKey]*peerState
	exclusions map[types.EdKey]exclusion
	// failedHead is the latest announced head whose chain had a failed block.
	failedHead        types.Root
	lastTickSlot      int64
	highestSourceSlot uint64
	proofDeadlines    []proofDeadline
	period            syncingPeriod
}

// NewMachine returns a machine in the syncing state.
func NewMachine(options Options) *Machine {
	return &Machine{
		Options: options, config: &options.Chain.Rules.Config, lastTickSlot: options.Chain.GetClockSlot(),
		peers: map[types.EdKey]*peerState{}, exclusions: map[types.EdKey]exclusion{},
	}
}

func (m *Machine) getNow() time.Duration { return m.Chain.Clock.Monotonic() }

func (m *Machine) setState(state State, cause string) {
	if m.state == state {
		return
	}
	m.state, m.period = state, syncingPeriod{}
	m.Chain.Logger.Info("sync state changed", "state", state.String(), "cause", cause, "head_slot", m.Chain.GetView().Head.Header.Slot)
	m.OnStateChange()
}

// GetState returns the state. It first looks for a pause or a clock step (SYNC-RETURN-1 a).
func (m *Machine) GetState() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detectClockGap()
	return m.state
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
	now, justifiedSlot := m.getNow(), m.Chain.GetView().Head.Header.JustifiedSlot
	m.proofDeadlines = slices.DeleteFunc(m.proofDeadlines, func(proof proofDeadline) bool {
		if m.state == Ready && justifiedSlot < proof.sourceSlot && now >= proof.deadline {
			m.setState(Syncing, "SYNC-RETURN-1: the head is behind a finality proof")
		}
		return justifiedSlot >= proof.sourceSlot || now >= proof.deadline
	})
	if m.state == Ready && m.ArePeersConfigured() && len(m.listLivePeers()) == 0 {
		m.setState(Syncing, "SYNC-RETURN-1: no peer is live")
	}
	for key, excluded := range m.exclusions {
		if now >= excluded.until {
			delete(m.exclusions, key)
		}
	}
}

// RecordProof implements chain.Hooks.OnProof.
func (m *Machine) RecordProof(sourceSlot uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if sourceSlot > m.highestSourceSlot {
		m.highestSourceSlot = sourceSlot
		m.proofDeadlines = append(m.proofDeadlines[:min(len(m.proofDeadlines), maxProofDeadlines-1)], proofDeadline{sourceSlot, m.getNow() + m.config.Slots(proofTimeoutSlots)})
	}
}

// UpdateDivergence implements chain.Hooks.OnDivergence.
func (m *Machine) UpdateDivergence() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.failedHead = (types.Root{})
	if m.Chain.Failures.IsDiverged() {
		m.setState(Diverged, "FC-DIVERGE-2")
	} else if m.state == Diverged {
		m.setState(Syncing, "FC-DIVERGE-3")
	}
}

// RecordStatus records a status of an authenticated peer or a source (NET-SESSION-4).
func (m *Machine) RecordStatus(key types.EdKey, status *wire.Status, isSource bool) {
	headRoot := status.Head.Root()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.detectClockGap()
	now, peer := m.getNow(), m.peers[key]
	if peer == nil || peer.isStale || !m.isRecent(peer) || peer.isSource != isSource {
		m.period.hasNewPeer = true
	}
	if peer == nil {
		peer = &peerState{key: key}
		m.peers[key] = peer
	}
	if peer.headRoot != headRoot || peer.status.FinalizedHorizon != status.FinalizedHorizon {
		// A peer whose announcements keep changing does not delayDial the fetch for ever.
		if peer.isAttempted || !m.requiresFetch(peer) {
			peer.announcedAt = now
		}
	}
	peer.status, peer.headRoot, peer.isSource, peer.receivedAt = *status, headRoot, isSource, now
	peer.isStale, peer.isAttempted = false, false
	if !m.period.hasStatus {
		m.period.hasStatus, m.period.firstStatusAt = true, now
	}
}

// RecordOrphan asks for the chain of a peer that gossiped a block with an unknown parent (SYNC-HOLD-1).
func (m *Machine) RecordOrphan(key types.EdKey, header types.BlockHeader) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if peer := m.peers[key]; peer != nil {
		peer.orphan = &header
	}
}

// RemovePeer forgets a disconnected peer.
func (m *Machine) RemovePeer(key types.EdKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.peers, key)
}

// ExcludePeer implements SYNC-ROUND-3.
func (m *Machine) ExcludePeer(key types.EdKey, isTimeout bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.exclusions[key] = exclusion{m.getNow() + m.config.Slots(exclusionSlots), isTimeout}
}

func (m *Machine) isRecent(peer *peerState) bool {
	return m.getNow()-peer.receivedAt <= m.config.Slots(wire.LivenessSlots)
}

func (m *Machine) listLivePeers() (peers []*peerState) {
	for _, peer := range m.peers {
		if !peer.isSource && m.isRecent(peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// listUsablePeers returns the live peers and sources that are in the rounds, best head first.
func (m *Machine) listUsablePeers() []*peerState {
	var usable, timedOut []*peerState
	for key, peer := range m.peers {
		if excluded, isExcluded := m.exclusions[key]; m.isRecent(peer) && !isExcluded {
			usable = append(usable, peer)
		} else if m.isRecent(peer) && excluded.isTimeout {
			timedOut = append(timedOut, peer)
		}
	}
	// A peer that only timed out is used if no other is left, or none of the others is as far.
	if !slices.ContainsFunc(usable, func(peer *peerState) bool { return peer.status.IsReady || m.requiresFetch(peer) }) {
		usable = append(usable, timedOut...)
	}
	slices.SortFunc(usable, func(a, b *peerState) int {
		switch {
		case a.status.Head.Outranks(&b.status.Head):
			return -1
		case b.status.Head.Outranks(&a.status.Head):
			return 1
		case a.receivedAt != b.receivedAt: // This spreads joiners over equal servers.
			return int(b.receivedAt - a.receivedAt)
		}
		return slices.Compare(a.key[:], b.key[:])
	})
	return usable
}

// ListPeers returns the keys of the usable peers whose status satisfies isSuitable, best head first.
func (m *Machine) ListPeers(isSuitable func(*wire.Status) bool) (keys []types.EdKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, peer := range m.listUsablePeers() {
		if isSuitable(&peer.status) {
			keys = append(keys, peer.key)
		}
	}
	return keys
}

// IsLive implements NET-STATUS-1 for one peer.
func (m *Machine) IsLive(key types.EdKey) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peer := m.peers[key]
	return peer != nil && !peer.isSource && m.isRecent(peer)
}

// GetPeerClockMs implements NET-STATUS-2.
func (m *Machine) GetPeerClockMs() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var clocks []int64
	for _, peer := range m.listLivePeers() {
		clocks = append(clocks, int64(min(peer.status.ClockMs, 1<<62))+(m.getNow()-peer.receivedAt).Milliseconds())
	}
	if len(clocks)%2 == 0 {
		clocks = append(clocks, m.Chain.Clock.NowMs())
	}
	slices.Sort(clocks)
	return clocks[len(clocks)/2]
}
