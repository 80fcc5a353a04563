// Command instant measures instant payments between gateways on a running development network (bench/README.md).
// It exits 1 unless every payment settles, with the same transfer at both banks.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
)

// benchmark holds the flags and the state of one run.
type benchmark struct {
	devnetPath, programPath            string
	gatewayFlags                       []string
	memberCount, payerCount, seed      uint64
	rate                               float64
	duration, roundTrip, decisionDelay time.Duration

	directory *devnetdir.Directory
	gateways  []*gateway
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
	b := &benchmark{}
	command := &cobra.Command{
		Use: "instant --devnet DIR", Short: "Measure instant payments between gateways, and check every outcome", Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error { return b.runBenchmark(command.Context()) },
	}
	flags := command.Flags()
	flags.StringVar(&b.devnetPath, "devnet", "", "the directory of a running development network")
	flags.StringVar(&b.programPath, "program", "bin/puddlewick", "the program that runs the gateways")
	flags.StringArrayVar(&b.gatewayFlags, "gateway-flag", nil, "a further argument of every gateway, such as --peer-rate=800")
	flags.Uint64Var(&b.memberCount, "members", 11, "the members that have a gateway")
	flags.Uint64Var(&b.payerCount, "payers", 0, "how many of them pay, or 0 for all")
	flags.Uint64Var(&b.seed, "seed", 1, "the seed of the traffic")
	flags.Float64Var(&b.rate, "rate", 333, "offered payments a second, in a Poisson process")
	flags.DurationVar(&b.duration, "duration", time.Minute, "the length of the load")
	flags.DurationVar(&b.roundTrip, "round-trip", 80*time.Millisecond, "the round trip between two gateways")
	flags.DurationVar(&b.decisionDelay, "decision-delay", 200*time.Millisecond, "the time that a beneficiary's bank takes to accept")
	return command
}

func (b *benchmark) runBenchmark(ctx context.Context) (err error) {
	b.directory, err = devnetdir.Open(b.devnetPath)
	if err != nil {
		return err
	}
	if b.memberCount < 2 || b.memberCount > b.directory.MemberCount || b.payerCount > b.memberCount || !(b.rate*b.duration.Seconds() >= 1) {
		return fmt.Errorf("members=%d, payers=%d, rate=%g and duration=%s, expected 2 to %d members, no more payers, and at least one payment",
			b.memberCount, b.payerCount, b.rate, b.duration, b.directory.MemberCount)
	}
	workPath, err := os.MkdirTemp(b.devnetPath, "instant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workPath)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer b.stopGateways()
	if err := b.startGateways(ctx, workPath); err != nil {
		return err
	}
	result, err := b.measureLoad(ctx)
	if err != nil {
		return err
	}
	if err := json.NewEncoder(os.Stdout).Encode(result); err != nil {
		return err
	}
	if result.SettledCount != result.PaymentCount {
		return fmt.Errorf("%d payments have settled, expected %d", result.SettledCount, result.PaymentCount)
	}
	return nil
}
