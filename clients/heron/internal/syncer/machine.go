// Package syncer decides when a node is ready and what it fetches (sync.md).
//
// Monitor holds the sync state, Reputation the penalties of peers, and Scheduler chooses the tasks that
// Fetcher runs over a Network. Each has a mutex. Only Scheduler's is held while another is taken, or the store is read.
package syncer

import (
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
	UpgradeRequired
)

// RunsPasses reports whether the node may lack later blocks, and uses every means to get them. In
// upgrade_required, one of those may have moved the upgrade (FC-UPGRADE-1).
func (s State) RunsPasses() bool { return s == Syncing || s == UpgradeRequired }

func (s State) String() string {
	return [...]string{"syncing", "ready", "diverged", "upgrade_required"}[s]
}

// Options configures a Machine. The functions must not block or call the Machine.
type Options struct {
	Chain *chain.Chain
	// Member is the node's own.
	Member uint64
	// IsSyncAssumed is --assume-synced.
	IsSyncAssumed bool
	// OnStakeUnmet follows the first pass after which peers of more members may end syncing.
	OnStakeUnmet func()
	// ArePeersConfigured implements the definition in SYNC-ROUND-1.
	ArePeersConfigured func() bool
	// HasSigner reports whether a signer is attached, and IsBacked implements SYNC-BACKING-1.
	HasSigner, IsBacked func() bool
	// OnStateChange follows each change of the state, and OnLivePeer each peer that becomes live.
	OnStateChange, OnLivePeer func()
	// GetFetchDelay returns how long a ready node leaves a block to its assembly, or 0 (PART-SYNC-1).
	GetFetchDelay func(root types.Root) time.Duration
}

// environment is what the parts of a Machine share. It does not change.
type environment struct {
	Options
	config *types.Config
}

func (e *environment) getNow() time.Duration { return e.Chain.Clock.Monotonic() }

// isLive reports whether a status that arrived at receivedAt makes its sender live (NET-STATUS-1).
func (e *environment) isLive(receivedAt time.Duration) bool {
	return e.getNow()-receivedAt <= e.config.Slots(wire.LivenessSlots)
}

// Machine passes the events of peers and of the clock to its parts. It is safe for concurrent use.
type Machine struct {
	*environment
	*Monitor
	*Reputation
	*Scheduler
}

// NewMachine returns a machine in the syncing state.
func NewMachine(options Options) *Machine {
	shared := &environment{options, &options.Chain.Rules.Config}
	monitor, reputation := newMonitor(shared), newReputation(shared)
	return &Machine{shared, monitor, reputation, &Scheduler{environment: shared, monitor: monitor, reputation: reputation, peers: map[types.EdKey]*peerState{}}}
}

// RecordStatus records a peer's status. It reports whether NextTask may have a new result.
func (m *Machine) RecordStatus(sender Peer, status *wire.Status) bool {
	headRoot := status.Head.Root()
	m.Monitor.recordStatus(sender, status, headRoot)
	return m.Scheduler.recordStatus(sender, status, headRoot)
}

// RecordBacking handles a peer's Backing frame, which a status follows (SYNC-BACKING-1).
func (m *Machine) RecordBacking(key types.EdKey, isBacked bool) {
	m.editPeer(key, func(peer *monitoredPeer) { peer.isUnbacked = !isBacked })
	if isBacked {
		m.requestPass()
	}
}

// RemovePeer forgets a disconnected peer.
func (m *Machine) RemovePeer(key types.EdKey) {
	m.Monitor.removePeer(key)
	m.Scheduler.removePeer(key)
}

// Tick implements SYNC-RETURN-1 and SYNC-ROUND-4. The node calls it at least once a slot.
func (m *Machine) Tick() {
	m.handleTick()
	m.dropExpired()
	m.logUnavailablePin()
}
