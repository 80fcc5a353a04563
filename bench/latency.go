package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/scenario"
)

// latencyWarmUp is the part of each load that the figures leave out, before it is rounded up to slots.
const latencyWarmUp = 10 * time.Second

// latencyComparison holds the flags of the command latency.
type latencyComparison struct {
	binDirectory, outputDirectory                      string
	nodeCount, peerCount                               int
	seed                                               uint64
	linkDelay, duration, slotDuration, segmentInterval time.Duration
	killsProposer                                      bool
}

// latencyFigures describes one system. CPUMsPerSecond is the mean of its nodes, each with its signer.
type latencyFigures struct{ P50Seconds, P99Seconds, MaxSeconds, CPUMsPerSecond float64 }

func (f latencyFigures) String() string {
	return fmt.Sprintf("p50 %.0f ms, p99 %.0f ms, maximum %.0f ms, CPU %.0f ms/s", 1000*f.P50Seconds, 1000*f.P99Seconds, 1000*f.MaxSeconds, f.CPUMsPerSecond)
}

func newLatencyCommand() *cobra.Command {
	c := &latencyComparison{}
	command := &cobra.Command{
		Use: "latency", Short: "Compare latency and CPU time with CometBFT over delayed links, both tuned for latency", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.runComparison(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&c.binDirectory, "bin-dir", "", "the directory of the programs (default: beside this one, or PATH)")
	flags.StringVar(&c.outputDirectory, "output", "output/bench", "the directory in which each run creates its own")
	flags.IntVar(&c.nodeCount, "nodes", 39, "nodes or validators; three form a member, which has one bank")
	flags.IntVar(&c.peerCount, "cometbft-peers", 8, "the peers of each CometBFT validator")
	flags.Uint64Var(&c.seed, "seed", 1, "the seed of the traffic")
	flags.DurationVar(&c.linkDelay, "link-delay", 40*time.Millisecond, "the delay between nodes, in each direction")
	flags.DurationVar(&c.duration, "duration", 30*time.Second, "the measured part of each load")
	flags.DurationVar(&c.slotDuration, "slot-duration", 4*time.Second, "Puddlewick's slot duration")
	flags.DurationVar(&c.segmentInterval, "segment-interval", 129*time.Millisecond, "Puddlewick's segment interval; a slot has at most 31 segments")
	flags.BoolVar(&c.killsProposer, "kill-proposer", false, "kill a proposer of each system half a slot into the measured part")
	return command
}

func (c *latencyComparison) countSlots(duration time.Duration) int64 {
	return int64((duration + c.slotDuration - 1) / c.slotDuration)
}

// formatScenario returns a scenario whose expectations only select the figures, in the order of latencyFigures.
func (c *latencyComparison) formatScenario() []byte {
	warmUpSlotCount := c.countSlots(latencyWarmUp)
	text := fmt.Appendf(nil, `network: {nodes: %d, members: %d, slot_duration: %s, segment_interval: %s}
slots: %d
load: {rate: %d, seed: %d}
faults:
  - {slot: 1, action: delay, delay_ms: %d, duration_slots: 100000}
`, c.nodeCount, c.nodeCount/3, c.slotDuration, c.segmentInterval, warmUpSlotCount+c.countSlots(c.duration), standardRate, c.seed, c.linkDelay.Milliseconds())
	if c.killsProposer {
		text = fmt.Appendf(text, "  - {slot: %d, action: kill, nodes: proposer, after_ms: %d, duration_slots: %d}\n",
			warmUpSlotCount+1, c.slotDuration.Milliseconds()/2, c.countSlots(c.duration))
	}
	text = append(text, "expect:\n"...)
	for _, measure := range []string{"finality_p50_seconds", "finality_p99_seconds", "finality_maximum_seconds", "cpu_ms_per_slot"} {
		text = fmt.Appendf(text, "  - {from_slot: %d, min_%s: 0}\n", warmUpSlotCount+1, measure)
	}
	return text
}

func (c *latencyComparison) runComparison(ctx context.Context) error {
	if c.nodeCount < 6 || c.nodeCount%3 != 0 || c.peerCount < 2 || c.duration <= 0 || c.slotDuration <= 0 {
		return fmt.Errorf("nodes=%d, cometbft-peers=%d, duration=%s and slot-duration=%s, expected a multiple of 3 from 6, at least 2, and positive durations",
			c.nodeCount, c.peerCount, c.duration, c.slotDuration)
	}
	parsed, err := scenario.Parse(c.formatScenario(), scenario.Overrides{})
	if err != nil {
		return err
	}
	program, err := devnet.FindProgram(c.binDirectory, "puddlewick")
	if err = errors.Join(err, os.MkdirAll(c.outputDirectory, 0o755)); err != nil {
		return err
	}
	directory, err := os.MkdirTemp(c.outputDirectory, "latency-")
	if err != nil {
		return err
	}
	peerFigures, err := c.measurePeerLatency(ctx, parsed, program, filepath.Join(directory, peerName))
	if err != nil {
		return fmt.Errorf("%s: %w (logs: %s)", peerName, err, directory)
	}
	figures, err := c.measureOwnLatency(ctx, program, directory)
	if err != nil {
		return err
	}
	fmt.Printf("\n%d nodes, %s on every link, %d transfers/s\n%s, %d peers: %s\npuddlewick, slots of %s, interval %s: %s\np99 ratio %.3f, CPU ratio %.3f\n",
		c.nodeCount, c.linkDelay, standardRate, peerName, c.peerCount, peerFigures, c.slotDuration, c.segmentInterval, figures,
		figures.P99Seconds/peerFigures.P99Seconds, figures.CPUMsPerSecond/peerFigures.CPUMsPerSecond)
	return nil
}

// measureOwnLatency runs the scenario, which fails unless every result is right.
func (c *latencyComparison) measureOwnLatency(ctx context.Context, program, directory string) (figures latencyFigures, err error) {
	scenarioPath, runDirectory := filepath.Join(directory, "latency.yaml"), filepath.Join(directory, "puddlewick")
	if err := os.WriteFile(scenarioPath, c.formatScenario(), 0o644); err != nil {
		return figures, err
	}
	command := exec.CommandContext(ctx, program, "scenario", "run", scenarioPath, "--output", runDirectory)
	command.Stdout, command.Stderr = os.Stdout, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) } // The runner then stops its nodes.
	if err := command.Run(); err != nil {
		return figures, fmt.Errorf("run scenario=%s: %w", scenarioPath, err)
	}
	encoded, err := os.ReadFile(filepath.Join(runDirectory, "report.json"))
	if err != nil {
		return figures, err
	}
	var report struct {
		Expectations []struct {
			Value   float64
			Clients map[string]float64
		}
	}
	if err := json.Unmarshal(encoded, &report); err != nil {
		return figures, err
	}
	outcomes := report.Expectations
	figures = latencyFigures{P50Seconds: outcomes[0].Value, P99Seconds: outcomes[1].Value, MaxSeconds: outcomes[2].Value}
	for _, cpuMsPerSlot := range outcomes[3].Clients {
		figures.CPUMsPerSecond += cpuMsPerSlot / float64(len(outcomes[3].Clients)) / c.slotDuration.Seconds()
	}
	return figures, nil
}
