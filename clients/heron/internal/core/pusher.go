package core

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Pusher decides whether a segment that this node pushes is also gossiped (SEGMENT-PUSH-1).
type Pusher struct {
	core *Core

	// mutex guards the fields below. No other lock is taken under it.
	mutex sync.Mutex
	// ungossiped, if set, is the latest pushed segment. It is gossiped at gossipAt unless it has a certificate by then.
	ungossiped *types.Block
	gossipAt   time.Duration
	// gossipedSlot is the latest slot in which that happened. Its later segments are gossiped at once.
	gossipedSlot uint64
	// initialRound is the time from the import of the latest certified initial segment to its certificate, or 0 above a slot.
	// initialRoot, unless zero, is one that was imported at initialImportedAt and has none yet.
	initialRound, initialImportedAt time.Duration
	initialRoot                     types.Root
}

func (p *Pusher) timeInitialRound(view *chain.View, imported *chain.Import) {
	now := p.core.Chain.Clock.Monotonic()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if imported != nil && imported.Block.Header.Position.IsInitial() {
		p.initialRoot, p.initialImportedAt = imported.Block.Root, now
	}
	if view.Highest != nil && view.Highest.Data.BlockRoot == p.initialRoot {
		p.initialRoot, p.initialRound = types.Root{}, now-p.initialImportedAt
		if p.initialRound > p.core.Config.Slots(1) { // That was an outage or a pause.
			p.initialRound = 0
		}
	}
}

// getCertificateTimeout returns max(I, 1.5 * t), after which a segment without a certificate may have
// missed some nodes (SEGMENT-PUSH-1, POLL-ECHO-1).
func (p *Pusher) getCertificateTimeout() time.Duration {
	interval := p.core.Chain.GetSegmentInterval()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return max(interval, p.initialRound*3/2)
}

// pushSegment sends block on the links, and reports whether it has to be gossiped now.
func (p *Pusher) pushSegment(block *types.Block) (needsGossip bool) {
	c := p.core
	hasReachedAll, timeout := c.Links.pushBlock(block), p.getCertificateTimeout()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !hasReachedAll || block.Header.Position.GetNumber() <= 1 || block.Header.GetSlot() == p.gossipedSlot {
		return true
	}
	p.ungossiped, p.gossipAt = block, c.Chain.Clock.Monotonic()+timeout
	c.Signals.Pushes.Notify()
	return false
}

// GossipUncertified covers links that are open but lead to a lost site. It follows Signals.Pushes, and returns the time until it is due, or 0.
func (p *Pusher) GossipUncertified() time.Duration {
	c := p.core
	p.mutex.Lock()
	block, wait := p.ungossiped, p.gossipAt-c.Chain.Clock.Monotonic()
	if wait <= 0 {
		p.ungossiped = nil
	}
	p.mutex.Unlock()
	if block == nil || wait > 0 || c.Chain.Proposals.FindCertificate(block.Root) != nil {
		return max(wait, 0)
	}
	p.mutex.Lock()
	p.gossipedSlot = block.Header.GetSlot()
	p.mutex.Unlock()
	_ = c.gossipBlock(block) // It fails only for a block that is gossiped or obsolete.
	return 0
}
