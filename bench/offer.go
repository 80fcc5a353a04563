package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// statusCheckInterval keeps the status queries from becoming a second load.
	statusCheckInterval = 100
	maxProfileSlots     = 10
)

// offerLoad sends rate for slotCount slots, and returns once every result is final and checked.
func (b *benchmark) offerLoad(ctx context.Context, n *network, rate float64, slotCount uint64) (result loadResult, err error) {
	directory := n.GetDirectory()
	slotsPerCheckpoint := directory.Network.Config.SlotsPerCheckpoint
	source, err := workload.Generate(b.seed, rate, time.Duration(slotCount)*n.slotDuration, directory.AccountCount)
	if err != nil {
		return result, err
	}
	directory = directory.Clone()
	directory.Nodes = directory.Nodes[:n.nodeCount] // Banks do not use the nodes of joinNode.
	options, err := load.NewOptions(directory)
	if err != nil {
		return result, err
	}
	options.StatusCheckInterval, options.DrainSlots = statusCheckInterval, slotsPerCheckpoint+2*slotCount+16
	options.Directory = b.outputDirectory
	options.Hooks.OnFailover = func(failover load.Failover) {
		log.Printf("member=%d left node=%d: %v", failover.Member, failover.FromNode, failover.Cause)
	}
	prepared, err := load.Prepare(ctx, options)
	if err != nil {
		return result, err
	}
	firstSlot := n.getNextSlot()
	prepared.Start = n.getSlotStart(firstSlot)

	var samples []sample
	var report *load.Report
	var heads headResult
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		report, err = prepared.Run(groupContext, source)
		return err
	})
	group.Go(func() (err error) {
		getProgress := func() (load.Progress, error) { return prepared.GetProgress(), nil }
		samples, err = sampler{prepared.Start, n.slotDuration, slotCount, n.nodePIDs, n.signerPIDs, getProgress}.takeSamples(groupContext)
		return err
	})
	group.Go(func() (err error) {
		// The timeout ends the wait on a chain that has stopped.
		ctx, cancel := context.WithDeadline(groupContext, n.getSlotStart(firstSlot+slotCount+options.DrainSlots))
		defer cancel()
		heads, err = n.observeHeads(ctx, firstSlot+1, slotCount-1)
		return err
	})
	if n.profileURL != "" {
		group.Go(func() error {
			if err := sdk.Sleep(groupContext, time.Until(prepared.Start.Add(warmUpSlots*n.slotDuration))); err != nil {
				return err
			}
			name := fmt.Sprintf("%s-%s-rate-%.0f-accounts-%d-validators-%d.prof",
				b.suiteName, directory.Clients[0], rate, directory.AccountCount, directory.ValidatorCount)
			return saveProfile(groupContext, n.profileURL, time.Duration(min(slotCount-warmUpSlots, maxProfileSlots))*n.slotDuration,
				filepath.Join(b.outputDirectory, name))
		})
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	result = summarizeSamples(samples, rate, n.slotDuration)
	result.Report, result.RefusedRequestCount, result.headResult = report, report.BackpressureCount, heads
	if float64(report.Finality.P99) > slackSlots*n.slotDuration.Seconds() {
		result.IsSustained = false
	}
	if err := report.Err(); err != nil {
		return result, fmt.Errorf("%w; %s", err, result)
	}
	return result, n.checkAgreement(ctx)
}

func saveProfile(ctx context.Context, profileURL string, duration time.Duration, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s?seconds=%.0f", profileURL, duration.Seconds()), nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status=%d, expected 200", profileURL, response.StatusCode)
	}
	return os.WriteFile(path, profile, 0o644)
}
