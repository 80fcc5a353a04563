package core

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of PART-PREVIEW-1.
const (
	minPreviewParts = 4
)

// unreservedTransfers of each sender in a segment may use the share that bulk transfers leave to others (SEGMENT-SHARE-1).
const unreservedTransfers = 256

// Builder prepares and builds the blocks of the attached signers.
type Builder struct {
	core    *Core
	limiter buildLimiter

	// mutex guards the fields below, and serializes previews and builds.
	mutex sync.Mutex
	// slot is the slot that is being prepared.
	slot uint64
	// prefix holds its previewed parts, or is nil.
	prefix        *pool.Prefix
	previewCount  uint64
	nextPreviewAt time.Duration
	// summed is the latest request for sums, and isCollected is set once their answers were verified ahead of the build.
	summed      sumRequest
	isCollected bool
}

type sumRequest struct {
	root        types.Root
	isCertified bool
}

// recordImport follows each import (FORWARD-6).
func (b *Builder) recordImport(block *types.Block) {
	if c := b.core; block.Header.Position.IsInitial() && c.IsReady() {
		b.limiter.recordImport(block, -float64(c.getTimeUntilSlot(block.Header.GetSlot()))/float64(c.Config.Slots(1)), c.Chain.GetBlockLimit())
	}
}

// PrepareProposal does what a proposer's node does in the slot before its own. It returns the time until
// it is due again, or 0 if the next tick, head or route is soon enough.
func (b *Builder) PrepareProposal() time.Duration {
	slot := b.core.Chain.GetCurrentSlot() + 1
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.slot <= b.core.Chain.GetView().Head.Header.GetSlot() || b.slot+1 < slot {
		b.prefix = nil
	}
	isPreviousDone := b.core.Chain.GetView().Head.Header.GetSlot()+1 >= slot || b.core.IsSlotPast(timing.BlockOverdue)
	if !isPreviousDone || !b.core.IsReady() {
		return 0
	}
	if b.slot != slot {
		b.slot, b.prefix, b.previewCount, b.nextPreviewAt, b.summed = slot, nil, 0, 0, sumRequest{}
	}
	if b.core.IsSlotPast(timing.SumRequest) {
		b.requestSums()
	}
	if !b.isPreviewer() || b.core.Sync.IsCatchingUp() {
		return 0
	}
	if wait := b.getPreviewDelay(); wait > 0 {
		return wait
	}
	if now := b.core.Chain.Clock.Monotonic(); now >= b.nextPreviewAt {
		b.nextPreviewAt = now + timing.PreviewInterval.Get(b.core.Config)
		b.publishPreview()
	}
	return max(b.nextPreviewAt-b.core.Chain.Clock.Monotonic(), time.Millisecond)
}

// getPreviewDelay implements SEGMENT-PREVIEW-1: until then, the current slot's segments take the transfers.
func (b *Builder) getPreviewDelay() time.Duration {
	c := b.core
	if b.previewCount > 0 || !c.Chain.IsStreaming() {
		return 0
	}
	headAge := c.Chain.Clock.Monotonic() - time.Duration(c.headChangedAt.Load())
	return min(c.getTimeUntilSlot(b.slot-1)+timing.StreamingPreviewStart.Get(c.Config), timing.HeadIdle.Get(c.Config)-headAge)
}

// newSelection returns the limits for up to limit transfers after prefix, in a block of slot with room for that many.
func (b *Builder) newSelection(parentRoot types.Root, prefix *pool.Prefix, slot uint64, room, limit int) pool.Selection {
	c := b.core
	selection := pool.Selection{Prefix: prefix, Slot: slot, Limit: limit, IsExcluded: c.IsCensored}
	if c.Chain.IsStreaming() {
		isLate := -c.getTimeUntilSlot(slot) >= timing.LateForwarding.Get(c.Config)
		selection.UnreservedCount = unreservedTransfers
		selection.ReservedCount = max(0, limit-(room-prefix.CountTransfers()-c.getReservedCount(isLate)))
		since := time.Duration(c.headChangedAt.Load())
		if highest := c.Chain.GetView().Highest; highest != nil && highest.Data.BlockRoot == parentRoot {
			since = max(since, highest.RaisedAt)
		}
		minPeriod := time.Duration(c.Chain.GetView().HeadState.GetParameters().GetSegmentIntervalMs(c.Config)) * time.Millisecond
		period := min(max(minPeriod, c.Chain.Clock.Monotonic()-since), c.Config.Slots(1))
		selection.ExcessLimit = int(time.Duration(c.Chain.GetBlockLimit())*period/c.Config.Slots(1)) - prefix.CountTransfers()
	}
	return selection
}

// requestSums collects the votes for the first segment of the parent's slot again, so that slow groups do not count
// as absent (GRID-PROPOSER-1, GRID-PROPOSER-2).
func (b *Builder) requestSums() {
	c := b.core
	parent := c.Chain.Proposals.FindParent(b.slot)
	schedule := c.Chain.States.FindSchedule(parent)
	if parent.Header.Position.IsZero() || schedule == nil || !c.Signers.isAttached(schedule.GetProposer(c.Chain.Rules.GenesisRoot, b.slot)) {
		return
	}
	data, request := b.findAttendanceData(parent), sumRequest{parent.Root, c.Chain.Certificates.FindByBlock(parent.Root) != nil}
	if data != nil {
		request = sumRequest{data.BlockRoot, true}
	}
	if request == b.summed {
		if data != nil && !b.isCollected && c.IsSlotPast(timing.SumCollection) {
			b.isCollected = true
			c.Votes.AccessPool(func(pool *grid.Pool) { pool.CollectAgain(data) })
		}
		return
	}
	if data == nil {
		parent, parentState := c.Chain.Proposals.ChooseParent(b.slot)
		if parent == nil {
			return
		}
		data = new(parentState.GetVoteData(parent.Root))
	}
	b.summed, b.isCollected = request, false
	c.Votes.AccessPool(func(pool *grid.Pool) { pool.RequestSums(data) })
}

// findAttendanceData returns the vote data of the first segment of parent's slot, or nil if that is parent. A slow
// member has had most of a slot to vote for it, and no time for the last one (GRID-PROPOSER-2).
func (b *Builder) findAttendanceData(parent *store.Entry) *types.VoteData {
	segments, _ := b.core.Chain.ListSlotSegments(parent)
	if len(segments) < 2 {
		return nil
	}
	if certificate := b.core.Chain.Certificates.FindByBlock(segments[0].Root); certificate != nil {
		return &certificate.Data
	}
	return nil
}

func (b *Builder) isPreviewer() bool {
	route := b.core.Gossip.Routes.FindProposerRoute(b.slot)
	return route != nil && route.Nodes[0].PublicKey == b.core.PublicKey && b.core.Signers.isAttached(route.GroupID)
}

// publishPreview implements one step of PART-PREVIEW-1.
func (b *Builder) publishPreview() {
	c, view := b.core, b.core.Chain.GetView()
	// A block that is on its way would invalidate most of the preview.
	if !isPreviewUseful(view.Head.Header.GetSlot(), b.slot) || b.getParentWait(b.slot, func(types.Root) bool { return true }) > 0 {
		return
	}
	prefix := cmp.Or(b.prefix, pool.NewPrefix(view.HeadState)).Rebase(view.HeadState)
	if b.prefix != nil && prefix.CountTransfers() < b.prefix.CountTransfers() {
		return
	}
	elapsed := min(c.Config.Slots(1)-c.getTimeUntilSlot(b.slot), c.Config.Slots(1))
	limit := min(int(time.Duration(c.Chain.GetBlockLimit())*elapsed/c.Config.Slots(1)), c.Pool.CountAvailable(), b.limiter.getLimit()) - prefix.CountTransfers()
	if limit < minPreviewParts*types.PartTransfers {
		return
	}
	transfers, hashes := c.Pool.SelectTransfers(b.newSelection(view.Head.Root, prefix, b.slot, c.Chain.GetBlockLimit(), limit-limit%types.PartTransfers))
	count := len(transfers) - len(transfers)%types.PartTransfers
	if count < minPreviewParts*types.PartTransfers {
		return
	}
	transfers, hashes = transfers[:count], hashes[:count]
	signed := wire.SignedPreview{Preview: wire.Preview{Slot: b.slot, Sequence: b.previewCount, PartRoots: types.ComputePartRoots(transfers, hashes)},
		PublicKey: c.PublicKey}
	parts := types.NewPartList(ssz.Root(&signed.Preview), b.slot, transfers, hashes, signed.Preview.PartRoots)
	message := c.Chain.Rules.Domains.Preview.ComputeMessage(parts.Root)
	signed.Signature = c.Sign(message[:])
	if err := c.Submit(gossip.TopicPreview, ssz.Marshal(&signed)); err != nil {
		c.Chain.Logger.Debug("a preview was not published", "slot", b.slot, "error", err)
		return
	}
	c.Parts.AddOwnPreview(parts)
	c.Environment.OnAssemblyStarted()
	prefix.Append(parts)
	b.prefix = prefix
	b.previewCount++
}

// getParentWait returns how long a build for slot still waits for a block that is about to arrive
// and satisfies isAwaited. Building beside it would orphan it, and under load that repeats in every slot (FC-BUILD-4).
func (b *Builder) getParentWait(slot uint64, isAwaited func(types.Root) bool) time.Duration {
	c, view := b.core, b.core.Chain.GetView()
	isBetter := func(block *types.Block) bool {
		return block.Header.GetSlot() < slot && block.Header.Outranks(&view.Head.Header) &&
			c.Chain.Failures.CountFailedAt(block.Header.Position) == 0 && isAwaited(block.Root)
	}
	isMissing := func(data *types.VoteData) bool {
		return data.Position.GetSlot() < slot && data.Position.GetSlot()+2 >= slot && data.Position.IsAfter(view.Finalized.Header.Position) &&
			c.Chain.IsMissing(data.BlockRoot) && isAwaited(data.BlockRoot)
	}
	switch {
	case c.Chain.Queue.FindFunc(isBetter) != nil || len(c.Chain.Certificates.ListFunc(isMissing)) > 0:
		return c.getTimeUntilSlot(slot + 1)
	case c.Parts.IsAssembling(isBetter):
		return c.getTimeUntilSlot(slot) + timing.BuildAssemblyWait.Get(c.Config)
	}
	return 0
}

// buildInitialBlock implements FC-BUILD-1. It returns nil unless groupID is the proposer.
func (b *Builder) buildInitialBlock(slot, groupID uint64) *types.Block {
	c := b.core
	b.mutex.Lock()
	defer b.mutex.Unlock()
	parent, parentState := c.Chain.Proposals.ChooseParent(slot)
	if parent == nil || parentState.GetSchedule().GetProposer(c.Chain.Rules.GenesisRoot, slot) != groupID {
		return nil
	}
	position, proposal := parentState.GetParameters().GetInitialPosition(slot), b.newFirstProposal(parent, parentState, slot)
	if c.Sync.IsCatchingUp() { // The block will be orphaned, so its transfers would be executed for nothing.
		return c.Chain.Proposals.BuildBlock(parent, parentState, position, proposal)
	}
	prefix := pool.NewPrefix(parentState)
	if b.slot == slot && b.prefix != nil && b.prefix.CountTransfers() <= min(parentState.GetParameters().GetBlockLimit(c.Config), b.limiter.getLimit()) {
		prefix = b.prefix.Rebase(parentState)
	}
	return b.buildWithTransfers(parent, parentState, position, proposal, prefix)
}

// buildSegment implements step 4 of SEGMENT-BUILD-1. It returns nil if the parent or its certificate has gone.
func (b *Builder) buildSegment(parent *store.Entry, parentState *state.State, position types.Position) *types.Block {
	c := b.core
	certificate := c.Chain.Proposals.FindCertificate(parent.Root)
	if certificate == nil || c.Chain.FindInTree(parent.Root) == nil {
		return nil
	}
	proposal := new(transition.Proposal)
	if position.IsFirstInSlot(parent.Header.Position) {
		proposal = b.newFirstProposal(parent, parentState, position.GetSlot())
	}
	proposal.Certificates = append(proposal.Certificates, certificate)
	block := b.buildWithTransfers(parent, parentState, position, proposal, pool.NewPrefix(parentState))
	if block.Body.GetCertificate() == nil {
		return nil
	}
	return block
}

// newFirstProposal implements FC-BUILD-2 and FC-BUILD-3 for the first block of slot.
func (b *Builder) newFirstProposal(parent *store.Entry, parentState *state.State, slot uint64) *transition.Proposal {
	c := b.core
	proposal := &transition.Proposal{Operations: c.Gossip.Operations.List(slot)}
	c.Gossip.Evidence.AddTo(proposal)
	// What the grid collects now comes before a cached certificate, which may have been crafted to leave out correct groups.
	var collected *types.Certificate
	data := b.findAttendanceData(parent)
	if data != nil {
		c.Votes.AccessPool(func(pool *grid.Pool) { proposal.Attendance = pool.CollectAgain(data) })
	}
	if data == nil || c.Chain.Proposals.FindCertificate(parent.Root) == nil {
		c.Votes.AccessPool(func(pool *grid.Pool) { collected = pool.CollectAgain(new(parentState.GetVoteData(parent.Root))) })
	}
	proposal.Certificates = slices.DeleteFunc([]*types.Certificate{collected, c.Chain.Proposals.ChooseCertificate(parent, parentState, slot)},
		func(certificate *types.Certificate) bool { return certificate == nil })
	return proposal
}

func (b *Builder) buildWithTransfers(
	parent *store.Entry, parentState *state.State, position types.Position, proposal *transition.Proposal, prefix *pool.Prefix,
) *types.Block {
	c := b.core
	room := parentState.GetSchedule().GetTransferRoom(c.Config, position)
	limit := min(room, max(b.limiter.getLimit(), prefix.CountTransfers())) - prefix.CountTransfers()
	if position.IsViewChange() {
		limit = min(limit, wire.MaxPushedTransfers)
	}
	transfers, hashes := c.Pool.SelectTransfers(b.newSelection(parent.Root, prefix, position.GetSlot(), room, limit))
	prefix.FillProposal(proposal, transfers, hashes)
	return c.Chain.Proposals.BuildBlock(parent, parentState, position, proposal)
}

// getCertificateWait implements SEGMENT-PARENT-1: signers may still lock on the previous slot's last segment.
func (b *Builder) getCertificateWait(slot uint64) time.Duration {
	c := b.core
	parent := c.Chain.Proposals.FindParent(slot)
	if parent.Header.GetSlot()+1 != slot || parent.Header.Position.IsInitial() || c.Chain.Proposals.FindCertificate(parent.Root) != nil {
		return 0
	}
	return c.getTimeUntilSlot(slot) + c.Chain.GetStreamDuration(timing.ParentCertificate)
}

// newParentWait returns Job.GetWait for a build. Blocks that become known later do not count, or a
// faulty proposer could keep the builder waiting with one after another.
func (b *Builder) newParentWait(slot uint64) func() time.Duration {
	known := map[types.Root]bool{}
	b.getParentWait(slot, func(root types.Root) bool {
		known[root] = true
		return false
	})
	return func() time.Duration {
		return max(b.getParentWait(slot, func(root types.Root) bool { return known[root] }), b.getCertificateWait(slot))
	}
}

// isPreviewUseful is false after two consecutive slots without a block. On an overloaded network,
// previews of blocks that are never proposed would take the CPU time that the next block needs.
func isPreviewUseful(headSlot, previewSlot uint64) bool {
	return headSlot < previewSlot && previewSlot <= headSlot+2
}
