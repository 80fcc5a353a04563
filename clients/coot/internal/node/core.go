package node

import (
	"context"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/api"
	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/metrics"
	"puddlewick.example/puddlewick/clients/coot/internal/parallel"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/serve"
	"puddlewick.example/puddlewick/clients/coot/internal/signerport"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	// ticksPerSlot puts a tick at the start, at half and at two thirds of each slot.
	ticksPerSlot = 6
	// maxTickInterval bounds the time until a clock step is noticed.
	maxTickInterval     = time.Second
	progressLogInterval = 4 * time.Second
	forever             = time.Duration(math.MaxInt64)
)

// peerNetwork is the peer port as the core needs it.
type peerNetwork interface {
	syncer.Network
	GetPeerClockMs() uint64
	Publish(topic string, data []byte) error
	SetSubnets(subnets map[uint64]bool) error
	BroadcastStatus()
	BroadcastStatusIfNoneSent()
	CheckPeers()
}

// core is the part of a node that has no disk, socket or goroutine of its own, so that a simulation can run it.
type core struct {
	ctx    context.Context
	clock  clock.Clock
	faults *faults.Injector

	// The owner sets these before assemble.
	logger       *slog.Logger
	chain        *chain.Chain
	peers        peerNetwork
	metrics      *metrics.Metrics
	getOwnSubnet func() uint64
	// spawn runs a function after, or concurrently with, its caller.
	spawn          func(func())
	saveDivergence func(*chain.Failure) error

	pool      *pool.Pool
	validator *gossip.Validator
	exchange  *broadcast.Exchange
	syncer    *syncer.Syncer
	server    *serve.Server
	signers   *signerport.Port
	events    api.Events
	batcher   parallel.Batcher[bls.Item]
	imports   importTracker

	syncSignal, stateSignal, aggregationSignal, backfillSignal limits.Signal
	maintenanceSignal, connectionSignal, forwardSignal         limits.Signal

	// Each of these belongs to one task.
	lastSlot       int64
	lastLogAt      time.Duration
	appliedState   syncer.State
	compactedEpoch int64

	// subscriptionMutex serializes UpdateSubscriptions and guards isSubscribed.
	subscriptionMutex sync.Mutex
	isSubscribed      bool
}

func newCore(ctx context.Context, timeSource clock.Clock, injector *faults.Injector) *core {
	return &core{
		ctx: ctx, clock: timeSource, faults: injector, lastSlot: math.MinInt64, batcher: parallel.Batcher[bls.Item]{Verify: bls.FindInvalid},
		syncSignal: limits.NewSignal(), stateSignal: limits.NewSignal(), aggregationSignal: limits.NewSignal(), backfillSignal: limits.NewSignal(),
		maintenanceSignal: limits.NewSignal(), connectionSignal: limits.NewSignal(), forwardSignal: limits.NewSignal(),
	}
}

// assemble creates the parts that depend on the chain. It completes syncOptions with what the core has.
func (n *core) assemble(heldLog pool.Log, poolLimit int, syncOptions syncer.Options) {
	n.pool = pool.New(n.chain, n.clock, heldLog, poolLimit)
	n.validator = gossip.NewValidator(n.chain, n.clock, n)
	n.exchange = broadcast.New(&n.chain.Network.Config, n.clock, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	n.signers = signerport.New(n.chain, n.clock, n, n.logger)
	syncOptions.Chain, syncOptions.Clock, syncOptions.Network, syncOptions.Logger = n.chain, n.clock, n.peers, n.logger
	syncOptions.IsArriving, syncOptions.NotifyChange = n.isArriving, n.stateSignal.Notify
	n.syncer = syncer.New(syncOptions)
	n.server = &serve.Server{Chain: n.chain, OpenJump: n.syncer.OpenJump, ListRoutes: func() []*types.SignedRoute {
		return n.validator.ListRoutes(uint64(max(0, n.getClockSlot())), types.MaxSlot)
	}}
}

func (n *core) getClockSlot() int64 { return n.chain.Network.GetSlotAt(n.clock.Now()) }

func (n *core) getUsage() []limits.Usage {
	return slices.Concat(n.chain.GetUsage(), n.chain.Processor.Verifier.GetUsage(), n.validator.GetUsage(), n.pool.GetUsage(), []limits.Usage{n.exchange.GetUsage(), n.signers.GetUsage()})
}

// task is a loop of a node. Its step runs at the start, and again when the signal is notified or the duration that it returned has passed.
type task struct {
	signal limits.Signal
	step   func() time.Duration
}

// listTasks returns the core's loops. They may run concurrently. exit is called with a fatal error.
func (n *core) listTasks(exit func(error)) []task {
	return []task{
		{nil, n.tick},
		{n.stateSignal, n.applyState},
		{n.maintenanceSignal, n.maintain},
		{n.aggregationSignal, n.publishAggregates},
		{n.exchange.Signal, n.exchange.Step},
		{n.syncSignal, func() time.Duration { return n.syncer.Step(n.ctx) }},
		{n.backfillSignal, func() time.Duration {
			wait, err := n.syncer.Backfill(n.ctx)
			if err != nil {
				exit(err)
			}
			return wait
		}},
	}
}

// tick does the timed work that must not wait for an import.
func (n *core) tick() time.Duration {
	now, tickDuration := n.clock.Now(), n.chain.Network.GetDuration(1)/ticksPerSlot
	slot := n.chain.Network.GetSlotAt(now)
	offset := now.Sub(n.chain.Network.GetSlotStart(slot))
	n.syncer.Tick()
	if slot != n.lastSlot {
		n.lastSlot = slot
		n.signers.HandleSlot()
		n.maintenanceSignal.Notify()
		n.connectionSignal.Notify()
	}
	if offset >= 4*tickDuration {
		n.peers.BroadcastStatusIfNoneSent()
	}
	n.forwardSignal.Notify()
	if progress := n.syncer.GetProgress(); progress.Phase != "none" && n.clock.Elapsed() >= n.lastLogAt+progressLogInterval {
		n.lastLogAt = n.clock.Elapsed()
		logSyncProgress(n.logger, n.chain, progress, slot)
	}
	return min(maxTickInterval, now.Add(tickDuration-offset%tickDuration).Sub(n.clock.Now()))
}

// maintain runs once in each slot.
func (n *core) maintain() time.Duration {
	n.UpdateSubscriptions()
	n.validator.Expire()
	n.pool.Maintain()
	n.chain.RetryDivergence()
	if n.GetState() == syncer.Ready {
		for _, signed := range n.validator.TakeDueOperations() {
			n.publish(gossip.TopicOperation, types.Encode(signed))
		}
	}
	// Two slots into an epoch, its checkpoint is usually final.
	if epoch := (n.getClockSlot() - 2) / int64(n.chain.Network.SlotsPerEpoch); epoch != n.compactedEpoch {
		n.compactedEpoch = epoch
		n.pool.Compact()
	}
	n.chain.PruneDeadBranches()
	return forever
}

// applyState tells every part about the sync state.
func (n *core) applyState() time.Duration {
	current := n.GetState()
	n.UpdateSubscriptions()
	n.signers.HandleStateChange()
	n.syncSignal.Notify()
	if current != n.appliedState {
		n.appliedState = current
		n.peers.BroadcastStatus()
		n.peers.CheckPeers()
		n.backfillSignal.Notify()
	}
	return forever
}

// UpdateSubscriptions implements GOSSIP-3. A diverged node stays subscribed if it was.
func (n *core) UpdateSubscriptions() {
	n.subscriptionMutex.Lock()
	defer n.subscriptionMutex.Unlock()
	if current := n.GetState(); current != syncer.Diverged {
		n.isSubscribed = current == syncer.Ready
	}
	var subnets map[uint64]bool
	if n.isSubscribed {
		subnets = n.signers.ListSubnets()
		subnets[n.getOwnSubnet()] = true
	}
	n.validator.SetSubnets(subnets)
	if err := n.peers.SetSubnets(subnets); err != nil && n.ctx.Err() == nil {
		n.logger.Error("cannot subscribe", "error", err)
	}
}

func (n *core) publishAggregates() time.Duration {
	due, wait := n.validator.TakeDueAggregates()
	for _, message := range due {
		if !n.faults.SuppressesAggregates() {
			n.Submit(gossip.TopicAggregate, types.Encode(message))
		}
	}
	if wait == 0 {
		return forever
	}
	return wait
}
