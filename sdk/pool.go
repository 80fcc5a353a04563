package sdk

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/reference/types"
)

// PollInterval is the pause between two attempts of a call that waits.
const PollInterval = 200 * time.Millisecond

// Pool fails over between nodes. It stays with a node until that node fails,
// and is safe for concurrent use.
type Pool struct {
	clients []*Client
	current atomic.Int64
}

// NewPool returns a pool of the nodes at nodeURLs, in order of preference.
func NewPool(nodeURLs []string, options Options) (*Pool, error) {
	if len(nodeURLs) == 0 {
		return nil, errors.New("no node URL, expected at least one")
	}
	pool := &Pool{}
	for _, nodeURL := range nodeURLs {
		client, err := NewClient(nodeURL, options)
		if err != nil {
			return nil, err
		}
		pool.clients = append(pool.clients, client)
	}
	return pool, nil
}

// GetCurrent returns the client that the next call tries first.
func (p *Pool) GetCurrent() *Client { return p.clients[p.current.Load()] }

// Rotate makes the next node the current one.
func (p *Pool) Rotate() { p.current.Store((p.current.Load() + 1) % int64(len(p.clients))) }

// Close closes the idle connections.
func (p *Pool) Close() {
	for _, client := range p.clients {
		client.Close()
	}
}

// Call runs call on each node in turn until it returns nil. If all fail, it
// returns the first error of each kind, joined. A rate limit is returned at
// once: it is the member's, not a failure of the node.
func Call[T any](ctx context.Context, p *Pool, call func(*Client) (T, error)) (result T, err error) {
	var failures []error
	seenCodes := map[Code]bool{}
	first := int(p.current.Load())
	for offset := range p.clients {
		index := (first + offset) % len(p.clients)
		if result, err = call(p.clients[index]); err == nil {
			p.current.Store(int64(index))
			return result, nil
		}
		if ctx.Err() != nil || errors.Is(err, ErrRateLimited) {
			return result, err
		}
		if code, _ := errors.AsType[Code](err); !seenCodes[code] {
			seenCodes[code], failures = true, append(failures, err)
		}
	}
	return result, errors.Join(failures...)
}

// Sleep waits for duration, or returns the context's error.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// WaitForTransfer polls until the transfer is finalized or, if untilFinalized is
// false, included. It outlasts failures of the nodes, but does not resubmit.
// When ctx ends, it returns the last status with an error.
func (p *Pool) WaitForTransfer(ctx context.Context, id types.TransferID, untilFinalized bool) (last TransferStatus, err error) {
	for {
		status, err := Call(ctx, p, func(c *Client) (TransferStatus, error) { return c.GetTransferStatus(ctx, id) })
		if err == nil {
			last, err = status, status.Err()
		}
		if last.Finalized || last.Status == StatusIncluded && !untilFinalized {
			return last, nil
		}
		if IsPermanent(err) || errors.Is(err, ErrStaleKey) {
			return last, err
		}
		if cause := Sleep(ctx, max(PollInterval, GetRetryAfter(err))); cause != nil {
			return last, fmt.Errorf("wait for transfer id=%s with status=%q: %w", id, last.Status, errors.Join(cause, err))
		}
	}
}

// ReadFeed passes the pages of a member's feed to handle, from cursor to the end of
// the finalized chain, and returns the cursor after the last page that handle accepted.
func (p *Pool) ReadFeed(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) (Cursor, error) {
	for {
		page, err := Call(ctx, p, func(c *Client) (FeedPage, error) { return c.GetFeedPage(ctx, member, cursor, MaxBatchSize) })
		if err == nil {
			err = handle(page)
		}
		if err != nil {
			return cursor, err
		}
		if cursor = page.NextCursor; page.IsComplete {
			return cursor, nil
		}
	}
}
