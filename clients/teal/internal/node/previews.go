package node

import (
	"crypto/ed25519"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	minPreviewParts = 4
	// partsPerVerification keeps a batch large enough to be cheap, and short enough not to delay an import.
	partsPerVerification = 8
	// With an older head, previewed blocks rarely arrive, so their verification is left to the import.
	maxPreviewHeadAgeSlots = 3
)

// previewService publishes the next block's first parts if this node will build it, and verifies those
// of other builders (PART-PREVIEW-1, PART-PREVIEW-4).
type previewService struct {
	node *Node

	// The ChainService's lock guards the draft and its next sequence number.
	draft    *pool.Draft
	sequence uint64

	mutex       sync.Mutex              // Guards the fields below.
	unverified  []types.HashedTransfers // One part each.
	isVerifying bool
}

// getDraft returns the previewed start of the block of slot, which may be empty. Like the next four
// methods, it requires the ChainService's lock.
func (p *previewService) getDraft(slot uint64) *pool.Draft {
	if p.draft != nil && p.draft.Slot == slot {
		return p.draft
	}
	return p.newDraft(slot)
}

func (p *previewService) newDraft(slot uint64) *pool.Draft {
	return &pool.Draft{Slot: slot, IsCensored: p.node.Faults.IsCensored}
}

// expirePreviews drops what an import or the clock has made obsolete.
func (p *previewService) expirePreviews() {
	importedSlot, clockSlot := p.node.Chain.lastImportedSlot, p.node.GetClockSlot()
	if p.draft != nil && (p.draft.Slot <= importedSlot || int64(p.draft.Slot) < clockSlot) {
		p.draft = nil
	}
	p.node.Host.ExpirePreviews(importedSlot, clockSlot)
}

func (p *previewService) isNextBuilder(slot uint64) bool {
	n := p.node
	currentSlot, phase := n.forwarding.getPhase()
	if slot != currentSlot+1 || phase == pool.PhaseAwaitingBlock || n.GetClockSlot() < 0 || !n.Chain.isReady() {
		return false
	}
	route := n.Chain.validator.GetProposerRoute(slot)
	return len(route.Nodes) > 0 && route.Nodes[0].PublicKey == n.Key && n.signers.hasGroup(route.GroupID)
}

func (p *previewService) startPublishing() {
	slot := uint64(max(p.node.GetClockSlot(), 0)) + 1
	if (p.draft == nil || p.draft.Slot != slot) && p.isNextBuilder(slot) {
		draft := p.getDraft(slot)
		p.draft, p.sequence = draft, 0
		go p.publishPreviews(draft)
	}
}

// publishPreviews extends draft at each twelfth of the slot, for as long as this node is the next builder.
func (p *previewService) publishPreviews(draft *pool.Draft) {
	n := p.node
	interval := n.getSlotDuration(previewInterval)
	for {
		isCurrent := false
		n.Chain.withLock(func() {
			isCurrent = p.draft == draft && p.sequence < gossip.MaxPreviews && p.isNextBuilder(draft.Slot)
			if isCurrent {
				p.extendDraft(draft)
			}
		})
		remaining := n.getTimeUntil(int64(draft.Slot), 0)
		if !isCurrent || remaining <= interval {
			return
		}
		time.Sleep(remaining%interval + time.Millisecond)
	}
}

func (p *previewService) extendDraft(draft *pool.Draft) {
	n, tree := p.node, p.node.Chain.chain
	pending, _ := n.imports.listPending()
	if n.Chain.lastImportedSlot+1 < draft.Slot && len(pending)+len(n.Host.ListAssembling()) > 0 {
		return // The arriving block would include what is previewed now.
	}
	if n.Syncer.IsDelivering() || int64(tree.GetHead().Header.GetSlot()) < n.GetClockSlot()-1 {
		return // The head is about to change, or the previous slot had no block (PART-PREVIEW-1).
	}
	isEarly := n.getTimeUntil(int64(draft.Slot)-1, streamingPreview) > 0 && time.Since(n.segments.headChangedAt) < n.getSlotDuration(idleHeadPreviewDelay)
	if isEarly && n.segments.isStreaming() {
		return // A segment of the current slot would include what is previewed now (SEGMENT-PREVIEW-1).
	}
	n.segments.limitExcess(draft, tree.GetHead())
	elapsedFraction := 1 - float64(n.getTimeUntil(int64(draft.Slot), 0))/float64(n.Network.GetDuration(1))
	limit := min(int(min(elapsedFraction, 1)*float64(tree.GetBlockLimit())), n.proposals.buildLimit.getMaxCount())
	added := n.Chain.pool.ExtendDraft(draft, tree.GetHeadState(), tree.GetHead().Root, limit, minPreviewParts)
	if len(added.PartRoots) == 0 {
		return
	}
	signed := &wire.SignedPreview{Preview: wire.Preview{Slot: draft.Slot, Sequence: p.sequence, PartRoots: added.PartRoots}, PublicKey: n.Key}
	p.sequence++
	message := n.Network.PreviewDomain.ComputeSigningRoot(&signed.Preview)
	signed.Signature = types.EdSignature(ed25519.Sign(n.privateKey, message[:]))
	err := n.Gossip.validateAndPublish(gossip.Publication{Topic: gossip.TopicPreview, Message: signed})
	if err == nil {
		n.Host.StartPreview(&signed.Preview, added.Transfers, added.Hashes)
	}
}

// HandlePreviewPart implements p2p.Handler.
func (p *previewService) HandlePreviewPart(root types.Root, transfers types.Transfers, hashes []types.Root) {
	if p.isBehind() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.unverified) < types.MaxParts {
		p.unverified = append(p.unverified, types.HashedTransfers{Transfers: transfers, Hashes: hashes, PartRoots: []types.Root{root}})
	}
	if !p.isVerifying {
		p.isVerifying = true
		go p.verifyParts()
	}
}

// isBehind reports whether speculative verification would take CPU time from catching up.
func (p *previewService) isBehind() bool {
	n := p.node
	return n.Syncer.IsDelivering() || n.GetClockSlot()-int64(n.Chain.GetView().GetHead().Header.GetSlot()) > maxPreviewHeadAgeSlots
}

// takeParts returns the next parts whose previews are still kept. If there is none, verification ends.
// The result reuses the memory of previous.
func (p *previewService) takeParts(previous types.HashedTransfers) types.HashedTransfers {
	taken := types.HashedTransfers{Transfers: previous.Transfers[:0], Hashes: previous.Hashes[:0]}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.unverified) > 0 && len(taken.PartRoots) < partsPerVerification {
		part := p.unverified[0]
		p.unverified = slices.Delete(p.unverified, 0, 1)
		if kept, _ := p.node.Host.FindPart(part.PartRoots[0]); kept != nil {
			taken.Transfers, taken.Hashes = append(taken.Transfers, part.Transfers...), append(taken.Hashes, part.Hashes...)
			taken.PartRoots = append(taken.PartRoots, part.PartRoots...)
		}
	}
	p.isVerifying = len(taken.PartRoots) > 0
	return taken
}

func (p *previewService) verifyParts() {
	for parts := p.takeParts(types.HashedTransfers{}); len(parts.PartRoots) > 0; parts = p.takeParts(parts) {
		p.node.cachePartSignatures(parts)
	}
}

// cachePartSignatures verifies the transfers of full parts without the ChainService's lock, so that an import need not.
func (n *Node) cachePartSignatures(parts types.HashedTransfers) {
	service, batch := n.Chain, pool.NewHashedBatch(n.Network, parts.Transfers, parts.Hashes)
	service.withLock(func() { service.pool.ScheduleChecks(batch, service.chain.GetHeadState(), service.chain.GetHeadState()) })
	batch.Verify()
	for index, root := range parts.PartRoots {
		if keys := batch.ListValidKeys(index*types.PartTransfers, types.PartTransfers); keys != nil {
			service.chain.GetSignatureCache().AddVerifiedPart(root, keys)
		}
	}
}
