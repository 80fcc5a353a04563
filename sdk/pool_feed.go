package sdk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// GetFeedPage is Verifier.GetFeedPage with failover. It returns ErrInconclusive while the nodes may yet learn the member or fetch the history.
func (p *Pool) GetFeedPage(ctx context.Context, member uint64, cursor Cursor, limit int) (page FeedPage, err error) {
	requestTime := time.Now()
	var partial *FeedPage // It is from a node that is behind, and that may be the only one with those blocks.
	readPage := func(c *Client) (FeedPage, types.Position, error) {
		page, err := p.options.Verifier.GetFeedPage(ctx, c, member, cursor, limit)
		if err == nil && page.NextCursor.Compare(cursor) > 0 {
			partial = new(page)
			partial.IsComplete = false
		}
		return page, page.FinalizedPosition, err
	}
	err = p.RetryInconclusive(ctx, func() (err error) {
		page, err = CallIncremental(ctx, p, p.options.Verifier.GetProvedPosition(), readPage)
		if err != nil && partial != nil {
			page, err = *partial, nil
		}
		if unknown, ok := errors.AsType[*AbsenceError](err); ok {
			return cmp.Or(p.CheckAbsence(ctx, Coverage{RequestTime: requestTime, FinalizedPosition: unknown.Position}), error(unknown))
		}
		return err
	})
	return page, err
}

// ReadFeed passes the pages of a member's feed to handle, from cursor to the end of the finalized chain, and returns the cursor after
// the last page that handle accepted. Each page is proved to be complete, and a page that fails is read from the next node.
// It ends with a page that IsCurrent for the time of the call, as in CallCurrent, or, after GetProofTimeout without a current proof, with ErrNotCurrent.
func (p *Pool) ReadFeed(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) (Cursor, error) {
	requestTime := time.Now()
	var freshness Freshness
	hasCurrentProof := false
	readPages := func() (err error) {
		cursor, err = p.readFeedPages(ctx, member, cursor, func(page FeedPage) error {
			page.Freshness = p.GetFreshness(page.FinalizedPosition, requestTime)
			page.IsCurrent = page.IsCurrent || hasCurrentProof && page.IsComplete
			freshness = page.Freshness
			return handle(page)
		})
		return err
	}
	if err := readPages(); err != nil || freshness.IsCurrent {
		return cursor, err
	}
	_, waitError := p.WaitForCurrentProof(ctx, requestTime)
	if waitError != nil && !errors.Is(waitError, ErrInconclusive) {
		return cursor, waitError
	}
	hasCurrentProof = waitError == nil
	if err := readPages(); err != nil || freshness.IsCurrent {
		return cursor, err
	}
	return cursor, fmt.Errorf("%w: the feed is complete up to %s, and may lack later transfers: %w", ErrNotCurrent, freshness.FormatFinality(), waitError)
}

// readFeedPages reads to the end of a node's finalized chain, and at least to Verifier.GetProvedPosition.
func (p *Pool) readFeedPages(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) (Cursor, error) {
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
	return p.repeatOnEvents(ctx, false, func() (bool, error) {
		var finalError error
		err := p.Retry(ctx, p.options.OnRetry, func() (err error) {
			cursor, err = p.readFeedPages(ctx, member, cursor, func(page FeedPage) error {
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
