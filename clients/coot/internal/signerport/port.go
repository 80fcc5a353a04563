// Package signerport implements what a node does for signers (SERVE-1 to SERVE-8).
package signerport

import (
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxOfferAgeSlots   = 4
	proposalLeadSlots  = 4
	subnetHoldoffSlots = 8 // GOSSIP-3
	// maxKeptBlocks bounds the built and confirmed blocks of all connections together.
	maxKeptBlocks = 64
)

// Node is what the port needs from the rest of the node.
type Node interface {
	GetState() syncer.State
	GetPeerClockMs() uint64
	// UpdateSubscriptions is called after a signer has attached, before it gets an offer.
	UpdateSubscriptions()
	BuildBlock(proposal *chain.Proposal) *types.Block
	// WaitForBlock returns when the block is in the tree, or after the timeout.
	WaitForBlock(root types.Root, timeout time.Duration)
	// The Submit methods validate as gossip and publish.
	SubmitVote(*types.SignedVote)
	SubmitRoute(encoded []byte)
	SubmitBlock(*types.Block)
}

// Port is safe for concurrent use.
type Port struct {
	chain     *chain.Chain
	clock     clock.Clock
	node      Node
	logger    *slog.Logger
	keptCount atomic.Int64

	// mutex also keeps each signer's statuses and offers in order.
	mutex    sync.Mutex
	sessions []*Session
	// subnetExpiry has the monotonic time until which each subnet of a signer is needed.
	subnetExpiry map[uint64]time.Duration
}

// New returns a port without signers.
func New(blockChain *chain.Chain, timeSource clock.Clock, node Node, logger *slog.Logger) *Port {
	return &Port{chain: blockChain, clock: timeSource, node: node, logger: logger, subnetExpiry: map[uint64]time.Duration{}}
}

func (p *Port) lock() (unlock func()) {
	p.mutex.Lock()
	return p.mutex.Unlock
}

func (p *Port) getClockSlot() int64 { return p.chain.Network.GetSlotAt(p.clock.Now()) }
func (p *Port) isReady() bool       { return p.node.GetState() == syncer.Ready }

// CountSigners returns the number of attached signers.
func (p *Port) CountSigners() int {
	defer p.lock()()
	return len(p.sessions)
}

// GetUsage reports the kept blocks.
func (p *Port) GetUsage() limits.Usage {
	return limits.CountUsage("kept_blocks", int(p.keptCount.Load()), maxKeptBlocks, 2*p.chain.Network.GetMaxBlockBytes()+32*int(p.chain.Network.MaxTransfersPerBlock))
}

// ListSubnets returns the subnets of the signers that are attached or were within 8 slots (GOSSIP-3).
// It omits a signer that a diverged node has refused since it attached (FC-DIVERGE-2). When a whole client diverges,
// every signer tries another of its nodes in each slot, which would subscribe each of them to all subnets.
func (p *Port) ListSubnets() map[uint64]bool {
	defer p.lock()()
	now, groups, isReady := p.clock.Elapsed(), p.chain.GetView().HeadState.Groups, p.isReady()
	for _, current := range p.sessions {
		current.needsSubnet = current.needsSubnet || isReady
		if current.needsSubnet && current.groupID < uint64(len(groups)) {
			p.subnetExpiry[p.chain.Network.GetSubnet(groups[current.groupID].Member)] = now + p.chain.Network.GetDuration(subnetHoldoffSlots+1)
		}
	}
	maps.DeleteFunc(p.subnetExpiry, func(_ uint64, expiry time.Duration) bool { return expiry <= now })
	subnets := map[uint64]bool{}
	for subnet := range p.subnetExpiry {
		subnets[subnet] = true
	}
	return subnets
}

// sendStatus implements SERVE-1, and offers the head to a signer that has not yet seen this node ready (SERVE-2).
func (p *Port) sendStatus(current *Session) {
	view, syncState := p.chain.GetView(), p.node.GetState()
	status := &types.NodeStatus{State: uint8(syncState), PeerClockMs: p.node.GetPeerClockMs(), Head: view.Head.Header}
	clockSlot := uint64(max(p.getClockSlot(), 0))
	for slot := max(clockSlot, 1); syncState == syncer.Ready && slot <= clockSlot+proposalLeadSlots; slot++ {
		if view.HeadState.Committee.GetProposer(p.chain.Network.GenesisRoot, slot).GroupID == current.groupID {
			status.ProposalSlots = append(status.ProposalSlots, slot)
		}
	}
	current.send(direct.KindNodeStatus, types.Encode(status))
	wasReady := current.reportedState == syncer.Ready
	if current.reportedState = syncState; syncState == syncer.Ready && !wasReady {
		p.sendOffer(current, &view.Head.Header, view.Head.Root, view.HeadState)
	}
}

// sendOffer implements SERVE-2.
func (p *Port) sendOffer(current *Session, header *types.BlockHeader, root types.Root, post *state.State) {
	_, isMember := state.FindEntry(post.Committee.Entries, current.groupID)
	if isMember && header.Height > 0 && current.lastOffered != root && !p.chain.Network.IsOlderThan(header.Slot, maxOfferAgeSlots, p.clock.Now()) {
		p.chain.SyncBlocks()
		current.lastOffered = root
		current.send(direct.KindOffer, types.Encode(&types.Offer{Header: *header, Data: post.GetVoteData(root), RecentRoots: post.RecentRoots}))
	}
}

// HandleSlot is called at the start of each slot.
func (p *Port) HandleSlot() {
	defer p.lock()()
	for _, current := range p.sessions {
		p.sendStatus(current)
		current.expireKept()
	}
}

// HandleStateChange is called after the sync state may have changed.
func (p *Port) HandleStateChange() {
	defer p.lock()()
	for _, current := range p.sessions {
		if current.reportedState != p.node.GetState() {
			current.lastOffered = types.Root{}
			p.sendStatus(current)
		}
	}
}

// HandleUpdate is called for each change of the chain.
func (p *Port) HandleUpdate(update *chain.Update) {
	if !p.isReady() {
		return
	}
	defer p.lock()()
	for _, current := range p.sessions {
		if update.New.Head.Root != update.Old.Head.Root || current.reportedState != syncer.Ready {
			p.sendStatus(current)
		}
		if block := update.Imported; block != nil {
			p.sendOffer(current, &block.Header, block.Root, update.ImportedState)
		}
	}
}

// HandleVote implements SERVE-7.
func (p *Port) HandleVote(vote *types.SignedVote) {
	defer p.lock()()
	for _, current := range p.sessions {
		if current.groupID == vote.GroupID && !current.submitted.Contains(vote.Vote) && p.isReady() {
			current.send(direct.KindSeenVote, types.Encode(vote))
		}
	}
}
