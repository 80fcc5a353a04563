package outbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// maxReadAgeSlots is the longest time between the end of a read and a sendCheck that relies on it,
// and between that check and a submission.
const maxReadAgeSlots = 2

// outgoingGapError reports transfers of a member that neither the outbox nor any node has.
type outgoingGapError struct{ error }

func (e outgoingGapError) Unwrap() error { return e.error }

// isGapAccepted reports whether new payments are admitted in spite of the gap that attempt has left.
// Once a gap was confirmed, a node that is down or syncing delays nothing. One that backfills may be about to have it.
func (o *Outbox) isGapAccepted(attempt gapAttempt) bool {
	return o.options.AllowHistoryGap && (attempt.isConfirmed() || attempt.wasConfirmed && !attempt.history.IsAnyBackfilling)
}

// getOutgoingCoverage leaves out the gaps for which isTolerated, which may be nil, returns true.
func (o *Outbox) getOutgoingCoverage(members []uint64, requestTime time.Time, isTolerated func(gapAttempt) bool) sdk.Coverage {
	coverage := sdk.Coverage{RequestTime: requestTime, FinalizedPosition: sdk.GetSlotEnd(math.MaxUint32)}
	for _, member := range members {
		state := o.store.getMember(member)
		coverage.FinalizedPosition = types.MinPosition(coverage.FinalizedPosition, types.UnreviewedPosition(max(state.OutgoingSlot, 1)-1))
		if !state.OutgoingGap.IsEmpty() && (isTolerated == nil || !isTolerated(o.getGapAttempt(member))) {
			coverage.Gaps = append(coverage.Gaps, toPositionRanges(state.OutgoingGap)...)
		}
	}
	return coverage
}

// readOutgoingHistory reads the latest blocks and the gaps. A gap that stays is in the coverage, and no error.
func (o *Outbox) readOutgoingHistory(ctx context.Context) error {
	if err := o.outgoingTask.run(ctx); err != nil {
		return err
	}
	o.reportGapError(ctx, o.outgoingGapTask.run(ctx))
	return context.Cause(ctx)
}

// checkOutgoing reads the chain, and fails unless the outbox then has every transfer that members had finalized at requestTime.
func (o *Outbox) checkOutgoing(ctx context.Context, members []uint64, requestTime time.Time, isTolerated func(gapAttempt) bool) error {
	if err := o.readOutgoingHistory(ctx); err != nil {
		return err
	}
	var coverage, unattempted sdk.Coverage
	err := o.update(ctx, func() {
		coverage, unattempted = o.getOutgoingCoverage(members, requestTime, isTolerated), o.getOutgoingCoverage(members, requestTime, gapAttempt.isFinal)
	})
	if err == nil {
		err = o.nodes.CheckAbsence(ctx, coverage)
	}
	switch {
	case !errors.Is(err, sdk.ErrHistoryUnavailable):
		return err
	case len(unattempted.Gaps) > 0:
		return fmt.Errorf("%w: the outbox has not yet read all that the nodes keep of the transfers of member=%v; repeat the request", sdk.ErrInconclusive, members)
	}
	return outgoingGapError{fmt.Errorf("member=%v has sent transfers whose UETRs this outbox lacks: %w; or accept that such a UETR can be paid again, with --allow-history-gap and --own-nodes (Options.AllowHistoryGap)", members, err)}
}

// CheckCurrent is CatchUp, and fails unless the outbox has read the chain as of requestTime and admits new payments of Options.Members.
func (o *Outbox) CheckCurrent(ctx context.Context, requestTime time.Time) error {
	if err := o.CatchUp(ctx); err != nil || len(o.options.Members) == 0 {
		return err
	}
	return o.checkOutgoing(ctx, o.options.Members, requestTime, o.isGapAccepted)
}

// sendCheck delays a sender's payments until the outbox has read the chain as of their release. Another account
// of the member may have paid their UETRs since they were admitted, and previous_hash does not cover that.
type sendCheck struct {
	// The payments up to checkedSequence may be sent. Those up to pendingSequence were released by pendingTime.
	checkedSequence, pendingSequence uint64
	// releaseTime is that of the last release. pendingTime does not follow it, or a busy sender would never be checked.
	pendingTime, releaseTime time.Time
	// isUnchecked is set while the chain is in loopState.unchecked.
	isUnchecked bool
	// isRepeated is set if the pending check has already passed once, for a pendingTime older than maxReadAgeSlots.
	isRepeated bool
	// certifiedError is the result of the last checkCertifiedPayments, if nothing else delays the pending check.
	certifiedError error
}

// resetCheck precedes a resubmission after a failure, which may last any time.
func (o *Outbox) resetCheck(c *chain) {
	c.checkedSequence, c.pendingSequence, c.releaseTime, c.isRepeated = 0, 0, o.commandTime, false
	o.requestCheck(c)
}

// expireCheck precedes each submission for c. The wait for a node, a key or room in a pool may last any time.
func (o *Outbox) expireCheck(c *chain) {
	if c.checkedSequence == 0 {
		return
	}
	coverage := o.getOutgoingCoverage([]uint64{o.getChainMember(c)}, o.commandTime, o.isGapAccepted)
	if !o.isWithinReadAge(o.sendCheckTime) || len(coverage.Gaps) > 0 {
		o.resetCheck(c)
	}
}

func (o *Outbox) isWithinReadAge(instant time.Time) bool {
	return o.commandTime.Sub(instant) <= maxReadAgeSlots*o.slotDuration
}

// recordReadEnd sets readEndTime for a read whose proof was requested at proofTime. Only a delay that the two previous
// reads make plausible counts as part of the read, so a slow link passes a sendCheck, and an interrupted read does not.
func (o *Outbox) recordReadEnd(proofTime time.Time) {
	age := time.Since(proofTime)
	o.readEndTime = proofTime.Add(min(age, 2*o.proofAges[0], 2*o.proofAges[1]))
	o.proofAges = [2]time.Duration{age, o.proofAges[0]}
}

// renewPendingChecks follows a read that failed at every node. The first node to return may be behind.
func (o *Outbox) renewPendingChecks() {
	o.sendCheckTime = time.Time{}
	for _, c := range o.unchecked {
		c.pendingTime, c.releaseTime, c.isRepeated = o.commandTime, o.commandTime, false
	}
}

// advanceCheck raises c.checkedSequence as far as the blocks that were read allow.
func (o *Outbox) advanceCheck(c *chain) (hasAdvanced bool) {
	for c.checkedSequence < c.releasedSequence {
		if c.pendingSequence == c.checkedSequence || c.pendingTime.Equal(c.releaseTime) {
			c.pendingSequence, c.pendingTime = c.releasedSequence, c.releaseTime
		}
		coverage := o.getOutgoingCoverage([]uint64{o.getChainMember(c)}, c.pendingTime, o.isGapAccepted)
		if _, isGapError := errors.AsType[outgoingGapError](c.failure); isGapError && len(coverage.Gaps) == 0 {
			c.failure = nil
			o.checkSignal.notify()
		}
		// After an outage pendingTime is old, so a read that has passed it may still be far from the end of the chain.
		isReadRecent := o.isWithinReadAge(o.readEndTime)
		isChecked := isReadRecent && len(o.uncomparedPayments) == 0 && len(coverage.Gaps) == 0 && o.nodes.IsCurrent(coverage.FinalizedPosition, c.pendingTime)
		if !isChecked && !o.options.Testing.DisableSendCheck {
			break
		}
		// A node that leaves a partition proves old slots first. There is one repetition only, because finality may lag by any time.
		if !c.isRepeated && !o.isWithinReadAge(c.pendingTime) {
			c.pendingTime, c.releaseTime, c.isRepeated = o.commandTime, o.commandTime, true
			continue
		}
		c.checkedSequence, c.isRepeated, hasAdvanced = c.pendingSequence, false, true
		o.sendCheckTime = o.commandTime
	}
	return hasAdvanced
}

func (o *Outbox) getChainMember(c *chain) uint64 {
	owner, _ := o.findOwner(c.account.Index)
	return owner.Member
}

// requestCheck has c scheduled again when more of its payments may be sent.
func (o *Outbox) requestCheck(c *chain) {
	o.advanceCheck(c)
	if c.checkedSequence < c.releasedSequence && c.queuedCount > 0 && !c.isUnchecked {
		c.isUnchecked, o.unchecked = true, append(o.unchecked, c)
		o.checkSignal.notify()
	}
}

func (o *Outbox) resumeCheckedChains() {
	chains := o.unchecked
	o.unchecked = nil
	for _, c := range chains {
		if c.queuedCount > 0 && !o.advanceCheck(c) && c.checkedSequence < c.releasedSequence {
			o.unchecked = append(o.unchecked, c)
			continue
		}
		c.isUnchecked = false
		o.scheduleChain(c)
	}
}

// checkChains reads the chain for the sender that has waited longest. In a healthy network the next finality proof does the same.
func (o *Outbox) checkChains(ctx context.Context) error {
	if err := o.resolveUncomparedPayments(ctx); err != nil {
		return err
	}
	gapErrors := map[uint64]error{} // By member.
	for {
		var member uint64
		var requestTime time.Time
		var certifiedError error
		err := o.update(ctx, func() {
			for _, c := range o.unchecked {
				c.failure = cmp.Or(c.failure, gapErrors[o.getChainMember(c)])
			}
			o.resumeCheckedChains()
			for _, c := range o.unchecked {
				chainMember := o.getChainMember(c) // The proved owner may have replaced the stored one.
				o.followMember(chainMember)
				certifiedError = cmp.Or(certifiedError, c.certifiedError)
				if gapErrors[chainMember] == nil && c.certifiedError == nil && (requestTime.IsZero() || c.pendingTime.Before(requestTime)) {
					member, requestTime = chainMember, c.pendingTime
				}
			}
		})
		if err != nil || requestTime.IsZero() {
			return cmp.Or(err, certifiedError)
		}
		err = o.nodes.RetryInconclusive(ctx, func() error { return o.checkOutgoing(ctx, []uint64{member}, requestTime, o.isGapAccepted) })
		if _, isGapError := errors.AsType[outgoingGapError](err); isGapError {
			gapErrors[member] = fmt.Errorf("the payment stays queued, and is sent once the gap is read or accepted: %w", err)
			o.warnings.addWarning("a gap in the history delays queued payments", errors.New(err.Error())) // Its code must not classify another member's error.
		} else if err != nil {
			return err
		}
	}
}

type slotRange struct {
	FromSlot uint64 `json:"from_slot"`
	EndSlot  uint64 `json:"end_slot"`
}

func (r slotRange) IsEmpty() bool { return r.FromSlot >= r.EndSlot }

func toPositionRanges(ranges ...slotRange) (converted []sdk.PositionRange) {
	for _, r := range ranges {
		converted = append(converted, sdk.PositionRange{From: types.UnreviewedPosition(r.FromSlot), End: types.UnreviewedPosition(r.EndSlot)})
	}
	return converted
}
