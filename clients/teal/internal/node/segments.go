package node

import (
	"context"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// SEGMENT-BULK-1 looks at this many slots, of which fewer than minBacklogSlots may have a bulk segment.
	streamingWindowSlots = 4
	minBacklogSlots      = 2
	// The parts of the block limit that SEGMENT-SHARE-1 reserves before and after forwardDeadline.
	earlyShareDivisor = 4
	lateShareDivisor  = 32
)

// segmentService builds the segments that are not initial (SEGMENT-BUILD-1), and tells whether the node is streaming.
// The ChainService's lock guards it, and its methods other than serveRequest, delayInitialSegment and waitUntil require that lock.
type segmentService struct {
	node *Node

	// bulkSlots has the latest slots in which a bulk segment was the head.
	bulkSlots     []uint64
	headChangedAt time.Time
	// certified is the data of the highest certificate from the grid or a peer, which arrived at certifiedAt.
	certified   types.VoteData
	certifiedAt time.Time
	// changed is closed at the next change of the chain or the pool. It is nil while nothing waits.
	changed chan struct{}
}

// isStreaming implements SEGMENT-BULK-1.
func (s *segmentService) isStreaming() bool {
	n, head := s.node, s.node.Chain.chain.GetHead()
	bulkCount := 0
	for _, slot := range s.bulkSlots {
		if slot+streamingWindowSlots > head.Header.GetSlot() {
			bulkCount++
		}
	}
	isRecent := int64(head.Header.GetJustifiedSlot()) >= n.GetClockSlot()-streamingWindowSlots
	return n.GetSegmentLimit() > 1 && bulkCount < minBacklogSlots && !head.IsLarge && isRecent && !n.Chain.state.IsHalted()
}

func (s *segmentService) noteHead(head *chain.Entry) {
	s.headChangedAt = time.Now()
	if slot := head.Header.GetSlot(); head.IsBulk() && !slices.Contains(s.bulkSlots, slot) {
		s.bulkSlots = append(s.bulkSlots[max(0, len(s.bulkSlots)+1-streamingWindowSlots):], slot)
	}
}

func (s *segmentService) noteCertificate(data *types.VoteData) {
	if !data.IsFinalize() && data.Position.IsAfter(s.certified.Position) {
		s.certified, s.certifiedAt = *data, time.Now()
	}
}

// limitExcess sets the bounds of SEGMENT-SHARE-1 for a child of parent.
func (s *segmentService) limitExcess(draft *pool.Draft, parent *chain.Entry) {
	n, limit := s.node, s.node.Chain.chain.GetBlockLimit()
	switch {
	case !s.isStreaming():
		draft.ReservedCount = 0
	case n.getTimeUntil(int64(draft.Slot), forwardDeadline) > 0:
		draft.ReservedCount = limit / earlyShareDivisor
	default:
		draft.ReservedCount = limit / lateShareDivisor
	}
	elapsed := time.Since(s.headChangedAt)
	if s.certified.BlockRoot == parent.Root {
		elapsed = min(elapsed, time.Since(s.certifiedAt))
	}
	elapsed = min(max(elapsed, n.getSegmentInterval()), n.Network.GetDuration(1))
	draft.MaxExcessCount = limit * int(elapsed.Milliseconds()) / int(n.Network.SlotDurationMs)
}

func (s *segmentService) notifyChange() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// waitUntil calls getRemaining with the ChainService's lock until the result is not positive: after each change of the chain or
// the pool, and when that time has passed. It returns false if ctx ends first, or if the node is stopped.
func (s *segmentService) waitUntil(ctx context.Context, getRemaining func() time.Duration) bool {
	for ctx.Err() == nil {
		var changed chan struct{}
		var remaining time.Duration
		s.node.Chain.withLock(func() {
			if s.changed == nil {
				s.changed = make(chan struct{})
			}
			if ctx.Err() == nil {
				changed, remaining = s.changed, getRemaining()
			}
		})
		if remaining <= 0 {
			return changed != nil
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-time.After(remaining):
		}
	}
	return false
}

// getLinkDelay is positive while a node that has just become ready cannot push a segment to a quorum. A build waits meanwhile,
// and its signer can ask another node. The result is the time until the next test.
func (s *segmentService) getLinkDelay() time.Duration {
	n := s.node
	remaining := n.getSegmentDuration(linkSetupTimeout) - time.Since(n.snapshot.Load().StateSince)
	if remaining <= 0 || n.GetSegmentLimit() == 1 || !n.Chain.isReady() || !n.Chain.ArePeersConfigured() || n.segmentLinks.hasLinksToQuorum() {
		return 0
	}
	return min(remaining, linkPollInterval)
}

// delayInitialSegment waits for getLinkDelay, and while signers may still lock on the build parent for slot (SEGMENT-PARENT-1).
func (s *segmentService) delayInitialSegment(slot uint64) {
	n := s.node
	if n.GetSegmentLimit() == 1 {
		return
	}
	s.waitUntil(context.Background(), func() time.Duration {
		if linkDelay := s.getLinkDelay(); linkDelay > 0 {
			return linkDelay
		}
		parent := n.Chain.chain.SelectParent(slot, n.GetTimeMs())
		if parent == nil || parent.Header.GetSlot()+1 != slot || parent.Header.Position.IsInitial() || n.Chain.chain.HasCertificate(parent.GetVoteData()) {
			return 0
		}
		return n.getTimeUntil(int64(slot), slotStart) + n.getSegmentDuration(parentCertificateTimeout)
	})
}

// findParent returns the parent of the segment that groupID requests, or nil if the request is refused.
func (s *segmentService) findParent(groupID uint64, request *wire.SegmentRequest) *chain.Entry {
	n, tree, position := s.node, s.node.Chain.chain, request.Position
	parent := tree.GetEntry(request.ParentRoot)
	if !n.Chain.isReady() || n.isHandingOver.Load() || parent == nil || !tree.IsNearHead(parent) || position.IsInitial() || !n.isCurrentSlot(position.GetSlot()) {
		return nil
	}
	schedule, err := tree.LoadSchedule(parent)
	n.ExitOnError(err)
	if !schedule.IsNextPosition(position) || schedule.Upgrade.GetVersion(position.GetSlot()) > types.LatestVersion {
		return nil
	}
	proposer, _ := schedule.GetChildProposer(n.Network.GenesisRoot, &parent.Header, position)
	followsBulk := parent.IsBulk() && parent.Header.GetSlot() == position.GetSlot() || schedule.GetTransferRoom(position.GetSlot()) <= 0
	if proposer != groupID || followsBulk {
		return nil
	}
	return parent
}

func (s *segmentService) hasIncludable(parent *chain.Entry, slot uint64) (hasIncludable bool) {
	n := s.node
	n.ExitOnError(n.Chain.chain.ReadState(parent, func(parentState *state.State) {
		hasIncludable = n.Chain.pool.HasIncludable(n.previews.newDraft(slot), parentState)
	}))
	return hasIncludable
}

// transferWait is the state of one request's wait for an includable transfer (SEGMENT-BUILD-1, step 2).
// Its methods require the ChainService's lock.
type transferWait struct {
	service  *segmentService
	position types.Position
	// delay is the request's wait_ms.
	delay                        time.Duration
	requestedAt, includableSince time.Time
	// parentHasTransfers is valid if isParentRead, so that the parent's block is read at most once.
	isParentRead, parentHasTransfers bool
}

// getRemaining returns the time until the next test, which is not positive if the wait has ended.
func (w *transferWait) getRemaining(parent *chain.Entry) time.Duration {
	n := w.service.node
	// A parent without an early lock is finalized only through a later block, so an idle network must build one.
	if !w.position.IsViewChange() || parent.Header.GetSlot() >= w.position.GetSlot() || parent == n.Chain.chain.GetFinalized() {
		return w.getIncludableDelay(parent)
	}
	if remaining := w.delay - time.Since(w.requestedAt); remaining > 0 {
		return min(remaining, w.getIncludableDelay(parent))
	}
	if !w.isParentRead {
		hasTransfers, err := n.Chain.chain.HasTransfers(parent)
		n.ExitOnError(err)
		w.isParentRead, w.parentHasTransfers = true, hasTransfers
	}
	if w.parentHasTransfers {
		return 0
	}
	return w.getIncludableDelay(parent)
}

// getIncludableDelay returns the time until a transfer has been includable for w.delay, or the maximum duration if none is.
func (w *transferWait) getIncludableDelay(parent *chain.Entry) time.Duration {
	// A backup's parent is often no longer the head, and each test would then revert and replay a block.
	if remaining := w.delay - time.Since(w.includableSince); remaining > 0 {
		return remaining
	}
	if !w.service.hasIncludable(parent, w.position.GetSlot()) {
		w.includableSince = time.Time{}
		return math.MaxInt64
	}
	if w.includableSince.IsZero() {
		w.includableSince = time.Now()
	}
	return w.delay - time.Since(w.includableSince)
}

// serveRequest returns the requested segment or nil, and false if ctx has ended before that.
func (s *segmentService) serveRequest(ctx context.Context, session *signerSession, request *wire.SegmentRequest) (block *types.SignedBlock, isAnswered bool) {
	n, slot := s.node, request.Position.GetSlot()
	maxMs := uint64(n.getSlotDuration(maxSegmentTimeout).Milliseconds())
	deadline := time.Now().Add(time.Duration(min(request.TimeoutMs, maxMs)) * time.Millisecond)
	wait := transferWait{service: s, position: request.Position, requestedAt: time.Now(), delay: time.Duration(min(request.WaitMs, maxMs+1)) * time.Millisecond}
	if wait.delay == 0 {
		n.candidates.verifyCollected()
	}
	isAnswered = s.waitUntil(ctx, func() time.Duration {
		parent := s.findParent(session.origin.GroupID, request)
		if parent == nil {
			return 0
		}
		if remaining := wait.getRemaining(parent); remaining > 0 {
			return min(remaining, time.Until(deadline))
		}
		if !n.Chain.chain.HasCertificate(parent.GetVoteData()) {
			return time.Until(deadline)
		}
		if linkDelay := s.getLinkDelay(); linkDelay > 0 {
			return min(linkDelay, time.Until(deadline))
		}
		if session.admitRequest(wire.KindBuildRequest, slot) {
			block = s.buildSegment(parent, request.Position)
		}
		return 0
	})
	return block, isAnswered
}

func (s *segmentService) buildSegment(parent *chain.Entry, position types.Position) *types.SignedBlock {
	n := s.node
	block, err := n.Chain.chain.BuildSegment(parent, position, n.proposals.collectCandidates(parent, position.GetSlot(), position.IsViewChange()))
	n.ExitOnError(err)
	return block
}
