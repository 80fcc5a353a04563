package sdk

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
)

// maxHedgedBlockTransfers in a recent block show a load at which a late answer is no sign of a slow node (journal/hedging.md).
const maxHedgedBlockTransfers = 8192

// Hedge is the second node that a watched pool follows, with its latest proof. A caller can turn to it while the current node is late.
type Hedge struct {
	// Header is from Verifier.GetFinalizedHeader, which was called at RequestTime and took RoundTrip.
	Header      types.BlockHeader
	RequestTime time.Time
	RoundTrip   time.Duration
	// AheadSince, unless zero, is when the node proved the oldest block that the current node has not reported.
	AheadSince time.Time
	// ImportTime is about what a recent block costs a node, which may answer nothing meanwhile.
	ImportTime time.Duration

	node *poolNode
	// aheadPosition is that of the block of AheadSince.
	aheadPosition types.Position
}

// GetClient returns the second node's client.
func (h Hedge) GetClient() *Client { return h.node.client }

func (p *Pool) fetchHedgeProof(ctx context.Context, node *poolNode) (types.BlockHeader, error) {
	requestTime := time.Now()
	header, err := p.options.Verifier.GetFinalizedHeader(ctx, node.client)
	if err == nil {
		p.publishHedge(Hedge{Header: header, RequestTime: requestTime, RoundTrip: time.Since(requestTime), node: node})
	}
	return header, err
}

func (p *Pool) publishHedge(hedge Hedge) {
	w := &p.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	hedge.AheadSince, hedge.aheadPosition = time.Now(), hedge.Header.Position
	if w.hedge.aheadPosition.IsAfter(types.DecodePosition(w.finalizedPosition.Load())) {
		hedge.AheadSince, hedge.aheadPosition = w.hedge.AheadSince, w.hedge.aheadPosition
	}
	w.hedge = hedge
	if w.hedgeChanged != nil {
		close(w.hedgeChanged)
		w.hedgeChanged = nil
	}
}

// GetHedge reports none before protocol version 3, under a load that a second node would add to, or unless that node has lately served a proof.
func (p *Pool) GetHedge() (hedge Hedge, exists bool) {
	p.watcher.mutex.Lock()
	hedge = p.watcher.hedge
	p.watcher.mutex.Unlock()
	if !hedge.Header.Position.IsSegment() || time.Since(hedge.RequestTime) > 2*p.getSlotDuration() ||
		p.hasBacklog.Load() || p.GetBackoffFactor() > 1 || p.options.Verifier.GetRecentTransferCount() > maxHedgedBlockTransfers {
		return Hedge{}, false
	}
	hedge.ImportTime = p.getImportTime()
	switch announced := types.DecodePosition(p.watcher.finalizedPosition.Load()); {
	case !hedge.Header.Position.IsAfter(announced):
		hedge.AheadSince = time.Time{}
	case !hedge.aheadPosition.IsAfter(announced):
		hedge.AheadSince = hedge.RequestTime.Add(hedge.RoundTrip)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return hedge, hedge.node != p.current && time.Since(hedge.node.failedAt) >= failurePenalty
}

// WaitForHedge returns GetHedge once that has a proof of a position after previous. It fails only when ctx ends.
func (p *Pool) WaitForHedge(ctx context.Context, previous types.Position) (Hedge, error) {
	for w := &p.watcher; ; {
		w.mutex.Lock()
		if w.hedgeChanged == nil {
			w.hedgeChanged = make(chan struct{})
		}
		changed := w.hedgeChanged
		w.mutex.Unlock()
		if hedge, exists := p.GetHedge(); exists && hedge.Header.Position.IsAfter(previous) {
			return hedge, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return Hedge{}, context.Cause(ctx)
		}
	}
}

// hedgeCallKey marks the context of a call of CallHedge.
type hedgeCallKey struct{}

// CallHedge gives call a short time at the second node. No read at another node waits for its downloads. After a failure the pool follows another.
func (p *Pool) CallHedge(ctx context.Context, hedge Hedge, call func(context.Context, *Client) error) error {
	callContext, cancel := context.WithTimeout(context.WithValue(ctx, hedgeCallKey{}, true), hedgeDelay+2*(hedge.RoundTrip+hedge.ImportTime))
	defer cancel()
	err := call(callContext, hedge.node.client)
	if err != nil && ctx.Err() == nil {
		p.deferNode(hedge.node)
	}
	return err
}
