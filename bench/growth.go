package main

import (
	"context"
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/internal/devnet"
)

// growthEpochSlots is the shortest epoch. With it, a default run has one epoch boundary, and so one
// state snapshot, in its eight measured slots, and a new node joins from a checkpoint.
const growthEpochSlots = 8

// growthResult is the standard load, and then a new node, at one size of the state.
type growthResult struct {
	AccountCount   uint64     `json:"accounts"`
	ValidatorCount uint64     `json:"validators"`
	Load           loadResult `json:"load"`
	Join           joinResult `json:"join"`
	SlowJoin       joinResult `json:"slow_link_join"`
	PeakDiskMiB    int64      `json:"network_peak_disk_mib"`
}

func (r growthResult) String() string {
	return fmt.Sprintf(
		"%d accounts, %d validators: %s; join %.1f s, %.1f s CPU, %.0f MiB anonymous; over 100 Mbit/s and 80 ms %.1f s for %.1f MB; five nodes' disk %d MiB",
		r.AccountCount, r.ValidatorCount, r.Load.describeCost(), r.Join.Seconds, r.Join.CPUSeconds, r.Join.AnonymousMiB,
		r.SlowJoin.Seconds, float64(r.SlowJoin.DownloadedBytes)/1e6, r.PeakDiskMiB)
}

func (b *benchmark) runGrowth(ctx context.Context, client string) (err error) {
	standard := b.newNetworkOptions(client, b.getBlockLimit(standardRate))
	standard.SlotsPerEpoch = growthEpochSlots
	standard.SlotsPerCheckpoint = min(growthEpochSlots, b.slotsPerCheckpoint)
	for _, count := range b.accountCounts {
		options := standard
		options.AccountCount = uint64(count)
		err = errors.Join(err, b.measureSize(ctx, options))
	}
	for _, count := range b.validatorCounts {
		options := standard
		options.ValidatorCount = uint64(count)
		err = errors.Join(err, b.measureSize(ctx, options))
	}
	return err
}

func (b *benchmark) measureSize(ctx context.Context, options devnet.Options) error {
	result := growthResult{AccountCount: options.AccountCount, ValidatorCount: options.ValidatorCount}
	if options.AccountCount == 0 || options.ValidatorCount == 0 {
		return nil // The flag's way to skip one dimension.
	}
	err := b.withNetwork(ctx, options, nil, func(ctx context.Context, n *network) (err error) {
		if result.Load, err = b.offerLoad(ctx, n, standardRate, b.slotCount); err != nil {
			return err
		}
		if result.Join, err = b.joinNode(ctx, n, nil); err != nil {
			return err
		}
		if result.SlowJoin, err = b.joinNode(ctx, n, newSlowLink()); err != nil {
			return err
		}
		result.PeakDiskMiB = n.peakDiskMiB.Load()
		return b.recordResult(options.Clients[0], "", result)
	})
	if err != nil {
		return fmt.Errorf("accounts=%d, validators=%d: %w", options.AccountCount, options.ValidatorCount, err)
	}
	return nil
}
