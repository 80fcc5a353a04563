package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

// sendGate decides when released payments may be sent. In every protocol version the outbox must have read their
// member's history without a gap, up to the end of some node's finalized chain. Versions 1 and 2 also need a sendCheck.
type sendGate struct {
	*environment
	outgoing *outgoingReader
	writer   *writer

	// trigger wakes readForGatedQueues. onAdvance is called for a queue that may send more.
	trigger   signal
	onAdvance func(*senderQueue)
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

// handleGapChange implements readObserver.
func (g *sendGate) handleGapChange() { g.resumeGatedQueues() }

// checkHistory reads the chain, and fails unless the outbox then has the history that sending for members needs. With needsProof,
// and before protocol version 3, that is every transfer that they had finalized at requestTime.
func (g *sendGate) checkHistory(ctx context.Context, members []uint64, requestTime time.Time, needsProof bool) error {
	if err := g.outgoing.readWithGaps(ctx); err != nil {
		return err
	}
	var coverage, unattempted sdk.Coverage
	err := g.updateState(ctx, func() {
		coverage = g.outgoing.getCoverage(members, requestTime, g.outgoing.isGapAccepted)
		unattempted = g.outgoing.getCoverage(members, requestTime, gapAttempt.isFinal)
		for _, member := range members {
			needsProof = needsProof || !g.writer.isActive || !g.caughtUp[member]
		}
	})
	if err == nil && (needsProof || len(coverage.Gaps) > 0) {
		err = g.nodes.CheckAbsence(ctx, coverage)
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
func (g *sendGate) advanceGate(q *senderQueue) (hasAdvanced bool) {
	if q.sendableSequence >= q.releasedSequence {
		return false
	}
	q.check.advanceRequest(q.sendableSequence, q.releasedSequence)
	member := g.getQueueMember(q)
	if g.outgoing.hasBlockingGap(member) {
		return false
	}
	if _, isGapError := errors.AsType[outgoingGapError](q.failure); isGapError {
		q.failure = nil
		g.trigger.notify()
	}
	switch {
	case len(g.uncompared) > 0:
		return false
	case !g.writer.isActive:
		return g.advanceSendCheck(q, member)
	case g.caughtUp[member]:
		q.sendableSequence = q.releasedSequence
		return true
	}
	return false
}

// requestGate has q scheduled again when more of its payments may be sent.
func (g *sendGate) requestGate(q *senderQueue) {
	g.advanceGate(q)
	if q.sendableSequence < q.releasedSequence && q.queuedCount > 0 && !q.isGated {
		q.isGated, g.gated = true, append(g.gated, q)
		g.trigger.notify()
	}
}

// resetGate precedes a resubmission after a failure, which may last any time.
func (g *sendGate) resetGate(q *senderQueue) {
	q.sendableSequence, q.check = 0, sendCheck{releaseTime: g.commandTime}
	g.requestGate(q)
}

// expireGate precedes each submission for q. The wait for a node, a key or room in a pool may last any time.
func (g *sendGate) expireGate(q *senderQueue) {
	if q.sendableSequence != 0 && (g.hasSendCheckExpired() || g.outgoing.hasBlockingGap(g.getQueueMember(q))) {
		g.resetGate(q)
	}
}

func (g *sendGate) resumeGatedQueues() {
	queues := g.gated
	g.gated = nil
	for _, q := range queues {
		if q.queuedCount > 0 && !g.advanceGate(q) && q.sendableSequence < q.releasedSequence {
			g.gated = append(g.gated, q)
			continue
		}
		q.isGated = false
		g.onAdvance(q)
	}
}

// readForGatedQueues reads the chain for the sender that has waited longest. In a healthy network the next finality proof does the same.
func (g *sendGate) readForGatedQueues(ctx context.Context) error {
	if err := g.resolveUncomparedPayments(ctx); err != nil {
		return err
	}
	gapErrors := map[uint64]error{} // By member.
	for {
		var member uint64
		var requestTime time.Time
		err := g.updateState(ctx, func() {
			for _, q := range g.gated {
				q.failure = cmp.Or(q.failure, gapErrors[g.getQueueMember(q)])
			}
			g.resumeGatedQueues()
			for _, q := range g.gated {
				queueMember := g.getQueueMember(q) // The proved owner may have replaced the stored one.
				g.outgoing.followMember(queueMember)
				if gapErrors[queueMember] == nil && (requestTime.IsZero() || q.check.requestTime.Before(requestTime)) {
					member, requestTime = queueMember, q.check.requestTime
				}
			}
		})
		if err != nil || requestTime.IsZero() {
			return err
		}
		err = g.nodes.RetryInconclusive(ctx, func() error { return g.checkHistory(ctx, []uint64{member}, requestTime, false) })
		if _, isGapError := errors.AsType[outgoingGapError](err); isGapError {
			gapErrors[member] = fmt.Errorf("the payment stays queued, and is sent once the gap is read or accepted: %w", err)
			g.warnings.addWarning("a gap in the history delays queued payments", errors.New(err.Error())) // Its code must not classify another member's error.
		} else if err != nil {
			return err
		}
	}
}
