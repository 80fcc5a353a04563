package direct

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/core"
	"puddlewick.example/puddlewick/clients/heron/internal/service"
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
	*service.Context
	mutex   sync.Mutex
	signers map[*signerSession]bool
	offers  []*core.Offer
	// subnetExpiries maps each signer's subnet to the end of its subscription.
	subnetExpiries map[uint64]time.Time
	hasOffers      service.Signal
}

func newSignerHub(shared *service.Context) *SignerHub {
	return &SignerHub{Context: shared, signers: map[*signerSession]bool{}, subnetExpiries: map[uint64]time.Time{}}
}

func (h *SignerHub) listSigners() []*signerSession {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Keys(h.signers))
}

// GetCount returns the number of attached signers.
func (h *SignerHub) GetCount() int { return len(h.listSigners()) }

// ListSubnets returns the subnets of the signers that are attached or recently were.
func (h *SignerHub) ListSubnets() []uint64 {
	now := time.Now()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for signer := range h.signers {
		if subnet, isRegistered := h.Core.GetGroupSubnet(signer.groupID); isRegistered {
			h.subnetExpiries[subnet] = now.Add(h.Core.Config.Slots(subnetLingerSlots))
		}
	}
	maps.DeleteFunc(h.subnetExpiries, func(_ uint64, expiry time.Time) bool { return now.After(expiry) })
	return slices.Sorted(maps.Keys(h.subnetExpiries))
}

// OfferImported queues the offer for an imported block (SERVE-2). It does not block.
func (h *SignerHub) OfferImported(imported *chain.Import) {
	if offer := h.Core.BuildOffer(&imported.Block.Header, imported.PostState); offer != nil {
		h.mutex.Lock()
		h.offers = append(h.offers[max(0, len(h.offers)+1-maxQueuedOffers):], offer)
		h.mutex.Unlock()
		h.hasOffers.Notify()
	}
}

// ReportVote implements SERVE-7. origin is the session that submitted the vote, if any.
func (h *SignerHub) ReportVote(vote *types.SignedVote, origin any) {
	for _, signer := range h.listSigners() {
		if signer.groupID == vote.GroupID && origin != signer && h.Core.IsReady() {
			signer.send(wire.KindObservedVote, ssz.Marshal(vote))
		}
	}
}

func (h *SignerHub) run(ctx context.Context) {
	service.RunOnSignals(ctx, h.updateSigners, &h.Signals.Tick, &h.Signals.State, &h.Signals.Chain, &h.Signals.Signers, &h.hasOffers)
}

// reportedStatus is what determines whether a signer needs a new NodeStatus (SERVE-1).
type reportedStatus struct {
	isSent    bool
	clockSlot int64
	state     syncer.State
	head      types.Root
}

// updateSigners implements SERVE-1 and SERVE-2.
func (h *SignerHub) updateSigners() time.Duration {
	h.mutex.Lock()
	imported := h.offers
	h.offers = nil
	h.mutex.Unlock()
	current := reportedStatus{isSent: true, clockSlot: h.Core.Chain.GetClockSlot(), state: h.Core.Sync.GetState()}
	view := h.Core.Chain.GetView()
	if current.state == syncer.Ready {
		current.head = view.Head.Root
	}
	isSynced := false
	for _, signer := range h.listSigners() {
		offers, previous := imported, signer.reported
		if signer.reported = current; previous != current {
			status := h.Core.BuildNodeStatus(signer.groupID)
			signer.reported.state = syncer.State(status.State)
			signer.send(wire.KindNodeStatus, ssz.Marshal(status))
			signer.dropOldBlocks(current.clockSlot)
		}
		if signer.reported.state != syncer.Ready {
			continue
		}
		if !previous.isSent || previous.state != syncer.Ready {
			if offer := h.Core.BuildOffer(&view.Head.Header, view.HeadState); offer != nil {
				offers = append(slices.Clip(offers), offer)
			}
		}
		for _, offer := range offers {
			if _, isInCommittee := offer.Committee.FindGroup(signer.groupID); !isInCommittee {
				continue
			}
			if !isSynced {
				h.Core.Chain.Store.Sync()
				isSynced = true
			}
			if h.Core.IsReady() {
				signer.send(wire.KindOffer, ssz.Marshal(&offer.Message))
			}
		}
	}
	return 0
}

// GetUsage reports the blocks that are kept for signers.
func (h *SignerHub) GetUsage() bounded.Usage {
	signers, keptCount := h.listSigners(), 0
	for _, signer := range signers {
		keptCount += signer.countKeptBlocks()
	}
	return bounded.NewUsage("signer_blocks", keptCount, max(1, len(signers))*maxKeptBlocks, h.Core.Config.MaxBlockBytes())
}
