// Command puddlewick-signer signs the blocks, votes and routes of one key group (spec/signer.md).
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/internal/servicelog"
	"puddlewick.example/puddlewick/internal/signer"
	"puddlewick.example/puddlewick/internal/signer/protection"
)

const (
	programName = "puddlewick-signer"

	exitFailure   = 1
	exitDuplicate = 3

	// maxProcessors is 1 because the signer's work is sequential. A second one only adds thread
	// wake-ups and per-processor caches (journal/signer-cost.md).
	maxProcessors = 1

	// maxQueuedLogLines take about 1 MB.
	maxQueuedLogLines = 1 << 12
)

// version is set by the build.
var version = "0.4.0"

func main() {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessors))
	os.Exit(runCommand(os.Args[1:]))
}

// reportError returns the exit status.
func reportError(output io.Writer, err error) int {
	if err == nil || errors.Is(err, pflag.ErrHelp) {
		return 0
	}
	fmt.Fprintf(output, "%s: %s\n", programName, strings.ReplaceAll(err.Error(), "\n", "; "))
	if errors.Is(err, signer.ErrDuplicate) {
		return exitDuplicate
	}
	return exitFailure
}

// runCommand returns the exit status.
func runCommand(arguments []string) int {
	line, err := parseCommandLine(arguments)
	if err != nil {
		return reportError(os.Stderr, err)
	}
	if line.isVersionRequested {
		fmt.Println(programName + "/" + version)
		return 0
	}
	if len(line.operands) > 0 {
		return reportError(os.Stderr, runSlashingProtection(line))
	}
	dropHandler, err := line.newLogHandler(os.Stderr)
	if err != nil {
		return reportError(os.Stderr, err)
	}
	servicelog.IgnoreStreamSignals()
	log := servicelog.StartQueue(os.Stderr, maxQueuedLogLines, dropHandler)
	defer log.FlushLines()
	return reportError(log, runSigner(line, log)) // A blocked log must not delay the exit either.
}

func runSigner(line *commandLine, log io.Writer) error {
	handler, err := line.newLogHandler(log)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	signals, stopRequests := make(chan os.Signal, 2), make(chan struct{}, 1)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() { // The first signal starts the handover, and the second ends it (SIGNER-STOP-1).
		<-signals
		stopRequests <- struct{}{}
		<-signals
		cancel()
	}()
	return signer.Run(ctx, signer.Options{Config: line.config, Client: programName + "/" + version,
		Logger: slog.New(handler), Faults: line.faults, StopRequests: stopRequests})
}

func runSlashingProtection(line *commandLine) (err error) {
	var record protection.Record
	switch operands := line.operands; {
	case len(operands) == 3 && operands[0] == "slashing-protection" && operands[1] == "export":
		record, err = signer.ExportRecord(line.config, operands[2])
	case len(operands) == 3 && operands[0] == "slashing-protection" && operands[1] == "import":
		record, err = signer.ImportRecord(line.config, operands[2])
	default:
		return fmt.Errorf("arguments=%q, expected none or slashing-protection export|import FILE", operands)
	}
	if err == nil {
		fmt.Printf("last_block_slot=%d last_vote_slot=%d lock_slot=%d lock_position=%d\n",
			record.LastBlockSlot, record.LastVoteSlot, record.LockPosition.GetSlot(), record.LockPosition)
	}
	return err
}
