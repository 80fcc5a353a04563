package sdk

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// A silent node costs a request watchdogDelay + baseProbeTimeout, during which another is found (journal/node-failover.md).
const (
	// watchdogDelay into a call, its node is probed.
	watchdogDelay    = 250 * time.Millisecond
	baseProbeTimeout = 1100 * time.Millisecond
	// lastProbeTimeout applies while no node at all has answered.
	lastProbeTimeout = 10 * time.Second
	// hedgeDelay without an answer from the first candidate, others are probed too.
	hedgeDelay = 200 * time.Millisecond
	// preferenceDelay is how long a healthy candidate waits for those listed before it.
	preferenceDelay = 100 * time.Millisecond
	// searchLeadTime before a probe times out, the search for the next node starts.
	searchLeadTime = 2*hedgeDelay + preferenceDelay
	// failurePenalty is how long a node that has failed is tried after the others.
	failurePenalty = 30 * time.Second
	// A sample has the first candidates, and those at powers of two. A status costs a node
	// so little that all nodes of a member are asked, of which all but two may be lost.
	proofSampleSize  = 4
	statusSampleSize = 16
	// maxRateLimitedCount nodes may answer one call with 429. More would only spread an overload.
	maxRateLimitedCount = 3
	// A slowCount of n falls by one after backoffDecay * 2^n.
	backoffDecay = 10 * time.Second
	maxSlowCount = 5
	// importTimePerTransfer is about what a block costs a node with one core, which may answer nothing meanwhile.
	importTimePerTransfer = 10 * time.Microsecond
)

// probe is a node's answer about its state.
type probe struct {
	node   *poolNode
	status SyncStatus
	err    error
}

// isHealthy allows the distance of one slot that every node has until the slot's block arrives.
func (r probe) isHealthy() bool { return r.isReady() && r.status.SyncDistance <= 1 }
func (r probe) isReady() bool   { return r.err == nil && r.status.State == NodeReady }

func (p *Pool) checkChain(ctx context.Context, node *poolNode) error {
	if p.options.GenesisRoot == (types.Root{}) || node.isChainChecked.Load() {
		return nil
	}
	genesis, err := node.client.GetGenesis(ctx)
	if err != nil {
		return err
	}
	if genesis.Root != p.options.GenesisRoot {
		return fmt.Errorf("%s: %w: genesis_root=%s, expected %s", node.client.URL(), ErrWrongChain, genesis.Root, p.options.GenesisRoot)
	}
	node.isChainChecked.Store(true)
	return nil
}

func (p *Pool) probeNode(ctx context.Context, node *poolNode) probe {
	result := probe{node: node, err: p.checkChain(ctx, node)}
	if result.err == nil {
		result.status, result.err = node.client.GetSyncStatus(ctx)
	}
	return result
}

// visitProbes probes nodes concurrently, and passes each result to visit until it returns false.
func (p *Pool) visitProbes(ctx context.Context, nodes []*poolNode, visit func(probe) bool) {
	ctx, cancel := context.WithTimeout(ctx, p.getProbeTimeout())
	defer cancel()
	results := make(chan probe, len(nodes))
	for _, node := range nodes {
		go func() { results <- p.probeNode(ctx, node) }()
	}
	for range nodes {
		if !visit(<-results) {
			return
		}
	}
}

// GetBackoffFactor returns the factor, from 1 to 16, by which the pool stretches its timeouts. It doubles when
// one node after another is silent or behind: they are then overloaded, and failing over adds to the load.
func (p *Pool) GetBackoffFactor() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// Each step lasts longer than the timeouts that it has stretched.
	for p.slowCount > 0 && time.Since(p.slowCountAt) > backoffDecay<<p.slowCount {
		p.slowCountAt = p.slowCountAt.Add(backoffDecay << p.slowCount)
		p.slowCount--
	}
	return 1 << max(p.slowCount-1, 0)
}

// ResetBackoff is for a caller whose results are timely again, which shows that the nodes are not overloaded.
func (p *Pool) ResetBackoff() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowCount = 0
}

func (p *Pool) getProbeTimeout() time.Duration {
	return (baseProbeTimeout + p.getImportTime()) * time.Duration(p.GetBackoffFactor())
}

func (p *Pool) getImportTime() time.Duration {
	if p.options.Verifier == nil {
		return 0
	}
	return time.Duration(p.options.Verifier.blocks.getLargestTransferCount()) * importTimePerTransfer
}

// listCandidates returns the nodes in order of preference, with those that have failed lately at the end.
func (p *Pool) listCandidates(isExcluded map[*poolNode]bool) (candidates []*poolNode, unfailedCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var failed []*poolNode
	for _, node := range p.nodes {
		switch {
		case isExcluded[node]:
		case time.Since(node.failedAt) < failurePenalty:
			failed = append(failed, node)
		default:
			candidates = append(candidates, node)
		}
	}
	slices.SortStableFunc(failed, func(a, b *poolNode) int { return a.failedAt.Compare(b.failedAt) })
	return append(candidates, failed...), len(candidates)
}

// splitSample takes the first leadingCount candidates and those at powers of two. Neighbours in a
// long list tend to share a host or a site, and so to fail together.
func splitSample(candidates []*poolNode, leadingCount int) (sample, rest []*poolNode) {
	for index, node := range candidates {
		if index < leadingCount || bits.OnesCount(uint(index)) == 1 {
			sample = append(sample, node)
		} else {
			rest = append(rest, node)
		}
	}
	return sample, rest
}

// nodeSearch has the nodes that one call has given up on.
type nodeSearch struct {
	pool       *Pool
	isExcluded map[*poolNode]bool
	failures   nodeFailures
	hasAnswer  bool // Some node has answered, if only with an error.

	rateLimitedCount int
}

func (s *nodeSearch) excludeNode(node *poolNode, cause error) {
	if s.isExcluded == nil {
		s.isExcluded = map[*poolNode]bool{}
	}
	s.isExcluded[node] = true
	if errors.Is(cause, ErrRateLimited) {
		s.rateLimitedCount++
	}
	kind := classifyError(cause)
	s.hasAnswer = s.hasAnswer || kind != transportErrorKind
	if !slices.ContainsFunc(s.failures, func(failure error) bool { return classifyError(failure) == kind }) {
		s.failures = append(s.failures, cause)
	}
}

// findNode returns the best node that answers and is not excluded, or nil.
func (s *nodeSearch) findNode(ctx context.Context) *poolNode {
	candidates, _ := s.pool.listCandidates(s.isExcluded)
	if len(candidates) == 0 || s.rateLimitedCount >= maxRateLimitedCount {
		return nil
	}
	if len(s.pool.nodes) > 1 {
		return s.raceProbes(ctx, candidates)
	}
	if err := s.pool.checkChain(ctx, candidates[0]); err != nil {
		s.excludeNode(candidates[0], err)
		return nil
	}
	return candidates[0]
}

// raceProbes probes the first candidate, then a sample, then the rest, for as long as no answer is good enough.
func (s *nodeSearch) raceProbes(ctx context.Context, candidates []*poolNode) *poolNode {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	race := probeRace{nodeSearch: s, ctx: ctx, candidates: candidates, results: make(chan probe, len(candidates))}
	sample, rest := splitSample(candidates, statusSampleSize)
	hasHealthyNode := func() bool { return race.best.isHealthy() }

	race.startProbes(sample[:1])
	race.waitUntil(hedgeDelay, hasHealthyNode)
	if !hasHealthyNode() {
		race.startProbes(sample[1:])
		race.waitUntil(s.pool.getProbeTimeout(), hasHealthyNode)
	}
	if !race.best.isReady() && len(rest) > 0 {
		race.startProbes(rest)
		race.waitUntil(s.pool.getProbeTimeout(), hasHealthyNode)
	}
	if hasHealthyNode() {
		race.waitUntil(preferenceDelay, func() bool { return !slices.ContainsFunc(race.pending, race.precedesBest) })
	}
	if !s.hasAnswer {
		race.waitUntil(lastProbeTimeout, func() bool { return race.best.node != nil })
	}
	for _, node := range race.pending {
		switch {
		case ctx.Err() != nil:
		case race.best.node == nil:
			s.excludeNode(node, fmt.Errorf("%s: %w", node.client.URL(), errSilent))
		case race.precedesBest(node): // Later samples then do not wait for it.
			s.pool.deferNode(node)
		}
	}
	return race.best.node
}

// probeRace is the state of raceProbes.
type probeRace struct {
	*nodeSearch
	ctx                 context.Context
	candidates, pending []*poolNode
	results             chan probe
	best                probe
}

func (r *probeRace) startProbes(nodes []*poolNode) {
	r.pending = append(r.pending, nodes...)
	for _, node := range nodes {
		go func() { r.results <- r.pool.probeNode(r.ctx, node) }()
	}
}

// waitUntil also returns when every probe has ended.
func (r *probeRace) waitUntil(timeout time.Duration, isDone func() bool) {
	deadline := time.After(timeout)
	for len(r.pending) > 0 && !isDone() {
		select {
		case result := <-r.results:
			r.addResult(result)
		case <-deadline:
			return
		case <-r.ctx.Done():
			return
		}
	}
}

func (r *probeRace) addResult(result probe) {
	r.pending = slices.DeleteFunc(r.pending, func(node *poolNode) bool { return node == result.node })
	switch {
	case r.ctx.Err() != nil: // The caller has ended the probe.
	case result.err != nil:
		r.pool.markFailed(result.node, result.err)
		r.excludeNode(result.node, result.err)
	case r.isBetter(result):
		r.best = result
	}
}

func (r *probeRace) isBetter(result probe) bool {
	switch {
	case r.best.node == nil:
		return true
	case result.isHealthy() != r.best.isHealthy():
		return result.isHealthy()
	case result.isReady() != r.best.isReady():
		return result.isReady()
	case !result.isHealthy() && result.status.HeadSlot != r.best.status.HeadSlot:
		return result.status.HeadSlot > r.best.status.HeadSlot
	}
	return r.precedesBest(result.node)
}

func (r *probeRace) precedesBest(node *poolNode) bool {
	return slices.Index(r.candidates, node) < slices.Index(r.candidates, r.best.node)
}

// startWatchdog tells a slow call from a silent node, which a timeout on the call could not.
// A call's first node is also left if it answers probes but not a repeated request. Every node may be that slow, so a later one is not.
func (p *Pool) startWatchdog(ctx context.Context, node *poolNode, isFirstNode bool) (stop func()) {
	if len(p.nodes) == 1 {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(watchdogDelay, func() {
		for ctx.Err() == nil {
			if isFirstNode {
				p.leaveIfUnanswered(ctx, node)
			}
			p.leaveIfSilent(ctx, node)
			_ = Sleep(ctx, watchdogDelay) // The loop tests ctx.
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// leaveIfUnanswered aborts the requests to node if a repeated one has had no byte for the probe timeout, and another node answers.
func (p *Pool) leaveIfUnanswered(ctx context.Context, node *poolNode) {
	since := node.client.unansweredSince.Load()
	if since == nil || time.Since(*since) < p.getProbeTimeout() {
		return
	}
	search := nodeSearch{pool: p, isExcluded: map[*poolNode]bool{node: true}, hasAnswer: true}
	if next := search.findNode(ctx); next != nil && ctx.Err() == nil && node.client.unansweredSince.Load() == since {
		p.leaveNode(node, next, errSilent)
	}
}

// leaveIfSilent aborts the requests to node if it does not answer a probe and another node does.
func (p *Pool) leaveIfSilent(ctx context.Context, node *poolNode) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, err := node.client.GetSyncStatus(ctx)
		if err == nil {
			cancel()
		}
	}()
	deadline := time.Now().Add(p.getProbeTimeout())
	if Sleep(ctx, time.Until(deadline)-searchLeadTime) != nil {
		return
	}
	search := nodeSearch{pool: p, isExcluded: map[*poolNode]bool{node: true}, hasAnswer: true}
	next := search.findNode(ctx)
	if next == nil || Sleep(ctx, time.Until(deadline)) != nil || ctx.Err() != nil {
		return
	}
	p.leaveNode(node, next, errSilent)
}
