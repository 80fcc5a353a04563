package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/testing/checker"
	"puddlewick.example/puddlewick/internal/testing/load"
	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/internal/testing/reportpage"
	"puddlewick.example/puddlewick/internal/testing/traffic"
)

// localClockToleranceMs covers the time between a signer's reading of the clock and its release of the signature.
const localClockToleranceMs = 20

// networkNiceIncrement keeps the banks, the probes and the faults on time when the network saturates the machine.
const networkNiceIncrement = 5

// Options says where a scenario runs.
type Options struct {
	// OutputDirectory must be empty or absent.
	OutputDirectory string
	// BinDirectory holds the programs. If it is empty, see devnet.FindProgram.
	BinDirectory string
	// KeepsData keeps the nodes' stores after a run that passed. A failed run always keeps them.
	KeepsData bool
	Progress  io.Writer
}

// GetSignatureDirectory returns where an output directory keeps the signature logs.
func GetSignatureDirectory(outputDirectory string) string {
	return recording.GetSignatureDirectory(getHistoryDirectory(outputDirectory))
}

func getHistoryDirectory(outputDirectory string) string {
	return filepath.Join(outputDirectory, "history")
}

// Run starts the scenario's network, runs it, stops every process, and then calls Check.
// If the run could not be completed, it returns an error, and the history is marked as incomplete.
func Run(ctx context.Context, s *Scenario, options Options) (*checker.Result, error) {
	source, rowCount, err := prepareOutput(s, options)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(options.Progress, "creating a network of %d nodes and %d validators for %d transfers\n", s.Network.NodeCount, s.Network.ValidatorCount, rowCount)
	injector := newInjector(s, options)
	networkContext, cancel := context.WithCancel(ctx)
	defer cancel()
	injector.networkContext = networkContext
	injector.network, err = devnet.Create(ctx, filepath.Join(options.OutputDirectory, "devnet"), s.Network,
		devnet.RunOptions{BinDirectory: options.BinDirectory, OmittedNodes: s.listOmittedNodes(), NiceIncrement: networkNiceIncrement, OnExit: injector.recordExit})
	if err != nil {
		return nil, err
	}
	injector.recorder, err = newRecorder(ctx, s, injector.network.GetDirectory(), options.OutputDirectory)
	if err != nil {
		return nil, err
	}
	injector.manifest.RowCount, injector.manifest.ClockToleranceMs = rowCount, localClockToleranceMs
	injector.manifest.CoreCount = runtime.NumCPU()
	err = runNetwork(ctx, injector, source)
	err = injector.closeHistory(errors.Join(err, injector.stopNetwork()))
	if ctx.Err() != nil {
		return nil, fmt.Errorf("interrupted: every process was stopped, and the history in %s is incomplete", options.OutputDirectory)
	} else if err != nil && len(injector.manifest.Nodes) == 0 {
		return nil, err
	}
	fmt.Fprintln(options.Progress, "checking the history")
	result, checkErr := Check(options.OutputDirectory)
	err = errors.Join(err, checkErr)
	if err == nil && result.IsPassed && !options.KeepsData {
		err = injector.removeData()
	}
	return result, err
}

func runNetwork(ctx context.Context, injector *injector, source traffic.Source) error {
	if err := injector.startNetwork(ctx); err != nil {
		return err
	}
	directory, err := injector.startProxies()
	if err != nil {
		return err
	}
	loadOptions, err := load.NewOptions(directory)
	if err != nil {
		return err
	}
	_, origin, err := directory.Network.BuildGenesis()
	if err != nil {
		return err
	}
	loadOptions.Initial, injector.genesisCore = &origin, origin.State.Core
	// The checker still judges what these nodes answer outside their faults.
	loadOptions.IsNodeFaulty = func(node int) bool { return injector.proxies[node] != nil }
	fmt.Fprintf(injector.progress, "every process has started; slot 1 starts in %s\n", time.Until(injector.getSlotStart(1)).Round(time.Second))
	d := &driver{recorder: injector.recorder, scenario: injector.scenario, faults: injector, progress: injector.progress}
	if err := d.runScenario(ctx, source, loadOptions); err != nil {
		return err
	}
	return injector.getOperationError()
}

// prepareOutput validates the transfers, and only then creates the output directory with a copy of the scenario file.
func prepareOutput(s *Scenario, options Options) (source traffic.Source, rowCount int, err error) {
	slotCount := s.SlotCount
	source, rowCount, err = s.openSource()
	if err != nil {
		return nil, 0, err
	}
	if s.SlotCount > slotCount {
		fmt.Fprintf(options.Progress, "the trace outlasts slots=%d, so the run has %d slots\n", slotCount, s.SlotCount)
	}
	if err := createEmptyDirectory(options.OutputDirectory); err != nil {
		return nil, 0, err
	}
	return source, rowCount, os.WriteFile(filepath.Join(options.OutputDirectory, "scenario.yaml"), s.Text, 0o644)
}

func createEmptyDirectory(path string) error {
	if entries, err := os.ReadDir(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if len(entries) > 0 {
		return fmt.Errorf("output=%s contains %s, expected an empty or new directory", path, entries[0].Name())
	}
	return os.MkdirAll(path, 0o755)
}

// Check checks the history in an output directory and writes the reports beside it. It needs no network.
func Check(outputDirectory string) (*checker.Result, error) {
	recorded, err := recording.Load(getHistoryDirectory(outputDirectory))
	if err != nil {
		return nil, err
	}
	result, err := checker.Check(recorded)
	if err != nil {
		return nil, err
	}
	return result, reportpage.WriteFiles(outputDirectory, recorded, result)
}
