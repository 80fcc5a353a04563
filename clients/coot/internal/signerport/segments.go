package signerport

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func (s *Session) replaceRequest(request *types.SegmentRequest) {
	if s.openRequest.Swap(request) != nil {
		s.port.BuildInputs.Notify()
	}
}

// makeSegmentTask replaces the open request at once, because tasks may start in any order.
func (s *Session) makeSegmentTask(payload []byte) (func(), error) {
	request, err := wire.Decode[types.SegmentRequest](payload)
	if err != nil {
		return nil, err
	}
	s.replaceRequest(request)
	return func() {
		defer s.port.startBuild()()
		var block *types.Block
		if plan := s.waitForSegment(request); plan != nil && s.admitRequest(direct.KindBuildRequest, plan.Position.GetSlot()) {
			block = s.port.node.BuildSegment(plan)
		}
		if s.openRequest.CompareAndSwap(request, nil) {
			s.sendProposal(request.Position.Encoded, block)
		}
	}, nil
}

// waitForSegment returns a plan when the segment is due (SEGMENT-BUILD-1), or nil if there is to be none.
func (s *Session) waitForSegment(request *types.SegmentRequest) *chain.BuildPlan {
	p, slot := s.port, request.Position.GetSlot()
	maxMs := uint64(p.chain.Network.GetDuration(timing.MaxSegmentRequest).Milliseconds())
	timeoutAt := p.clock.Elapsed() + time.Duration(min(request.TimeoutMs, maxMs))*time.Millisecond
	waitTime := time.Duration(min(request.WaitMs, maxMs+1)) * time.Millisecond
	waitEndsAt := p.clock.Elapsed() + waitTime
	// dueAt is clock.Never while no transfer is includable.
	dueAt := clock.Never
	for {
		changed := p.BuildInputs.SubscribeOnce()
		if s.openRequest.Load() != request || !s.isServable(slot) {
			return nil
		}
		plan := p.chain.PlanSegment(request.Position, request.ParentRoot, s.groupID)
		if plan == nil || plan.Parent.Header.GetSlot() == slot && p.isSlotEnded(plan) {
			return nil
		}
		now := p.clock.Elapsed()
		if p.node.HasIncludable(plan.ParentState) {
			dueAt = min(dueAt, now+waitTime)
		} else {
			dueAt = clock.Never
		}
		mayBeEmpty := request.Position.IsViewChange() && plan.Parent.Header.GetSlot() < slot
		if len(plan.Certificates) > 0 && (now >= dueAt || mayBeEmpty && now >= waitEndsAt && p.hasUnfinalizedTransfer(plan.Parent)) {
			return plan
		}
		wakeAt := timeoutAt
		if mayBeEmpty && waitEndsAt > now {
			wakeAt = min(wakeAt, waitEndsAt)
		}
		if dueAt > now {
			wakeAt = min(wakeAt, dueAt)
		}
		if now >= timeoutAt || !p.clock.Wait(changed, wakeAt-now) && wakeAt == timeoutAt {
			return nil
		}
	}
}

// hasUnfinalizedTransfer reports whether a block needs a child: without an early lock, only a later block finalizes it (SEGMENT-VOTE-1).
func (p *Port) hasUnfinalizedTransfer(entry *chain.Entry) bool {
	if !entry.Header.Position.IsAfter(p.chain.GetView().Finalized.Header.Position) {
		return false
	}
	firstPart, err := p.chain.Tree.ReadPart(entry, 0)
	return err == nil && len(firstPart) > 0
}

// isSlotEnded reports whether a plan's parent is bulk. Its state shows a full slot also if it was imported before a restart.
func (p *Port) isSlotEnded(plan *chain.BuildPlan) bool {
	return p.node.IsBulk(plan.Parent.Root) || plan.ParentState.GetSchedule(p.chain.Network).GetTransferLimit(plan.Position) <= 0
}

// readSegmentStatus also returns the time after which to read it again. Its round trip is set only when it is sent.
func (p *Port) readSegmentStatus(view *chain.View) (status types.SegmentStatus, wait time.Duration) {
	status.SegmentLimit = uint64(p.chain.Network.GetSegmentLimit(&view.HeadState.StateCore))
	status.FinalizedPosition, _ = p.chain.GetReportedFinality(view)
	if status.SegmentLimit == 1 {
		return status, clock.Never
	}
	position, mayChange := p.node.FindImportingPosition()
	status.ImportingPosition = position
	if position.IsZero() && !mayChange {
		return status, clock.Never
	}
	return status, p.chain.GetStreamDuration(timing.ImportingStatusInterval)
}

// listSegmentStatus returns the frame that SEGMENT-STATUS-1 requires of a ready node, if any, and notes it as sent.
func (s *Session) listSegmentStatus(status types.SegmentStatus, isNewSlotOrState bool) []wire.Frame {
	p, last := s.port, &s.reported
	if status.SegmentLimit == 1 && last.segmentStatus.SegmentLimit <= 1 {
		return nil
	}
	now := p.clock.Elapsed()
	isRepeatDue := !status.ImportingPosition.IsZero() && now >= last.segmentStatusAt+p.chain.GetStreamDuration(timing.ImportingStatusInterval)
	if status == last.segmentStatus && !isNewSlotOrState && !isRepeatDue {
		return nil
	}
	last.segmentStatus, last.segmentStatusAt = status, now
	status.RoundTripMs = p.node.GetRoundTripMs()
	return []wire.Frame{wire.NewFrame(direct.KindSegmentStatus, &status)}
}
