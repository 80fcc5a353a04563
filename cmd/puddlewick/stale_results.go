package main

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/internal/paymentfile"
)

// guardOutput returns a function to defer. If the run fails without replacing --output, that function renames
// the results of an earlier run, which would pass for this run's. It leaves inputPaths and any other content alone.
func (f *batchFlags) guardOutput(command *cobra.Command, inputPaths ...string) func(runError *error) {
	path := *f.outputPath
	initial, err := os.Stat(path)
	isGuarded := err == nil && !isStandardOutput(command, path) && initial.Mode().IsRegular() && checkDistinctOutput(path, inputPaths...) == nil
	return func(runError *error) {
		if *runError == nil || !isGuarded {
			return
		}
		if current, err := os.Stat(path); err != nil || !os.SameFile(initial, current) {
			return
		}
		backupPath, err := renameResults(command, path)
		if err != nil {
			*runError = fmt.Errorf("%w\n--output=%q may still have the results of an earlier run: %w", *runError, path, err)
		} else if backupPath != "" {
			*runError = fmt.Errorf("%w\n--output had the results of an earlier run, which are now in %s", *runError, backupPath)
		}
	}
}

// renameResults leaves an empty file at path, from which the next results inherit their permissions.
// It does nothing and returns an empty backupPath if path is not a results file.
func renameResults(command *cobra.Command, path string) (backupPath string, err error) {
	path, err = resolveOutputPath(path)
	if err != nil {
		return "", err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	if isResults, err := paymentfile.IsResultsFile(file); err != nil || !isResults {
		return "", err
	}
	emptyOutput, err := createOutput(command, path)
	if err != nil {
		return "", err
	}
	defer emptyOutput.discardContent()
	backupPath = path + ".previous-" + time.Now().UTC().Format("20060102T150405.000000000Z")
	if err := os.Rename(path, backupPath); err != nil {
		return "", err
	}
	return backupPath, emptyOutput.commitContent()
}
