// Package node connects the I/O-free parts of the client to its stores, ports and clock.
//
// A Node publishes its status as an immutable Snapshot, and keeps the times that can end its readiness in
// atomic variables. Its other mutable state belongs to services, whose locks
// are taken in this order:
//
//  1. the permits of TransferService, candidateService.verifyMutex, segmentLinkService.validationMutex and then
//     GossipService.signatureMutex;
//  2. ChainService: the chain, the gossip pools, the transfer pool, forwarding and the sync state;
//  3. links.Manager, then VoteService; readinessMutex; segmentStatusService; pollService;
//  4. signerService, roundTripService, segmentLinkService, p2p.Host and forward.Forwarder;
//  5. locks under which no other service is called: the import queue, the stores, the address book,
//     the credentials and each connection's queue.
//
// Only the ChainService's lock is held across an import or an fsync, and no vote takes it.
package node

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/events"
	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/heldlog"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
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
	Clock func() int64
	// Seed decides the vote pool's random choices.
	Seed      uint64
	OpenPorts PortOpener
	// Exit ends the process after a failure of the store (NODE-STORE-2). It does not return.
	Exit func(error)
}

// Snapshot is an immutable copy of the node's status.
type Snapshot struct {
	history.Reader
	State      syncer.State
	StateSince time.Time
	// IsPinned is false until the checkpoint of --wss-checkpoint is established (SYNC-PIN-1).
	IsPinned bool
	// removalTimes tells when the node finalized the removal of a member, in this period of readiness.
	removalTimes map[uint64]time.Time
	// drainEndSlot is the clock slot by which the backlog of every stall so far is expected to be final.
	drainEndSlot int64
}

// IsReady reports whether the sync state is ready.
func (s *Snapshot) IsReady() bool { return s.State == syncer.StateReady }

// CheckReady returns the error of API-READY-1, or nil for a ready node.
func (s *Snapshot) CheckReady() error {
	if s.IsReady() {
		return nil
	}
	codes := [...]types.Code{syncer.StateSyncing: types.CodeSyncing, syncer.StateDiverged: types.CodeDiverged,
		syncer.StateUpgradeRequired: types.CodeUpgradeRequired}
	return types.Reject("API-READY-1", codes[s.State], "the node's state is %s, expected ready", s.State)
}

// isStalled implements the stall of NET-PEERS-4.
func (s *Snapshot) isStalled(clockSlot int64) bool {
	return s.IsReady() && int64(s.GetHead().Header.GetJustifiedSlot()) < clockSlot-stallSlots
}

// estimateDrainEndSlot returns drainEndSlot, extended for a stall that has lasted until clockSlot.
func (s *Snapshot) estimateDrainEndSlot(clockSlot int64) int64 {
	// The factor covers a load of up to 8/9 of the capacity.
	const drainSlotsPerStallSlot, maxDrainSlots = 8, 256
	if !s.isStalled(clockSlot) {
		return s.drainEndSlot
	}
	stallSlotCount := clockSlot - int64(s.GetHead().Header.GetJustifiedSlot())
	return max(s.drainEndSlot, clockSlot+min(drainSlotsPerStallSlot*stallSlotCount, maxDrainSlots))
}

// GetBlockLimit returns the head state's block limit.
func (s *Snapshot) GetBlockLimit() int { return s.HeadCore.GetBlockLimit(s.Config) }

// GetReportedFinality returns the finalized block's position and the finalized horizon as the node may
// report them.
func (s *Snapshot) GetReportedFinality() (finalized, horizon types.Position) {
	if !s.IsPinned {
		return types.Position{}, types.Position{}
	}
	return s.GetFinalized().Header.Position, s.FinalizedHorizon
}

// GetAnchor returns the anchor from which a peer starts a checkpoint sync (REQ-ANCHOR-1, SYNC-PIN-1).
func (s *Snapshot) GetAnchor() (*types.CheckpointAnchor, error) {
	if !s.IsPinned {
		return nil, chain.ErrNotFound
	}
	return s.Reader.GetAnchor()
}

// Node is a running node. Its exported methods, and its services', are safe for concurrent use.
type Node struct {
	Parameters
	Ports
	*Identity
	Network *types.Network
	Syncer  *syncer.Syncer
	Events  *events.Broker
	Metrics *Metrics

	Chain     *ChainService
	Votes     *VoteService
	Gossip    *GossipService
	Transfers *TransferService

	imports    *importQueue
	signers    *signerService
	roundTrips *roundTripService
	proposals  *proposalService
	forwarding *forwardingService
	candidates *candidateService
	previews   *previewService

	segments      *segmentService
	segmentStatus *segmentStatusService
	segmentLinks  *segmentLinkService
	polls         *pollService
	echoes        *echoService
	clocks        *clockService
	duplicates    *duplicateDetector
	omissions     *omissionCounter

	verifier *committee.Verifier
	store    *store.Store
	heldLog  *heldlog.Log
	book     *addressbook.Book
	pin      *options.Pin

	snapshot     atomic.Pointer[Snapshot]
	lastTickSlot atomic.Int64
	// lastLockedSlot is the clock slot in which the last holder of the ChainService's lock began to wait for it. A long
	// queue of short holds delays an import as much as one long hold.
	lastLockedSlot  atomic.Int64
	hasSyncedMarker atomic.Bool
	isHandingOver   atomic.Bool
	// earlyStart is nil unless the process started before genesis, by a clock that has not proved wrong.
	earlyStart atomic.Pointer[clockReading]
	// readinessMutex makes an evaluation of SYNC-READY-3 and the resulting expiry one step, and guards behindSince.
	readinessMutex sync.Mutex
	// behindSince is zero unless the last evaluation gave is_behind.
	behindSince    time.Time
	lastEvaluation atomic.Pointer[evaluation]
	monitor        syncer.Monitor
	expiry         atomic.Pointer[expiry]

	// checkpointMutex admits one write of a deferred checkpoint at a time. It is taken before the ChainService's lock.
	checkpointMutex sync.Mutex

	damageLogLimiter rate.Sometimes
}

// Run serves until ctx ends.
func (n *Node) Run(ctx context.Context) error {
	if err := n.Host.Start(); err != nil {
		return err
	}
	go n.Direct.Serve()
	go n.verifier.CacheKeys(n.snapshot.Load().HeadSchedule.Committee)
	var group sync.WaitGroup
	group.Go(func() { n.Syncer.Run(ctx) })
	group.Go(func() { n.Links.Run(ctx) })
	group.Go(func() { newScheduler(n).runSlots(ctx) })
	group.Go(func() { n.watchClock(ctx) })
	group.Go(func() { n.watchReadiness(ctx) })
	group.Go(func() { n.logProgress(ctx) })
	group.Go(func() { n.Faults.Watch(ctx, n.handleFaultChange) })
	group.Wait()
	return nil
}

// Close closes the ports and the stores. Run and all calls from the API must have returned.
func (n *Node) Close() error {
	n.Chain.stopUpdates()
	err := errors.Join(n.Forwarder.Close(), n.Direct.Close(), n.Host.Close())
	return errors.Join(err, n.saveAddressBook(), n.heldLog.Close(), n.store.Close())
}

func (n *Node) handleFaultChange(err error) {
	if err != nil {
		n.Logger.Error("the fault file is unreadable", "error", err)
	}
	n.Host.CheckPeers(false, n.GetTimeMs())
	n.Direct.CheckConnections(false, n.GetTimeMs())
}

// ExitOnError ends the process if err is not nil.
func (n *Node) ExitOnError(err error) {
	if err != nil {
		n.Exit(err)
	}
}

// exitUnlessRejection ends the process if err is a failure of this node rather than of its input.
func (n *Node) exitUnlessRejection(err error) {
	if types.IsFatal(err) {
		n.Exit(err)
	}
}

// GetTimeMs returns the system clock in Unix milliseconds.
func (n *Node) GetTimeMs() int64 { return n.Clock() }

// GetPeerClockMs returns the time according to the peers' statuses (NET-STATUS-2).
func (n *Node) GetPeerClockMs(nowMs int64) int64 {
	statuses := n.Host.ListStatuses()
	defer wire.ReleaseStatusList(statuses)
	return wire.SampleClocks(statuses, nowMs).ComputePeerClockMs(n.snapshot.Load().HeadSchedule.GetMemberStake, nowMs, n.Network.SlotDurationMs)
}

// SurveyPeers measures the stakes of NET-STATUS-5 against snapshot and nowMs.
func (n *Node) SurveyPeers(snapshot *Snapshot, nowMs int64) syncer.Survey {
	return syncer.SurveyPeers(n.Network, snapshot.View, n.Host, n.GetHello().GetMember(), nowMs)
}

// GetSegmentLimit returns N of the head state.
func (n *Node) GetSegmentLimit() int { return n.snapshot.Load().HeadSchedule.SegmentLimit }

// GetRetentionSlot returns the retention limit of NODE-STORE-5, which is the backfill_slot of API-SYNC-1.
func (n *Node) GetRetentionSlot(snapshot *Snapshot) uint64 {
	if !snapshot.IsPinned {
		return 0
	}
	return n.store.GetRetentionSlot()
}

// GetClockSlot returns clock_slot.
func (n *Node) GetClockSlot() int64 { return n.Network.GetSlotAt(n.GetTimeMs()) }

// isCurrentSlot reports whether slot is within one slot of clock_slot.
func (n *Node) isCurrentSlot(slot uint64) bool {
	clockSlot := n.GetClockSlot()
	return slot < types.MaxSlot && max(int64(slot)-clockSlot, clockSlot-int64(slot)) <= 1
}
