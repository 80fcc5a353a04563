package sdk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// inconclusiveRetrySlots covers the finalization of the current slot or, if that has no block, of the next.
	inconclusiveRetrySlots = 2
	// minInconclusiveRetry applies to short slots, with which finalization can take several.
	minInconclusiveRetry = 5 * time.Second
	// evidenceWaitSlots covers the wait for a block and its votes in a stall, in which up to two slots in three are empty.
	evidenceWaitSlots = 16
)

// ErrVotesPending accompanies ErrInconclusive if an own node sees a stall, and lacks only the votes for a block after the request.
var ErrVotesPending = errors.New("no own node has seen more than a third of the stake vote since the request (voted_slot); repeat the request after the next block")

var errStatusesPending = errors.New("no own node has heard from its peers since the request (reached_age_ms); repeat the request in a slot")

var errStallPending = fmt.Errorf("repeat the request after the next proof, or %d slots after that was due, when an own node can confirm a stall", StallSlots)

// ErrStaleProof accompanies ErrInconclusive if a node proves a block after those that were searched.
var ErrStaleProof = errors.New("another node proves a later block")

// SlotRange is the slots from FromSlot to before EndSlot.
type SlotRange struct {
	FromSlot uint64 `json:"from_slot"`
	EndSlot  uint64 `json:"end_slot"`
}

// IsEmpty reports whether r has no slot.
func (r SlotRange) IsEmpty() bool { return r.FromSlot >= r.EndSlot }

// Coverage is the part of the finalized chain in which a search has found nothing.
type Coverage struct {
	// RequestTime is when the question was asked. It stays the same when the search is repeated.
	RequestTime time.Time
	// FinalizedSlot is that of the last proved block, or of the proved state, that was searched.
	FinalizedSlot uint64
	// Gaps are the earlier slots that the search needed and could not read.
	Gaps []SlotRange
	// Subject is what was searched for. If it is nil, every certified block after FinalizedSlot makes the search inconclusive.
	Subject *Subject
}

// CheckAbsence decides whether a search that has found nothing may answer "no". It returns nil only if
// coverage has every block that was finalized at its RequestTime. Otherwise it returns ErrHistoryUnavailable
// if no node will ever have a gap, and else ErrInconclusive, after which the caller searches again.
//
// An old finality proof is valid but omits every later block, and a stall has no proof. So the end of the chain
// needs either a proof for the slot of RequestTime (on protocol version 1, for its checkpoint), or the word of an own node (Options.OwnNodeCount).
// That node needs statuses and votes from after RequestTime. Its word does not cover a certified block that affects coverage.Subject.
func (p *Pool) CheckAbsence(ctx context.Context, coverage Coverage) error {
	if p.options.Verifier == nil {
		return ErrNoVerifier
	}
	if len(coverage.Gaps) > 0 {
		return p.GetHistory(ctx).describeGaps(coverage.Gaps)
	}
	if !p.isProvedCurrent(coverage.FinalizedSlot, coverage.RequestTime) {
		p.refreshVersion1EndSlot(ctx, coverage)
	}
	if p.isProvedCurrent(coverage.FinalizedSlot, coverage.RequestTime) {
		return nil
	}
	sample, err := p.getSharedSample(ctx)
	switch {
	case err != nil:
		return err
	case sample.HighestSlot > coverage.FinalizedSlot:
		return fmt.Errorf("%w: the chain was read to finalized slot=%d, and %w, with slot=%d", ErrInconclusive, coverage.FinalizedSlot, ErrStaleProof, sample.HighestSlot)
	case sample.evidenceNode != nil && (!sample.evidenceTime.Before(coverage.RequestTime) || p.IsCurrent(coverage.FinalizedSlot, coverage.RequestTime)):
		if err := p.confirmSample(ctx, sample, coverage); err != nil {
			return err
		}
		return p.checkCertifiedBlocks(ctx, coverage)
	}
	var cure error
	switch {
	case sample.evidenceNode != nil && !sample.statusTime.Before(coverage.RequestTime):
		p.statusWaitCount.Add(1)
		cure = ErrVotesPending
	case sample.isStallPending:
		cure = errStallPending
	case sample.HasOwnNode:
		p.statusWaitCount.Add(1)
		cure = errStatusesPending
	case int64(coverage.FinalizedSlot) > p.getSlotAt(time.Now()):
		cure = errors.New("this machine's clock is behind the chain; correct it")
	case sample.hasOwnNodeTimeout:
		cure = fmt.Errorf("an own node has not answered within timeout=%s; check that node and the link to it", p.getProbeTimeout())
	case p.nodes[0].isOwn:
		cure = errors.New("no own node is ready and reports reached_stake and voting stake above a third of total_stake; restore one's connections, start the stopped signers, or upgrade it")
	default:
		cure = errors.New("only a node of your own member can confirm that none is later; wait for a node that is current, or list your own nodes first and give their count as --own-nodes (Options.OwnNodeCount)")
	}
	return fmt.Errorf("%w: the latest finality proof has slot=%d, expected the request's slot=%d; %w", ErrInconclusive, coverage.FinalizedSlot, p.getSlotAt(coverage.RequestTime), cure)
}

// IsCurrent reports, without a request, whether the clock or an earlier CheckAbsence has
// shown that no block after finalizedSlot was finalized at requestTime.
func (p *Pool) IsCurrent(finalizedSlot uint64, requestTime time.Time) bool {
	confirmed := p.sampler.confirmed.Load()
	return p.isProvedCurrent(finalizedSlot, requestTime) || confirmed != nil && confirmed.finalizedSlot <= finalizedSlot && !confirmed.confirmedTime.Before(requestTime)
}

// isProvedCurrent refuses a proof from the future, which shows that the clock is wrong.
func (p *Pool) isProvedCurrent(finalizedSlot uint64, requestTime time.Time) bool {
	if p.options.Verifier == nil {
		return false
	}
	slot, requiredSlot := int64(finalizedSlot), p.getSlotAt(requestTime)
	if 0 <= requiredSlot && requiredSlot < p.sampler.version1EndSlot.Load() {
		requiredSlot = int64(p.options.Verifier.chain.Config.Boundary(uint64(requiredSlot)))
	}
	return requiredSlot <= slot && slot <= p.getSlotAt(time.Now())
}

func (p *Pool) getSlotAt(instant time.Time) int64 {
	return p.options.Verifier.chain.Config.SlotAt(instant.UnixMilli())
}

// RetryInconclusive repeats search while it returns ErrInconclusive: for two slots and at least 5 s, in which a healthy
// network proves the slot of a request, and then while an own node is about to confirm a stall.
func (p *Pool) RetryInconclusive(ctx context.Context, search func() error) error {
	if p.options.Verifier == nil {
		return ErrNoVerifier
	}
	deadline := time.Now().Add(max(inconclusiveRetrySlots*p.getSlotDuration(), minInconclusiveRetry))
	evidenceDeadline := deadline.Add(evidenceWaitSlots * p.getSlotDuration())
	isRetryable := func(err error) bool {
		isEvidencePending := errors.Is(err, ErrVotesPending) || errors.Is(err, errStatusesPending)
		return time.Now().Before(deadline) || errors.Is(err, errStallPending) || isEvidencePending && time.Now().Before(evidenceDeadline)
	}
	err := search()
	for errors.Is(err, ErrInconclusive) && isRetryable(err) && Sleep(ctx, PollInterval) == nil {
		previous := err
		err = search()
		if err != nil && ctx.Err() != nil {
			return previous // It names the cure.
		}
	}
	return err
}

func (p *Pool) getSlotDuration() time.Duration {
	return time.Duration(p.options.Verifier.chain.Config.SlotDurationMs) * time.Millisecond
}

// WithQueryTimeout returns a context that ends after timeout, with context.DeadlineExceeded as its cause. It lasts 16
// slots longer if meanwhile a CheckAbsence has lacked only the next statuses of an own node's peers (NET-STATUS-1), or the next votes.
func (p *Pool) WithQueryTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	initialCount := p.statusWaitCount.Load()
	timer := time.AfterFunc(timeout, func() {
		if p.statusWaitCount.Load() != initialCount {
			_ = Sleep(ctx, evidenceWaitSlots*p.getSlotDuration()) // It fails only if ctx has already ended.
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// ConfirmFinalizedSlot is ConfirmSubjectSlot for the governance state. It says nothing about transfers.
func (p *Pool) ConfirmFinalizedSlot(ctx context.Context, requestTime time.Time) (uint64, error) {
	return p.ConfirmSubjectSlot(ctx, requestTime, &Subject{IsGovernance: true})
}

// ConfirmSubjectSlot returns a proved slot after which no block that affects subject was finalized at requestTime, by CheckAbsence.
// With ErrInconclusive, it returns the highest slot that a node has proved.
func (p *Pool) ConfirmSubjectSlot(ctx context.Context, requestTime time.Time, subject *Subject) (uint64, error) {
	if p.options.Verifier == nil {
		return 0, ErrNoVerifier
	}
	// A sample ignores failures, so this call is what reports a refused token or an invalid proof.
	header, err := Call(ctx, p, func(client *Client) (types.BlockHeader, error) {
		return p.options.Verifier.GetFinalizedHeader(ctx, client)
	})
	if err != nil {
		return 0, err
	}
	coverage := Coverage{RequestTime: requestTime, FinalizedSlot: header.Position.Unreviewed(), Subject: subject}
	err = p.RetryInconclusive(ctx, func() error {
		sample, err := p.SampleFinality(ctx)
		if err != nil {
			return err
		}
		coverage.FinalizedSlot = max(coverage.FinalizedSlot, sample.HighestSlot)
		return p.CheckAbsence(ctx, coverage)
	})
	return coverage.FinalizedSlot, err
}

// History describes the blocks that the nodes of a pool keep.
type History struct {
	// EarliestSlot is the lowest of the nodes that answered, or math.MaxUint64.
	EarliestSlot uint64
	IsAnySyncing bool
	// IsAnyBackfilling is set if a node will fetch earlier blocks, or does not say whether it will (API-SYNC-1).
	IsAnyBackfilling bool
	// HasOwnNode is set if a ready node of the bank's own member has answered. Other members' nodes could hide what they keep.
	HasOwnNode bool
	// Failure is the error of a node that did not answer, and so may keep more.
	Failure error
}

// GetHistory asks every node where its history starts.
func (p *Pool) GetHistory(ctx context.Context) History {
	history := History{EarliestSlot: math.MaxUint64}
	p.visitProbes(ctx, p.nodes, func(result probe) bool {
		if result.err != nil {
			history.Failure = result.err
			return true
		}
		history.EarliestSlot = min(history.EarliestSlot, result.status.EarliestSlot)
		history.HasOwnNode = history.HasOwnNode || result.node.isOwn && result.isReady()
		history.IsAnySyncing = history.IsAnySyncing || result.status.State == NodeSyncing
		history.IsAnyBackfilling = history.IsAnyBackfilling || result.status.EarliestSlot > result.status.BackfillSlot
		return true
	})
	return history
}

// IsFinal reports whether every node has answered that it will never have a block before EarliestSlot.
func (h History) IsFinal() bool { return h.Failure == nil && !h.IsAnySyncing && !h.IsAnyBackfilling }

func (h History) describeGaps(gaps []SlotRange) error {
	fromSlot, toSlot := gaps[0].FromSlot, gaps[0].EndSlot-1
	for _, gap := range gaps {
		fromSlot, toSlot = min(fromSlot, gap.FromSlot), max(toSlot, gap.EndSlot-1)
	}
	code, cure := ErrInconclusive, h.describeGrowth()
	switch {
	case h.EarliestSlot <= max(fromSlot, 1):
		cure = "a node has them; repeat the request"
	case h.IsFinal():
		code, cure = ErrHistoryUnavailable, fmt.Sprintf("no node keeps blocks before slot=%d; add a node that keeps all history, or restore a backup of the outbox", h.EarliestSlot)
	}
	return fmt.Errorf("%w: blocks in slots %d..%d are unread, and %s", code, fromSlot, toSlot, cure)
}

// describeGrowth says why h is not final. It leaves out the code of Failure, which is not that of the request.
func (h History) describeGrowth() string {
	if h.IsAnySyncing || h.IsAnyBackfilling {
		return "a node is syncing or backfilling; wait for it, or upgrade it if node/syncing has no backfill_slot"
	}
	return fmt.Sprintf("only a node that does not answer may have them; start that node or remove its URL: %v", h.Failure)
}
