// Command bench reproduces the one-machine figures of docs/benchmarks.md. It exits 1 if an
// answer is wrong or missing. A missed speed target is a figure, not a failure.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/bench/internal/cores"
)

const resultFormatVersion = 1

// benchmark holds the flags and the state of one run.
type benchmark struct {
	suiteNames, clients            []string
	coreList                       []int
	binDirectory, outputDirectory  string
	seed                           uint64
	rate                           float64
	slotCount, slotsPerCheckpoint  uint64
	slotsPerEpoch, retainEpochs    uint64
	slotDuration, segmentInterval  time.Duration
	repeatCount                    int
	peerBatchSize                  int
	accountCounts, validatorCounts []uint
	historyCounts                  []uint
	maxFillDuration                time.Duration
	search                         searchOptions
	maxDiskMiB                     int64
	isProfiling                    bool

	layout         cores.Layout
	results        *json.Encoder
	suiteName      string
	sustainedRates map[string]float64
}

// suite measures one client.
type suite struct {
	run          func(b *benchmark, ctx context.Context, client string) error
	includesPeer bool
}

func getSuites() map[string]suite {
	return map[string]suite{
		"cost":       {(*benchmark).runCost, true},
		"capacity":   {(*benchmark).runCapacity, true},
		"saturation": {(*benchmark).runSaturation, true},
		"overload":   {(*benchmark).runOverload, true},
		"import":     {(*benchmark).runImport, false},
		"endpoints":  {(*benchmark).runEndpoints, false},
		"bank":       {(*benchmark).runBank, false},
		"failover":   {(*benchmark).runFailover, false},
		"growth":     {(*benchmark).runGrowth, false},
		"history":    {(*benchmark).runHistory, false},
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	b := &benchmark{sustainedRates: map[string]float64{}}
	command := &cobra.Command{
		Use: "bench", Short: "Measure four nodes with one core each, and check every result", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error { return b.runSuites(command.Context()) },
	}
	command.AddCommand(newLatencyCommand(), newSoakCommand())
	flags := command.Flags()
	flags.StringSliceVar(&b.suiteNames, "suites",
		[]string{"cost", "capacity", "saturation", "overload", "import", "endpoints", "bank", "failover", "growth", "history"}, "the suites to run, in order")
	flags.StringSliceVar(&b.clients, "clients", []string{"heron", "coot", "teal", peerName},
		"the clients to measure, or "+mixedClients+"; the first four suites accept "+peerName)
	flags.IntSliceVar(&b.coreList, "cores", []int{0, 1, 2, 3, 4, 5, 6, 7}, "one core for each of four nodes, then the cores of the signers and the load generator")
	flags.StringVar(&b.binDirectory, "bin-dir", "", "the directory of the programs (default: beside this one, or PATH)")
	flags.StringVar(&b.outputDirectory, "output", "output/bench", "the directory of results.jsonl, profiles and the networks' stores")
	flags.Uint64Var(&b.seed, "seed", 1, "the seed of the traffic; each repetition adds 1")
	flags.Float64Var(&b.rate, "rate", 16667, "offered transfers a second, and the first rate of the saturation search")
	flags.Uint64Var(&b.slotCount, "slots", 10, "the length of each load; five epochs are 160")
	flags.Uint64Var(&b.slotsPerCheckpoint, "slots-per-checkpoint", 32, "the interval of epoch proofs")
	flags.Uint64Var(&b.slotsPerEpoch, "slots-per-epoch", 32, "shorter epochs let retain-epochs keep less, and cost more snapshots")
	flags.Uint64Var(&b.retainEpochs, "retain-epochs", 0, "cost, capacity, saturation, overload: the epochs of history on each node, or 0 for all")
	flags.DurationVar(&b.slotDuration, "slot-duration", 6*time.Second, "the slot duration")
	flags.DurationVar(&b.segmentInterval, "segment-interval", 0, "the segment interval, or 0 for the default; the slot duration gives one block a slot")
	flags.IntVar(&b.repeatCount, "repeat", 1, "repetitions; the clients alternate")
	flags.BoolVar(&b.isProfiling, "profile", false, "save a CPU profile of node 0 under each load, and one of this program")
	flags.IntVar(&b.peerBatchSize, "cometbft-batch", defaultPeerBatchSize, "transfers in one JSON-RPC request; 10 is CometBFT's default limit")
	flags.UintSliceVar(&b.accountCounts, "accounts", []uint{100_000, 1_000_000},
		"growth: the account counts, or 0 for none; 10000000 needs about 30 GiB of memory and a max-disk-mib of 10000")
	flags.UintSliceVar(&b.validatorCounts, "validators", []uint{200_000}, "growth: the validator counts, or 0 for none, each with 100,000 accounts")
	flags.UintSliceVar(&b.historyCounts, "history", []uint{100_000, 10_000_000},
		"history: ascending numbers of transfers; 100000000 needs a max-disk-mib of about 25000")
	flags.DurationVar(&b.maxFillDuration, "max-fill-duration", time.Hour,
		"history: the chain stops growing after this time, or near max-disk-mib, and is measured as it is")
	flags.Float64Var(&b.search.factor, "search-factor", 1.5, "saturation: the ratio of two probes' rates until the verdict changes")
	flags.IntVar(&b.search.maxProbeCount, "max-probes", 10, "saturation: the highest number of probes")
	flags.Int64Var(&b.maxDiskMiB, "max-disk-mib", 8192, "a network that uses more disk is stopped; five epochs at 16,667/s need about 16384")
	return command
}

func (b *benchmark) validateOptions() (err error) {
	suites := getSuites()
	for _, name := range b.suiteNames {
		if suites[name].run == nil {
			return fmt.Errorf("suites has %q, expected one of %v", name, slices.Sorted(maps.Keys(suites)))
		}
	}
	if b.slotCount < warmUpSlots+2 {
		return fmt.Errorf("slots=%d, expected at least %d", b.slotCount, warmUpSlots+2)
	}
	if !(b.rate > 0) || b.slotsPerCheckpoint == 0 || b.repeatCount < 1 || b.peerBatchSize < 1 {
		return fmt.Errorf("rate=%g, slots-per-checkpoint=%d, repeat=%d and cometbft-batch=%d, expected positive values",
			b.rate, b.slotsPerCheckpoint, b.repeatCount, b.peerBatchSize)
	}
	if !(b.search.factor > 1) {
		return fmt.Errorf("search-factor=%g, expected more than 1", b.search.factor)
	}
	b.layout, err = cores.NewLayout(b.coreList)
	return err
}

func (b *benchmark) runSuites(ctx context.Context) error {
	if err := b.validateOptions(); err != nil {
		return err
	}
	if err := errors.Join(b.layout.PinDriver(os.Getpid()), os.MkdirAll(b.outputDirectory, 0o755)); err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(b.outputDirectory, "results.jsonl"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer file.Close()
	stopProfile, err := b.startProfile()
	if err != nil {
		return err
	}
	defer stopProfile()
	b.results = json.NewEncoder(file)
	fmt.Printf("Nodes: cores %v, one each, GOMAXPROCS=1. Signers and load generator: cores %v. Slots of %s, %d a checkpoint.\n",
		b.layout.Nodes, b.layout.Driver, b.slotDuration, b.slotsPerCheckpoint)

	failureCount := 0
	for range b.repeatCount {
		for _, b.suiteName = range b.suiteNames {
			for _, client := range b.clients {
				selected := getSuites()[b.suiteName]
				if client == peerName && !selected.includesPeer {
					continue
				}
				if err := selected.run(b, ctx, client); ctx.Err() != nil {
					return ctx.Err()
				} else if err != nil {
					fmt.Printf("%s %s: FAILED: %v\n", b.suiteName, client, err)
					failureCount++
				}
			}
		}
		b.seed++
	}
	if failureCount > 0 {
		return fmt.Errorf("%d measurements failed", failureCount)
	}
	return nil
}

// startProfile profiles this program, with --profile.
func (b *benchmark) startProfile() (stop func(), err error) {
	if !b.isProfiling {
		return func() {}, nil
	}
	profile, err := os.Create(filepath.Join(b.outputDirectory, "generator.prof"))
	if err != nil {
		return nil, err
	}
	return func() {
		pprof.StopCPUProfile()
		profile.Close()
	}, pprof.StartCPUProfile(profile)
}

// recordResult prints a checked result and appends it to results.jsonl.
func (b *benchmark) recordResult(client, label string, result fmt.Stringer) error {
	if label == "" {
		fmt.Printf("%s %s: %s\n", b.suiteName, client, result)
	} else {
		fmt.Printf("%s %s, %s: %s\n", b.suiteName, client, label, result)
	}
	return b.results.Encode(map[string]any{
		"format_version": resultFormatVersion, "time": time.Now().UTC(), "suite": b.suiteName, "client": client, "label": label, "seed": b.seed,
		"slots": b.slotCount, "slots_per_checkpoint": b.slotsPerCheckpoint, "slot_duration_ms": b.slotDuration.Milliseconds(),
		"segment_interval_ms": b.segmentInterval.Milliseconds(),
		"cores":               b.layout, "result": result,
	})
}
