package devnet

import (
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/internal/nodeconfig"
)

// stubPrograms are links to the test binary. They test process control; tests/launch runs the real programs.
var stubPrograms = []string{"alpha", "beta", "broken", "puddlewick-signer"}

func TestMain(m *testing.M) {
	if name := filepath.Base(os.Args[0]); !strings.HasSuffix(name, ".test") {
		if err := runStub(strings.TrimSuffix(name, "-faults")); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	os.Exit(m.Run())
}

// runStub creates its data directory and, as a node, answers every HTTP request, until SIGTERM.
func runStub(name string) error {
	flags := flag.NewFlagSet(name, flag.ExitOnError)
	configPath, dataPath := flags.String("config-file", "", ""), flags.String("datadir", "", "")
	flags.String("signature-log", "", "")
	flags.String("fault-file", "", "")
	flags.Bool("assume-synced", false, "")
	if err := flags.Parse(os.Args[1:]); err != nil {
		return err
	}
	if name == "broken" {
		return fmt.Errorf("NODE-GENESIS-1: wrong root")
	}
	if slack, err := os.ReadFile("/proc/self/timerslack_ns"); err == nil {
		fmt.Printf("timer slack: %s", slack)
	}
	fmt.Println("arguments:", os.Args[1:])
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGTERM)
	if err := os.MkdirAll(*dataPath, 0o700); err != nil {
		return err
	}
	if name != "puddlewick-signer" {
		config, err := nodeconfig.ReadNode(filepath.Dir(*configPath))
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", strings.TrimPrefix(config.GetLocalAPIURL(), "http://"))
		if err != nil {
			return err
		}
		go func() { _ = http.Serve(listener, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})) }()
	}
	<-signals
	return nil
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStubOptions(t *testing.T, clients ...string) (Options, RunOptions) {
	executable, err := os.Executable()
	requireNoError(t, err)
	runOptions := RunOptions{BinDirectory: t.TempDir(), SkipResourceCheck: true}
	for _, name := range stubPrograms {
		requireNoError(t, os.Symlink(executable, filepath.Join(runOptions.BinDirectory, name)))
		requireNoError(t, os.Symlink(executable, filepath.Join(runOptions.BinDirectory, name+"-faults")))
	}
	options := NewOptions()
	options.NodeCount, options.ValidatorCount, options.AccountCount, options.MemberCount = 4, 10, 7, 3
	options.Clients, options.GenesisDelay = clients, time.Hour
	return options, runOptions
}

func createNetwork(t *testing.T, options Options, runOptions RunOptions) *Network {
	network, err := Create(t.Context(), filepath.Join(t.TempDir(), "net"), options, runOptions)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, network.StopAll()) })
	return network
}

// readSavedNodes returns the nodes as an outside script sees them.
func readSavedNodes(t *testing.T, network *Network) []devnetdir.Node {
	directory, err := devnetdir.Open(network.GetDirectory().Path)
	requireNoError(t, err)
	return directory.Nodes
}
