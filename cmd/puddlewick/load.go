package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/audit"
	"puddlewick.example/puddlewick/internal/paymentfile"
	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/load/usage"
	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

// unfundedShare of the generated transfers are rejected, so that a run checks both results.
const unfundedShare = 0.001

type loadFlags struct {
	connectionFlags
	profile                         traffic.Profile
	slotCount                       uint64
	tracePath, traceOutputPath      string
	separator                       *string
	hasBursts, isAudited, isQuiet   bool
	isResubmitting                  bool
	drainSlots, statusCheckInterval uint64
	isJSON                          *bool
}

// loadOutput is the report in JSON.
type loadOutput struct {
	*load.Report
	Clients map[string]usage.Usage `json:"clients"`
	Audit   *audit.Summary         `json:"audit,omitempty"`
}

func newLoadCommand() *cobra.Command {
	f := &loadFlags{}
	command := &cobra.Command{
		Use:   "load --devnet DIR",
		Short: "Replay uneven traffic, measure its latency and check every result",
		Long: "Send a generated load or a trace open-loop, as the member banks would, and wait until every transfer is final.\n" +
			"Every result and the final balances are checked against an independent replay.\n" +
			"The exit status is 0 only if none is wrong or missing. No other program may send from the same accounts meanwhile.",
		Example: "  puddlewick load --devnet DIR --rate 333 --slots 96 --audit",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return f.runLoad(command) },
	}
	f.command = command
	flags := command.Flags()
	flags.StringVar(&f.devnetPath, "devnet", "", "`directory` of a development network or of a test deployment")
	flags.Float64Var(&f.profile.Rate, "rate", 333, "transfers a second")
	flags.Uint64Var(&f.slotCount, "slots", 32, "length of the load in slots")
	flags.Uint64Var(&f.profile.Seed, "seed", 1, "seed of the generated load")
	flags.Uint64Var(&f.profile.FirstAccount, "first-account", 0, "leave the accounts below this index alone")
	flags.BoolVar(&f.hasBursts, "bursts", false, "add the 4x and 10x bursts and the bulk file of the standard load")
	flags.StringVar(&f.tracePath, "trace", "", "replay this CSV `file` (offset_ms,sender,recipient,amount) instead")
	flags.StringVar(&f.traceOutputPath, "write-trace", "", "write the load to this `file`, or - for standard output, and send nothing")
	flags.BoolVar(&f.isResubmitting, "resubmit", true, "resend acknowledged transfers through another node after a failure")
	flags.Uint64Var(&f.drainSlots, "drain-slots", 128, "slots to wait for results after the last row")
	flags.Uint64Var(&f.statusCheckInterval, "check-status-every", 10, "also query the final status of every `n`th transfer")
	flags.BoolVar(&f.isAudited, "audit", false, "afterwards have the reference reproduce every state root")
	flags.BoolVar(&f.isQuiet, "quiet", false, "print no progress and no failovers")
	f.separator, f.isJSON = addDecimalSeparatorFlag(command), addJSONFlag(command)
	requireFlags(command, "devnet")
	for _, name := range []string{"rate", "slots", "seed", "first-account", "bursts"} {
		command.MarkFlagsMutuallyExclusive("trace", name)
	}
	return command
}

func (f *loadFlags) openSource(c *connection, slotDuration time.Duration) (traffic.Source, error) {
	if f.tracePath != "" {
		rows, err := traffic.ReadFile(f.tracePath, c.devnet.AccountCount, paymentfile.DecimalSeparator(*f.separator))
		if err == nil && len(rows) == 0 {
			err = fmt.Errorf("trace %s has no rows, expected at least one", f.tracePath)
		}
		return slices.Values(rows), err
	}
	const maxSlotCount = 10_000_000
	if f.slotCount == 0 || f.slotCount > maxSlotCount {
		return nil, fmt.Errorf("--slots=%d, expected 1..%d", f.slotCount, maxSlotCount)
	}
	profile := f.profile
	profile.Duration, profile.UnfundedShare = time.Duration(f.slotCount)*slotDuration, unfundedShare
	profile.AccountCount, profile.MemberCount = c.devnet.AccountCount, c.devnet.MemberCount
	if f.hasBursts {
		profile = profile.WithStandardBursts()
	}
	return traffic.Generate(profile)
}

func (f *loadFlags) runLoad(command *cobra.Command) error {
	c, err := f.openConnection()
	if err != nil {
		return err
	}
	slotDuration := time.Duration(c.network.Config.SlotDurationMs) * time.Millisecond
	source, err := f.openSource(c, slotDuration)
	if err != nil {
		return err
	}
	if f.traceOutputPath != "" {
		return writeOutput(command, f.traceOutputPath, func(output io.Writer) error { return traffic.Write(output, source) })
	}
	options, err := load.NewOptions(c.devnet)
	if err != nil {
		return err
	}
	options.DisableResubmission, options.DrainSlots, options.StatusCheckInterval = !f.isResubmitting, f.drainSlots, f.statusCheckInterval
	options.Directory = c.devnet.Path // The system's temporary directory may be in memory, where an fsync costs nothing.
	if !f.isQuiet {
		options.Hooks = newLoadLog(command.ErrOrStderr(), c.network)
	}
	sampler, err := usage.NewSampler(c.devnet)
	if err != nil {
		return err
	}
	if err := sdk.Sleep(command.Context(), time.Until(statement.GetSlotTime(c.network.Config, 0))); err != nil {
		return err
	}
	if err := load.WaitForEarlierTransfers(command.Context(), options); err != nil {
		return err
	}
	report, err := load.Run(command.Context(), sampleDuring(command.Context(), source, sampler, slotDuration), options)
	if err != nil {
		return err
	}
	output, verdict := loadOutput{Report: report, Clients: sampler.Summarize(slotDuration)}, errors.Join(context.Cause(command.Context()), report.Err())
	if f.isAudited && verdict == nil {
		var summary audit.Summary
		summary, verdict = c.runAudit(command)
		if verdict == nil {
			output.Audit = &summary
		}
	}
	if *f.isJSON {
		return errors.Join(printJSON(command.OutOrStdout(), output), verdict)
	}
	_, err = io.WriteString(command.OutOrStdout(), formatLoadOutput(output))
	return errors.Join(err, verdict)
}

// sampleDuring samples while source is being consumed, so that the idle wait for finality does not lower the mean.
func sampleDuring(ctx context.Context, source traffic.Source, sampler *usage.Sampler, slotDuration time.Duration) traffic.Source {
	return func(yield func(traffic.Row) bool) {
		sourceContext, stop := context.WithCancel(ctx)
		done := make(chan struct{})
		go func() {
			defer close(done)
			// A sample fails only if the manifest is unreadable. The figures then cover the others.
			_ = sampler.Sample(ctx)
			for sourceContext.Err() == nil {
				_ = sdk.Sleep(sourceContext, slotDuration)
				_ = sampler.Sample(ctx)
			}
		}()
		source(yield)
		stop()
		<-done
	}
}

func newLoadLog(output io.Writer, network *sdk.Network) load.Hooks {
	getSlot := func() int64 { return network.Config.SlotAt(time.Now().UnixMilli()) }
	return load.Hooks{
		OnProgress: func(p load.Progress) {
			fmt.Fprintf(output, "slot %d: %d submitted, %d acknowledged, %d included, %d finalized\n", getSlot(), p.Submitted, p.Acknowledged, p.Included, p.Finalized)
		},
		OnFailover: func(f load.Failover) {
			fmt.Fprintf(output, "slot %d: member %d leaves node %d for node %d: %v\n", getSlot(), f.Member, f.FromNode, f.ToNode, f.Cause)
		},
	}
}

func formatLoadOutput(output loadOutput) string {
	var text strings.Builder
	counts := output.Transfers
	fmt.Fprintf(&text, "transfers   %d submitted: %d settled, %d rejected, %d expired, %d unresolved\n",
		counts.Submitted, counts.Settled, counts.Rejected, counts.Expired, counts.Unresolved)
	fmt.Fprintf(&text, "rate        %.0f/s offered, %.0f/s included\n", output.OfferedPerSecond, output.IncludedPerSecond)
	fmt.Fprintf(&text, "inclusion   %s\nfinality    %s\n", output.Inclusion, output.Finality)
	for phase := range traffic.PhaseCount {
		if latencies, exists := output.Phases[phase.String()]; exists {
			fmt.Fprintf(&text, "  %-8s  inclusion %s; finality %s\n", phase, latencies.Inclusion, latencies.Finality)
		}
	}
	fmt.Fprintf(&text, "banks       %d failovers, %d transfers resent, %d requests met backpressure, signing at most %.2f s late\n",
		output.FailoverCount, output.ResentCount, output.BackpressureCount, output.MaxSigningDelay)
	for _, name := range slices.Sorted(maps.Keys(output.Clients)) {
		cost := output.Clients[name]
		fmt.Fprintf(&text, "%-11s %.0f ms CPU a slot, peak %.0f MiB RSS", name, cost.CPUMsPerSlot, cost.PeakRSSMiB)
		if cost.PeakAnonymousMiB == 0 {
			text.WriteString(" (node alone)\n")
		} else {
			fmt.Fprintf(&text, ", %.0f MiB anonymous (node with signer)\n", cost.PeakAnonymousMiB)
		}
	}
	fmt.Fprintf(&text, "checked     %d results, %d statuses, all balances on %d nodes: %d wrong answers\n",
		counts.Submitted-counts.Unresolved, output.CheckedStatusCount, len(output.BalanceChecks), len(output.Problems))
	if output.Audit != nil {
		fmt.Fprintf(&text, "audit       %s\n", describeAudit(*output.Audit))
	}
	return text.String()
}
