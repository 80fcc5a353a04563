// Command coot is a Puddlewick node. spec/node.md describes its commands and flags.
package main

import (
	"context"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/gologshim"
	"github.com/spf13/cobra"

	"puddlewick.example/puddlewick/clients/coot/internal/config"
	"puddlewick.example/puddlewick/clients/coot/internal/faults"
	"puddlewick.example/puddlewick/clients/coot/internal/logqueue"
	"puddlewick.example/puddlewick/clients/coot/internal/node"
	"puddlewick.example/puddlewick/clients/coot/internal/runner"
)

// version is set by the build.
var version = "0.4.0"

// exitTimeout is how long the last lines wait for a log stream that is not being read.
const exitTimeout = time.Second

var (
	exitMutex sync.Mutex
	logOutput = logqueue.New(os.Stderr)
)

// exitWithError prints a fatal error as one line. Of concurrent callers, only the first prints.
func exitWithError(err error) {
	exitMutex.Lock()
	logOutput.Finish("coot: "+strings.ReplaceAll(err.Error(), "\n", "; ")+"\n", exitTimeout)
	os.Exit(1)
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := newCommand().ExecuteContext(ctx); err != nil {
		exitWithError(err)
	}
	logOutput.Finish("", exitTimeout)
}

// startLogging sends every log line through the queue, those of libp2p and of the standard library too.
func startLogging(settings *config.Settings) (*slog.Logger, error) {
	logger, err := settings.NewLogger(logOutput)
	if err != nil {
		return nil, err
	}
	// A terminal that closes, or a log reader that exits, must not stop the node. Writes then fail with EPIPE or EIO.
	signal.Ignore(syscall.SIGHUP, syscall.SIGPIPE)
	logOutput.SetDropReporter(func(lineCount int) {
		logger.Warn("log lines were dropped, because standard error did not take them", "line_count", lineCount)
	})
	log.SetOutput(logOutput)
	gologshim.SetDefaultHandler(slog.NewTextHandler(logOutput, &slog.HandlerOptions{Level: slog.LevelError}))
	return logger, nil
}

func newCommand() *cobra.Command {
	options := node.Options{Settings: new(config.Settings), Faults: new(faults.Injector), Client: "coot/" + version, Exit: exitWithError}
	readSettings := func(*cobra.Command, []string) error {
		if err := options.Settings.ApplyFile(); err != nil {
			return err
		}
		return options.Faults.LoadFile()
	}
	root := &cobra.Command{
		Use: "coot", Short: "Run a Puddlewick node", Version: options.Client, Args: cobra.NoArgs, PreRunE: readSettings,
		SilenceUsage: true, SilenceErrors: true, CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if err := options.Settings.Validate(); err != nil {
				return err
			}
			if options.Settings.ProfilePort == 0 {
				runtime.MemProfileRate = 0 // Nothing could read the profile.
			}
			options.Logger, err = startLogging(options.Settings)
			if err != nil {
				return err
			}
			return node.Run(command.Context(), options)
		},
	}
	root.SetVersionTemplate("{{.Version}}\n")
	options.Settings.AddFlags(root.PersistentFlags())
	options.Faults.AddFlags(root.PersistentFlags())
	root.AddCommand(&cobra.Command{
		Use: "genesis", Short: "Compute the genesis root and compare it with the pinned one", Args: cobra.NoArgs, PreRunE: readSettings,
		RunE: func(*cobra.Command, []string) error { return printGenesisRoot(options) },
	}, &cobra.Command{
		Use: "vector-runner", Short: "Answer test vectors from standard input", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			signal.Reset()
			return runner.Run(os.Stdin, os.Stdout)
		},
	})
	return root
}

func printGenesisRoot(options node.Options) error {
	if err := options.Settings.RequireFlags("network-dir"); err != nil {
		return err
	}
	networkFile, err := config.ReadNetworkFile(options.Settings.NetworkDirectory)
	if err != nil {
		return err
	}
	genesis, err := networkFile.ComputeGenesis(options.Faults.ComputeStateRoot)
	if genesis != nil {
		fmt.Println(genesis.Root)
	}
	return err
}
