package sdk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// ErrNotCurrent accompanies an answer that is proved, but that a later finalized block may have changed. Its Freshness says when it was true.
var ErrNotCurrent = errors.New("the answer may be outdated")

// firstProofInterval starts the polling for a block that a node has already, which is final within a few round trips.
const firstProofInterval = 10 * time.Millisecond

// maxCatchUpTimeouts proof timeouts bound the wait for a node that advances, which a faulty one could otherwise prolong with old proofs.
const maxCatchUpTimeouts = 3

// errLacksBlock is no failure of a node: with several segments a slot, healthy nodes are often one apart.
var errLacksBlock = errors.New("wait for the node, or add one that is current")

// CallAt is Call for a read that ends at the node's finalized block. call returns its answer, and the position of the proved block at which
// that is true. An answer before minPosition fails with ErrInconclusive. Pass Verifier.GetProvedPosition as minPosition for an answer to a user.
func CallAt[T any](ctx context.Context, p *Pool, minPosition types.Position, call func(*Client) (T, types.Position, error)) (T, error) {
	return callAt(ctx, p, &minPosition, call)
}

// CallIncremental is CallAt for a read of the blocks after a cursor. It also refuses an answer before the proof of a node that lacked the data,
// which a stale node's empty answer would otherwise hide. A node that lags may never reach that proof, so call must keep its progress.
func CallIncremental[T any](ctx context.Context, p *Pool, minPosition types.Position, call func(*Client) (T, types.Position, error)) (T, error) {
	return callAt(ctx, p, &minPosition, func(client *Client) (T, types.Position, error) {
		result, position, err := call(client)
		if isMissingData(err) {
			minPosition = types.MaxPosition(minPosition, p.options.Verifier.GetProvedPosition())
		}
		return result, position, err
	})
}

// callAt refuses an answer before minPosition, which call may raise.
func callAt[T any](ctx context.Context, p *Pool, minPosition *types.Position, call func(*Client) (T, types.Position, error)) (T, error) {
	return Call(ctx, p, func(client *Client) (T, error) {
		deadline := time.Now().Add(maxSegmentLag)
		for interval := firstProofInterval; ; interval *= 2 {
			result, position, err := call(client)
			if err != nil || !position.IsBefore(*minPosition) {
				return result, err
			}
			// A watched pool verifies other nodes' proofs a moment before its own node has them, which is no reason for a failover.
			if !p.watcher.isRunning() || !p.IsSelected(client) || time.Now().After(deadline) || Sleep(ctx, interval) != nil {
				return result, fmt.Errorf("%w: %s answers as of position=%d, expected at least %d; %w",
					ErrInconclusive, client.URL(), position, *minPosition, errLacksBlock)
			}
		}
	})
}

// CallCurrent is CallAt for a question about the finalized chain as it is now. It waits up to GetProofTimeout for a current proof, and
// then takes the answer of a node that has reached it. Without one, it returns the answer at the highest proved block, and an error with
// ErrNotCurrent and ErrInconclusive. It returns a negative answer only as an AbsenceError with a current proof, and otherwise ErrInconclusive.
// It waits GetProofTimeout for a node that is behind, and up to three times as long while that node advances.
func CallCurrent[T any](ctx context.Context, p *Pool, call func(*Client) (T, types.Position, error)) (result T, freshness Freshness, err error) {
	requestTime := time.Now()
	_, waitError := p.WaitForCurrentProof(ctx, requestTime)
	if waitError != nil && !errors.Is(waitError, ErrInconclusive) {
		return result, freshness, waitError
	}
	var absence *AbsenceError
	lastPositions, hasAdvanced := map[*Client]types.Position{}, false
	callNode := func(client *Client) (T, types.Position, error) {
		result, position, err := call(client)
		if absence, _ = errors.AsType[*AbsenceError](err); absence != nil {
			position, err = absence.Position, nil
		}
		if err == nil {
			last, hasAnswered := lastPositions[client]
			hasAdvanced = hasAdvanced || hasAnswered && position.IsAfter(last)
			lastPositions[client] = types.MaxPosition(last, position)
		}
		freshness = p.GetFreshness(position, requestTime)
		return result, position, err
	}
	minPosition := p.options.Verifier.GetProvedPosition()
	for range maxCatchUpTimeouts {
		hasAdvanced = false
		err = p.retryInconclusive(ctx, firstProofInterval, func() (err error) {
			result, err = CallAt(ctx, p, minPosition, callNode)
			return err
		})
		if !hasAdvanced || !errors.Is(err, ErrInconclusive) || ctx.Err() != nil {
			break
		}
	}
	// A proof that was current stays so when the answer is later, although that may be ahead of the clock.
	freshness.IsCurrent = freshness.IsCurrent || waitError == nil
	switch {
	case errors.Is(err, ErrNotFound):
		return *new(T), Freshness{}, fmt.Errorf("%w: a node's 404 proves nothing: %s", ErrInconclusive, err.Error())
	case err != nil:
		return *new(T), Freshness{}, err
	case absence != nil && freshness.IsCurrent:
		return result, freshness, absence
	case absence != nil:
		return result, freshness, fmt.Errorf("%w\nthe answer at %s, which a later block may have changed: %s", waitError, freshness.FormatFinality(), absence.Error())
	case !freshness.IsCurrent:
		return result, freshness, fmt.Errorf("%w: it is true as of %s: %w", ErrNotCurrent, freshness.FormatFinality(), waitError)
	}
	return result, freshness, nil
}

// WaitForCurrentProof returns the position of a proved block after which none was finalized at requestTime, by CheckAbsence.
// After GetProofTimeout it returns ErrInconclusive, with the highest position that a node has proved.
func (p *Pool) WaitForCurrentProof(ctx context.Context, requestTime time.Time) (types.Position, error) {
	if p.options.Verifier == nil {
		return types.Position{}, ErrNoVerifier
	}
	// A sample ignores failures, so this call is what reports a refused token or an invalid proof.
	header, err := Call(ctx, p, func(client *Client) (types.BlockHeader, error) {
		return p.options.Verifier.GetFinalizedHeader(ctx, client)
	})
	if err != nil {
		return header.Position, err
	}
	coverage := Coverage{RequestTime: requestTime, FinalizedPosition: header.Position}
	checkNodes := func() error {
		highest, err := p.checkEnd(ctx, coverage)
		if !highest.IsAfter(coverage.FinalizedPosition) {
			return err
		}
		coverage.FinalizedPosition = highest
		return p.checkProof(ctx, coverage)
	}
	if p.options.SkipsProofWait {
		err = checkNodes()
	} else {
		err = p.retryInconclusive(ctx, firstProofInterval, checkNodes)
	}
	return coverage.FinalizedPosition, err
}

// GetAccount returns a proved account as it is now, by CallCurrent. With ErrNotCurrent, the account is as of its Freshness.
// It returns ErrNotFound only with a current proof, and otherwise ErrInconclusive.
func (p *Pool) GetAccount(ctx context.Context, index uint64) (Account, error) {
	account, freshness, err := CallCurrent(ctx, p, func(client *Client) (Account, types.Position, error) {
		account, err := p.options.Verifier.GetAccount(ctx, client, index)
		return account, account.Position, err
	})
	account.Freshness = freshness
	return account, err
}

// GetCurrentAccount is GetAccount.
func (p *Pool) GetCurrentAccount(ctx context.Context, index uint64) (Account, error) {
	return p.GetAccount(ctx, index)
}
