package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/peer"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/scenario"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

// peerDrainTimeout is how long after the last row a bank may still send.
const peerDrainTimeout = time.Minute

// measurePeerLatency gives CometBFT the rows of s, through the relays that relayProgram also runs for a scenario.
func (c *latencyComparison) measurePeerLatency(ctx context.Context, s *scenario.Scenario, relayProgram, directory string) (figures latencyFigures, err error) {
	options := peer.Options{
		Directory: directory, Accounts: s.Network, ValidatorCount: c.nodeCount, BatchSize: defaultPeerBatchSize,
		LowLatency: &peer.LowLatency{PeerCount: c.peerCount, LinkDelay: c.linkDelay, RelayProgramPath: relayProgram},
	}
	options.ProgramPath, err = devnet.FindProgram(c.binDirectory, "bench-cometbft")
	if err = errors.Join(err, os.Mkdir(directory, 0o755)); err != nil {
		return figures, err
	}
	var validators peer.Network
	defer func() { err = errors.Join(err, validators.Stop()) }()
	if err := validators.Start(ctx, options); err != nil {
		return figures, err
	}
	source, err := traffic.Generate(*s.Load)
	if err != nil {
		return figures, err
	}
	signed, err := validators.NewLoad(ctx, source)
	if err != nil {
		return figures, err
	}
	start, warmUp := time.Now(), time.Duration(c.countSlots(latencyWarmUp))*c.slotDuration
	end := start.Add(s.Load.Duration)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		_, err := signed.Run(groupContext, start, end.Add(peerDrainTimeout))
		return err
	})
	pids := validators.GetPIDs()
	if c.killsProposer {
		// Proposers rotate with each block, so this one's turn comes within seconds. It serves no bank.
		pids = pids[:len(pids)-1]
		group.Go(func() error {
			if err := sdk.Sleep(groupContext, time.Until(start.Add(warmUp+c.slotDuration/2))); err != nil {
				return err
			}
			return validators.KillLastValidator()
		})
	}
	group.Go(func() (err error) {
		figures.CPUMsPerSecond, err = measureMeanCPU(groupContext, pids, start.Add(warmUp), end)
		return err
	})
	if err := group.Wait(); err != nil {
		return figures, err
	}
	latencies, err := signed.GetLatencies(ctx, start, warmUp)
	if err != nil {
		return figures, err
	}
	if len(latencies) == 0 {
		return figures, fmt.Errorf("duration=%s has no transfer, expected a longer one", c.duration)
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) float64 { return latencies[(len(latencies)*percent+99)/100-1].Seconds() }
	figures.P50Seconds, figures.P99Seconds, figures.MaxSeconds = getPercentile(50), getPercentile(99), getPercentile(100)
	return figures, nil
}

// measureMeanCPU returns a process's mean CPU milliseconds a second between two times.
func measureMeanCPU(ctx context.Context, pids []int, from, to time.Time) (float64, error) {
	var totals [2]time.Duration
	for index, at := range []time.Time{from, to} {
		if err := sdk.Sleep(ctx, time.Until(at)); err != nil {
			return 0, err
		}
		for _, pid := range pids {
			reading, err := cores.ReadProcess(pid)
			if err != nil {
				return 0, err
			}
			totals[index] += reading.CPUTime
		}
	}
	return float64((totals[1] - totals[0]).Milliseconds()) / float64(len(pids)) / to.Sub(from).Seconds(), nil
}
