package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/load"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// warmUpSlots are left out of the rates and the costs: the first has no transfers to include.
	warmUpSlots = 2
	// finalitySlackSlots is the p99 finality latency that a sustained load may have beyond one checkpoint.
	finalitySlackSlots = 4
	// statusCheckInterval keeps the status queries from becoming a second load.
	statusCheckInterval = 100
)

// loadResult describes one load on one network. Rates and costs leave out the warm-up and the drain.
type loadResult struct {
	OfferedPerSecond float64 `json:"offered_per_second"`
	// GoodputPerSecond counts included transfers. All were finalized and checked by the end of the run.
	GoodputPerSecond float64 `json:"goodput_per_second"`
	// Backlogs has the transfers that are due and not included, at the end of each slot.
	Backlogs      []float64 `json:"backlogs"`
	BacklogGrowth float64   `json:"backlog_growth_share"`
	IsSustained   bool      `json:"is_sustained"`
	// MaxUnacknowledged is the longest queue of the banks, which a slow or refusing node causes.
	MaxUnacknowledged uint64 `json:"max_unacknowledged"`
	// NodeCPUMsPerSlot is the mean of the nodes. BusiestCoreShare is the highest node's share of its core.
	NodeCPUMsPerSlot   float64      `json:"node_cpu_ms_per_slot"`
	BusiestCoreShare   float64      `json:"busiest_core_share"`
	CPUMsPer2000       float64      `json:"node_cpu_ms_per_2000_transfers"`
	SignerCPUMsPerSlot float64      `json:"signer_cpu_ms_per_slot"`
	GeneratorCores     float64      `json:"generator_cores"`
	PeakRSSMiB         float64      `json:"node_peak_rss_mib"`
	PeakAnonymousMiB   float64      `json:"node_peak_anonymous_mib"`
	Report             *load.Report `json:"report"`
}

func (r loadResult) String() string {
	return fmt.Sprintf("offered %.0f/s, goodput %.0f/s, sustained=%t, backlog growth %+.1f%%; node %.0f ms CPU a slot (%.1f per 2,000 transfers, busiest core %.0f%%), %.0f MiB anonymous, %.0f RSS; "+
		"p99 inclusion %.1f s, finality %.1f s; %d refused requests, %d failovers, at most %d unacknowledged; signer %.0f ms a slot; generator %.1f cores, at most %.1f s late",
		r.OfferedPerSecond, r.GoodputPerSecond, r.IsSustained, 100*r.BacklogGrowth, r.NodeCPUMsPerSlot, r.CPUMsPer2000, 100*r.BusiestCoreShare, r.PeakAnonymousMiB, r.PeakRSSMiB,
		r.Report.Inclusion.P99, r.Report.Finality.P99, r.Report.BackpressureCount, r.Report.FailoverCount, r.MaxUnacknowledged, r.SignerCPUMsPerSlot, r.GeneratorCores, r.Report.MaxSigningDelay)
}

// sample is taken at the end of a slot.
type sample struct {
	at             time.Time
	progress       load.Progress
	nodes, signers []cores.Reading
	generator      cores.Reading
}

// offerLoad sends rate for slotCount slots, and returns once every result is final and checked.
func (b *benchmark) offerLoad(ctx context.Context, n *network, rate float64, slotCount uint64) (result loadResult, err error) {
	directory := n.GetDirectory()
	source, err := workload.Generate(b.seed, rate, time.Duration(slotCount)*n.slotDuration, directory.AccountCount)
	if err != nil {
		return result, err
	}
	options, err := load.NewOptions(directory)
	if err != nil {
		return result, err
	}
	options.StatusCheckInterval, options.DrainSlots = statusCheckInterval, b.slotsPerCheckpoint+2*slotCount+16
	options.Hooks.OnFailover = func(failover load.Failover) {
		log.Printf("member=%d left node=%d: %v", failover.Member, failover.FromNode, failover.Cause)
	}
	running, err := load.Prepare(ctx, options)
	if err != nil {
		return result, err
	}
	firstSlot := n.getNextSlot()
	running.Start = n.getSlotStart(firstSlot)

	var samples []sample
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		result.Report, err = running.Run(groupContext, source)
		return err
	})
	group.Go(func() error {
		for slot := warmUpSlots; slot <= int(slotCount); slot++ {
			if err := sdk.Sleep(groupContext, time.Until(n.getSlotStart(firstSlot+uint64(slot)))); err != nil {
				return err
			}
			taken, err := n.takeSample(running.GetProgress())
			if err != nil {
				return err
			}
			samples = append(samples, taken)
		}
		return nil
	})
	if n.profileURL != "" {
		group.Go(func() error {
			if err := sdk.Sleep(groupContext, time.Until(n.getSlotStart(firstSlot+warmUpSlots))); err != nil {
				return err
			}
			duration := time.Duration(min(slotCount-warmUpSlots, 10)) * n.slotDuration
			return saveProfile(groupContext, n.profileURL, duration, filepath.Join(b.outputDirectory, fmt.Sprintf("%s-%.0f-%d.prof", directory.Clients[0], rate, directory.AccountCount)))
		})
	}
	if err := group.Wait(); err != nil {
		return result, err
	}
	result.summarize(samples, rate, n.slotDuration, b.slotsPerCheckpoint)
	if err := result.Report.Err(); err != nil {
		return result, fmt.Errorf("%w; %s", err, result)
	}
	return result, n.checkAgreement(ctx)
}

func (n *network) takeSample(progress load.Progress) (sample, error) {
	taken := sample{at: time.Now(), progress: progress}
	var err error
	taken.generator, err = cores.ReadProcess(os.Getpid())
	for _, node := range n.GetDirectory().Nodes[:cores.NodeCount] {
		if node.PID == nil || node.SignerPID == nil {
			return taken, fmt.Errorf("node=%d or its signer has exited", node.Index)
		}
		nodeReading, nodeError := cores.ReadProcess(*node.PID)
		signerReading, signerError := cores.ReadProcess(*node.SignerPID)
		taken.nodes, taken.signers, err = append(taken.nodes, nodeReading), append(taken.signers, signerReading), errors.Join(err, nodeError, signerError)
	}
	return taken, err
}

func (r *loadResult) summarize(samples []sample, rate float64, slotDuration time.Duration, slotsPerCheckpoint uint64) {
	first, last := samples[0], samples[len(samples)-1]
	seconds := last.at.Sub(first.at).Seconds()
	slotCount, includedCount := seconds/slotDuration.Seconds(), float64(last.progress.Included-first.progress.Included)
	r.OfferedPerSecond, r.GoodputPerSecond = rate, includedCount/seconds
	for _, taken := range samples {
		r.Backlogs = append(r.Backlogs, float64(taken.progress.Submitted-taken.progress.Included))
		r.MaxUnacknowledged = max(r.MaxUnacknowledged, taken.progress.Submitted-taken.progress.Acknowledged)
		for _, node := range taken.nodes {
			r.PeakRSSMiB, r.PeakAnonymousMiB = max(r.PeakRSSMiB, node.RSSMiB), max(r.PeakAnonymousMiB, node.AnonymousMiB)
		}
	}
	for index := range first.nodes {
		nodeSeconds := (last.nodes[index].CPUTime - first.nodes[index].CPUTime).Seconds()
		r.BusiestCoreShare = max(r.BusiestCoreShare, nodeSeconds/seconds)
		r.NodeCPUMsPerSlot += 1000 * nodeSeconds / slotCount / cores.NodeCount
		r.SignerCPUMsPerSlot += 1000 * (last.signers[index].CPUTime - first.signers[index].CPUTime).Seconds() / slotCount / cores.NodeCount
	}
	r.CPUMsPer2000 = r.NodeCPUMsPerSlot * slotCount * 2000 / max(includedCount, 1)
	r.GeneratorCores = (last.generator.CPUTime - first.generator.CPUTime).Seconds() / seconds
	perSlot := rate * slotDuration.Seconds()
	r.BacklogGrowth = workload.GetSlope(r.Backlogs) / perSlot
	r.IsSustained = r.BacklogGrowth <= workload.MaxBacklogGrowth && slices.Max(r.Backlogs) <= finalitySlackSlots*perSlot &&
		float64(r.Report.Finality.P99) <= float64(slotsPerCheckpoint+finalitySlackSlots)*slotDuration.Seconds()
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
