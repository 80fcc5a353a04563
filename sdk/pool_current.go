package sdk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// ErrNotCurrent accompanies an answer that is proved, but that a later finalized block may have changed. Its Freshness says when it was true.
var ErrNotCurrent = errors.New("the answer may be outdated")

// firstProofInterval starts the polling for a block that a node has already, which is final within a few round trips.
const firstProofInterval = 10 * time.Millisecond

// proofWaiter is Pool.WaitForCurrentProof or Pool.waitForRecentProof.
type proofWaiter func(ctx context.Context, requestTime time.Time) (types.Position, error)

// errLacksBlock is no failure of a node: with several segments a slot, healthy nodes are often one apart.
var errLacksBlock = errors.New("wait for the node, or add one that is current")

// CallCurrent is Call for a question about the finalized chain as it is now. It waits up to GetProofTimeout for a current proof, and
// then takes the answer of a node that has reached it. call returns its answer, and the position of the proved block at which that is true.
//
// Without a current proof, it returns the answer at the highest proved block, and an error with ErrNotCurrent and ErrInconclusive.
func CallCurrent[T any](ctx context.Context, p *Pool, call func(*Client) (T, types.Position, error)) (T, Freshness, error) {
	return callAtProof(ctx, p, time.Now(), p.WaitForCurrentProof, call)
}

// CallRecent is CallCurrent, but does not wait for the request's slot to close unless Options.RequiresClosedSlot is set. It takes a proof
// of that slot that reaches every head that the sampled nodes report, and every proof that the verifier has seen.
// If all of them are behind, the answer lacks up to a slot's segments. So do not conclude from it that something has not happened.
func CallRecent[T any](ctx context.Context, p *Pool, call func(*Client) (T, types.Position, error)) (T, Freshness, error) {
	return callAtProof(ctx, p, time.Now(), p.waitForRecentProof, call)
}

func callAtProof[T any](
	ctx context.Context, p *Pool, requestTime time.Time, waitForProof proofWaiter, call func(*Client) (T, types.Position, error),
) (result T, freshness Freshness, err error) {
	required, waitError := waitForProof(ctx, requestTime)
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
	err = p.retryInconclusive(ctx, firstProofInterval, func() (err error) {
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
	return p.waitForProof(ctx, requestTime, func(types.Position) bool { return false })
}

// waitForRecentProof is the wait of CallRecent. A node that reports a false head delays it only until the slot is closed.
func (p *Pool) waitForRecentProof(ctx context.Context, requestTime time.Time) (types.Position, error) {
	if p.options.Verifier == nil || p.options.RequiresClosedSlot {
		return p.WaitForCurrentProof(ctx, requestTime)
	}
	listHeads := sync.OnceValue(func() []types.Position {
		return querySample(ctx, p, nil, func(ctx context.Context, client *Client) (types.Position, error) {
			head, err := client.GetHeader(ctx, Head)
			return head.Header.Position, err
		})
	})
	return p.waitForProof(ctx, requestTime, func(position types.Position) bool {
		return position.IsSegment() && int64(position.GetSlot()) == p.getSlotAt(requestTime) &&
			!slices.ContainsFunc(listHeads(), position.IsBefore) && !position.IsBefore(p.options.Verifier.freshness.getHighestPosition())
	})
}

// waitForProof is WaitForCurrentProof, and also ends at a proved position for which isSufficient returns true.
func (p *Pool) waitForProof(ctx context.Context, requestTime time.Time, isSufficient func(types.Position) bool) (types.Position, error) {
	// A sample ignores failures, so this call is what reports a refused token or an invalid proof.
	header, err := Call(ctx, p, func(client *Client) (types.BlockHeader, error) {
		return p.options.Verifier.GetFinalizedHeader(ctx, client)
	})
	if err != nil || isSufficient(header.Position) {
		return header.Position, err
	}
	coverage := Coverage{RequestTime: requestTime, FinalizedPosition: header.Position}
	err = p.retryInconclusive(ctx, firstProofInterval, func() error {
		highest, err := p.checkEnd(ctx, coverage)
		if !highest.IsAfter(coverage.FinalizedPosition) {
			return err
		}
		coverage.FinalizedPosition = highest
		if isSufficient(highest) {
			return nil
		}
		return p.checkProof(ctx, coverage)
	})
	return coverage.FinalizedPosition, err
}

// GetAccount returns a proved account as it is now, by CallRecent. With ErrNotCurrent, the account is as of its Freshness.
// It returns ErrNotFound only with a current proof, and otherwise ErrInconclusive.
func (p *Pool) GetAccount(ctx context.Context, index uint64) (Account, error) {
	requestTime := time.Now()
	account, err := p.getAccountAtProof(ctx, index, requestTime, p.waitForRecentProof)
	if errors.Is(err, ErrNotFound) && !p.IsCurrent(account.Position, requestTime) {
		return p.getAccountAtProof(ctx, index, requestTime, p.WaitForCurrentProof)
	}
	return account, err
}

// GetCurrentAccount is GetAccount by CallCurrent. Use it to conclude that a nonce is unused.
func (p *Pool) GetCurrentAccount(ctx context.Context, index uint64) (Account, error) {
	return p.getAccountAtProof(ctx, index, time.Now(), p.WaitForCurrentProof)
}

func (p *Pool) getAccountAtProof(ctx context.Context, index uint64, requestTime time.Time, waitForProof proofWaiter) (Account, error) {
	replay, freshness, err := callAtProof(ctx, p, requestTime, waitForProof, func(client *Client) (*accountReplay, types.Position, error) {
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
