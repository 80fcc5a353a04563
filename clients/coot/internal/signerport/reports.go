package signerport

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	maxOfferAgeSlots  = 4
	proposalLeadSlots = 4
	// maxPendingOffers wait for one fsync. More arrive only while the node catches up, and then the latest matter.
	maxPendingOffers = 2 * types.MaxSegmentsPerSlot
)

type pendingOffer struct {
	*types.Offer
	committee *state.Committee
}

func newOffer(header *types.BlockHeader, root types.Root, post *state.State) pendingOffer {
	return pendingOffer{&types.Offer{Header: *header, Data: post.GetVoteData(root), RecentRoots: post.RecentRoots}, post.Committee}
}

// reported is what a signer has been told. It belongs to Step.
type reported struct {
	hasStatus, isUndialable              bool
	state                                syncer.State
	clockSlot                            int64
	headRoot, offeredRoot, certifiedRoot types.Root
	segmentStatus                        types.SegmentStatus
	segmentStatusAt                      time.Duration
}

// HandleUpdate is called for each change of the chain. It leaves the fsyncs to Step, so the chain never waits for them.
func (p *Port) HandleUpdate(update *chain.Update) {
	p.BuildInputs.Notify()
	defer p.lock()()
	if len(p.sessions) == 0 {
		return
	}
	if block := update.Imported; block != nil {
		p.offers = append(p.offers[max(0, len(p.offers)+1-maxPendingOffers):], newOffer(&block.Header, block.Root, update.ImportedState))
	}
	p.Signal.Notify()
}

// Step sends statuses, offers and Certified frames (SERVE-1, SERVE-2, SERVE-9). Run it at the start of each slot and after a change of the sync state.
// It returns the time after which to call it again.
func (p *Port) Step() time.Duration {
	p.removeExpired()
	if isBacked := p.IsBacked(); isBacked != p.wasBacked {
		p.wasBacked = isBacked
		p.node.HandleBackingChange()
	}
	wait := p.sendReports()
	if _, isWaiting := p.GetLongestWait(); !isWaiting {
		return wait
	}
	p.requestTimes()
	return min(wait, p.chain.Network.GetDuration(timing.FenceInterval))
}

// sendReports returns the time after which a SegmentStatus may be due.
func (p *Port) sendReports() (wait time.Duration) {
	unlock := p.lock()
	sessions, offers := slices.Clone(p.sessions), p.offers
	p.offers = nil
	unlock()
	if len(sessions) == 0 {
		return clock.Never
	}
	// Whatever a signer learns from a ready node must be durable first. The state is read again
	// after the fsyncs, because the process may have been paused during them.
	syncState, view := p.node.RefreshState(), p.chain.GetView()
	var highest *chain.HighestCertificate
	if syncState == syncer.Ready {
		p.chain.SyncBlocks()
		if slices.ContainsFunc(sessions, func(current *Session) bool { return current.lacksCertified(view.Highest) }) {
			highest = p.chain.SyncHighestCertificate()
		}
		syncState = p.node.RefreshState()
	}
	segmentStatus, wait := p.readSegmentStatus(view)
	for _, current := range sessions {
		if current.checkGroup() != nil {
			continue
		}
		if frames := current.listReports(syncState, view, highest, offers, segmentStatus); len(frames) > 0 {
			current.connection.Send(p.node.DistortSignerFrames(frames)...)
		}
		if last := &current.reported; syncState == syncer.Ready && !last.segmentStatus.ImportingPosition.IsZero() {
			wait = min(wait, last.segmentStatusAt+p.chain.GetStreamDuration(timing.ImportingStatusInterval)-p.clock.Elapsed())
		}
	}
	return wait
}

func (s *Session) lacksCertified(highest *chain.HighestCertificate) bool {
	return highest != nil && s.reported.certifiedRoot != highest.Data.BlockRoot
}

// listReports returns the frames that are due, and notes them as sent. highest is nil or durable.
func (s *Session) listReports(
	syncState syncer.State, view *chain.View, highest *chain.HighestCertificate, offers []pendingOffer, segmentStatus types.SegmentStatus,
) (frames []wire.Frame) {
	p, last := s.port, &s.reported
	isReady, clockSlot := syncState == syncer.Ready, p.getClockSlot()
	// The wait ends before the clocks are read, so that the status is from after the round trips.
	havePeersAnswered := isReady && s.endWait(view.HeadState.Committee)
	isStatusDue := havePeersAnswered || !last.hasStatus || last.state != syncState || last.clockSlot != clockSlot || isReady && last.headRoot != view.Head.Root
	if isReady && last.state != syncer.Ready {
		offers = []pendingOffer{newOffer(&view.Head.Header, view.Head.Root, view.HeadState)}
	}
	isNewSlotOrState := last.state != syncState || last.clockSlot != clockSlot
	last.hasStatus, last.state, last.clockSlot, last.headRoot = true, syncState, clockSlot, view.Head.Root
	if !isReady {
		last.offeredRoot, last.certifiedRoot, offers = types.Root{}, types.Root{}, nil
	} else if s.lacksCertified(highest) {
		last.certifiedRoot = highest.Data.BlockRoot
		frames = append(frames, wire.NewFrame(direct.KindCertified, &types.Certified{Position: highest.Data.GetPosition(), BlockRoot: highest.Data.BlockRoot}))
	}
	if isNewSlotOrState {
		frames = append(frames, s.listSlotReports(isReady, view.HeadState)...)
	}
	if isReady {
		frames = append(frames, s.listSegmentStatus(segmentStatus, isNewSlotOrState)...)
	}
	if isStatusDue {
		status := &types.NodeStatus{State: uint8(syncState), PeerClockMs: p.node.GetPeerClockMs(), Head: view.Head.Header}
		if isReady {
			status.ProposalSlots = s.listProposalSlots(view, uint64(max(clockSlot, 0)))
		}
		frames = append(frames, wire.NewFrame(direct.KindNodeClock, p.node.GetNodeClock()), wire.NewFrame(direct.KindNodeStatus, status))
	}
	if havePeersAnswered {
		frames = append(frames, wire.Frame{Kind: direct.KindPeersAnswered})
	}
	for _, offer := range offers {
		_, isVoter := state.FindEntry(offer.committee.Entries, s.groupID)
		isRecent := !p.chain.Network.IsOlderThan(offer.Header.GetSlot(), maxOfferAgeSlots, p.clock.Now())
		if isVoter && isRecent && offer.Header.Height > 0 && last.offeredRoot != offer.Data.BlockRoot {
			last.offeredRoot = offer.Data.BlockRoot
			frames = append(frames, wire.NewFrame(direct.KindOffer, offer.Offer))
		}
	}
	return frames
}

// listSlotReports returns the frames that are due at the start of a slot or of readiness (SERVE-13, SERVE-14), and notes them as sent.
func (s *Session) listSlotReports(isReady bool, head *state.State) (frames []wire.Frame) {
	if isReady && head.Shape >= types.ShapeLedger {
		frames = append(frames, wire.NewFrame(direct.KindClockSurvey, s.port.node.SurveyClocks(head.Committee)))
	}
	if isDialable := s.port.node.IsDialable(); isDialable == s.reported.isUndialable {
		s.reported.isUndialable = !isDialable
		frames = append(frames, wire.NewFrame(direct.KindReachability, &types.Reachability{IsDialable: isDialable}))
	}
	return frames
}

func (s *Session) listProposalSlots(view *chain.View, clockSlot uint64) (slots []uint64) {
	blockChain := s.port.chain
	head := view.HeadState.GetSchedule(blockChain.Network)
	for slot := max(clockSlot, 1); slot <= clockSlot+proposalLeadSlots; slot++ {
		parent := cmp.Or(blockChain.States.GetSchedule(blockChain.GetBuildParent(slot)), head)
		if head.IsPossibleProposer(slot, s.groupID) || parent.IsPossibleProposer(slot, s.groupID) {
			slots = append(slots, slot)
		}
	}
	return slots
}
