package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// gateState decides when released payments may be sent. In every protocol version the outbox must have read their
// member's history without a gap, up to the end of some node's finalized chain. Versions 1 and 2 also need a sendCheck.
type gateState struct {
	// caughtUp members have been read that far by this process, before version 3 with a current proof.
	caughtUp memberSet
	// gated queues have released payments that may not be sent yet.
	gated []*senderQueue
	// uncompared payments were queued at Open, and have the UETR of a record whose sender's member is not known yet.
	uncompared []*entry
	timing     readTiming
}

// outgoingGapError reports transfers of a member that neither the outbox nor any node has.
type outgoingGapError struct{ error }

func (e outgoingGapError) Unwrap() error { return e.error }

// handleReadEnd implements readObserver.
func (s *submitter) handleReadEnd(members []uint64, finalized types.BlockHeader, proofTime time.Time) {
	s.advanceCheckedHeights(members, finalized)
	for _, member := range members {
		if !s.gate.caughtUp[member] {
			s.gate.caughtUp[member] = s.writer.members[member].hasHeight || s.nodes.IsCurrent(finalized.Position, s.reader.followedTime)
			s.head.trigger.notify()
		}
	}
	s.gate.timing.recordReadEnd(proofTime)
	s.resumeGatedQueues()
}

// handleGapChange implements readObserver.
func (s *submitter) handleGapChange() { s.resumeGatedQueues() }

// checkHistory reads the chain, and fails unless the outbox then has the history that sending for members needs. With needsProof,
// and before protocol version 3, that is every transfer that they had finalized at requestTime.
func (s *submitter) checkHistory(ctx context.Context, members []uint64, requestTime time.Time, needsProof bool) error {
	if err := s.reader.readWithGaps(ctx); err != nil {
		return err
	}
	var coverage, unattempted sdk.Coverage
	err := s.update(ctx, func() {
		coverage = s.reader.getCoverage(members, requestTime, s.reader.isGapAccepted)
		unattempted = s.reader.getCoverage(members, requestTime, gapAttempt.isFinal)
		for _, member := range members {
			needsProof = needsProof || !s.writer.isActive || !s.gate.caughtUp[member]
		}
	})
	if err == nil && (needsProof || len(coverage.Gaps) > 0) {
		err = s.nodes.CheckAbsence(ctx, coverage)
	}
	switch {
	case !errors.Is(err, sdk.ErrHistoryUnavailable):
		return err
	case len(unattempted.Gaps) > 0:
		return fmt.Errorf("%w: the outbox has not yet read all that the nodes keep of the transfers of member=%v; repeat the request",
			sdk.ErrInconclusive, members)
	}
	return outgoingGapError{fmt.Errorf("member=%v has sent transfers whose UETRs this outbox lacks: %w; "+
		"or accept that such a UETR can be paid again, with --allow-history-gap and --own-nodes (Options.AllowHistoryGap)", members, err)}
}

// advanceGate raises q.sendableSequence as far as the blocks that were read allow.
func (s *submitter) advanceGate(q *senderQueue) (hasAdvanced bool) {
	if q.sendableSequence >= q.releasedSequence {
		return false
	}
	q.check.advanceRequest(q.sendableSequence, q.releasedSequence)
	member := s.getQueueMember(q)
	if s.reader.hasBlockingGap(member) {
		return false
	}
	if _, isGapError := errors.AsType[outgoingGapError](q.failure); isGapError {
		q.failure = nil
		s.gateSignal.notify()
	}
	switch {
	case len(s.gate.uncompared) > 0:
		return false
	case !s.writer.isActive:
		return s.advanceSendCheck(q, member)
	case s.gate.caughtUp[member]:
		q.sendableSequence = q.releasedSequence
		return true
	}
	return false
}

// requestGate has q scheduled again when more of its payments may be sent.
func (s *submitter) requestGate(q *senderQueue) {
	s.advanceGate(q)
	if q.sendableSequence < q.releasedSequence && q.queuedCount > 0 && !q.isGated {
		q.isGated, s.gate.gated = true, append(s.gate.gated, q)
		s.gateSignal.notify()
	}
}

// resetGate precedes a resubmission after a failure, which may last any time.
func (s *submitter) resetGate(q *senderQueue) {
	q.sendableSequence, q.check = 0, sendCheck{releaseTime: s.commandTime}
	s.requestGate(q)
}

// expireGate precedes each submission for q. The wait for a node, a key or room in a pool may last any time.
func (s *submitter) expireGate(q *senderQueue) {
	if q.sendableSequence != 0 && (s.hasSendCheckExpired() || s.reader.hasBlockingGap(s.getQueueMember(q))) {
		s.resetGate(q)
	}
}

func (s *submitter) resumeGatedQueues() {
	queues := s.gate.gated
	s.gate.gated = nil
	for _, q := range queues {
		if q.queuedCount > 0 && !s.advanceGate(q) && q.sendableSequence < q.releasedSequence {
			s.gate.gated = append(s.gate.gated, q)
			continue
		}
		q.isGated = false
		s.scheduleQueue(q)
	}
}

// readForGatedQueues reads the chain for the sender that has waited longest. In a healthy network the next finality proof does the same.
func (s *submitter) readForGatedQueues(ctx context.Context) error {
	if err := s.resolveUncomparedPayments(ctx); err != nil {
		return err
	}
	gapErrors := map[uint64]error{} // By member.
	for {
		var member uint64
		var requestTime time.Time
		err := s.update(ctx, func() {
			for _, q := range s.gate.gated {
				q.failure = cmp.Or(q.failure, gapErrors[s.getQueueMember(q)])
			}
			s.resumeGatedQueues()
			for _, q := range s.gate.gated {
				queueMember := s.getQueueMember(q) // The proved owner may have replaced the stored one.
				s.reader.followMember(queueMember)
				if gapErrors[queueMember] == nil && (requestTime.IsZero() || q.check.requestTime.Before(requestTime)) {
					member, requestTime = queueMember, q.check.requestTime
				}
			}
		})
		if err != nil || requestTime.IsZero() {
			return err
		}
		err = s.nodes.RetryInconclusive(ctx, func() error { return s.checkHistory(ctx, []uint64{member}, requestTime, false) })
		if _, isGapError := errors.AsType[outgoingGapError](err); isGapError {
			gapErrors[member] = fmt.Errorf("the payment stays queued, and is sent once the gap is read or accepted: %w", err)
			s.warnings.addWarning("a gap in the history delays queued payments", errors.New(err.Error())) // Its code must not classify another member's error.
		} else if err != nil {
			return err
		}
	}
}
