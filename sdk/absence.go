package sdk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// proofTimeoutSlots covers the rest of a request's slot, and the block that closes it even if one proposer is missing.
	proofTimeoutSlots = 3
	// minProofTimeout applies to short slots, with which finalization can take several.
	minProofTimeout = 5 * time.Second
)

// ErrStaleProof accompanies ErrInconclusive if a node proves a block after those that were searched.
var ErrStaleProof = errors.New("another node proves a later block")

// AbsenceError is a negative answer, such as an unknown account, that is proved up to the block at Position.
// A later block may change it, so CallCurrent returns it only with a current proof.
type AbsenceError struct {
	Position types.Position
	cause    error
}

// NewAbsenceError returns an AbsenceError that wraps cause.
func NewAbsenceError(position types.Position, cause error) error {
	return &AbsenceError{position, cause}
}

func (e *AbsenceError) Error() string { return e.cause.Error() }
func (e *AbsenceError) Unwrap() error { return e.cause }

// Coverage is the part of the finalized chain in which a search has found nothing.
type Coverage struct {
	// RequestTime is when the question was asked. It stays the same when the search is repeated.
	RequestTime time.Time
	// FinalizedPosition is that of the last proved block, or of the proved state, that was searched.
	FinalizedPosition types.Position
	// Gaps are the earlier positions that the search needed and could not read.
	Gaps []PositionRange
}

// CheckAbsence decides whether a search that has found nothing may answer "no". It returns nil only if
// coverage has every block that was finalized at its RequestTime. Otherwise it returns ErrHistoryUnavailable
// if no node will ever have a gap, and else ErrInconclusive, after which the caller searches again.
//
// An old finality proof is valid but omits every later block. So the end of the chain needs a current proof: one that
// closes the slot of RequestTime or, on protocol version 1, reaches its checkpoint. A stall has none.
func (p *Pool) CheckAbsence(ctx context.Context, coverage Coverage) error {
	if p.options.Verifier == nil {
		return ErrNoVerifier
	}
	if len(coverage.Gaps) > 0 {
		return p.GetHistory(ctx).describeGaps(coverage.Gaps)
	}
	_, err := p.checkEnd(ctx, coverage)
	return err
}

// checkEnd is CheckAbsence without the gaps. It also returns the highest proved position that it has seen.
func (p *Pool) checkEnd(ctx context.Context, coverage Coverage) (types.Position, error) {
	searched := coverage.FinalizedPosition
	if p.checkProof(ctx, coverage) == nil {
		return searched, nil
	}
	sample, err := p.getSharedSample(ctx)
	if err != nil {
		return searched, err
	}
	if highest := sample.HighestPosition; highest.IsAfter(searched) {
		return highest, fmt.Errorf("%w: the chain was read to position=%d in slot=%d, and %w, at position=%d in slot=%d",
			ErrInconclusive, searched, searched.GetSlot(), ErrStaleProof, highest, highest.GetSlot())
	}
	return searched, p.checkProof(ctx, coverage) // The sample may have closed more empty slots.
}

// checkProof asks no node for a later proof.
func (p *Pool) checkProof(ctx context.Context, coverage Coverage) error {
	checker := &p.options.Verifier.freshness
	if checker.needsProtocolVersion(coverage.FinalizedPosition, coverage.RequestTime) {
		p.readProtocolVersion(ctx)
	}
	if err := checker.checkCurrent(coverage.FinalizedPosition, coverage.RequestTime); err != nil {
		return fmt.Errorf("%w: %w", ErrInconclusive, err)
	}
	return nil
}

// readProtocolVersion ignores a failure, which only leaves a proof not current.
func (p *Pool) readProtocolVersion(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancel()
	if state, err := p.options.Verifier.GetCheckpointState(ctx, p.GetCurrent()); err == nil {
		p.options.Verifier.freshness.addCheckpoint(state)
	}
}

// IsCurrent reports, without a request, whether no block after the proved one at position was finalized at requestTime.
func (p *Pool) IsCurrent(position types.Position, requestTime time.Time) bool {
	return p.options.Verifier != nil && p.options.Verifier.freshness.checkCurrent(position, requestTime) == nil
}

// GetFreshness describes, without a request, an answer that is true at the proved block at position. The pool must have a Verifier.
func (p *Pool) GetFreshness(position types.Position, requestTime time.Time) Freshness {
	return p.options.Verifier.freshness.getFreshness(position, requestTime)
}

func (p *Pool) getSlotAt(instant time.Time) int64 {
	return p.options.Verifier.freshness.getSlotAt(instant)
}

// GetProofTimeout returns the time within which a healthy network gives a current proof. The pool must have a Verifier.
func (p *Pool) GetProofTimeout() time.Duration {
	return max(proofTimeoutSlots*p.getSlotDuration(), minProofTimeout)
}

func (p *Pool) getSlotDuration() time.Duration {
	return time.Duration(p.options.Verifier.chain.Config.SlotDurationMs) * time.Millisecond
}

// RetryInconclusive repeats search while it returns ErrInconclusive, for GetProofTimeout.
func (p *Pool) RetryInconclusive(ctx context.Context, search func() error) error {
	return p.retryInconclusive(ctx, PollInterval, search)
}

// retryInconclusive doubles interval up to PollInterval.
func (p *Pool) retryInconclusive(ctx context.Context, interval time.Duration, search func() error) error {
	if p.options.Verifier == nil {
		return ErrNoVerifier
	}
	deadline := time.Now().Add(p.GetProofTimeout())
	err := search()
	for errors.Is(err, ErrInconclusive) && time.Now().Before(deadline) && Sleep(ctx, interval) == nil {
		previous := err
		interval = min(2*interval, PollInterval)
		err = search()
		if err != nil && ctx.Err() != nil {
			return previous // It names the remediation.
		}
	}
	return err
}
