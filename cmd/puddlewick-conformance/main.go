// Command puddlewick-conformance is run by `puddlewick conformance`. It is a separate program because
// its OpenAPI validator's initialization would delay every other command (journal/outbox-delivery.md).
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/interrupt"
	"puddlewick.example/puddlewick/internal/testing/conformance"
)

func main() {
	ctx, stop := interrupt.NewContext()
	err := newConformanceCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newConformanceCommand() *cobra.Command {
	var options conformance.Options
	command := &cobra.Command{
		Use:   "puddlewick-conformance --client PROGRAM",
		Short: "Test a node program against the specification",
		Long: `Run every vector through the program's vector runner. Then start it as a node on loopback, and test
its API and wire protocols from a scripted peer, also with hostile input. Print a table by rule id.
The exit status is 0 only if every selected case ran and passed.`,
		Example: "  puddlewick conformance --client bin/heron\n  puddlewick conformance --client bin/heron --case api,transfers/refusals",
		Args:    cobra.NoArgs,

		SilenceUsage: true,
	}
	flags := command.Flags()
	flags.StringVar(&options.Program, "client", "", "program to test")
	flags.StringSliceVar(&options.Selectors, "case", nil, "cases or groups of cases to run (default all)")
	flags.IntVar(&options.WorkerCount, "workers", conformance.DefaultWorkerCount, "cases that run at once")
	flags.DurationVar(&options.Timeout, "timeout", conformance.DefaultTimeout, "time that the node may take for each step")
	flags.StringVar(&options.OutputDirectory, "output", "output/conformance", "directory for the node logs of failed cases")
	isListing := flags.Bool("list", false, "print the names of the cases")
	isJSON := flags.Bool("json", false, "print JSON instead of text")
	command.MarkFlagsOneRequired("client", "list")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *isListing {
			_, err := fmt.Fprintln(command.OutOrStdout(), strings.Join(conformance.GetCaseNames(), "\n"))
			return err
		}
		options.OnResult = func(result conformance.Result) {
			verdict := "pass"
			if len(result.Failures) > 0 {
				verdict = "FAIL"
			}
			fmt.Fprintf(command.ErrOrStderr(), "%s %s (%.1f s)\n", verdict, result.Name, result.ElapsedSeconds)
		}
		report, err := conformance.Run(command.Context(), options)
		if err != nil {
			return err
		}
		if *isJSON {
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			err = encoder.Encode(report)
		} else {
			err = report.Write(command.OutOrStdout())
		}
		if count := report.CountFailedCases(); count > 0 {
			err = errors.Join(err, fmt.Errorf("failed case count=%d, expected 0", count))
		}
		return err
	}
	return command
}
