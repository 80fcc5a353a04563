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
	err = p.RetryInconclusive(ctx, func() (err error) {
		page, err = Call(ctx, p, func(c *Client) (FeedPage, error) {
			return p.options.Verifier.GetFeedPage(ctx, c, member, cursor, limit)
		})
		if unknown, ok := errors.AsType[*unknownMemberError](err); ok {
			return cmp.Or(p.CheckAbsence(ctx, Coverage{RequestTime: requestTime, FinalizedPosition: unknown.table.position}), error(unknown))
		}
		return err
	})
	return page, err
}

// ReadFeed passes the pages of a member's feed to handle, from cursor to the end of the finalized chain, and returns the cursor after
// the last page that handle accepted. Each page is proved to be complete, and a page that fails is read from the next node.
// It ends with a page that IsCurrent for the time of the call, as in CallRecent, or, after GetProofTimeout without a current proof, with ErrNotCurrent.
func (p *Pool) ReadFeed(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) (Cursor, error) {
	requestTime := time.Now()
	var freshness Freshness
	isSufficient := func(types.Position) bool { return false }
	readPages := func() (err error) {
		cursor, err = p.readFeedPages(ctx, member, cursor, func(page FeedPage) error {
			page.Freshness = p.GetFreshness(page.FinalizedPosition, requestTime)
			page.IsCurrent = page.IsCurrent || isSufficient(page.FinalizedPosition)
			freshness = page.Freshness
			return handle(page)
		})
		return err
	}
	if err := readPages(); err != nil || freshness.IsCurrent {
		return cursor, err
	}
	required, waitError := p.waitForRecentProof(ctx, requestTime)
	if waitError != nil && !errors.Is(waitError, ErrInconclusive) {
		return cursor, waitError
	}
	isSufficient = func(position types.Position) bool { return waitError == nil && !position.IsBefore(required) }
	if err := p.selectNodeAt(ctx, required); err != nil {
		return cursor, err
	}
	if err := readPages(); err != nil {
		return cursor, err
	}
	if !freshness.IsCurrent {
		cause := cmp.Or(waitError, fmt.Errorf("%w: the node has not served the proved block at position=%d; repeat the request", ErrInconclusive, required))
		return cursor, fmt.Errorf("%w: the feed is complete up to %s, and may lack later transfers: %w", ErrNotCurrent, freshness.FormatFinality(), cause)
	}
	return cursor, nil
}

// selectNodeAt moves the pool to a node that proves the block at position or a later one.
func (p *Pool) selectNodeAt(ctx context.Context, position types.Position) error {
	return p.retryInconclusive(ctx, firstProofInterval, func() error {
		_, err := Call(ctx, p, func(client *Client) (types.BlockHeader, error) {
			header, err := p.options.Verifier.GetFinalizedHeader(ctx, client)
			if err == nil && header.Position.IsBefore(position) {
				err = fmt.Errorf("%w: %s proves position=%d, expected at least %d; %w", ErrInconclusive, client.URL(), header.Position, position, errLacksBlock)
			}
			return header, err
		})
		return err
	})
}

// readFeedPages reads to the end of the current node's finalized chain.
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
		err := p.Retry(ctx, nil, func() (err error) {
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
