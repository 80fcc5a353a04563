package core

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	proposalLeadSlots = 4
	maxOfferAgeSlots  = 4
	// maxQueuedOffers bounds the offers that wait for an fsync; past it the oldest is dropped.
	maxQueuedOffers = 32
	// importingPollsPerRefresh polls notice an assembly that stops or resumes, without a signal for each part.
	importingPollsPerRefresh = 5
	// dialWaitSlots is the time that foreign nodes have to dial a node that has become ready (SERVE-14).
	dialWaitSlots = 2
)

// SignerHub sends statuses, offers and certificates to the attached signers.
type SignerHub struct {
	core            *Core
	connectionCount atomic.Uint64
	// readyAt is the monotonic time since which the node has been ready, if wasReady. Both belong to UpdateSigners.
	readyAt  time.Duration
	wasReady bool

	// mutex guards the fields below. No other lock is taken under it.
	mutex   sync.Mutex
	signers []*Signer
	offers  []*offer
	// quotas is keyed by registered group, so that reconnecting does not renew one.
	quotas map[uint64]*requestQuota
}

// offer is an Offer and the committee whose groups get it.
type offer struct {
	frame     wire.Frame
	committee *state.Committee
}

func (h *SignerHub) listSigners() []*Signer {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.signers)
}

// GetCount returns the number of attached signers.
func (h *SignerHub) GetCount() int { return len(h.listSigners()) }

func (h *SignerHub) isAttached(groupID uint64) bool {
	return slices.ContainsFunc(h.listSigners(), func(signer *Signer) bool { return signer.groupID == groupID })
}

func (h *SignerHub) isProposing() bool {
	c := h.core.Chain
	return h.isAttached(c.GetView().HeadState.GetSchedule().GetActingProposer(c.Rules.GenesisRoot, c.GetCurrentSlot()))
}

func (h *SignerHub) isQuorum() bool {
	committee := h.core.Chain.GetView().HeadState.Committee
	attached := ssz.NewBitlist(len(committee.Entries))
	for _, signer := range h.listSigners() {
		if index, isInCommittee := committee.FindGroup(signer.groupID); isInCommittee {
			attached.Set(index)
		}
	}
	return committee.IsQuorum(attached)
}

func (h *SignerHub) sendIfReady(origin grid.Origin, frame wire.Frame) {
	for _, signer := range h.listSigners() {
		if signer.Origin == origin && h.core.IsReady() {
			signer.connection.Send(frame)
		}
	}
}

// buildOffer returns nil if the block is not offered (SERVE-2).
func (c *Core) buildOffer(header *types.BlockHeader, postState *state.State) *offer {
	if header.GetSlot() == 0 || types.IsOlder(header.GetSlot(), c.Chain.GetClockSlot(), maxOfferAgeSlots) || !c.IsReady() {
		return nil
	}
	message := &wire.Offer{Header: *header, Data: postState.GetVoteData(header.Root()), RecentRoots: postState.Core.RecentRoots}
	return &offer{wire.NewFrame(wire.KindOffer, message), postState.Committee}
}

// queueOffer keeps the offer for an imported block until the next UpdateSigners.
func (h *SignerHub) queueOffer(imported *chain.Import) {
	if queued := h.core.buildOffer(&imported.Block.Header, imported.PostState); queued != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.offers = append(h.offers[max(0, len(h.offers)+1-maxQueuedOffers):], queued)
	}
}

// reportedStatus is what determines whether a signer needs a new NodeStatus (SERVE-1).
type reportedStatus struct {
	isSent    bool
	clockSlot int64
	state     syncer.State
	head      types.Root
}

// signerUpdate is one call of UpdateSigners. Its functions do their work at most once for all signers.
type signerUpdate struct {
	core   *Core
	status reportedStatus
	view   *chain.View
	offers []*offer
	// isPeersAnsweredDue marks the signers that get PeersAnswered if the node is ready.
	isPeersAnsweredDue map[*Signer]bool
	// syncStore makes view, and the offered blocks, durable. A signer's vote or lock rests on that.
	syncStore      func()
	getPeerClockMs func() int64
	listSchedules  func() map[uint64][]*state.Schedule
	surveyClocks   func() *wire.ClockSurvey
	isUndialable   func() bool
	segments       wire.SegmentStatus
}

// UpdateSigners implements SERVE-1, SERVE-2, SERVE-9 and SEGMENT-STATUS-1. One goroutine calls it on each tick, after
// Signals.Signers and each change of the chain or of the sync state, and after the wait that it returns, unless that is 0.
func (h *SignerHub) UpdateSigners() (wait time.Duration) {
	c, signers := h.core, h.listSigners()
	u := &signerUpdate{core: c, syncStore: sync.OnceFunc(c.Chain.Store.Sync), isPeersAnsweredDue: map[*Signer]bool{}}
	for _, signer := range signers { // This precedes the reading of the clocks that the signer gets (SERVE-12).
		u.isPeersAnsweredDue[signer] = c.Fence.isPassed(signer)
	}
	h.mutex.Lock()
	u.offers, h.offers = h.offers, nil
	h.mutex.Unlock()
	u.status = reportedStatus{isSent: true, clockSlot: c.Chain.GetClockSlot(), state: c.getServingState()}
	u.view = c.Chain.GetView()
	if u.status.state == syncer.Ready {
		u.status.head = u.view.Head.Root
	}
	u.getPeerClockMs = sync.OnceValue(func() int64 { return c.Sync.SurveyClocks().PeerClockMs })
	u.listSchedules = sync.OnceValue(u.findSchedules)
	u.surveyClocks = sync.OnceValue(func() *wire.ClockSurvey {
		return c.Links.surveyClocks(u.view.HeadState.Core.Sets.Active, u.status.clockSlot)
	})
	if !h.wasReady {
		h.readyAt = c.Chain.Clock.Monotonic()
	}
	h.wasReady = u.status.state == syncer.Ready
	u.isUndialable = sync.OnceValue(func() bool {
		return h.wasReady && c.Chain.Clock.Monotonic()-h.readyAt >= c.Config.Slots(dialWaitSlots) && c.Links.hasOnlyOutboundLinks()
	})
	var isTimed bool
	u.segments, isTimed = c.buildSegmentStatus(u.view)
	if isTimed {
		wait = c.Chain.GetStreamDuration(timing.ImportingRefresh) / importingPollsPerRefresh
	}
	for _, signer := range signers {
		if err := signer.checkGroup(); err != nil {
			signer.Disconnect()
			signer.connection.Refuse(err)
		} else {
			u.updateSigner(signer)
		}
	}
	return wait
}

func (u *signerUpdate) updateSigner(signer *Signer) {
	var frames []wire.Frame
	previous, isReady := signer.reported, u.status.state == syncer.Ready
	isNewlyReady := isReady && (!previous.isSent || previous.state != syncer.Ready)
	if highest := u.view.Highest; isReady && highest != nil && (isNewlyReady || highest != signer.reportedCertificate) {
		u.syncStore()
		frames = append(frames, wire.NewFrame(wire.KindCertified, &wire.Certified{Position: highest.Data.Position, BlockRoot: highest.Data.BlockRoot}))
	}
	offers := u.offers
	if isNewlyReady {
		offers = append(slices.Clip(offers), u.core.buildOffer(&u.view.Head.Header, u.view.HeadState))
	}
	var offerFrames []wire.Frame
	for _, queued := range offers {
		if isReady && queued != nil && queued.committee.HasGroup(signer.groupID) {
			u.syncStore()
			offerFrames = append(offerFrames, queued.frame)
		}
	}
	now, segments := u.core.Chain.Clock.Monotonic(), signer.reportedSegments
	refreshAge := u.core.Chain.GetStreamDuration(timing.ImportingRefresh) * (importingPollsPerRefresh - 1) / importingPollsPerRefresh
	isNewSlot, isUndialable := previous.clockSlot != u.status.clockSlot, signer.isReportedUndialable
	if isReady && (isNewlyReady || isNewSlot) && u.view.HeadState.HasLedgers() {
		frames = append(frames, wire.NewFrame(wire.KindClockSurvey, u.surveyClocks()))
	}
	if previous.isSent && isNewSlot && u.isUndialable() != isUndialable {
		isUndialable = !isUndialable
		frames = append(frames, wire.NewFrame(wire.KindReachability, &wire.Reachability{IsDialable: !isUndialable}))
	}
	if isReady && segments.isDue(&u.segments, isNewlyReady || isNewSlot, now-segments.sentAt > refreshAge) {
		segments = sentSegmentStatus{u.segments, now}
		segments.RoundTripMs = u.core.Links.GetRoundTripMs()
		frames = append(frames, wire.NewFrame(wire.KindSegmentStatus, &segments.SegmentStatus))
	}
	isPeersAnsweredDue := isReady && u.isPeersAnsweredDue[signer]
	if previous != u.status || isPeersAnsweredDue {
		frames = append(frames, wire.NewFrame(wire.KindNodeClock, new(u.core.Sync.SurveyStakes().NodeClock)))
		frames = append(frames, wire.NewFrame(wire.KindNodeStatus, u.buildNodeStatus(signer.groupID)))
	}
	if isPeersAnsweredDue {
		frames = append(frames, wire.Frame{Kind: wire.KindPeersAnswered})
	}
	// A pause during the fsync ends readiness. The state change then causes another update.
	if len(frames)+len(offerFrames) > 0 && u.core.getServingState() == u.status.state {
		signer.reported, signer.reportedCertificate, signer.reportedSegments = u.status, u.view.Highest, segments
		signer.isReportedUndialable = isUndialable
		if isPeersAnsweredDue {
			u.core.Fence.removeSigner(signer)
		}
		signer.connection.Send(append(frames, offerFrames...)...)
	}
}

// findSchedules returns, for each slot that a status covers, the schedules of the head and of the build parent.
func (u *signerUpdate) findSchedules() map[uint64][]*state.Schedule {
	schedules, clockSlot := map[uint64][]*state.Schedule{}, uint64(max(u.status.clockSlot, 0))
	for slot := max(clockSlot, 1); u.status.state == syncer.Ready && slot <= clockSlot+proposalLeadSlots; slot++ {
		schedules[slot] = []*state.Schedule{u.view.HeadState.GetSchedule()}
		if parent := u.core.Chain.Proposals.FindParent(slot); parent.Root != u.view.Head.Root {
			schedules[slot] = append(schedules[slot], u.core.Chain.States.FindSchedule(parent))
		}
	}
	return schedules
}

func (u *signerUpdate) buildNodeStatus(groupID uint64) *wire.NodeStatus {
	status := &wire.NodeStatus{State: uint8(u.status.state), PeerClockMs: uint64(max(u.getPeerClockMs(), 0)), Head: u.view.Head.Header}
	for slot, schedules := range u.listSchedules() {
		if slices.ContainsFunc(schedules, func(schedule *state.Schedule) bool {
			return schedule != nil && schedule.IsPossibleProposer(u.core.Chain.Rules.GenesisRoot, slot, groupID)
		}) {
			status.ProposalSlots = append(status.ProposalSlots, slot)
		}
	}
	slices.Sort(status.ProposalSlots)
	return status
}

// FindBuiltBlock returns a block that this node has built and still keeps, or nil (PART-CONFIRM-1).
func (h *SignerHub) FindBuiltBlock(root types.Root) *types.Block {
	for _, signer := range h.listSigners() {
		if block := signer.findKeptBlock(root); block != nil {
			return block
		}
	}
	return nil
}

// HandleBuilderPart takes an answer to Environment.RequestBuilderParts, and keeps no reference to it.
func (h *SignerHub) HandleBuilderPart(builder types.EdKey, part *wire.BlockPart) {
	for _, signer := range h.listSigners() {
		if pending := signer.confirmation.Load(); pending != nil && pending.builder == builder && pending.block.Root == part.BlockRoot {
			pending.addPart(part)
			h.core.Signals.Jobs.Notify()
		}
	}
}

// dropObsoleteBlocks frees the kept blocks that no signature can still publish.
func (h *SignerHub) dropObsoleteBlocks() {
	for _, signer := range h.listSigners() {
		signer.dropObsoleteBlocks()
	}
}

func (h *SignerHub) getUsage() bounded.Usage {
	signers := h.listSigners()
	usage := bounded.NewUsage("signer_blocks", 0, max(1, len(signers))*maxKeptBlocks, types.GetMaxBlockBytes(h.core.Chain.GetBlockLimit()))
	for _, signer := range signers {
		usage.Bytes += signer.countKeptBytes()
	}
	return usage
}
