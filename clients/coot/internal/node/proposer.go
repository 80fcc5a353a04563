package node

import (
	"crypto/ed25519"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/limits"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// A preview needs minPreviewParts (PART-PREVIEW-1).
const minPreviewParts = 4

// proposer prepares and builds the blocks of attached signers.
type proposer struct {
	node   *core
	signal limits.Signal
	// recollected belongs to prepareNextSlot.
	recollected recollection
	// headChangedAt is a monotonic time.
	headChangedAt atomic.Int64
	buildLimit    buildLimit

	// mutex guards previews, and is taken before the pool's locks.
	mutex    sync.Mutex
	previews previewState
}

// recollection is what the node has last asked its links for.
type recollection struct {
	slot uint64
	root types.Root
	// hasCertificate says that root is the build parent, and that its certificate was cached by then.
	hasCertificate bool
}

// previewState is what has been previewed for one slot.
type previewState struct {
	slot         uint64
	selection    pool.Selection
	nextSequence uint64
	nextOffset   time.Duration
}

// prepareNextSlot returns the time after which to call it again.
func (p *proposer) prepareNextSlot() time.Duration {
	n, now := p.node, p.node.clock.Now()
	clockSlot := n.network.GetNonNegativeSlot(now)
	p.dropPreviewsUpTo(max(n.chain.GetView().Head.Header.GetSlot(), max(clockSlot, 1)-1))
	if n.signers.CountSigners() == 0 || !n.IsReady() {
		return clock.Never
	}
	offset := now.Sub(n.network.GetSlotStart(int64(clockSlot)))
	nextOffset := min(p.requestSums(clockSlot+1, offset), p.publishPreview(clockSlot+1, offset))
	return min(nextOffset, n.network.GetDuration(timing.MaxProposerWait)) - offset - n.clock.Now().Sub(now)
}

func (p *proposer) dropPreviewsUpTo(slot uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.previews.slot <= slot {
		p.previews = previewState{}
	}
}

// requestSums asks for the parent's votes when that is due, or returns the offset in the slot at which it is.
func (p *proposer) requestSums(slot uint64, offset time.Duration) (nextOffset time.Duration) {
	n := p.node
	parentRoot := n.chain.GetBuildParent(slot)
	schedule := n.chain.States.GetSchedule(parentRoot)
	if schedule == nil || !n.signers.HasGroup(schedule.GetProposer(slot).GroupID) {
		return clock.Never
	}
	if dueOffset := n.network.GetDuration(timing.RecollectionOffset); offset < dueOffset {
		return dueOffset
	}
	previous, root := p.recollected, n.findFirstSegment(parentRoot)
	p.recollected = recollection{slot, root, root == parentRoot && slices.ContainsFunc(n.chain.ListCertificates(), func(cached *types.Certificate) bool {
		return cached.Data.BlockRoot == root
	})}
	data := n.chain.Tree.GetVoteData(root)
	if data == nil {
		return clock.Never
	}
	// The request is repeated only while the first segment is the parent.
	if p.recollected != previous && (root == parentRoot || slot != previous.slot || root != previous.root) {
		n.votes.applyEvent(func(votes *grid.Pool) { votes.RequestSums(data) })
	}
	if dueOffset := n.network.GetDuration(timing.AttendanceOffset); offset < dueOffset {
		return dueOffset
	}
	if root != parentRoot {
		n.votes.applyEvent(func(votes *grid.Pool) { votes.CollectForBlock(data) })
	}
	return clock.Never
}

// findFirstSegment returns the root of the first segment of a block's slot, or root itself if that is unknown.
// Slow groups have had time to vote for it, unlike for the slot's last segment (GRID-PROPOSER-2).
func (n *core) findFirstSegment(root types.Root) types.Root {
	if entry := n.chain.Tree.GetEntry(root); entry != nil {
		if first := n.chain.Tree.FindFirstSegment(entry); first != nil {
			return first.Root
		}
	}
	return root
}

// publishPreview publishes the preview that is due, and returns the offset in the slot of the next.
func (p *proposer) publishPreview(slot uint64, offset time.Duration) (nextOffset time.Duration) {
	n, head := p.node, p.node.chain.GetView().HeadState
	nodes := n.validator.ListProposerNodes(slot)
	if len(nodes) == 0 || nodes[0].PublicKey != n.getPublicKey() || head.Position.GetSlot() >= slot ||
		!n.signers.HasGroup(head.GetSchedule(n.network).GetProposer(slot).GroupID) {
		return clock.Never
	}
	interval := n.network.GetDuration(timing.PreviewInterval)
	nextOffset = max(0, offset).Truncate(interval) + interval
	isBlockExpected := offset < n.network.GetDuration(timing.PreviewBlockOffset) || len(n.imports.listHeaders())+len(n.exchange.ListIncomplete()) > 0
	// After an empty slot, a preview would delay the backups of the next one too.
	if head.Position.GetSlot()+2 < slot || head.Position.GetSlot()+1 < slot && isBlockExpected {
		return nextOffset
	}
	if n.pool.IsStreaming() && !p.isStreamPreviewDue(slot, offset) {
		return nextOffset
	}
	preview, content := p.selectPreview(head, slot, offset, nextOffset)
	if preview == nil {
		return nextOffset
	}
	signingRoot := n.network.Domains.Preview.GetSigningRoot(types.ComputeRoot(preview))
	signed := &types.SignedPreview{Preview: *preview, PublicKey: n.getPublicKey(), Signature: types.EdSignature(ed25519.Sign(n.privateKey, signingRoot[:]))}
	n.exchange.ServePreview(preview, content)
	n.SubmitMessage(gossip.TopicPreview, types.Encode(signed))
	return nextOffset
}

// isStreamPreviewDue applies SEGMENT-PREVIEW-1: until then the current slot's segments take the transfers.
func (p *proposer) isStreamPreviewDue(slot uint64, offset time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	n := p.node
	isSilent := n.clock.Elapsed() >= time.Duration(p.headChangedAt.Load())+n.network.GetDuration(timing.StreamSilence)
	return isSilent || offset >= n.network.GetDuration(timing.StreamPreviewOffset) || p.previews.slot == slot && p.previews.nextSequence > 0
}

// selectPreview returns nil if no preview is due, or if too few transfers are waiting.
func (p *proposer) selectPreview(head *state.State, slot uint64, offset, nextOffset time.Duration) (*types.Preview, types.HashedTransfers) {
	const minTransferCount = minPreviewParts * types.PartTransfers
	n, previews := p.node, &p.previews
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previews.slot != slot {
		*previews = previewState{slot: slot}
	}
	// Late transfers still get their share of the block.
	limit := int(float64(n.network.GetBlockLimit(&head.StateCore)) * offset.Seconds() / n.network.GetDuration(timing.Slot).Seconds())
	limit = min(limit, p.buildLimit.getTransferCount())
	selectedCount := previews.selection.Count
	if offset < previews.nextOffset || previews.nextSequence >= gossip.MaxPreviewsPerSlot ||
		min(limit, n.pool.CountSelectable())-selectedCount < minTransferCount {
		return nil, types.HashedTransfers{}
	}
	previews.nextOffset = nextOffset
	content := n.pool.SelectForBlock(&previews.selection, head, slot, limit, n.faults.IsCensored)
	if previews.selection.Count < selectedCount {
		previews.nextOffset = clock.Never // A new head has made a previewed transfer invalid.
	}
	if previews.nextOffset == clock.Never || len(content.Transfers) < minTransferCount {
		return nil, types.HashedTransfers{}
	}
	content = content.Slice(0, len(content.Transfers)/types.PartTransfers*types.PartTransfers)
	preview := &types.Preview{Slot: slot, Sequence: previews.nextSequence, PartRoots: types.ComputePartRoots(content.Transfers, content.Hashes)}
	previews.selection.Append(content)
	previews.nextSequence++
	return preview, content
}

// BuildBlock implements signerport.Node.
func (n *core) BuildBlock(slot, groupID uint64) *types.Block {
	n.waitForBuildParent(slot)
	n.waitForParentCertificate(slot)
	plan, err := n.chain.PlanBlock(slot)
	if err != nil || plan.ParentState.GetSchedule(n.network).GetProposer(slot).GroupID != groupID {
		return nil
	}
	return n.BuildSegment(plan)
}

// IsBulk implements signerport.Node.
func (n *core) IsBulk(root types.Root) bool { return n.pool.IsBulk(root) }

// HasIncludable implements signerport.Node.
func (n *core) HasIncludable(parent *state.State) bool {
	return n.pool.HasIncludable(parent, n.faults.IsCensored)
}

// BuildSegment implements signerport.Node.
func (n *core) BuildSegment(plan *chain.BuildPlan) *types.Block {
	start, candidates := n.clock.Elapsed(), new(transition.Candidates)
	if plan.Position.GetSlot() > plan.Parent.Header.GetSlot() {
		n.collectFirstSegmentItems(plan, candidates)
	}
	candidates.Transfers = n.proposer.selectTransfers(plan)
	block := n.chain.BuildBlock(plan, candidates)
	n.probeLinks(block)
	n.logger.Debug("built a block", "slot", plan.Position.GetSlot(), "position", plan.Position, "transfer_count", len(block.Body.Transfers),
		"duration", n.clock.Elapsed()-start)
	return block
}

// collectFirstSegmentItems adds what only a slot's first segment has (FC-BUILD-3), and the certificate whose signers it counts.
func (n *core) collectFirstSegmentItems(plan *chain.BuildPlan, candidates *transition.Candidates) {
	candidates.Body = n.validator.GetBlockCandidates(plan.Position.GetSlot())
	data := n.chain.Tree.GetVoteData(n.findFirstSegment(plan.Parent.Root))
	if data == nil {
		return
	}
	var collected *types.Certificate
	n.votes.applyEvent(func(votes *grid.Pool) { collected = votes.CollectForBlock(data) })
	if data.BlockRoot != plan.Parent.Root {
		candidates.Attendance = collected
	} else if collected != nil {
		// The cached certificate may have been crafted to leave out correct groups, so the node's own collection comes first.
		plan.Certificates = slices.Insert(plan.Certificates, 0, *collected)
	}
}

// verifyCandidatesInTime reports whether the pool has caught up with the forwarded transfers. If not, the node is overloaded.
func (n *core) verifyCandidatesInTime() bool {
	done := make(chan struct{})
	n.StartJob(func() {
		n.pool.VerifyCandidates()
		close(done)
	})
	return n.clock.Wait(done, n.network.GetSegmentDuration(timing.SelectionTimeout))
}

// selectTransfers returns the previewed transfers and those that fill the rest of the block (PART-PREVIEW-2).
func (p *proposer) selectTransfers(plan *chain.BuildPlan) []types.HashedTransfers {
	n, selection := p.node, new(pool.Selection)
	isOverloaded := !n.verifyCandidatesInTime()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.previews.slot == plan.Position.GetSlot() && plan.Position.IsInitial() {
		selection, p.previews.nextOffset = &p.previews.selection, clock.Never
	}
	maxCount := p.buildLimit.getTransferCount()
	limit := min(maxCount, plan.ParentState.GetSchedule(n.network).GetTransferLimit(plan.Position))
	if plan.Position.IsViewChange() {
		limit = min(limit, gossip.MaxPushedTransfers) // A view change must be pushed (SEGMENT-BUILD-1).
	}
	// A full block would be too late to be signed, and an empty one would displace those of other nodes (FORWARD-5).
	if isOverloaded {
		n.logger.Warn("building a small block, because the pool is busy", "slot", plan.Position.GetSlot())
		limit = min(limit, selection.Count+pool.MinOverloadedLength)
	}
	rest := n.pool.SelectForBlock(selection, plan.ParentState, plan.Position.GetSlot(), limit, n.faults.IsCensored)
	return append(truncateBatches(selection.Batches, maxCount), rest)
}

// waitForBuildParent waits for the blocks that were about to arrive when it was called: building beside one would orphan it (FC-BUILD-4).
func (n *core) waitForBuildParent(slot uint64) {
	awaited := n.listAwaitedBlocks(slot)
	for n.ctx.Err() == nil {
		changed, offsetSlots := n.imports.ended.SubscribeOnce(), timing.SlotTimer(0)
		for root, limitSlots := range n.listAwaitedBlocks(slot) {
			if awaited[root] > 0 {
				offsetSlots = max(offsetSlots, limitSlots)
			}
		}
		timeout := n.network.GetSlotStart(int64(slot)).Add(n.network.GetDuration(offsetSlots)).Sub(n.clock.Now())
		if offsetSlots == 0 || timeout <= 0 || timeout > n.network.GetDuration(timing.MaxProposerWait) {
			return
		}
		n.clock.Wait(changed, timeout)
	}
}

// waitForParentCertificate applies SEGMENT-PARENT-1. Signers may still lock on the previous slot's last segment.
func (n *core) waitForParentCertificate(slot uint64) {
	deadline := n.network.GetSlotStart(int64(slot)).Add(n.chain.GetStreamDuration(timing.ParentCertificateOffset))
	for n.ctx.Err() == nil {
		changed := n.signers.BuildInputs.SubscribeOnce()
		parent := n.chain.Tree.GetEntry(n.chain.GetBuildParent(slot))
		if parent == nil || parent.Header.Position.IsInitial() || parent.Header.GetSlot()+1 != slot || n.chain.FindCertificate(parent) != nil {
			return
		}
		timeout := deadline.Sub(n.clock.Now())
		if timeout <= 0 || timeout > n.network.GetDuration(timing.MaxProposerWait) || !n.clock.Wait(changed, timeout) {
			return
		}
	}
}

// listAwaitedBlocks maps the blocks that a builder waits for to the fraction of slot at which it gives up.
func (n *core) listAwaitedBlocks(slot uint64) map[types.Root]timing.SlotTimer {
	// A block moves from its assembly to the import queue and then to the tree, so they are read in that order.
	assembling, importing := n.exchange.ListIncomplete(), n.imports.listHeaders()
	view, awaited := n.chain.GetView(), map[types.Root]timing.SlotTimer{}
	addHeaders := func(headers []*types.BlockHeader, limitSlots timing.SlotTimer) {
		for _, header := range headers {
			if header.GetSlot() < slot && types.CompareRank(header, &view.Head.Header) > 0 && len(n.chain.Failures.ListFailedAt(header.Position)) == 0 {
				awaited[types.ComputeRoot(header)] = limitSlots
			}
		}
	}
	addHeaders(assembling, timing.BuildAssemblyOffset)
	addHeaders(importing, timing.BuildImportOffset)
	for _, certificate := range n.chain.ListCertificates() {
		if data := &certificate.Data; data.GetSlot() < slot && data.GetSlot()+2 >= slot && data.GetPosition().IsAfter(view.Finalized.Header.Position) {
			awaited[data.BlockRoot] = timing.BuildImportOffset
		}
	}
	maps.DeleteFunc(awaited, func(root types.Root, _ timing.SlotTimer) bool { return n.chain.IsKnown(root) })
	return awaited
}
