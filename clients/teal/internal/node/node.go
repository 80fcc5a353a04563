// Package node connects the I/O-free parts of the client to its stores, ports and clock.
//
// One mutex guards the chain, the gossip pools, the transfer pool and the signer sessions. Whoever
// releases it first applies the consequences of what changed (see unlock) and publishes an
// immutable Snapshot, from which peers and the API are served without the mutex. Signature batches,
// fsyncs of held transfers and all network writes happen outside it. Two functions pass the locked
// mutex on: validateReceived to the goroutine that imports a block, and lockWithInclusions to its caller.
package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/events"
	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Parameters configure a Node.
type Parameters struct {
	Options *options.Options
	// Client is "name/version".
	Client string
	Faults *faults.Injector
	Logger *slog.Logger
	// Clock returns the system clock in Unix milliseconds.
	Clock     func() int64
	OpenPorts PortOpener
	// Exit ends the process after a failure of the store (NODE-STORE-2). It does not return.
	Exit func(error)
}

// Snapshot is an immutable picture of the node.
type Snapshot struct {
	history.Reader
	State      syncer.State
	StateSince time.Time
	// IsPinned is false until the checkpoint of --wss-checkpoint is established (SYNC-PIN-1).
	IsPinned bool
	// replaced is closed when a newer snapshot is published.
	replaced chan struct{}
}

// GetReportedFinality returns the finalized block's slot and the finalized boundary as the node may
// report them.
func (s *Snapshot) GetReportedFinality() (slot, boundary uint64) {
	if !s.IsPinned {
		return 0, 0
	}
	return s.GetFinalized().Header.Slot, s.FinalizedBoundary
}

// GetAnchor implements REQ-ANCHOR-1 under SYNC-PIN-1.
func (s *Snapshot) GetAnchor() (*types.CheckpointAnchor, error) {
	if !s.IsPinned {
		return nil, chain.ErrNotFound
	}
	return s.Reader.GetAnchor()
}

// Node is a running node. Its exported methods are safe for concurrent use.
type Node struct {
	Parameters
	Ports
	Network *types.Network
	Key     types.EdKey
	Syncer  *syncer.Syncer
	Events  *events.Broker
	Metrics *Metrics

	verifier     *committee.Verifier
	store        *store.Store
	heldLog      *heldlog.Log
	pin          *options.Pin
	batcher      batcher
	snapshot     atomic.Pointer[Snapshot]
	hello        atomic.Pointer[wire.Hello]
	lastTickSlot atomic.Int64

	// forwardedMutex lets one connection at a time verify forwarded transfers, which bounds the memory
	// for that. It is taken before mutex.
	forwardedMutex sync.Mutex
	// Each semaphore has one permit for each core. A large request takes one before mutex.
	submissionSemaphore, statusSemaphore chan struct{}

	mutex            sync.Mutex // Guards the fields below.
	isStopped        bool
	chain            *chain.Chain
	gossip           *gossip.Validator
	pool             *pool.Pool
	machine          syncer.Machine
	isPinned         bool
	divergence       *chain.Failure
	holding          []heldBlock
	signers          map[*signerSession]struct{}
	signerSubnets    map[uint64]int64 // From a subnet to the last slot in which it had a signer.
	forwarding       forwarding
	aggregateTimer   *time.Timer
	checkedCore      types.StateCore // The registry against which credentials were last checked.
	maintainedRecord *types.FinalizedRecord
	prunedSlot       uint64
}

// Run serves until ctx ends.
func (n *Node) Run(ctx context.Context) error {
	if err := n.Host.Start(); err != nil {
		return err
	}
	go n.Direct.Serve()
	var group sync.WaitGroup
	group.Go(func() { n.Syncer.Run(ctx) })
	group.Go(func() { n.runClock(ctx) })
	group.Go(func() { n.watchClock(ctx) })
	group.Go(func() { n.logProgress(ctx) })
	group.Go(func() { n.Faults.Watch(ctx, n.handleFaultChange) })
	group.Wait()
	return nil
}

// Close closes the ports and the stores. Run and all calls from the API must have returned.
func (n *Node) Close() error {
	n.runLocked(func() {
		n.isStopped = true
		n.Forwarder.SetNodes(nil, nil)
	})
	err := errors.Join(n.Direct.Close(), n.Host.Close())
	n.saveAddressBook()
	return errors.Join(err, n.heldLog.Close(), n.store.Close())
}

func (n *Node) handleFaultChange(err error) {
	if err != nil {
		n.Logger.Error("the fault file is unreadable", "error", err)
	}
	n.Host.CheckPeers(false, n.GetTimeMs())
	n.Direct.CheckConnections(false, n.GetTimeMs())
}

// CheckFatal ends the process if err is not nil.
func (n *Node) CheckFatal(err error) {
	if err != nil {
		n.Exit(err)
	}
}

// keepRejection returns err if it is nil or a rejection, and otherwise ends the process.
func (n *Node) keepRejection(err error) error {
	if types.IsFatal(err) {
		n.Exit(err)
	}
	return err
}

// GetTimeMs returns the system clock in Unix milliseconds.
func (n *Node) GetTimeMs() int64 { return n.Clock() }

// GetPeerClockMs implements NET-STATUS-2.
func (n *Node) GetPeerClockMs(nowMs int64) int64 {
	return wire.ComputePeerClockMs(n.Host.ListStatuses(), nowMs)
}

// GetClockSlot returns clock_slot.
func (n *Node) GetClockSlot() int64 { return n.Network.GetSlotAt(n.GetTimeMs()) }

// GetSnapshot returns the latest snapshot, after the comparison of SYNC-RETURN-1 (a).
func (n *Node) GetSnapshot() *Snapshot {
	if n.snapshot.Load().State == syncer.StateReady && syncer.IsClockStep(n.lastTickSlot.Load(), n.GetClockSlot()) {
		n.lock()
		n.unlock()
	}
	return n.snapshot.Load()
}

// lock takes the mutex and makes the comparison of SYNC-RETURN-1 (a).
func (n *Node) lock() {
	n.mutex.Lock()
	n.checkClockStep()
}

// checkClockStep returns a ready node to syncing after a pause or clock step. The mutex must be held.
func (n *Node) checkClockStep() {
	if n.isReady() && syncer.IsClockStep(n.lastTickSlot.Load(), n.GetClockSlot()) {
		n.tickMachine()
	}
}

// unlock applies the consequences of what has changed and releases the mutex.
func (n *Node) unlock() {
	n.applyChanges()
	n.mutex.Unlock()
}

// runLocked is for timers and connections, which may outlive Close.
func (n *Node) runLocked(action func()) {
	n.lock()
	defer n.unlock()
	if !n.isStopped {
		action()
	}
}

func (n *Node) isReady() bool { return n.machine.State == syncer.StateReady }

// UpdateChain calls update with exclusive access to the chain and returns its rejection, if any.
func (n *Node) UpdateChain(update func(*chain.Chain) error) error {
	n.lock()
	defer n.unlock()
	return n.keepRejection(update(n.chain))
}

// ReadChain calls read with exclusive access to the chain, and with the snapshot of that moment.
func (n *Node) ReadChain(read func(*chain.Chain, *Snapshot)) {
	n.lock()
	defer n.unlock()
	n.applyChanges()
	read(n.chain, n.snapshot.Load())
}

// GetView implements syncer.Node.
func (n *Node) GetView() *chain.View { return n.snapshot.Load().View }

// GetSyncState implements syncer.Node.
func (n *Node) GetSyncState() (syncer.State, time.Time) {
	snapshot := n.snapshot.Load()
	return snapshot.State, snapshot.StateSince
}

// ImportFetched implements syncer.Node.
func (n *Node) ImportFetched(block *types.SignedBlock) error {
	n.Metrics.countReceivedBlock(block)
	return n.UpdateChain(func(*chain.Chain) error { return n.importBlock(block) })
}

// FinishRound implements syncer.Node.
func (n *Node) FinishRound(round syncer.Round) {
	n.lock()
	defer n.unlock()
	n.checkPin()
	hadSynced, observation := n.machine.HasSynced, n.observe()
	// SYNC-ROUND-4: an interrupted round ends nothing. If no tick has started the new period, unlock does.
	if syncer.IsClockStep(n.lastTickSlot.Load(), observation.ClockSlot) || !round.SyncingSince.Equal(n.snapshot.Load().StateSince) {
		return
	}
	if n.isPinned && n.machine.HandleRound(round, observation) {
		n.lastTickSlot.Store(n.machine.LastTickSlot)
		if !hadSynced {
			n.CheckFatal(n.recordSynced())
		}
		n.checkClockStep() // After a pause during the write, unlock must not publish the ready state.
	}
}

// GetBackfillFloor implements syncer.Node.
func (n *Node) GetBackfillFloor() (uint64, bool) {
	snapshot := n.snapshot.Load()
	if !snapshot.IsPinned {
		return n.pin.Epoch * n.Network.SlotsPerEpoch, true
	}
	return n.getRetentionSlot(snapshot), snapshot.State == syncer.StateReady
}

// getRetentionSlot returns the first slot that --retain-epochs keeps.
func (n *Node) getRetentionSlot(snapshot *Snapshot) uint64 {
	if n.Options.RetainEpochs == 0 || !snapshot.IsPinned {
		return 0
	}
	return (snapshot.FinalizedEpoch - min(snapshot.FinalizedEpoch, n.Options.RetainEpochs)) * n.Network.SlotsPerEpoch
}

func (n *Node) observe() syncer.Observation {
	_, isProofWaiting := n.chain.GetWaitingSource()
	return syncer.Observation{
		ClockSlot: n.GetClockSlot(), Head: &n.chain.GetHead().Header, IsProofWaiting: isProofWaiting,
		HighestSourceSlot: n.chain.GetHighestSourceSlot(), IsIsolated: n.Host.IsConfigured() && n.Host.CountLivePeers() == 0,
	}
}
