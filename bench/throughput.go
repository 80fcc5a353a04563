package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// warmUpSlots are left out of the rates and the costs: the first has no transfers to include.
	warmUpSlots = 2
	// slackSlots bounds a sustained load's backlog, and its p99 finality latency.
	slackSlots = 4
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
	MaxUnacknowledged   uint64 `json:"max_unacknowledged"`
	RefusedRequestCount uint64 `json:"refused_request_count"`
	// NodeCPUMsPerSlot is the mean of the nodes. BusiestCoreShare is the highest node's share of its core.
	NodeCPUMsPerSlot   float64 `json:"node_cpu_ms_per_slot"`
	BusiestCoreShare   float64 `json:"busiest_core_share"`
	CPUMsPer2000       float64 `json:"node_cpu_ms_per_2000_transfers"`
	SignerCPUMsPerSlot float64 `json:"signer_cpu_ms_per_slot"`
	GeneratorCores     float64 `json:"generator_cores"`
	PeakRSSMiB         float64 `json:"node_peak_rss_mib"`
	PeakAnonymousMiB   float64 `json:"node_peak_anonymous_mib"`
	// CometBFT has neither heads nor a Report.
	headResult
	Report *load.Report `json:"report,omitempty"`
}

func (r loadResult) String() string {
	text := fmt.Sprintf(
		"offered %.0f/s, goodput %.0f/s, sustained=%t, backlog growth %+.1f%%; node %.0f ms CPU a slot (%.1f per 2,000 transfers, busiest core %.0f%%), "+
			"%.0f MiB anonymous, %.0f RSS; %d refused requests, at most %d unacknowledged; generator %.1f cores",
		r.OfferedPerSecond, r.GoodputPerSecond, r.IsSustained, 100*r.BacklogGrowth, r.NodeCPUMsPerSlot, r.CPUMsPer2000, 100*r.BusiestCoreShare,
		r.PeakAnonymousMiB, r.PeakRSSMiB, r.RefusedRequestCount, r.MaxUnacknowledged, r.GeneratorCores)
	if r.Report == nil {
		return text
	}
	return text + fmt.Sprintf(
		", at most %.1f s late; signer %.0f ms a slot; p99 inclusion %.1f s, finality %.1f s; %d failovers; head on all nodes after %.1f s (median), %d slots missed",
		r.Report.MaxSigningDelay, r.SignerCPUMsPerSlot, r.Report.Inclusion.P99, r.Report.Finality.P99,
		r.Report.FailoverCount, r.getMedianDelay(), r.getMissedSlotCount())
}

func (r loadResult) describeCost() string {
	return fmt.Sprintf("node %.0f ms CPU a slot, %.0f MiB anonymous, %.0f RSS, p99 inclusion %.1f s, %d slots missed",
		r.NodeCPUMsPerSlot, r.PeakAnonymousMiB, r.PeakRSSMiB, r.Report.Inclusion.P99, r.getMissedSlotCount())
}

// sample is taken at the end of a slot.
type sample struct {
	at                        time.Time
	progress                  load.Progress
	nodes, signers, generator []cores.Reading
}

// sampler observes a load that runs for slotCount slots from start.
type sampler struct {
	start                time.Time
	slotDuration         time.Duration
	slotCount            uint64
	nodePIDs, signerPIDs []int
	getProgress          func() (load.Progress, error)
}

func (s sampler) takeSamples(ctx context.Context) (samples []sample, err error) {
	readProcesses := func(pids ...int) (readings []cores.Reading) {
		for _, pid := range pids {
			reading, readError := cores.ReadProcess(pid)
			readings, err = append(readings, reading), errors.Join(err, readError)
		}
		return readings
	}
	for slot := uint64(warmUpSlots); slot <= s.slotCount && err == nil; slot++ {
		if err := sdk.Sleep(ctx, time.Until(s.start.Add(time.Duration(slot)*s.slotDuration))); err != nil {
			return nil, err
		}
		var progress load.Progress
		progress, err = s.getProgress()
		samples = append(samples, sample{time.Now(), progress, readProcesses(s.nodePIDs...), readProcesses(s.signerPIDs...), readProcesses(os.Getpid())})
	}
	return samples, err
}

// getCPUSeconds returns the mean and the highest CPU time of processes between two readings.
func getCPUSeconds(first, last []cores.Reading) (mean, highest float64) {
	for index := range first {
		seconds := (last[index].CPUTime - first[index].CPUTime).Seconds()
		mean, highest = mean+seconds/float64(len(first)), max(highest, seconds)
	}
	return mean, highest
}

func summarizeSamples(samples []sample, rate float64, slotDuration time.Duration) (r loadResult) {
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
	nodeSeconds, busiestSeconds := getCPUSeconds(first.nodes, last.nodes)
	signerSeconds, _ := getCPUSeconds(first.signers, last.signers)
	generatorSeconds, _ := getCPUSeconds(first.generator, last.generator)
	r.NodeCPUMsPerSlot, r.SignerCPUMsPerSlot = 1000*nodeSeconds/slotCount, 1000*signerSeconds/slotCount
	r.BusiestCoreShare, r.GeneratorCores = busiestSeconds/seconds, generatorSeconds/seconds
	r.CPUMsPer2000 = 1000 * nodeSeconds * 2000 / max(includedCount, 1)
	offeredPerSlot := rate * slotDuration.Seconds()
	r.BacklogGrowth = workload.GetSlope(r.Backlogs) / offeredPerSlot
	r.IsSustained = r.BacklogGrowth <= workload.MaxBacklogGrowth && slices.Max(r.Backlogs) <= slackSlots*offeredPerSlot
	return r
}
