package sdk

import (
	"cmp"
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
// gets every other error. ErrHistoryUnavailable from every node is temporary for as long as one of them
// is syncing or backfilling, as after a checkpoint sync.
func (p *Pool) Retry(ctx context.Context, onError func(error), attempt func() error) error {
	isHistoryFinal := false
	for {
		err := attempt()
		isHistoryMissing := AllFailedWith(err, ErrHistoryUnavailable)
		// The history must be final before the attempt, because a backfill may end just after it.
		if err == nil || IsPermanent(err) || isHistoryMissing && isHistoryFinal {
			return err
		}
		isHistoryFinal = isHistoryMissing && p.GetHistory(ctx).IsFinal()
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

// repeatOnEvents calls step now and after each event, until it is done or fails.
func (p *Pool) repeatOnEvents(ctx context.Context, step func() (isDone bool, err error)) error {
	if p.options.Verifier == nil {
		return ErrNoVerifier
	}
	events := make(chan struct{}, 1)
	stop := p.Watch(func(Event) {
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
	err = p.repeatOnEvents(ctx, func() (bool, error) {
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

// ReadFeed passes the pages of a member's feed to handle, from cursor to the end of
// the finalized chain, and returns the cursor after the last page that handle accepted.
// Each page is proved to be complete, and a page that fails is read from the next node.
func (p *Pool) ReadFeed(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) (Cursor, error) {
	for {
		page, err := p.GetFeedPage(ctx, member, cursor, MaxBatchSize)
		if err == nil {
			err = handle(page)
		}
		if err != nil {
			return cursor, err
		}
		cursor = page.NextCursor
		if page.IsComplete {
			return cursor, nil
		}
	}
}

// FollowFeed is ReadFeed without an end. It retries after failures of the nodes, and returns
// when ctx ends, handle fails, or no node will ever serve the request.
func (p *Pool) FollowFeed(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) error {
	return p.repeatOnEvents(ctx, func() (bool, error) {
		var finalError error
		err := p.Retry(ctx, nil, func() (err error) {
			cursor, err = p.ReadFeed(ctx, member, cursor, func(page FeedPage) error {
				finalError = handle(page)
				return finalError
			})
			if AllFailedWith(err, ErrUnknownMember) {
				finalError = err
			}
			if finalError != nil {
				return nil
			}
			return err
		})
		return false, cmp.Or(finalError, err)
	})
}
