package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/bench/internal/peer"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/load"
)

const (
	peerName = "cometbft"
	// defaultPeerBatchSize is CometBFT's default limit for a JSON-RPC batch.
	defaultPeerBatchSize = 10
)

// measurePeerRate is measureRate for CometBFT (journal/peer-comparison.md). At the standard load it
// makes about one block a slot, which is cheaper. Above, it has its default timeout, which is faster.
func (b *benchmark) measurePeerRate(ctx context.Context, rate float64) (result loadResult, err error) {
	options := peer.Options{Accounts: devnet.NewOptions(), ValidatorCount: len(b.layout.Nodes),
		Cores: b.layout.Nodes, CommitTimeout: time.Second, BatchSize: b.peerBatchSize}
	if rate <= standardRate {
		options.CommitTimeout = b.slotDuration
	}
	if options.ProgramPath, err = devnet.FindProgram(b.binDirectory, "bench-cometbft"); err != nil {
		return result, err
	}
	if options.Directory, err = os.MkdirTemp(b.outputDirectory, peerName+"-"); err != nil {
		return result, err
	}
	var validators peer.Network
	if err = validators.Start(ctx, options); err == nil {
		result, err = b.offerPeerLoad(ctx, &validators, rate, options.Accounts.AccountCount)
	}
	if err = errors.Join(err, validators.Stop()); err != nil {
		return result, fmt.Errorf("%w (logs: %s)", err, options.Directory)
	}
	return result, os.RemoveAll(options.Directory)
}

func (b *benchmark) offerPeerLoad(ctx context.Context, validators *peer.Network, rate float64, accountCount uint64) (result loadResult, err error) {
	duration := time.Duration(b.slotCount) * b.slotDuration
	source, err := workload.Generate(b.seed, rate, duration, accountCount)
	if err != nil {
		return result, err
	}
	signed, err := validators.NewLoad(ctx, source)
	if err != nil {
		return result, err
	}
	var samples []sample
	var refusedCount uint64
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		refusedCount, err = signed.Run(ctx, start, start.Add(duration))
		return err
	})
	group.Go(func() (err error) {
		getProgress := func() (load.Progress, error) { return signed.GetProgress(ctx, start) }
		samples, err = sampler{start, b.slotDuration, b.slotCount, validators.GetPIDs(), nil, getProgress}.takeSamples(ctx)
		return err
	})
	if err := group.Wait(); err != nil {
		return result, err
	}
	result = summarizeSamples(samples, rate, b.slotDuration)
	result.RefusedRequestCount = refusedCount
	return result, nil
}
