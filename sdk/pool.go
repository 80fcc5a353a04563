package sdk

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// PollInterval is the pause between two attempts of a call that waits.
const PollInterval = 200 * time.Millisecond

// ErrNoVerifier reports that a Pool without Options.Verifier was asked for a feed or a status.
var ErrNoVerifier = errors.New("no Options.Verifier, expected one to prove final results")

// Pool fails over between nodes. It stays with a node until that node fails,
// and is safe for concurrent use.
type Pool struct {
	clients     []*Client
	current     atomic.Int64
	genesisRoot types.Root
	verifier    *Verifier
	// isChecked[i] is set from when node i was found ready until its next failure.
	isChecked []atomic.Bool
}

// NewPool returns a pool of the nodes at nodeURLs, in order of preference.
func NewPool(nodeURLs []string, options Options) (*Pool, error) {
	if len(nodeURLs) == 0 {
		return nil, errors.New("no node URL, expected at least one")
	}
	pool := &Pool{genesisRoot: options.GenesisRoot, verifier: options.Verifier, isChecked: make([]atomic.Bool, len(nodeURLs))}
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

// Call runs call on each node in turn until it returns nil. Nodes that are not ready come
// last: they answer for finalized data, but theirs may be old. If all fail, it returns the
// first error of each kind. A rate limit is returned at once: it is the member's, not a
// failure of the node.
func Call[T any](ctx context.Context, p *Pool, call func(*Client) (T, error)) (result T, err error) {
	var failures nodeFailures
	var postponed []int
	isKindSeen := map[string]bool{}
	first := int(p.current.Load())
	for attempt := 0; attempt < len(p.clients)+len(postponed); attempt++ {
		index, isReady := (first+attempt)%len(p.clients), false
		if attempt >= len(p.clients) {
			index, err = postponed[attempt-len(p.clients)], nil
		} else if isReady, err = p.checkNode(ctx, index); err == nil && !isReady {
			postponed = append(postponed, index)
			continue
		}
		if err == nil {
			result, err = call(p.clients[index])
		}
		if err == nil {
			p.current.CompareAndSwap(int64(first), int64(index))
			return result, nil
		}
		p.isChecked[index].Store(false)
		if ctx.Err() != nil || errors.Is(err, ErrRateLimited) {
			return result, err
		}
		if kind := classifyError(err); !isKindSeen[kind] {
			isKindSeen[kind], failures = true, append(failures, err)
		}
	}
	return result, failures
}

// checkNode refuses a node of another chain.
func (p *Pool) checkNode(ctx context.Context, index int) (isReady bool, err error) {
	if p.isChecked[index].Load() {
		return true, nil
	}
	client := p.clients[index]
	if p.genesisRoot != (types.Root{}) {
		genesis, err := client.GetGenesis(ctx)
		if err != nil {
			return false, err
		}
		if genesis.Root != p.genesisRoot {
			return false, fmt.Errorf("%s: %w: genesis_root=%s, expected %s", client.URL(), ErrWrongChain, genesis.Root, p.genesisRoot)
		}
	}
	isReady = true
	if len(p.clients) > 1 {
		status, err := client.GetSyncStatus(ctx)
		if err != nil {
			return false, err
		}
		isReady = status.State == NodeReady
	}
	p.isChecked[index].Store(isReady)
	return isReady, nil
}

// GetGenesisRoot returns Options.GenesisRoot.
func (p *Pool) GetGenesisRoot() types.Root { return p.genesisRoot }

// GetEarliestSlot returns the lowest slot from which a node keeps history. Every node must answer.
func (p *Pool) GetEarliestSlot(ctx context.Context) (uint64, error) {
	earliestSlot := uint64(math.MaxUint64)
	for index, client := range p.clients {
		if _, err := p.checkNode(ctx, index); err != nil {
			return 0, err
		}
		status, err := client.GetSyncStatus(ctx)
		if err != nil {
			return 0, err
		}
		earliestSlot = min(earliestSlot, status.EarliestSlot)
	}
	return earliestSlot, nil
}

// GetAccount is Client.GetAccount with failover. It is not proved: see Verifier.GetAccount.
func (p *Pool) GetAccount(ctx context.Context, index uint64) (Account, error) {
	return Call(ctx, p, func(c *Client) (Account, error) { return c.GetAccount(ctx, index) })
}

// GetHeadAccount is Client.GetHeadAccount with failover.
func (p *Pool) GetHeadAccount(ctx context.Context, index uint64) (Account, error) {
	return Call(ctx, p, func(c *Client) (Account, error) { return c.GetHeadAccount(ctx, index) })
}

// GetTransferStatus is Verifier.GetTransferStatus with failover.
func (p *Pool) GetTransferStatus(ctx context.Context, id types.TransferID) (TransferStatus, error) {
	if p.verifier == nil {
		return TransferStatus{}, ErrNoVerifier
	}
	return Call(ctx, p, func(c *Client) (TransferStatus, error) { return p.verifier.GetTransferStatus(ctx, c, id) })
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
// false, included. It retries after failures of the nodes, but does not resubmit.
// When ctx ends, it returns the last status with an error.
func (p *Pool) WaitForTransfer(ctx context.Context, id types.TransferID, untilFinalized bool) (last TransferStatus, err error) {
	for rotatedAt := time.Now(); ; {
		if time.Since(rotatedAt) > stallTimeout {
			p.Rotate()
			rotatedAt = time.Now()
		}
		status, err := p.GetTransferStatus(ctx, id)
		if err == nil {
			last, err = status, status.Err()
		}
		if last.Finalized || last.Status == StatusIncluded && !untilFinalized {
			return last, nil
		}
		if IsPermanent(err) || errors.Is(err, ErrStaleKey) || errors.Is(err, ErrSuperseded) {
			return last, err
		}
		if cause := Sleep(ctx, max(PollInterval, GetRetryAfter(err))); cause != nil {
			return last, fmt.Errorf("wait for transfer id=%s with status=%q: %w", id, last.Status, errors.Join(cause, err))
		}
	}
}

// ReadFeed passes the pages of a member's feed to handle, from cursor to the end of
// the finalized chain, and returns the cursor after the last page that handle accepted.
// Options.Verifier proves each page first, and a page that fails is read from the next node.
func (p *Pool) ReadFeed(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) (Cursor, error) {
	if p.verifier == nil {
		return cursor, ErrNoVerifier
	}
	for {
		page, err := Call(ctx, p, func(c *Client) (FeedPage, error) {
			return p.verifier.GetFeedPage(ctx, c, member, cursor, MaxBatchSize)
		})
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

const (
	// followInterval is the pause between two reads of a feed that has reached its end.
	followInterval = 500 * time.Millisecond
	// stallTimeout without a result or a new cursor moves to the next node: one that is cut off gives no error.
	stallTimeout = 30 * time.Second
)

// FollowFeed is ReadFeed without an end. It retries after failures of the nodes, and returns
// when ctx ends, handle fails, or no node will ever serve the request.
func (p *Pool) FollowFeed(ctx context.Context, member uint64, cursor Cursor, handle func(FeedPage) error) error {
	for advancedAt := time.Now(); ctx.Err() == nil; {
		var err, handleError error
		previous := cursor
		cursor, err = p.ReadFeed(ctx, member, cursor, func(page FeedPage) error {
			handleError = handle(page)
			return handleError
		})
		if handleError != nil || IsPermanent(err) || AllFailedWith(err, ErrHistoryUnavailable) || AllFailedWith(err, ErrNotFound) {
			return err
		}
		if cursor != previous {
			advancedAt = time.Now()
		} else if time.Since(advancedAt) > stallTimeout {
			p.Rotate()
			advancedAt = time.Now()
		}
		_ = Sleep(ctx, max(followInterval, GetRetryAfter(err))) // The loop tests ctx.
	}
	return ctx.Err()
}
