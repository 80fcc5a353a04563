package sdk

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// ErrNoVerifier reports that a Pool without Options.Verifier was asked for a feed or a status.
var ErrNoVerifier = errors.New("no Options.Verifier, expected one to prove final results")

// Pool fails over between nodes. It stays with a node until that node fails,
// and is safe for concurrent use.
type Pool struct {
	nodes      []*poolNode
	options    Options
	watcher    watcher
	sampler    finalitySampler
	hasBacklog atomic.Bool

	mutex sync.Mutex // Guards the next fields and poolNode.failedAt, and is never held during a request.
	// current is in use if isSelected. Otherwise the next call searches for a node, because of failure.
	current    *poolNode
	isSelected bool
	failure    error
	// changed is closed and replaced when current changes.
	changed chan struct{}
	// preferred is the node to which a watched pool returns.
	preferred *poolNode
	// slowCount nodes were lately left for being slow, not for an error. It last changed at slowCountAt.
	slowCount   int
	slowCountAt time.Time
}

type poolNode struct {
	client         *Client
	isOwn          bool // See Options.OwnNodeCount.
	isChainChecked atomic.Bool
	failedAt       time.Time
	// wasDown is set when a connection is refused or reset, and cleared by compareNodes.
	wasDown atomic.Bool
	// hasLostRace is set from when raceNodes leaves the node until that finds it fast again.
	hasLostRace atomic.Bool
}

// NewPool returns a pool of the nodes at nodeURLs, in order of preference.
func NewPool(nodeURLs []string, options Options) (*Pool, error) {
	var clients []*Client
	for _, nodeURL := range nodeURLs {
		client, err := NewClient(nodeURL, options)
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return NewPoolFromClients(clients, options)
}

// NewPoolFromClients is NewPool for nodes that need different tokens or certificates.
// It uses the GenesisRoot, Verifier, OwnNodeCount and OnFailover of options.
func NewPoolFromClients(clients []*Client, options Options) (*Pool, error) {
	if len(clients) == 0 {
		return nil, errors.New("no node URL, expected at least one")
	}
	pool := &Pool{options: options, changed: make(chan struct{}), sampler: finalitySampler{semaphore: make(chan struct{}, 1)}}
	for index, client := range clients {
		client.isHedged.Store(true)
		pool.nodes = append(pool.nodes, &poolNode{client: client, isOwn: index < options.OwnNodeCount})
	}
	pool.current, pool.preferred = pool.nodes[0], pool.nodes[0]
	return pool, nil
}

// GetGenesisRoot returns Options.GenesisRoot.
func (p *Pool) GetGenesisRoot() types.Root { return p.options.GenesisRoot }

// GetVerifier returns Options.Verifier.
func (p *Pool) GetVerifier() *Verifier { return p.options.Verifier }

// GetCurrent returns the client of the node in use, which is the first one until a call has failed over.
func (p *Pool) GetCurrent() *Client {
	node, _, _ := p.getSelection()
	return node.client
}

// IsSelected reports whether the next Call starts with client, without a search for a node.
func (p *Pool) IsSelected(client *Client) bool {
	node, isSelected, _ := p.getSelection()
	return isSelected && node.client == client
}

func (p *Pool) getSelection() (current *poolNode, isSelected bool, changed <-chan struct{}) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current, p.isSelected, p.changed
}

// ReportFailure makes the next calls prefer other nodes to that of client. Call
// does so for a request that fails; use this for a node whose answers are unusable.
func (p *Pool) ReportFailure(client *Client, cause error) {
	index := slices.IndexFunc(p.nodes, func(node *poolNode) bool { return node.client == client })
	if index >= 0 {
		p.markFailed(p.nodes[index], cause)
	}
}

func (p *Pool) markFailed(node *poolNode, cause error) {
	node.isChainChecked.Store(false) // Another program may be started at its address.
	if _, isTransportError := errors.AsType[*url.Error](cause); isTransportError && !isSlowness(cause) {
		node.wasDown.Store(true)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	node.failedAt = time.Now()
	if node == p.current && p.isSelected && isSlowness(cause) {
		p.slowCount, p.slowCountAt = min(p.slowCount+1, maxSlowCount), time.Now()
	}
	if node == p.current {
		p.isSelected, p.failure = false, cause
	}
}

// deferNode moves a node that was slower than later candidates to the end of the list.
func (p *Pool) deferNode(node *poolNode) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	node.failedAt = time.Now()
}

// switchNode selects next, unless a concurrent call has already replaced previous.
func (p *Pool) switchNode(previous, next *poolNode, cause error) {
	p.mutex.Lock()
	isChanged := p.current == previous && next != previous
	if cause == nil {
		cause = p.failure
	}
	if p.current == previous {
		p.current, p.isSelected, p.failure = next, true, nil
	}
	if isChanged {
		close(p.changed)
		p.changed = make(chan struct{})
	}
	p.mutex.Unlock()
	if isChanged && p.options.OnFailover != nil {
		if cause == nil {
			cause = errors.New("another node was the first to report a current head")
		}
		p.options.OnFailover(previous.client, next.client, cause)
	}
}

// Close closes the idle connections.
func (p *Pool) Close() {
	for _, node := range p.nodes {
		node.client.Close()
	}
}

// Call runs call on one node after another until it returns nil. Nodes that are not ready come
// last: they answer for finalized data, but theirs may be old. The requests to a node that has
// gone silent are aborted once another node answers. If all fail, or three answer 429, Call returns the first error of each kind.
//
// With ErrHistoryUnavailable, some node lacks the history now. It is pruned for good only if AllFailedWith reports that code.
func Call[T any](ctx context.Context, p *Pool, call func(*Client) (T, error)) (T, error) {
	return decideMissingHistory(ctx, p, call)
}

func callNodes[T any](ctx context.Context, p *Pool, call func(*Client) (T, error)) (result T, err error) {
	search := nodeSearch{pool: p}
	for {
		previous, isSelected, _ := p.getSelection()
		node := previous
		if !isSelected || search.isExcluded[node] {
			node = search.findNode(ctx)
		}
		if ctx.Err() != nil {
			return result, errors.Join(context.Cause(ctx), search.failures.getError())
		}
		if node == nil {
			return result, search.failures
		}
		stopWatchdog := p.startWatchdog(ctx, node, len(search.isExcluded) == 0)
		result, err = call(node.client)
		stopWatchdog()
		if err == nil && (!isSelected || node != previous) {
			p.switchNode(previous, node, search.failures.getError())
		}
		if err == nil || ctx.Err() != nil {
			return result, err
		}
		if !isMissingData(err) {
			p.markFailed(node, err)
		}
		search.excludeNode(node, err)
	}
}

// GetHeadAccount is Client.GetHeadAccount with failover.
func (p *Pool) GetHeadAccount(ctx context.Context, index uint64) (Account, error) {
	return Call(ctx, p, func(c *Client) (Account, error) { return c.GetHeadAccount(ctx, index) })
}

// ListHeadKeys returns the keys that a sample of the nodes other than excluded reports for an account at their heads. None is proved.
func (p *Pool) ListHeadKeys(ctx context.Context, index uint64, excluded *Client) []types.EdKey {
	return slices.Compact(querySample(ctx, p, excluded, func(ctx context.Context, client *Client) (types.EdKey, error) {
		account, err := client.GetHeadAccount(ctx, index)
		return account.PublicKey, err
	}))
}

// querySample returns the nonzero answers of a sample of the nodes other than excluded, in order of preference.
// A node has the probe timeout to answer, or only hedgeDelay if it has failed lately.
func querySample[T comparable](ctx context.Context, p *Pool, excluded *Client, query func(context.Context, *Client) (T, error)) []T {
	candidates, unfailedCount := p.listCandidates(nil)
	sample, _ := splitSample(candidates, proofSampleSize)
	answers := make([]T, len(sample))
	var queries sync.WaitGroup
	for sampleIndex, node := range sample {
		if node.client == excluded {
			continue
		}
		timeout, hasFailed := p.getProbeTimeout(), slices.Contains(candidates[unfailedCount:], node)
		if hasFailed {
			timeout = hedgeDelay
		}
		queries.Go(func() {
			queryContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			var answer T
			err := p.checkChain(queryContext, node)
			if err == nil {
				answer, err = query(queryContext, node.client)
			}
			if err == nil {
				answers[sampleIndex] = answer
			} else if !hasFailed && !isMissingData(err) && ctx.Err() == nil {
				p.markFailed(node, err)
			}
		})
	}
	queries.Wait()
	return slices.DeleteFunc(answers, func(answer T) bool { return answer == *new(T) })
}

// GetTransferStatus is Verifier.GetTransferStatus with failover.
func (p *Pool) GetTransferStatus(ctx context.Context, id types.TransferID) (TransferStatus, error) {
	if p.options.Verifier == nil {
		return TransferStatus{}, ErrNoVerifier
	}
	return Call(ctx, p, func(c *Client) (TransferStatus, error) { return p.options.Verifier.GetTransferStatus(ctx, c, id) })
}
