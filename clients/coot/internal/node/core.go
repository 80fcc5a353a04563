package node

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/api"
	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/forwarder"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/groupclock"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/metrics"
	"puddlewick.example/puddlewick/clients/coot/internal/polls"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/roundtrip"
	"puddlewick.example/puddlewick/clients/coot/internal/serve"
	"puddlewick.example/puddlewick/clients/coot/internal/signerport"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	progressLogInterval = 3 * time.Second
	maxTickInterval     = 2 * time.Second
)

// environment is a core's ports, files and goroutines. Only SendRequest and SaveDivergence may wait for I/O.
type environment interface {
	// HasBootNodes and HasAddressBook report whether the node has anyone to sync from.
	HasBootNodes() bool
	HasAddressBook() bool
	ListStatuses() []wire.PeerStatus
	ListSilentStatuses() []wire.PeerStatus
	SendRequest(ctx context.Context, request *wire.Request) error
	PublishMessage(topic string, data []byte) error
	SetSubscribed(isSubscribed bool) error
	BroadcastStatus()
	SendStatusToNextPeer()
	// CompleteStatuses is for the peers that have had no status in this slot, or none with the head.
	CompleteStatuses(headRoot types.Root)
	// CheckConnections is called when the sync state has changed.
	CheckConnections()

	// ListLinks has the selected links first.
	ListLinks() []grid.Origin
	HasOnlyDialledLinks() bool
	SendLinkFrame(key types.EdKey, frame wire.Frame)
	BanLink(origin grid.Origin, cause error)
	ReportSilentLink(key types.EdKey)
	NoteRoute(member uint64, route *types.Route)
	DialForwarding(node types.RouteNode) forwarder.Connection

	// StartJob runs a function after, or concurrently with, its caller.
	StartJob(job func())
	SaveDivergence(failure *chain.Failure) error
	Exit(err error)
}

// coreOptions are the settings and dependencies of a core.
type coreOptions struct {
	environment
	ctx        context.Context
	clock      clock.Clock
	logger     *slog.Logger
	faults     *faults.Injector
	seed       [32]byte
	privateKey ed25519.PrivateKey
	member     uint64

	network *types.Network
	// chainOptions lacks what the core has itself.
	chainOptions  chain.Options
	heldLog       pool.Log
	chunks        syncer.ChunkStore
	poolLimit     int
	assumesSynced bool
}

// core is the part of a node that has no disk, socket or goroutine of its own, so that a simulation can run it.
type core struct {
	coreOptions
	chain       *chain.Chain
	pool        *pool.Pool
	validator   *gossip.Validator
	exchange    *broadcast.Exchange
	votes       *voteService
	proposer    *proposer
	syncer      *syncer.Syncer
	server      *serve.Server
	signers     *signerport.Port
	forwarder   *forwarder.Forwarder
	metrics     *metrics.Metrics
	events      api.Events
	imports     importTracker
	roundTrips  *roundtrip.Meter
	prober      *roundtrip.Prober
	pushes      pushState
	groupClocks *groupclock.Table
	omissions   omissionState
	polls       *polls.Relay
	// echo is that of the current head, or nil.
	echo              atomic.Pointer[pendingEcho]
	importedTransfers atomic.Uint64
	// isStopping is set by handOver.
	isStopping atomic.Bool
	// stateChangedAt is the monotonic time at which appliedState was set.
	stateChangedAt atomic.Int64
	// notStreamingAt is the monotonic time of the latest tick at which the node was not ready or not streaming.
	notStreamingAt atomic.Int64

	stateSignal, backfillSignal, maintenanceSignal, slotSignal, forwardSignal, pingSignal, echoSignal limits.Signal

	// Each of these belongs to one task.
	lastSlot, upkeepSlot, lastThird int64
	lastLogAt                       time.Duration
	appliedState                    syncer.State
	diskCycle                       int64
}

// newCore restores the chain and creates the parts around it.
func newCore(options coreOptions) (n *core, err error) {
	const chunkRequestCount = 8
	n = &core{
		coreOptions: options, metrics: metrics.New(), lastSlot: math.MinInt64, upkeepSlot: math.MinInt64,
		stateSignal: limits.NewSignal(), backfillSignal: limits.NewSignal(), maintenanceSignal: limits.NewSignal(),
		slotSignal: limits.NewSignal(), forwardSignal: limits.NewSignal(), pingSignal: limits.NewSignal(), echoSignal: limits.NewSignal(),
	}
	chainOptions := options.chainOptions
	chainOptions.Clock, chainOptions.Logger, chainOptions.Observer = n.clock, n.logger, n
	chainOptions.Processor = &transition.Processor{Verifier: verify.New(n.network), ComputeStateRoot: n.faults.ComputeStateRoot, DropVerified: n.dropVerified}
	n.chain, err = chain.Open(chainOptions)
	if err != nil {
		return nil, err
	}
	n.diskCycle, _ = getDiskCycle(&n.network.Config, n.getPublicKey(), n.clock.Now())
	random := rand.NewChaCha8(options.seed)
	n.pool = pool.New(n.chain, n.clock, n.heldLog, n.poolLimit)
	n.validator = gossip.NewValidator(n.chain, n.clock, n)
	n.exchange = broadcast.New(&n.network.Config, n.clock, rand.New(rand.NewPCG(random.Uint64(), random.Uint64())))
	n.roundTrips = roundtrip.New(&n.network.Config, n.clock, n.member, rand.New(rand.NewChaCha8(sha256.Sum256(options.seed[:]))))
	n.prober = roundtrip.NewProber(n.clock, rand.New(rand.NewChaCha8(sha256.Sum256(append(options.seed[:], 1)))))
	n.groupClocks = groupclock.New(&n.network.Config, n.clock, n.member)
	n.polls = polls.New(n.chain, n.clock, n, n.member)
	n.votes = newVoteService(n, rand.New(random))
	n.proposer = &proposer{node: n, signal: limits.NewSignal()}
	n.signers = signerport.New(n.chain, n.clock, n, n.member, n.logger)
	n.syncer = syncer.New(syncer.Options{
		Chain: n.chain, Clock: n.clock, Network: n, Host: n, Chunks: n.chunks, Logger: n.logger,
		OwnMember: n.member, ChunkRequestCount: chunkRequestCount, AssumeSynced: n.assumesSynced,
	})
	n.forwarder = forwarder.New(forwarder.Options{
		Chain: n.chain, Clock: n.clock, Pool: n.pool, Validator: n.validator, OwnKey: n.getPublicKey(),
		Dial: n.DialForwarding, RequestRoutes: func() { n.StartJob(n.requestRoutes) }, Signal: n.forwardSignal,
	})
	n.pool.HandleVerified = n.signers.BuildInputs.Notify
	n.pool.IsProposing = func() bool {
		proposers := n.chain.ListSlotProposers(n.network.GetNonNegativeSlot(n.clock.Now()))
		return slices.ContainsFunc(proposers, func(proposer chain.SlotProposer) bool { return n.signers.HasGroup(proposer.GroupID) })
	}
	n.pool.HasBuildLimit = func() bool { return n.proposer.buildLimit.getTransferCount() != math.MaxInt }
	n.pool.HandleQueued = func() {
		n.signers.BuildInputs.Notify()
		if n.pool.IsStreaming() {
			n.forwardSignal.Notify()
		}
	}
	n.server = &serve.Server{Chain: n.chain, Clock: n.clock, OpenCheckpointSync: n.syncer.OpenCheckpointSync, ListRoutes: func() []*types.SignedRoute {
		return n.validator.ListRoutes(n.network.GetNonNegativeSlot(n.clock.Now()), types.MaxSlot)
	}}
	return n, n.validator.RestoreEvidence()
}

func (n *core) getPublicKey() types.EdKey { return types.EdKey(n.privateKey[ed25519.SeedSize:]) }

func (n *core) getClockSlot() int64 { return n.network.GetSlotAt(n.clock.Now()) }

func (n *core) dropVerified(block *types.Block, checks []verify.TransferCheck) []verify.TransferCheck {
	return n.pool.DropVerified(block, checks)
}

func (n *core) getUsage() []limits.Usage {
	return slices.Concat(
		n.chain.GetUsage(), n.chain.Processor.GetUsage(), n.validator.GetUsage(), n.pool.GetUsage(),
		[]limits.Usage{n.exchange.GetUsage(n.chain.GetBlockLimit()), n.imports.getUsage(n.chain.GetBlockLimit()),
			n.signers.GetUsage(), n.forwarder.GetUsage(), n.votes.getUsage(), n.polls.GetUsage()},
	)
}

// task is a loop of a node. Its step runs at the start, and again when the signal is notified or the duration that it returned has passed.
type task struct {
	signal limits.Signal
	step   func() time.Duration
}

// listTasks returns the core's loops. They may run concurrently.
func (n *core) listTasks() []task {
	return []task{
		{nil, n.runTick},
		{n.stateSignal, n.applyState},
		{n.maintenanceSignal, n.runMaintenance},
		{nil, n.maintainDisk},
		{n.votes.signal, n.votes.runTimers},
		{n.proposer.signal, n.proposer.prepareNextSlot},
		{n.exchange.Signal, n.exchange.Step},
		{n.exchange.PreviewSignal, n.verifyPreviews},
		{n.forwardSignal, n.forwarder.Step},
		{n.pool.CandidateSignal, n.pool.VerifyStreamedCandidates},
		{n.pingSignal, n.sendPings},
		{n.echoSignal, n.echoUncertifiedHead},
		{n.polls.Signal, n.polls.Step},
		{n.signers.Signal, n.signers.Step},
		{n.syncer.Signal, func() time.Duration { return n.syncer.Step(n.ctx) }},
		{n.backfillSignal, func() time.Duration {
			wait, err := n.syncer.StepBackfill(n.ctx)
			if err != nil {
				n.Exit(err)
			}
			return wait
		}},
	}
}

// runTick does the timed work that must not wait for an import.
func (n *core) runTick() time.Duration {
	now, tickDuration := n.clock.Now(), n.network.GetDuration(timing.TickInterval)+time.Microsecond
	slot := n.network.GetSlotAt(now)
	offset := now.Sub(n.network.GetSlotStart(slot))
	n.syncer.HandleTick()
	if !n.IsReady() || !n.pool.IsStreaming() {
		n.notStreamingAt.Store(int64(n.clock.Elapsed()))
	}
	if slot != n.lastSlot {
		n.lastSlot = slot
		for _, signal := range []limits.Signal{n.signers.Signal, n.forwardSignal, n.proposer.signal, n.pingSignal, n.pool.CandidateSignal} {
			signal.Notify()
		}
		isReady := n.IsReady()
		n.votes.applyEvent(func(votes *grid.Pool) { votes.HandleSlot(isReady) })
	}
	// A streaming node has the most to do for a slot's initial segment, so its upkeep waits for the next tick.
	if slot != n.upkeepSlot && (offset >= tickDuration || !n.IsReady() || !n.pool.IsStreaming()) {
		n.upkeepSlot = slot
		n.maintenanceSignal.Notify()
		n.slotSignal.Notify()
	}
	if thirdIndex := int64(offset / tickDuration); 3*slot+thirdIndex != n.lastThird {
		n.lastThird = 3*slot + thirdIndex
		n.relayClocks(thirdIndex, now)
	}
	if offset >= 2*tickDuration {
		n.CompleteStatuses(n.chain.GetView().Head.Root)
	}
	if progress := n.syncer.GetProgress(); progress.Phase != "none" && n.clock.Elapsed() >= n.lastLogAt+progressLogInterval {
		n.lastLogAt = n.clock.Elapsed()
		logSyncProgress(n.logger, n.chain, progress, slot, n.syncer.IsPinUnavailable())
	}
	return min(maxTickInterval, now.Add(tickDuration-offset%tickDuration).Sub(n.clock.Now()))
}

// isSteadilyStreaming is false from the second slot without a certificate, and until a stall's or a join's backlog has passed.
func (n *core) isSteadilyStreaming() bool {
	const settlingSlots = 2
	justifiedSlot := n.chain.GetView().Head.Header.JustifiedPosition.GetSlot()
	return !n.network.IsOlderThan(justifiedSlot, 1, n.clock.Now()) && n.pool.IsStreaming() &&
		n.clock.Elapsed() >= time.Duration(n.notStreamingAt.Load())+n.network.GetDuration(settlingSlots*timing.Slot)
}

// runMaintenance runs once in each slot.
func (n *core) runMaintenance() time.Duration {
	n.validator.ExpireMessages()
	n.expirePush()
	n.pool.DropObsolete()
	n.chain.RetryDivergence()
	if n.IsReady() {
		for _, signed := range n.validator.TakeDueOperations() {
			n.publishMessage(gossip.TopicOperation, types.Encode(signed))
		}
	}
	n.chain.PruneDeadBranches()
	return clock.Never
}

// applyState tells every part about the sync state.
func (n *core) applyState() time.Duration {
	current := n.RefreshState()
	// A node that cannot follow the chain stays subscribed if it was, to learn routes (FC-DIVERGE-2).
	if current <= syncer.Ready {
		if err := n.SetSubscribed(current == syncer.Ready); err != nil && n.ctx.Err() == nil {
			n.logger.Error("cannot subscribe", "error", err)
		}
	}
	n.signers.Signal.Notify()
	n.syncer.Signal.Notify()
	n.CheckConnections()
	if current != n.appliedState {
		n.appliedState = current
		n.stateChangedAt.Store(int64(n.clock.Elapsed()))
		n.BroadcastStatus()
		n.backfillSignal.Notify()
	}
	return clock.Never
}
