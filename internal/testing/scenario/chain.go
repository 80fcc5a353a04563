package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// chainCollector downloads each finalized block once, during the run, before nodes prune it.
type chainCollector struct {
	recorder *recorder
	wakeup   chan struct{}

	mutex    sync.Mutex
	latest   types.BlockHeader
	reporter *observer

	// These belong to whoever calls collectBlocks. A complete block's ancestors are stored too.
	parents    map[types.Root]types.Root
	isComplete map[types.Root]bool
}

func newChainCollector(r *recorder, genesisRoot types.Root) *chainCollector {
	return &chainCollector{recorder: r, wakeup: make(chan struct{}, 1), parents: map[types.Root]types.Root{}, isComplete: map[types.Root]bool{genesisRoot: true}}
}

// handleFinalized tells the collector that a node has finalized a block.
func (c *chainCollector) handleFinalized(reporter *observer, header types.BlockHeader) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if header.Position.IsAfter(c.latest.Position) {
		c.latest, c.reporter = header, reporter
		select {
		case c.wakeup <- struct{}{}:
		default:
		}
	}
}

func (c *chainCollector) runCollection(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wakeup:
			_ = c.collectBlocks(ctx) // The next call continues, and the error of the last one fails the run.
		}
	}
}

// collectBlocks stores the latest finalized block, its ancestors and a record that finalizes it.
func (c *chainCollector) collectBlocks(ctx context.Context) error {
	c.mutex.Lock()
	latest, source := c.latest, c.reporter
	c.mutex.Unlock()
	if source == nil {
		return nil
	}
	source.queryRecord(ctx)
	for root := latest.Root(); !c.isComplete[root]; root = c.parents[root] {
		if _, isStored := c.parents[root]; !isStored {
			var err error
			source, err = c.storeBlock(ctx, source, root)
			if err != nil {
				return err
			}
		}
	}
	c.isComplete[latest.Root()] = true
	return nil
}

// storeBlock asks preferred first, then the other reachable nodes, and returns the one that had the block.
func (c *chainCollector) storeBlock(ctx context.Context, preferred *observer, root types.Root) (*observer, error) {
	var firstErr error
	for _, source := range slices.Concat([]*observer{preferred}, c.recorder.getObservers()) {
		if probe := source.lastProbe.Load(); probe == nil || probe.State == recording.StateUnreachable {
			continue
		}
		block, err := source.client.GetBlockByRoot(ctx, root)
		if err == nil {
			err = c.recorder.writer.WriteBlock(root, ssz.MarshalUnchecked(block))
			if err == nil {
				c.parents[root] = block.Header.ParentRoot
			}
			return source, err
		}
		if firstErr == nil {
			firstErr = err
		}
	}
	return nil, errors.Join(fmt.Errorf("no node serves the finalized block root=%s", root), firstErr)
}

// queryRecord records the node's current finalized record, if it has one and answers.
func (o *observer) queryRecord(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if record, _, err := o.client.GetBytes(ctx, "/puddlewick/v1/finality_proofs/latest"); err == nil {
		o.recordEvent(recording.Event{Kind: recording.KindRecord, Data: record})
	}
}
