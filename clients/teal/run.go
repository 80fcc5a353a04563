package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	_ "net/http/pprof" // Registers the handlers that --pprof-port serves.
	"os"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/clients/teal/internal/api"
	"puddlewick.example/puddlewick/clients/teal/internal/faults"
	"puddlewick.example/puddlewick/clients/teal/internal/node"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
)

func newRunCommand(client string) *cobra.Command {
	command := &cobra.Command{Use: "teal", Short: "Run a Puddlewick node", Version: client, Args: cobra.NoArgs}
	injector := new(faults.Injector)
	parameters := node.Parameters{Options: new(options.Options), Client: client, Faults: injector,
		Clock: injector.GetTimeMs, OpenPorts: node.OpenSockets, Seed: rand.Uint64()}
	parameters.Options.AddFlags(command.Flags())
	parameters.Faults.AddFlags(command.Flags())
	command.RunE = func(command *cobra.Command, _ []string) error {
		raiseTimerSlack()
		requestHugePages()
		if err := parameters.Options.Complete(command.Flags()); err != nil {
			return err
		}
		if err := parameters.Faults.Load(); err != nil {
			return err
		}
		ignoreStreamSignals()
		logger, logStream := newLogger(parameters.Options)
		defer logStream.Flush(flushTimeout)
		parameters.Logger = logger
		parameters.Exit = func(err error) {
			logStream.Flush(flushTimeout)
			exitWithError(node.AddRemedy(err, parameters.Options.DataDirectory))
		}
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		return node.AddRemedy(runNode(ctx, parameters), parameters.Options.DataDirectory)
	}
	return command
}

func runNode(ctx context.Context, parameters node.Parameters) error {
	if port := parameters.Options.ProfilePort; port != 0 {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port))
		if err != nil {
			return fmt.Errorf("listen on pprof-port: %w", err)
		}
		defer listener.Close()
		go func() { _ = http.Serve(listener, nil) }()
	}
	running, err := node.Open(ctx, parameters)
	if err != nil {
		return err
	}
	server, err := api.Listen(running)
	if err != nil {
		return err
	}
	runtime.GC() // The genesis inputs or a bundle are garbage now, and sync reuses their pages.
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		paceCollector(running.MeasureWorkingSet)
	}
	parameters.Logger.Info("node started", "version", parameters.Client, "public_key", fmt.Sprintf("%#x", running.Key),
		"genesis_root", fmt.Sprintf("%#x", running.Network.GenesisRoot))
	go func() { running.ExitOnError(server.Serve()) }()
	runCtx, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	var closeErr error // Run returns only after stop.
	context.AfterFunc(ctx, func() {
		closeErr = server.Close() // Banks move to their other nodes at once.
		running.HandOver()
		stop()
	})
	if err := running.Run(runCtx); err != nil {
		return err
	}
	return errors.Join(closeErr, running.Close())
}
