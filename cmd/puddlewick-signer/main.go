// Command puddlewick-signer signs the blocks, votes and routes of one key group (spec/signer.md).
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"

	"github.com/spf13/pflag"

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
)

// version is set by the build.
var version = "0.4.0"

func main() {
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), maxProcessors))
	err := runCommand(os.Args[1:])
	if err == nil || errors.Is(err, pflag.ErrHelp) {
		return
	}
	fmt.Fprintf(os.Stderr, "%s: %s\n", programName, strings.ReplaceAll(err.Error(), "\n", "; "))
	if errors.Is(err, signer.ErrDuplicate) {
		os.Exit(exitDuplicate)
	}
	os.Exit(exitFailure)
}

func runCommand(arguments []string) error {
	line, err := parseCommandLine(arguments)
	if err != nil {
		return err
	}
	if line.isVersionRequested {
		fmt.Println(programName + "/" + version)
		return nil
	}
	if len(line.operands) > 0 {
		return runSlashingProtection(line)
	}
	logger, err := line.newLogger()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	return signer.Run(ctx, signer.Options{Config: line.config, Client: programName + "/" + version, Logger: logger, Faults: line.faults})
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
		fmt.Printf("last_block_slot=%d last_vote_slot=%d lock_slot=%d lock_position=%d\n", record.LastBlockSlot, record.LastVoteSlot, record.LockPosition.GetSlot(), record.LockPosition)
	}
	return err
}
