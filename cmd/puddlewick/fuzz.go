package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/testing/differential"
)

func newFuzzCommand() *cobra.Command {
	var options differential.Options
	command := &cobra.Command{
		Use:   "fuzz --client PROGRAM...",
		Short: "Compare clients with the executable spec on seeded random cases",
		Long: `Generate valid and nearly valid encodings, blocks and fork-choice histories, and send them to
each client's vector runner. Every answer must equal the executable spec's. Each divergence is
saved as a vector file, and makes the exit status 1. The same seed and kinds give the same cases.`,
		Example: "  puddlewick fuzz --client bin/heron --client bin/coot --client bin/teal --duration 1m",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringArrayVar(&options.Clients, "client", nil, "program to test; repeat for several")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the cases")
	flags.StringSliceVar(&options.Kinds, "kinds", nil, "kinds of case (default all): "+strings.Join(differential.GetKindNames(), ", "))
	flags.Uint64Var(&options.CaseCount, "cases", 0, "stop after this many cases")
	flags.DurationVar(&options.Duration, "duration", 0, "stop after this time")
	flags.IntVar(&options.MaxDivergences, "max-divergences", 20, "stop once this many divergences are found")
	flags.IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "parallel workers; each uses about one core")
	flags.DurationVar(&options.Timeout, "timeout", time.Minute, "time that a client may take for one case")
	flags.StringVar(&options.OutputDirectory, "output", "output/divergences", "directory for the vectors of divergences")
	isJSON := addJSONFlag(command)
	requireFlags(command, "client")
	command.MarkFlagsOneRequired("cases", "duration")
	command.RunE = func(command *cobra.Command, _ []string) error {
		report, err := differential.Run(command.Context(), options)
		if err != nil && report.CaseCount == 0 {
			return err
		}
		if *isJSON {
			err = errors.Join(err, printJSON(command.OutOrStdout(), report))
		} else {
			printFuzzReport(command.OutOrStdout(), report)
		}
		if len(report.Divergences) > 0 {
			err = errors.Join(err, fmt.Errorf("divergence count=%d, expected 0", len(report.Divergences)))
		}
		return err
	}
	return command
}

func printFuzzReport(output io.Writer, report differential.Report) {
	printCounts := func(title string, counts map[string]uint64) {
		fmt.Fprintln(output, title)
		for _, name := range slices.Sorted(maps.Keys(counts)) {
			fmt.Fprintf(output, "  %-44s %10d\n", name, counts[name])
		}
	}
	printCounts("Cases by kind", report.CasesByKind)
	printCounts("Inside them", report.Events)
	for _, divergence := range report.Divergences {
		fmt.Fprintf(output, "DIVERGENCE %s %s %s\n  %s\n  saved as %s\n", divergence.Client, divergence.Case, divergence.Rule, divergence.Mismatch, divergence.File)
	}
	fmt.Fprintf(output, "%d cases of seed %d in %.0f s; %d different rules rejected something; %d divergences\n",
		report.CaseCount, report.Seed, report.ElapsedSeconds, len(report.CasesByFailedRule), len(report.Divergences))
}
