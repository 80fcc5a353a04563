package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"puddlewick.example/puddlewick/internal/testing/checker"
)

// CampaignOptions describes a series of generated scenarios with consecutive seeds.
type CampaignOptions struct {
	Options
	// Generator has the first seed.
	Generator            GeneratorOptions
	Count, ParallelCount int
}

// RunCampaign runs the scenarios, each in OutputDirectory/seed-N, and prints one line for each.
// For a failure it also prints the file. It returns an error unless all passed.
func RunCampaign(ctx context.Context, options CampaignOptions) error {
	if options.Count < 1 || options.ParallelCount < 1 {
		return fmt.Errorf("count=%d and parallel=%d, expected at least 1", options.Count, options.ParallelCount)
	}
	if err := createEmptyDirectory(options.OutputDirectory); err != nil {
		return err
	}
	var mutex sync.Mutex
	var failedSeeds []uint64
	runners, ctx := errgroup.WithContext(ctx)
	runners.SetLimit(options.ParallelCount)
	for index := 0; index < options.Count && ctx.Err() == nil; index++ {
		generator := options.Generator
		generator.Seed += uint64(index)
		runners.Go(func() error {
			text, err := Generate(generator)
			if err != nil {
				return err
			}
			directory := filepath.Join(options.OutputDirectory, fmt.Sprintf("seed-%d", generator.Seed))
			result, err := runGenerated(ctx, text, directory, options.Options)
			if err == nil {
				err = CheckResult(result, directory)
			}
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case ctx.Err() != nil:
				return errors.New("interrupted: every process was stopped")
			case err != nil:
				failedSeeds = append(failedSeeds, generator.Seed)
				fmt.Fprintf(options.Progress, "seed %d FAILED: %v\n%s\n", generator.Seed, err, text)
			default:
				fmt.Fprintf(options.Progress, "seed %d passed with %s segments a slot and %s view changes\n",
					generator.Seed, result.Measures["segments_per_slot"], result.Measures["view_changes"])
			}
			return nil
		})
	}
	if err := runners.Wait(); err != nil {
		return err
	}
	if len(failedSeeds) > 0 {
		return fmt.Errorf("%d of %d scenarios failed: seeds=%v", len(failedSeeds), options.Count, failedSeeds)
	}
	fmt.Fprintf(options.Progress, "all %d scenarios passed\n", options.Count)
	return nil
}

func runGenerated(ctx context.Context, text []byte, directory string, options Options) (*checker.Result, error) {
	if err := errors.Join(ctx.Err(), os.WriteFile(directory+".yaml", text, 0o644)); err != nil {
		return nil, err
	}
	s, err := ReadFile(directory+".yaml", Overrides{})
	if err != nil {
		return nil, err
	}
	options.OutputDirectory, options.Progress = directory, io.Discard
	return Run(ctx, s, options)
}

// CheckResult returns nil if the result passed, and otherwise an error with the first violation of each failed check.
func CheckResult(result *checker.Result, outputDirectory string) error {
	var lines []string
	for _, check := range result.Checks {
		if check.ViolationCount > 0 {
			lines = append(lines, fmt.Sprintf("\n  %s (violation_count=%d): %s", check.Name, check.ViolationCount, check.Violations[0]))
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("scenario %s failed; see %s%s", result.Name, filepath.Join(outputDirectory, "report.html"), strings.Join(lines, ""))
}
