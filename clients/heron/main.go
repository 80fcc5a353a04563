// Command heron is a Puddlewick node (spec/node.md).
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/libp2p/go-libp2p/gologshim"
	"github.com/spf13/pflag"

	"puddlewick.example/puddlewick/clients/heron/internal/config"
	"puddlewick.example/puddlewick/clients/heron/internal/faults"
	"puddlewick.example/puddlewick/clients/heron/internal/logstream"
	"puddlewick.example/puddlewick/clients/heron/internal/node"
	"puddlewick.example/puddlewick/clients/heron/internal/vectors"
)

// version can be set with -ldflags "-X main.version=...".
var version = "0.4.0"

const usage = `Usage:
  heron [flags]                     run a node until SIGINT or SIGTERM
  heron genesis --network-dir DIR   compute the genesis and print its root
  heron vector-runner               answer test vectors from standard input

Flags:
`

// logOutput is standard error for everything that the process logs.
var logOutput = logstream.New(os.Stderr)

func main() {
	if err := runCommand(os.Args[1:]); err != nil && !errors.Is(err, pflag.ErrHelp) {
		exitWithError(err)
	}
	logOutput.Flush()
}

func exitWithError(err error) {
	fmt.Fprintln(logOutput, "heron:", strings.Join(strings.Fields(err.Error()), " "))
	logOutput.Flush()
	os.Exit(1)
}

func runCommand(arguments []string) error {
	flags := pflag.NewFlagSet("heron", pflag.ContinueOnError)
	flags.SortFlags = false
	flags.Usage = func() { fmt.Print(usage, flags.FlagUsages()) }
	settings, injector := config.Register(flags), faults.Register(flags)
	isVersionRequested := flags.Bool("version", false, "print name/version and exit")
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	switch command := strings.Join(flags.Args(), " "); {
	case *isVersionRequested:
		fmt.Println("heron/" + version)
		return nil
	case command == "vector-runner":
		return vectors.Run(os.Stdin, os.Stdout)
	case command == "genesis":
		return printGenesisRoot(settings.NetworkDirectory, injector)
	case command != "":
		return fmt.Errorf("command=%q, expected genesis, vector-runner or none", command)
	}
	if err := settings.Complete(flags); err != nil {
		return err
	}
	if err := injector.Load(); err != nil {
		return err
	}
	// The end of a terminal or of the log's reader is no reason to stop.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	logger := settings.NewLogger(logOutput)
	logOutput.ReportDropsTo(logger)
	gologshim.SetDefaultHandler(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: slog.LevelError}))
	log.SetOutput(logOutput)
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return node.Run(ctx, node.Options{Flags: settings, Faults: injector, Logger: logger, Client: "heron/" + version, Fatal: exitWithError})
}

func printGenesisRoot(networkDirectory string, injector *faults.Injector) error {
	if networkDirectory == "" {
		return errors.New("--network-dir is required")
	}
	network, err := config.ReadNetwork(networkDirectory)
	if err = errors.Join(err, injector.Load()); err != nil {
		return err
	}
	genesis, err := node.ComputeGenesis(networkDirectory, injector)
	if err != nil {
		return err
	}
	fmt.Println(genesis.Block.Root)
	return node.CheckGenesisRoot("computed", genesis.Block.Root, network)
}
