// Package simulation is a deterministic, seeded discrete-event simulator. It runs five or eight
// instances of one client's core and four real signers under faults, and checks the promises P1 to P5.
// A client's test implements [Node] and calls [Test]; see docs/implementer/simulation.md.
//
// Every byte slice is an SSZ encoding from the specification. The receiver may retain it and must
// not modify it.
package simulation

import "log/slog"

// Node adapts one process of a client. The simulator calls it from one goroutine. A method finishes
// all the work that is due before it returns, and sends its outputs through [Environment.Host].
// A callback parameter may be called at most once, during that call or any later one.
// A peer is an index into [Environment.Peers].
type Node interface {
	// Tick runs the timers that are due. It is called every sixtieth of a slot, unless the process is paused.
	Tick()
	// HandlePeerConnected reports an authenticated peer. The simulator does all dialling.
	HandlePeerConnected(peer int)
	// HandlePeerDisconnected reports the end of that session. Its open requests fail separately.
	HandlePeerDisconnected(peer int)
	// HandleStatus delivers a peer's Status (NET-STATUS-1).
	HandleStatus(peer int, status []byte)
	// HandleSynced delivers a peer's session frame 7, before its next status (NET-STATUS-4).
	HandleSynced(peer int)
	// HandleCertificate delivers a peer's Certificate of session frame 6, in order with its statuses (NET-STATUS-3).
	HandleCertificate(peer int, certificate []byte)
	// HandleLinkOpened reports a link of the grid, with collector period 1. The simulator links every two
	// ready nodes, independently of their session, and does the LinkState exchange.
	HandleLinkOpened(peer int)
	// HandleLinkClosed reports the end of that link. It also follows when either node stops being ready.
	HandleLinkClosed(peer int)
	// HandleLinkFrame delivers a frame of spec/grid.md. A link keeps its frames in order.
	HandleLinkFrame(peer int, frame Frame)
	// HandleGossip delivers a message that is not in the seen cache. topic is a name such as "block" or "route".
	HandleGossip(peer int, topic string, data []byte, report func(Verdict))
	// HandleRequest serves a request of spec/network.md with all its response frames at once.
	HandleRequest(peer int, request Frame, respond func([]Frame))
	// HandleTransferBatch delivers a forwarded TransferBatch (FORWARD-4).
	HandleTransferBatch(peer int, batch []byte)
	// HandleSignerConnected reports an authenticated signer. A connection number is positive and never reused.
	HandleSignerConnected(connection int, signer Signer)
	// HandleSignerFrame delivers a signer's frame. The first of each connection is Attach (kind 32).
	HandleSignerFrame(connection int, frame Frame)
	// HandleSignerDisconnected reports the end of that connection.
	HandleSignerDisconnected(connection int)
	// SubmitTransfer submits one SignedTransfer, as the API does. The node calls acknowledge if it
	// answers with a status (HOLD-1), and not if it refuses.
	SubmitTransfer(transfer []byte, acknowledge func())
	// Observe is called after every other call, so it should be cheap.
	Observe() Observation
	// GetMemoryBytes returns the size of the queues, caches, pools and indices (NODE-MEMORY-1).
	// Count a cache that is meant to fill up to a fixed limit as that limit. It is called once a slot in a stall.
	GetMemoryBytes() uint64
	// Close releases resources. Its outputs and writes are discarded, because every stop is a crash.
	Close()
}

// Environment is the input of one node process.
type Environment struct {
	// Genesis is the content of genesis.ssz, and GenesisRoot is its pinned root.
	Genesis     []byte
	GenesisRoot [32]byte
	// Index is this node's index in Peers. Peers are always configured (SYNC-READY-2).
	Index int
	Peers []Peer
	// Disk is empty, or has what an earlier process left. It is a result of Options.NewDisk or Disk.Snapshot.
	Disk Disk
	Host *Host
	// Seed is for all the randomness that affects the node's behaviour.
	Seed uint64
	// Logger writes to the trace, and discards everything if there is none.
	Logger *slog.Logger
}

// Peer is a node's identity.
type Peer struct {
	// Seed is the Ed25519 seed of PublicKey, the node key.
	Seed, PublicKey [32]byte
	// Member is the member in the node's credential.
	Member uint64
	// Client is the name under which signers know the node's program.
	Client string
	// DirectAddress is the address in routes that name the node. Nothing listens there.
	DirectAddress string
}

// Signer is the subject and the member of a signer's credential.
type Signer struct {
	PublicKey [32]byte
	Member    uint64
}

// Frame is a frame of spec/network.md without its length.
type Frame struct {
	Kind    uint8
	Payload []byte
}

// Verdict is the result of gossip validation.
type Verdict uint8

// The verdicts of spec/gossip.md. All gossip is honest, so Reject is a violation.
const (
	Ignore Verdict = iota
	Accept
	Reject
)

// SyncState is a state of spec/sync.md, with the values of NodeStatus.state.
type SyncState uint8

// The sync states. No block fails the transition, so Diverged is a violation.
const (
	Syncing SyncState = iota
	Ready
	Diverged
)

// Observation is a node's view, in every sync state.
type Observation struct {
	State    SyncState
	HeadRoot [32]byte
	// FinalizedRoot is the root of the block that the node reports as finalized (FC-FINAL-3).
	FinalizedRoot [32]byte
	// FinalizedStateRoot is the root that the node has for that block's post-state.
	FinalizedStateRoot [32]byte
	// FinalizedHorizon is as in the node's Status.
	FinalizedHorizon uint64
	// Topics has the names of the subscribed topics (GOSSIP-3). The node receives no others.
	Topics []string
}
