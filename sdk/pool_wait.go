package sdk

import (
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// PollInterval is the least pause between two attempts of a call that waits.
const PollInterval = 200 * time.Millisecond

// Sleep waits for duration, or returns the context's error.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// getRetryDelay grows with the pool, because a call that fails has tried every node.
func (p *Pool) getRetryDelay(err error) time.Duration {
	return max(PollInterval, time.Duration(len(p.nodes))*5*time.Millisecond, GetRetryAfter(err))
}

// Retry repeats attempt until it returns nil or a permanent error, or ctx ends. onError, which may be nil,
// gets every other error. History that Call reports as pruned for good is a permanent error too.
func (p *Pool) Retry(ctx context.Context, onError func(error), attempt func() error) error {
	for {
		err := attempt()
		if err == nil || IsPermanent(err) || AllFailedWith(err, ErrHistoryUnavailable) {
			return err
		}
		if onError != nil && ctx.Err() == nil {
			onError(err)
		}
		cause := Sleep(ctx, p.getRetryDelay(err))
		switch {
		case cause == nil:
		case errors.Is(err, cause):
			return err
		default:
			return fmt.Errorf("%w; last error: %w", cause, err)
		}
	}
}

// repeatOnEvents calls step now and after each event, until it is done or fails. Without needsHead it skips the events of TopicHead.
func (p *Pool) repeatOnEvents(ctx context.Context, needsHead bool, step func() (isDone bool, err error)) error {
	if p.options.Verifier == nil {
		return ErrNoVerifier
	}
	events := make(chan struct{}, 1)
	stop := p.Watch(func(event Event) {
		if event.Topic == TopicHead && !needsHead {
			return
		}
		select {
		case events <- struct{}{}:
		default:
		}
	})
	defer stop()
	for {
		isDone, err := step()
		if isDone || err != nil {
			return err
		}
		select {
		case <-events:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// WaitForTransfer returns when the transfer is finalized or, if untilFinalized is
// false, included. It retries after failures of the nodes, but does not resubmit.
// When ctx ends, it returns the last status with an error.
func (p *Pool) WaitForTransfer(ctx context.Context, id types.TransferID, untilFinalized bool) (last TransferStatus, err error) {
	err = p.repeatOnEvents(ctx, true, func() (bool, error) {
		var refusal error
		err := p.Retry(ctx, nil, func() error {
			status, err := p.GetTransferStatus(ctx, id)
			switch {
			case errors.Is(err, ErrSuperseded):
				refusal = err
			case err != nil:
				return err
			case status.Code == ErrStaleKey:
				last, refusal = status, status.Err()
			default:
				last = status
			}
			return nil
		})
		return last.Finalized || last.Status == StatusIncluded && !untilFinalized, errors.Join(err, refusal)
	})
	if err != nil {
		return last, fmt.Errorf("wait for transfer id=%s with status=%q: %w", id, last.Status, err)
	}
	return last, nil
}
