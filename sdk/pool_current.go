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

// errLacksBlock is no failure of a node: with several segments a slot, healthy nodes are often one apart.
var errLacksBlock = errors.New("wait for the node, or add one that is current")

// CallCurrent is Call for a question about the finalized chain as it is now. It waits up to GetProofTimeout for a current proof, and
// then takes the answer of a node that has reached it. call returns its answer, and the position of the proved block at which that is true.
//
// Without a current proof, it returns the answer at the highest proved block, and an error with ErrNotCurrent and ErrInconclusive.
func CallCurrent[T any](ctx context.Context, p *Pool, call func(*Client) (T, types.Position, error)) (result T, freshness Freshness, err error) {
	requestTime := time.Now()
	required, waitError := p.WaitForCurrentProof(ctx, requestTime)
	if waitError != nil && !errors.Is(waitError, ErrInconclusive) {
		return result, freshness, waitError
	}
	callNode := func(client *Client) (result T, err error) {
		result, position, err := call(client)
		if err != nil {
			return result, err
		}
		freshness = p.GetFreshness(position, requestTime)
		if position.IsBefore(required) && !freshness.IsCurrent {
			return result, fmt.Errorf("%w: %s answers as of position=%d, expected at least %d; %w",
				ErrInconclusive, client.URL(), position, required, errLacksBlock)
		}
		// A proof that was current stays so when the answer is later, although that may be ahead of the clock.
		freshness.IsCurrent = freshness.IsCurrent || waitError == nil
		return result, nil
	}
	err = p.RetryInconclusive(ctx, func() (err error) {
		result, err = Call(ctx, p, callNode)
		return err
	})
	switch {
	case err != nil:
		return *new(T), Freshness{}, err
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
		return types.Position{}, err
	}
	coverage := Coverage{RequestTime: requestTime, FinalizedPosition: header.Position}
	err = p.RetryInconclusive(ctx, func() error {
		highest, err := p.checkEnd(ctx, coverage)
		if !highest.IsAfter(coverage.FinalizedPosition) {
			return err
		}
		coverage.FinalizedPosition = highest
		return p.checkProof(ctx, coverage)
	})
	return coverage.FinalizedPosition, err
}

// GetAccount returns a proved account as it is now, by CallCurrent. With ErrNotCurrent, the account is as of its Freshness.
// It returns ErrNotFound only with a current proof, and otherwise ErrInconclusive.
func (p *Pool) GetAccount(ctx context.Context, index uint64) (Account, error) {
	replay, freshness, err := CallCurrent(ctx, p, func(client *Client) (*accountReplay, types.Position, error) {
		replay, err := p.options.Verifier.replayAccount(ctx, client, index, nil)
		if err != nil {
			return nil, types.Position{}, err
		}
		return replay, replay.Position, nil
	})
	if err != nil && !errors.Is(err, ErrNotCurrent) {
		return Account{}, err
	}
	account, absenceError := replay.getAccount(freshness)
	switch {
	case absenceError == nil:
		return account, err
	case freshness.IsCurrent:
		return account, absenceError
	}
	return account, fmt.Errorf("%w: account=%d did not exist at %s, and no later proof is known; wait for finality, or add a node that is current",
		ErrInconclusive, index, freshness.FormatFinality())
}
