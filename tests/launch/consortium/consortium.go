// Package consortium launches a real network for a test, with the commands of docs/operator/launch.md.
// Every API has TLS and tokens. Paths are relative to the shell's working directory.
package consortium

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

// The properties of every launched network.
const (
	NetworkPath = "network"
	// InitialBalance is that of each founder's account, in minor units.
	InitialBalance = 100_000_000
	// validatorsPerMember is divisible by each node count, so that all members have the same stake.
	validatorsPerMember = 6
)

// memberNames is in byte order, so member i has index i.
var memberNames = []string{"alder", "birch", "cedar", "dogwood", "elm", "fir", "ginkgo"}

// Options describes a network.
type Options struct {
	// NodeCounts has each founder's number of nodes, 1 to 3. Each node has another client, and a signer.
	NodeCounts []int
	// SlotDuration is 500 ms if it is zero.
	SlotDuration time.Duration
	// GenesisFlags are added to `genesis assemble`. The currency is EUR unless they set it.
	GenesisFlags string
}

// Consortium is a running network. Founder i owns account i.
type Consortium struct {
	*shell.Shell
	Members []*Member
}

// Launch returns once a finalized certificate has had a vote of every group. The test's end stops the processes.
func Launch(t *testing.T, options Options) *Consortium {
	c := &Consortium{Shell: shell.New(t)}
	var contributionPaths []string
	for _, nodeCount := range options.NodeCounts {
		contributionPaths = append(contributionPaths, c.InitMember(nodeCount).ContributionPath)
	}
	slices.Reverse(contributionPaths) // The order must not matter.
	c.Run(fmt.Sprintf("genesis assemble --output %s --currency EUR --slot-duration %s --slots-per-epoch 8 --genesis-time %s %s %s",
		NetworkPath, cmp.Or(options.SlotDuration, 500*time.Millisecond), time.Now().Format(time.RFC3339), options.GenesisFlags, strings.Join(contributionPaths, " ")))
	c.Run(fmt.Sprintf("genesis verify --network-dir %s --contribution %s --clients %s", NetworkPath, contributionPaths[0], strings.Join(c.Clients, ",")))
	for _, member := range c.Members {
		member.Configure("--network-dir " + NetworkPath)
		member.SetUpAPI()
	}
	for _, member := range c.Members {
		for _, node := range member.Nodes {
			// The genesis time has passed, so that the test does not depend on how fast the nodes start.
			node.Start("--assume-synced")
			node.StartSigner()
		}
	}
	for _, member := range c.Members {
		for _, node := range member.Nodes {
			node.WaitForState("every group votes", func(core *types.StateCore) bool { return !slices.Contains(core.Participation, 0) })
		}
	}
	return c
}

// ReservePort returns a loopback port that is free, as are the next two.
func (c *Consortium) ReservePort() int {
	placements, err := devnet.PlaceOnLoopback(1)
	c.Must(err)
	return placements[0].FirstPort
}

// ApproveOperation drafts an operation through the first member's nodes, has each approver sign its
// own copy offline, and returns the path of the merged file.
func (c *Consortium) ApproveOperation(name, arguments string, approvers ...int) (path string) {
	c.Helper()
	path = name + ".json"
	c.Run(fmt.Sprintf("governance create %s --output %s %s", arguments, path, c.Members[0].GetOnlineFlags()))
	var copyPaths []string
	for _, approver := range approvers {
		copyPath := fmt.Sprintf("%s-%d.json", name, approver)
		c.WriteFile(copyPath, c.ReadFile(path))
		c.Run(fmt.Sprintf("governance sign %s --network-dir %s --member-key %s --member %d", copyPath, NetworkPath, c.Members[approver].KeyPath, approver))
		copyPaths = append(copyPaths, copyPath)
	}
	c.Run(fmt.Sprintf("governance merge --network-dir %s --output %s %s", NetworkPath, path, strings.Join(copyPaths, " ")))
	return path
}

// ApplyOperation is ApproveOperation, and waits until the operation is finalized.
func (c *Consortium) ApplyOperation(name, arguments string, approvers ...int) {
	c.Helper()
	c.Run("governance submit " + c.ApproveOperation(name, arguments, approvers...) + " " + c.Members[0].GetOnlineFlags())
}

// GetClockSlot returns the current slot.
func (c *Consortium) GetClockSlot() int64 {
	network, err := sdk.OpenNetwork(c.GetPath(NetworkPath))
	c.Must(err)
	return network.Config.SlotAt(time.Now().UnixMilli())
}

// GetPath returns the absolute form of a path in the working directory.
func (c *Consortium) GetPath(relativePath string) string {
	return filepath.Join(c.Directory, relativePath)
}
