package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/bench/internal/cores"
	"puddlewick.example/puddlewick/bench/internal/workload"
	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

const (
	soakNodeCount  = 3
	soakBlockLimit = 131_072
	// soakHotShare of the transfers are from one account, and as many are to one.
	soakHotShare = 0.25
	// soakInitialBalance funds the busiest sender for hours. The supply of 10 million accounts still fits 64 bits.
	soakInitialBalance = 1_800_000_000_000
	// soakDrainSlots bounds the wait for the last results.
	soakDrainSlots = 32
)

// soakRun is a long load on pruning nodes, whose history only an archive keeps.
type soakRun struct {
	benchmark
	accountCount uint64
	programPath  string
	output       io.Writer
	network      *network
	exporter     *exec.Cmd
}

func newSoakCommand() *cobra.Command {
	r := &soakRun{benchmark: benchmark{slotDuration: 6 * time.Second, slotsPerCheckpoint: 32}}
	command := &cobra.Command{
		Use: "soak", Short: "Load three pruning nodes and an archive for an hour, and audit the archive", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			r.output = command.OutOrStdout()
			return r.runSoak(command.Context())
		},
	}
	flags := command.Flags()
	flags.IntSliceVar(&r.coreList, "cores", []int{0, 1, 2, 3, 4, 5, 6, 7},
		"each node gets a quarter of them; the signers, the banks and the export share the rest")
	flags.StringVar(&r.binDirectory, "bin-dir", "", "the directory of the programs (default: beside this one, or PATH)")
	flags.StringVar(&r.outputDirectory, "output", "output/bench", "the directory of the stores, the archive and the outboxes")
	flags.Uint64Var(&r.seed, "seed", 1, "the seed of the traffic")
	flags.Float64Var(&r.rate, "rate", 10_000, "offered transfers a second")
	flags.Uint64Var(&r.slotCount, "slots", 608, "the length of the load")
	flags.Uint64Var(&r.slotsPerEpoch, "slots-per-epoch", 32, "the length of an epoch, and of each printed period")
	flags.Uint64Var(&r.retainEpochs, "retain-epochs", 2, "the epochs of history on each node")
	flags.Uint64Var(&r.accountCount, "accounts", 10_000_000, "the number of accounts")
	flags.Int64Var(&r.maxDiskMiB, "max-disk-mib", 32_768, "the run is stopped if the stores, the archive and the outboxes use more")
	flags.BoolVar(&r.isProfiling, "profile", false, "save a CPU profile of the banks")
	return command
}

func (r *soakRun) runSoak(ctx context.Context) (err error) {
	if _, err := cores.NewLayout(r.coreList); err != nil {
		return err
	}
	if !(r.rate > 0) || r.slotsPerEpoch == 0 || r.slotCount < r.slotsPerEpoch {
		return fmt.Errorf("rate=%g, slots=%d and slots-per-epoch=%d, expected a positive rate and at least one epoch", r.rate, r.slotCount, r.slotsPerEpoch)
	}
	if r.programPath, err = devnet.FindProgram(r.binDirectory, "puddlewick"); err != nil {
		return err
	}
	nodeCoreCount := len(r.coreList) / 4 * soakNodeCount
	r.layout = cores.Layout{Nodes: r.coreList[:nodeCoreCount], Driver: r.coreList[nodeCoreCount:]}
	if err := errors.Join(cores.Pin(os.Getpid(), r.coreList...), os.MkdirAll(r.outputDirectory, 0o755)); err != nil {
		return err
	}
	options := r.newNetworkOptions(mixedClients, soakBlockLimit)
	options.NodeCount, options.AccountCount, options.InitialBalance = soakNodeCount, r.accountCount, soakInitialBalance
	return r.withNetwork(ctx, options, []string{"--retain-epochs", fmt.Sprint(r.retainEpochs)}, func(ctx context.Context, n *network) error {
		r.network = n
		err := errors.Join(os.Unsetenv("GOMAXPROCS"), r.layout.PinDriver(os.Getpid())) // The genesis has needed every core.
		for _, pid := range n.signerPIDs {
			err = errors.Join(err, cores.Pin(pid, r.layout.Driver...))
		}
		if err != nil {
			return err
		}
		log.Print("the network has its first block")
		if err := r.runWithExport(ctx); err != nil {
			return err
		}
		return r.auditArchive(ctx)
	})
}

func (r *soakRun) getArchivePath() string {
	return filepath.Join(r.network.GetDirectory().Path, "archive")
}

// newProgramCommand returns a puddlewick command that SIGTERM ends with ctx.
func (r *soakRun) newProgramCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, r.programPath, arguments...)
	command.Stdout, command.Stderr = r.output, os.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

func (r *soakRun) newExportCommand(ctx context.Context, flags ...string) *exec.Cmd {
	return r.newProgramCommand(ctx, append([]string{"archive", "export", "--devnet", r.network.GetDirectory().Path, "--output", r.getArchivePath()}, flags...)...)
}

// runWithExport leaves the archive current.
func (r *soakRun) runWithExport(ctx context.Context) error {
	exportContext, stopExport := context.WithCancel(ctx)
	defer stopExport()
	r.exporter = r.newExportCommand(exportContext, "--follow")
	if err := r.exporter.Start(); err != nil {
		return err
	}
	err := r.offerSoakLoad(ctx)
	stopExport()
	_ = r.exporter.Wait() // The next export reports an archive that is incomplete.
	if err != nil {
		return err
	}
	return r.newExportCommand(ctx).Run()
}

func (r *soakRun) offerSoakLoad(ctx context.Context) error {
	n := r.network
	profile := workload.NewProfile(r.seed, r.rate, time.Duration(r.slotCount)*n.slotDuration, r.accountCount)
	profile.HotSenderShare, profile.HotRecipientShare = soakHotShare, soakHotShare
	source, sourceError := traffic.Generate(profile)
	options, optionsError := load.NewOptions(n.GetDirectory())
	if err := errors.Join(sourceError, optionsError); err != nil {
		return err
	}
	options.StatusCheckInterval, options.DrainSlots, options.Directory = statusCheckInterval, soakDrainSlots, n.GetDirectory().Path
	options.Hooks.OnFailover = func(failover load.Failover) {
		log.Printf("member=%d left node=%d: %v", failover.Member, failover.FromNode, failover.Cause)
	}
	prepared, err := load.Prepare(ctx, options)
	if err != nil {
		return err
	}
	stopProfile, err := r.startProfile()
	if err != nil {
		return err
	}
	defer stopProfile()
	prepared.Start = n.getSlotStart(n.getNextSlot())
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.printPeriods(groupContext, prepared) })
	group.Go(func() error {
		report, err := prepared.Run(groupContext, source)
		if err != nil {
			return err
		}
		fmt.Fprintf(r.output, "%d transfers: finality %s; %d failovers; balances checked on %d nodes\n",
			report.Transfers.Submitted, report.Finality, report.FailoverCount, len(report.BalanceChecks))
		return report.Err()
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return n.checkAgreement(ctx)
}

// processUsage is what one process has used in a period.
type processUsage struct {
	name, dataPath        string
	pid                   int
	cpuTime               time.Duration // Up to the period's start.
	anonymousMiB, diskMiB float64       // The peaks.
}

// printPeriods prints, for each epoch's worth of slots, the latency of the results that have arrived, and each process's usage.
func (r *soakRun) printPeriods(ctx context.Context, prepared load.Prepared) error {
	n, directory := r.network, r.network.GetDirectory()
	var usages []processUsage
	for index, pid := range n.nodePIDs {
		usages = append(usages, processUsage{name: directory.Nodes[index].Client, dataPath: directory.GetDataPath(index, devnetdir.NodeProcess), pid: pid})
	}
	usages = append(usages, processUsage{name: "export", dataPath: r.getArchivePath(), pid: r.exporter.Process.Pid},
		processUsage{name: "banks", dataPath: prepared.GetOutboxDirectory(), pid: os.Getpid()})
	for slot := uint64(0); slot <= r.slotCount; slot++ {
		if err := sdk.Sleep(ctx, time.Until(prepared.Start.Add(time.Duration(slot)*n.slotDuration))); err != nil {
			return err
		}
		isPeriodEnd, line := slot%r.slotsPerEpoch == 0, ""
		for index := range usages {
			usage := &usages[index]
			reading, err := cores.ReadProcess(usage.pid)
			if err != nil {
				return fmt.Errorf("%s: %w", usage.name, err)
			}
			usage.anonymousMiB, usage.diskMiB = max(usage.anonymousMiB, reading.AnonymousMiB), max(usage.diskMiB, float64(getDiskBytes(usage.dataPath)>>20))
			if isPeriodEnd {
				coreCount := (reading.CPUTime - usage.cpuTime).Seconds() / (float64(r.slotsPerEpoch) * n.slotDuration.Seconds())
				line += fmt.Sprintf("; %s %.2f cores, %.0f MiB anonymous, %.0f on disk", usage.name, coreCount, usage.anonymousMiB, usage.diskMiB)
				usage.cpuTime, usage.anonymousMiB, usage.diskMiB = reading.CPUTime, 0, 0
			}
		}
		if isPeriodEnd && slot > 0 {
			fmt.Fprintf(r.output, "to slot %d: %s%s\n", slot, prepared.TakeRecentFinality(), line)
		}
	}
	return nil
}

// auditArchive stops the nodes, and has the reference reproduce every state root from the archive alone, on all cores.
func (r *soakRun) auditArchive(ctx context.Context) error {
	n := r.network
	for index, client := range n.clients {
		status, err := client.GetSyncStatus(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(r.output, "%s keeps the slots from %d to %d\n", n.GetDirectory().Nodes[index].Client, status.EarliestSlot, status.FinalizedSlot)
	}
	if err := errors.Join(n.StopAll(), cores.Pin(os.Getpid(), r.coreList...)); err != nil {
		return err
	}
	startTime, audit := time.Now(), r.newProgramCommand(ctx, "audit", "--network-dir", n.GetDirectory().GetNetworkPath(), "--archive", r.getArchivePath())
	if err := audit.Run(); err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	fmt.Fprintf(r.output, "the audit took %.0f s, and %.0f s of CPU time\n",
		time.Since(startTime).Seconds(), (audit.ProcessState.UserTime() + audit.ProcessState.SystemTime()).Seconds())
	return nil
}
