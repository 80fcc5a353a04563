// Package core joins the chain, gossip validation, the transfer pool and the sync machine into a
// node without sockets, timers or goroutines. The running node and the simulation drive it.
package core

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/broadcast"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/votes"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Environment is what a Core needs of its owner. No method may block on the Core.
type Environment interface {
	syncer.Network
	// Publish gossips a message that has passed validation.
	Publish(topic string, data []byte)
	// VerifyVotes is the votes.VerifyFunc for the votes and aggregates of peers and signers.
	VerifyVotes(checks []bls.Check) []bool
	// ArePeersConfigured implements the definition in SYNC-ROUND-2.
	ArePeersConfigured() bool
	// OnChainChange is chain.Hooks.OnChange.
	OnChainChange(previous, current *chain.View, imported *chain.Import)
	// OnFailedBlock is chain.Hooks.OnFailure.
	OnFailedBlock()
	// OnStateChange follows each change of the sync state.
	OnStateChange()
	// OnMessage follows each accepted gossip message.
	OnMessage(topic string, message *gossip.Message)
}

// Options configures New.
type Options struct {
	Chain         *chain.Chain
	Environment   Environment
	PoolTransfers int
	// Seed determines the order in which parts are requested, and should differ between nodes.
	Seed uint64
	// IsCensored, if set, names the members whose transfers a proposal leaves out (faults.md).
	IsCensored func(member uint64) bool
}

// Core is safe for concurrent use.
type Core struct {
	Chain   *chain.Chain
	Config  *types.Config
	Gossip  *gossip.Validator
	Parts   *broadcast.Exchange
	Pool    *pool.Pool
	Sync    *syncer.Machine
	Fetcher *syncer.Fetcher
	Signers SignerHub

	environment Environment
	isCensored  func(member uint64) bool
	holding     holdingArea
}

// New takes over the hooks of options.Chain.
func New(options Options) *Core {
	environment := options.Environment
	c := &Core{Chain: options.Chain, Config: &options.Chain.Rules.Config, Pool: pool.New(options.Chain, options.PoolTransfers), environment: environment}
	c.Gossip = gossip.NewValidator(votes.NewPool(votes.Options{Chain: c.Chain, IsAggregator: true}))
	c.Parts = broadcast.NewExchange(broadcast.Options{
		Config: c.Config, Clock: c.Chain.Clock, Random: rand.New(rand.NewPCG(options.Seed, 0)),
		IsKnown: func(root types.Root) bool { return !syncer.IsMissing(c.Chain, root) },
	})
	c.Sync = syncer.NewMachine(syncer.Options{
		Chain: c.Chain, ArePeersConfigured: environment.ArePeersConfigured, OnStateChange: environment.OnStateChange, GetFetchDelay: c.Parts.GetFetchDelay,
	})
	c.Fetcher = syncer.NewFetcher(c.Sync, environment)
	c.Signers.core, c.Signers.subnetExpiries, c.isCensored = c, map[uint64]time.Duration{}, options.IsCensored
	c.holding.limitBytes = max(8<<20, 2*c.Config.MaxBlockBytes())
	c.Chain.Hooks = chain.Hooks{
		OnChange: func(previous, current *chain.View, imported *chain.Import) {
			c.Gossip.Operations.Prune()
			if imported != nil {
				c.Signers.queueOffer(imported)
			}
			environment.OnChainChange(previous, current, imported)
		},
		OnProof: c.Sync.RecordProof, OnFailure: environment.OnFailedBlock, OnDivergence: c.Sync.UpdateDivergence, ListUnverified: c.Pool.ListUnverified,
	}
	if c.Chain.GetClockSlot() < 0 {
		c.Chain.Store.MarkSynced() // SYNC-ROUND-2
	}
	return c
}

// IsReady reports whether the node may serve signers, head queries and submissions.
func (c *Core) IsReady() bool { return c.Sync.GetState() == syncer.Ready }

// BuildStatus returns the status for peers (NET-STATUS-1).
func (c *Core) BuildStatus() *wire.Status {
	view := c.Chain.GetView()
	status := &wire.Status{
		ClockMs: uint64(max(c.Chain.Clock.NowMs(), 0)), Head: view.Head.Header,
		FinalizedHorizon: view.Horizon, EarliestSlot: view.Earliest.Header.Slot, IsReady: c.IsReady(),
	}
	if view.IsPinPending {
		status.FinalizedHorizon = 0
	}
	return status
}

// ValidateGossip validates a peer's message. If it accepts a block, the caller forwards it and
// then calls ImportAccepted.
func (c *Core) ValidateGossip(peer types.EdKey, topic string, data []byte) (gossip.Message, error) {
	message, err := c.Gossip.Validate(topic, data, c.environment.VerifyVotes)
	switch code := rule.GetCode(err); {
	case err == nil:
		if message.Manifest != nil {
			c.Parts.AddManifest(message.Manifest)
		}
		c.finishAccepted(topic, &message, nil)
	case code == rule.CodeUnknownParent && topic == gossip.TopicBlock && !c.Chain.Failures.IsFailedOrDescendant(message.Block.Header.ParentRoot):
		c.holdBlock(peer, message.Block)
	case code == rule.CodeWrongProposer && topic == gossip.TopicRoute:
		c.addRouteIfDiverged(data)
	}
	return message, err
}

// AddFetchedRoute validates an answer to a routes request (FORWARD-1).
func (c *Core) AddFetchedRoute(data []byte) error {
	_, err := c.ValidateGossip(types.EdKey{}, gossip.TopicRoute, data)
	if errors.Is(err, rule.ErrReject) {
		return err
	}
	return nil
}

func (c *Core) addRouteIfDiverged(data []byte) {
	if route, err := ssz.Decode[wire.SignedRoute](data); err == nil && c.Chain.Failures.IsDiverged() {
		_ = c.Gossip.Routes.AddWithoutProposerCheck(route) // The message is ignored either way.
	}
}

func (c *Core) finishAccepted(topic string, message *gossip.Message, origin *Signer) {
	if message.Vote != nil {
		c.Signers.reportVote(message.Vote, origin)
	}
	c.environment.OnMessage(topic, message)
	if message.Evidence != nil {
		c.Chain.Logger.Warn("found evidence of double signing", "topic", message.EvidenceTopic)
		_ = c.Submit(message.EvidenceTopic, message.Evidence, nil) // Evidence against this group may be held already.
	}
}

// Submit validates a message of this node or of one of its signers as gossip, and publishes it.
func (c *Core) Submit(topic string, data []byte, origin *Signer) error {
	message, err := c.Gossip.Validate(topic, data, c.environment.VerifyVotes)
	if message.Vote != nil {
		c.Gossip.Votes.NoteSubmittedVote(message.Vote)
	}
	if err == nil {
		c.environment.Publish(topic, data)
		c.finishAccepted(topic, &message, origin)
	}
	return err
}

// submitBlock validates and publishes a signer's block (PART-PUBLISH-1). On success the caller calls ImportAccepted.
func (c *Core) submitBlock(block *types.Block) error {
	if len(block.Body.Transfers) > types.PartTransfers {
		return c.submitManifest(block)
	}
	message, err := c.Gossip.ValidateBlock(block)
	if err == nil {
		c.environment.Publish(gossip.TopicBlock, block.GetEncoding())
		c.finishAccepted(gossip.TopicBlock, &message, nil)
	}
	return err
}

func (c *Core) submitManifest(block *types.Block) error {
	message, err := c.Gossip.ValidateManifest(block.BuildManifest())
	if err == nil {
		c.Parts.AddBlock(block)
		c.environment.Publish(gossip.TopicManifest, ssz.Marshal(message.Manifest))
	} else if !c.Parts.CompleteAssembly(block) { // Another node of the signer may have published it first.
		return err
	}
	c.finishAccepted(gossip.TopicManifest, &message, nil)
	return nil
}

// ImportAccepted imports a block that gossip validation accepted, or that was assembled or held.
func (c *Core) ImportAccepted(block *types.Block) {
	if c.Chain.Failures.IsFailedOrDescendant(block.Root) || c.Chain.States.RequiresDeepReplay(&block.Header) {
		return
	}
	if err := c.Chain.Import(block); err != nil {
		c.Chain.Logger.Debug("a gossiped block was not imported", "slot", block.Header.Slot, "error", err)
	}
}

// PublishAggregate publishes this node's candidate if it still improves. Its votes are verified.
func (c *Core) PublishAggregate(aggregate *wire.SubnetAggregate) {
	if c.Gossip.Votes.AddAggregate(aggregate, votes.AssumeValid) == nil {
		c.environment.Publish(gossip.TopicAggregate, ssz.Marshal(aggregate))
	}
}

// RunSlotDuties does what is due once a slot: FC-DIVERGE-3, expiry, and republishing operations.
func (c *Core) RunSlotDuties() {
	c.Chain.RetryFailedBlock()
	c.Pool.Update()
	c.ImportHeldBlocks()
	if c.IsReady() {
		for _, operation := range c.Gossip.Operations.TakeDueForRepublication() {
			c.environment.Publish(gossip.TopicOperation, ssz.Marshal(operation))
		}
	}
}

// GetUsage reports every cache, pool and queue of the core (NODE-MEMORY-1).
func (c *Core) GetUsage() []bounded.Usage {
	keyCacheBytes := c.Chain.Rules.GetKeyCacheBytes()
	return slices.Concat(c.Chain.GetUsage(), c.Chain.Store.GetUsage(), c.Chain.Rules.BLS.GetUsage(), c.Gossip.GetUsage(), c.Pool.GetUsage(),
		[]bounded.Usage{c.holding.getUsage(), c.Parts.GetUsage(), c.Signers.getUsage(), {Name: "ed25519_keys", Bytes: keyCacheBytes, LimitBytes: keyCacheBytes}})
}

// IsParentImportPending reports whether a block with an unknown parent is signed, and gossip has accepted
// that parent, whose import is therefore about to finish.
func (c *Core) IsParentImportPending(block *types.Block) bool {
	view, parentRoot := c.Chain.GetView(), block.Header.ParentRoot
	return c.Gossip.Blocks.IsAcceptedAfter(parentRoot, view.Finalized.Header.Slot) && !c.Chain.Failures.IsFailedOrDescendant(parentRoot) && c.isAuthentic(block)
}

// GetReportedFinality returns the finalized block's slot and the finalized epoch, or zeros while
// a pinned checkpoint is not established (SYNC-PIN-1).
func (c *Core) GetReportedFinality(view *chain.View) (slot, epoch uint64) {
	if view.IsPinPending {
		return 0, 0
	}
	return view.Finalized.Header.Slot, c.Chain.GetFinalizedEpoch(view)
}
