//go:build interop

// Package interop_test lets software that the project did not write check a live network of all
// clients: go-eth2-client, and the TypeScript program in verifier/, which must have been built.
package interop_test

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

const (
	// testTimeout only ends a test that hangs.
	testTimeout   = 5 * time.Minute
	nodeCount     = 6
	slotsPerEpoch = 4
)

// target is the node under test.
type target struct {
	ctx             context.Context
	name            string
	client          *sdk.Client
	protocolVersion uint64
}

func checkError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s=%v, expected %v", name, actual, expected)
	}
}

func waitUntil(ctx context.Context, t *testing.T, description string, isReached func() bool) {
	t.Helper()
	for !isReached() {
		if sdk.Sleep(ctx, sdk.PollInterval) != nil {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

func TestInteroperability(t *testing.T) {
	binDirectory := shell.PrepareBinDirectory(t)
	for _, version := range []uint64{types.Version1, types.Version2, types.Version3} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { checkNetwork(t, binDirectory, version) })
	}
}

// checkNetwork adds a transfer and a set change, so that neither the state nor the proof is that of the genesis.
func checkNetwork(t *testing.T, binDirectory string, version uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	options := devnet.NewOptions()
	options.NodeCount, options.MemberCount, options.ValidatorCount, options.AccountCount = nodeCount, nodeCount, 60, 5000
	options.SlotDuration, options.SlotsPerEpoch, options.SlotsPerCheckpoint = time.Second, slotsPerEpoch, 2
	options.Clients, options.ProtocolVersion = shell.GetClients(), version
	network, err := devnet.Create(ctx, t.TempDir(), options, devnet.RunOptions{BinDirectory: binDirectory})
	checkError(t, err)
	t.Cleanup(func() { checkError(t, network.StopAll()) })
	checkError(t, network.StartAll(ctx))
	directory := network.GetDirectory()

	var targets []target
	for _, node := range directory.Nodes[:len(options.Clients)] {
		client, err := directory.NewClient(node)
		checkError(t, err)
		defer client.Close()
		targets = append(targets, target{ctx, node.Client, client, version})
		waitUntil(ctx, t, node.Client+" has finalized an epoch", func() bool {
			checkpoint, err := client.GetFinalizedCheckpoint(ctx)
			return err == nil && checkpoint.Epoch > 0
		})
	}
	runProgram(ctx, t, nil, filepath.Join(binDirectory, "puddlewick"), "transfer", "send", "--from", "0",
		"--to", "4999", "--amount", "5", "--wait", "finalized", "--devnet", directory.Path)
	checkError(t, network.RemoveGroups(ctx, []uint64{nodeCount - 1}))

	for _, node := range targets {
		t.Run(node.name, func(t *testing.T) {
			t.Run("go-eth2-client", func(t *testing.T) { checkBeaconAPI(t, node, directory) })
			t.Run("typescript", func(t *testing.T) { checkWithVerifier(t, node, directory) })
		})
	}
}

// runProgram returns the standard output of a program that must succeed.
func runProgram(ctx context.Context, t *testing.T, input io.Reader, path string, arguments ...string) []byte {
	t.Helper()
	command := exec.CommandContext(ctx, path, arguments...)
	command.Stdin, command.Stderr = input, t.Output()
	output, err := command.Output()
	checkError(t, err)
	return output
}
