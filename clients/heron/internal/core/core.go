// Package core joins the chain, the vote grid, gossip validation, the transfer pool and the sync
// machine into a node without sockets, timers or goroutines. The running node and the simulation drive it.
package core

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/broadcast"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wake"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Environment is what a Core needs of its owner. No method may block on the Core.
type Environment interface {
	syncer.Network
	// Publish gossips a message that has passed validation.
	Publish(topic string, data []byte)
	// GetPeerSources reports whether there is a boot node other than this one, and an entry in the address book.
	GetPeerSources() (hasBootNode, hasBookEntry bool)

	// SendOnLink sends a frame of the grid.
	SendOnLink(key types.EdKey, frame wire.Frame)
	// BanOrigin closes a link or a signer's connection, and refuses its key (GRID-BAN-1).
	BanOrigin(origin grid.Origin, cause error)
	// SetVoteTimer replaces the timer that calls VoteService.RunTimers. A negative wait only stops it.
	SetVoteTimer(wait time.Duration)
	// RequestBuilderParts asks a builder for parts, and passes them to SignerHub.HandleBuilderPart (PART-CONFIRM-1).
	RequestBuilderParts(builder wire.RouteNode, parts *wire.PartSet)
	// OnAssemblyStarted follows each manifest or preview that enters Core.Parts.
	OnAssemblyStarted()

	// OnChainChange is chain.Hooks.OnChange.
	OnChainChange(previous, current *chain.View, imported *chain.Import)
	// OnFailedBlock is chain.Hooks.OnFailure.
	OnFailedBlock()
	// OnVoteActions follows each event of the grid with a pairing or a result, for metrics.
	OnVoteActions(actions *grid.Actions)
}

// Signals tell the owner's loops that they have work.
type Signals struct {
	// The owner raises Slot at the start of each slot, and Tick then and at each further sixth.
	Slot, Tick wake.Signal
	// Chain follows each change of the view, Head only an import or a new head.
	Chain, Head wake.Signal
	// State follows a change of the sync state.
	State wake.Signal
	// SyncTasks follows anything that may give the sync machine a task.
	SyncTasks wake.Signal
	// Discovery follows the need for peers of more members.
	Discovery wake.Signal
	// Results follows new work for VoteService.ApplyResults.
	Results wake.Signal
	// Routes follows an accepted route, Transfers a submission, and LivePeers a peer that has become live.
	Routes, Transfers, LivePeers wake.Signal
	// Batches follows a forwarded batch that waits for Pool.VerifyDueBatches.
	Batches wake.Signal
	// Signers follows an attachment, the end of a request of the Fence, a signer's status that may back the node,
	// and the start of an assembly.
	Signers wake.Signal
	// Jobs follows anything that may shorten a Job's wait.
	Jobs wake.Signal
	// Previews follows the completion of a preview's assembly.
	Previews wake.Signal
	// Pushes follows a pushed segment, and a probe's answer that may make its repair due.
	Pushes wake.Signal
	// Polls follows an accepted poll, and Answers an answer that waits for PollRelay.SendDueAnswers.
	Polls, Answers wake.Signal
}

// Options configures New.
type Options struct {
	Chain       *chain.Chain
	Environment Environment
	PublicKey   types.EdKey
	Member      uint64
	// Sign signs with the node key.
	Sign func(message []byte) types.EdSignature
	// PoolTransfers is --pool-transfers, or 0 for the default.
	PoolTransfers int
	IsSyncAssumed bool
	// Seed determines the random choices of parts and links, and should differ between nodes.
	Seed uint64
	// IsCensored, if set, names the members whose transfers a proposal leaves out (faults.md).
	IsCensored func(member uint64) bool
	// OnAccepted, if set, follows each submission with its newly held transfers.
	OnAccepted func([]types.TransferID)
	// OnOmission, if set, follows each slot that SEGMENT-OMIT-1 counts.
	OnOmission func(*pool.Omission)
}

// Core is safe for concurrent use.
type Core struct {
	Options
	Signals Signals

	Config   *types.Config
	Gossip   *gossip.Validator
	Parts    *broadcast.Exchange
	Pool     *pool.Pool
	Sync     *syncer.Machine
	Fetcher  *syncer.Fetcher
	Votes    *VoteService
	Signers  *SignerHub
	Fence    *Fence
	Previews *PreviewVerifier
	Builder  *Builder

	Links   *LinkSet
	Pusher  *Pusher
	Polls   *PollRelay
	Echo    *HeadEcho
	orphans orphanBuffer
	// headChangedAt is the monotonic time of the latest new head.
	headChangedAt atomic.Int64
	isHandingOver atomic.Bool
}

// New takes over the hooks of options.Chain.
func New(options Options) *Core {
	c := &Core{Options: options, Config: &options.Chain.Rules.Config,
		Pool: pool.New(options.Chain, options.PoolTransfers), Gossip: gossip.NewValidator(options.Chain)}
	c.Parts = broadcast.NewExchange(broadcast.Options{
		Config: c.Config, Clock: c.Chain.Clock, Random: rand.New(rand.NewPCG(options.Seed, 0)),
		IsKnown: func(root types.Root) bool { return !c.Chain.IsMissing(root) }, IsQueued: c.Chain.Queue.Contains,
	})
	c.Sync = syncer.NewMachine(syncer.Options{
		Chain: c.Chain, Member: c.Member, IsSyncAssumed: c.IsSyncAssumed, ArePeersConfigured: c.arePeersConfigured,
		OnStateChange: c.Signals.State.Notify, OnStakeUnmet: c.Signals.Discovery.Notify, GetFetchDelay: c.Parts.GetFetchDelay,
		HasSigner: func() bool { return c.Signers.GetCount() > 0 }, IsBacked: func() bool { return c.Signers.IsBacked() },
		OnLivePeer: c.Signals.LivePeers.Notify,
	})
	c.Fetcher, c.Fence = syncer.NewFetcher(c.Sync, c.Environment), newFence(c)
	c.Votes, c.Signers, c.Builder = newVoteService(c), &SignerHub{core: c, quotas: map[uint64]*requestQuota{}}, &Builder{core: c}
	c.Links = &LinkSet{core: c, members: map[uint64]*linkedMember{}, random: rand.New(rand.NewPCG(options.Seed, 2))}
	c.Pusher, c.Polls, c.Echo = &Pusher{core: c}, &PollRelay{core: c}, &HeadEcho{core: c}
	c.Pool.Hooks = pool.Hooks{
		OnAccepted: c.handleAccepted, OnBatchWaiting: c.Signals.Batches.Notify, OnCandidates: c.Signals.Jobs.Notify, IsProposing: c.Signers.isProposing,
		HasBuildLimit: c.Builder.limiter.hasLimit,
	}
	c.Previews = &PreviewVerifier{core: c, verified: map[ssz.Hash]verifiedPart{}}
	c.Chain.Hooks = chain.Hooks{
		OnChange: c.handleChainChange, OnProof: c.Sync.RecordProof, OnDequeue: c.Signals.Jobs.Notify, OnFailure: c.Environment.OnFailedBlock,
		OnCertificate: c.Sync.RecordVerifiedCertificate, OnDivergence: c.Sync.UpdateDivergence, ListUnverified: c.Previews.listUnverified,
	}
	if c.IsSyncAssumed {
		c.Chain.Store.MarkSynced()
	}
	return c
}

func (c *Core) handleAccepted(ids []types.TransferID) {
	if c.OnAccepted != nil {
		c.OnAccepted(ids)
	}
	c.Signals.Transfers.Notify()
	c.Signals.Jobs.Notify()
	runtime.Gosched() // On one core, the caller's fsync would otherwise delay the forwarding.
}

// handleChainChange runs under the chain's writer lock, so it only queues work.
func (c *Core) handleChainChange(previous, current *chain.View, imported *chain.Import) {
	c.Pusher.timeInitialRound(current, imported)
	if imported != nil {
		c.Sync.RecordImport(imported.Block.Root)
		c.Gossip.Evidence.AddFromBlock(imported.Block)
		c.Signers.queueOffer(imported)
		c.Builder.recordImport(imported.Block)
		c.Votes.queueImport(imported, previous, current)
	}
	if imported != nil || current.Head.Root != previous.Head.Root {
		c.Gossip.Operations.Prune()
		c.Signals.Head.Notify()
	}
	if current.Head.Root != previous.Head.Root {
		c.headChangedAt.Store(int64(c.Chain.Clock.Monotonic()))
	}
	if current.Highest != previous.Highest {
		c.Signals.Jobs.Notify()
	}
	c.Environment.OnChainChange(previous, current, imported)
	c.Signals.Chain.Notify()
}

// arePeersConfigured implements SYNC-ROUND-1: a node that can finalize alone does not wait for those that once joined it.
func (c *Core) arePeersConfigured() bool {
	hasBootNode, hasBookEntry := c.Environment.GetPeerSources()
	return hasBootNode || hasBookEntry && !c.Signers.isQuorum()
}

// IsReady reports whether the node may serve signers, head queries and submissions.
func (c *Core) IsReady() bool { return c.Sync.RefreshState() == syncer.Ready }

// IsSlotPast reports whether the clock has reached offset in its slot.
func (c *Core) IsSlotPast(offset timing.SlotOffset) bool {
	return c.Config.GetSlotOffset(c.Chain.Clock.NowMs()) >= offset.Get(c.Config)
}

// getTimeUntilSlot is negative once slot has started.
func (c *Core) getTimeUntilSlot(slot uint64) time.Duration {
	return time.Duration(c.Config.SlotStartMs(int64(slot))-c.Chain.Clock.NowMs()) * time.Millisecond
}

// FollowHead does what is due after an import: it imports orphans and releases what the head makes obsolete.
func (c *Core) FollowHead() {
	c.ImportOrphans()
	c.Previews.dropObsolete()
	c.Signers.dropObsoleteBlocks()
	if omission := c.Pool.FollowChain(); omission != nil && c.OnOmission != nil {
		c.OnOmission(omission)
	}
}

// RunSlotDuties does what is due once a slot: FC-DIVERGE-3, expiry, and republishing operations.
func (c *Core) RunSlotDuties() {
	c.Chain.RetryFailedBlock()
	c.FollowHead()
	if c.Chain.GetClockSlot() >= 0 && c.IsReady() { // The node may have become ready before genesis.
		c.Chain.Store.MarkSynced()
	}
	if c.IsReady() {
		for _, operation := range c.Gossip.Operations.TakeDueForRepublication() {
			c.Environment.Publish(gossip.TopicOperation, ssz.Marshal(operation))
		}
	}
}

// GetUsage reports every cache, pool and queue of the core (NODE-MEMORY-1).
func (c *Core) GetUsage() []bounded.Usage {
	return slices.Concat(c.Chain.GetUsage(), c.Chain.Store.GetUsage(), c.Chain.Rules.BLS.GetUsage(), c.Gossip.GetUsage(), c.Pool.GetUsage(), []bounded.Usage{
		c.Votes.getUsage(), c.orphans.getUsage(), c.Parts.GetUsage(c.Chain.GetBlockLimit()),
		c.Signers.getUsage(), c.Polls.getUsage(), bounded.NewUsage("ed25519_keys", 1, 1, transition.KeyCacheBytes),
	})
}

// GetReportedFinality returns the finalized block's position and the finalized epoch, or zeros while
// a pinned checkpoint is not established (SYNC-PIN-1).
func (c *Core) GetReportedFinality(view *chain.View) (position types.Position, epoch uint64) {
	if view.IsPinPending {
		return types.Position{}, 0
	}
	return view.Finalized.Header.Position, c.Chain.GetFinalizedEpoch(view)
}
