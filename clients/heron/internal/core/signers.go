package core

import (
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	// maxQueuedOffers bounds the offers that wait for an fsync; past it the oldest is dropped.
	maxQueuedOffers = 32
	// subnetLingerSlots is how long a signer's subnet stays subscribed after it has gone (GOSSIP-3).
	subnetLingerSlots = 8
)

// SignerHub sends statuses, offers and votes to the attached signers.
type SignerHub struct {
	core    *Core
	mutex   sync.Mutex
	signers []*Signer
	offers  []*offer
	// subnetExpiries maps each signer's subnet to the end of its subscription.
	subnetExpiries map[uint64]time.Duration
}

func (h *SignerHub) list() []*Signer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.signers)
}

// GetCount returns the number of attached signers.
func (h *SignerHub) GetCount() int { return len(h.list()) }

// ListSubnets returns the subnets of the signers that are attached or recently were, except
// the deferred ones.
func (h *SignerHub) ListSubnets() []uint64 {
	now, isReady := h.core.Chain.Clock.Monotonic(), h.core.IsReady()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, signer := range h.signers {
		signer.isSubnetDeferred = signer.isSubnetDeferred && !isReady
		if subnet, isRegistered := h.core.getGroupSubnet(signer.groupID); isRegistered && !signer.isSubnetDeferred {
			h.subnetExpiries[subnet] = now + h.core.Config.Slots(subnetLingerSlots)
		}
	}
	maps.DeleteFunc(h.subnetExpiries, func(_ uint64, expiry time.Duration) bool { return now > expiry })
	return slices.Sorted(maps.Keys(h.subnetExpiries))
}

// queueOffer keeps the offer for an imported block until the next Update.
func (h *SignerHub) queueOffer(imported *chain.Import) {
	if queued := h.core.buildOffer(&imported.Block.Header, imported.PostState); queued != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.offers = append(h.offers[max(0, len(h.offers)+1-maxQueuedOffers):], queued)
	}
}

// reportVote implements SERVE-7. origin is the signer that submitted the vote, if any.
func (h *SignerHub) reportVote(vote *types.SignedVote, origin *Signer) {
	for _, signer := range h.list() {
		if signer.groupID == vote.GroupID && signer != origin && h.core.IsReady() {
			signer.send(wire.KindObservedVote, ssz.Marshal(vote))
		}
	}
}

// reportedStatus is what determines whether a signer needs a new NodeStatus (SERVE-1).
type reportedStatus struct {
	isSent    bool
	clockSlot int64
	state     syncer.State
	head      types.Root
}

// Update implements SERVE-1 and SERVE-2. One goroutine calls it at the start of each slot, and
// after each attachment and each change of the chain or of the sync state.
func (h *SignerHub) Update() {
	c := h.core
	h.mutex.Lock()
	imported := h.offers
	h.offers = nil
	h.mutex.Unlock()
	current := reportedStatus{isSent: true, clockSlot: c.Chain.GetClockSlot(), state: c.Sync.GetState()}
	view := c.Chain.GetView()
	if current.state == syncer.Ready {
		current.head = view.Head.Root
	}
	syncStore := sync.OnceFunc(c.Chain.Store.Sync)
	for _, signer := range h.list() {
		offers, previous := imported, signer.reported
		signer.reported = current
		if previous != current {
			status := c.buildNodeStatus(signer.groupID)
			signer.reported.state = syncer.State(status.State)
			signer.send(wire.KindNodeStatus, ssz.Marshal(status))
			signer.dropOldBlocks(current.clockSlot)
		}
		if signer.reported.state != syncer.Ready {
			continue
		}
		if !previous.isSent || previous.state != syncer.Ready {
			if headOffer := c.buildOffer(&view.Head.Header, view.HeadState); headOffer != nil {
				offers = append(slices.Clip(offers), headOffer)
			}
		}
		for _, queued := range offers {
			if _, isInCommittee := queued.committee.FindGroup(signer.groupID); isInCommittee {
				syncStore()
				if c.IsReady() {
					signer.send(wire.KindOffer, ssz.Marshal(&queued.message))
				}
			}
		}
	}
}

func (h *SignerHub) getUsage() bounded.Usage {
	signers, keptCount := h.list(), 0
	for _, signer := range signers {
		keptCount += signer.countKeptBlocks()
	}
	return bounded.NewUsage("signer_blocks", keptCount, max(1, len(signers))*maxKeptBlocks, h.core.Config.MaxBlockBytes())
}
