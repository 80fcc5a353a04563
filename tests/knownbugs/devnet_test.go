//go:build knownbugs

package knownbugs

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

// testDevnet is a development network of fault-injection builds, with slots of one second.
type testDevnet struct {
	*shell.Shell
	network *devnet.Network
	clients []*sdk.Client
}

// startDevnet returns once every node has finalized slot 4.
func startDevnet(t *testing.T, nodeCount int, memberCount uint64) *testDevnet {
	d := launchDevnet(t, nodeCount, memberCount, 0)
	d.requireFinalizedSlot(d.clients, 4)
	return d
}

func (d *testDevnet) requireFinalizedSlot(clients []*sdk.Client, targetSlot uint64) {
	d.Helper()
	if slot := waitForFinalizedSlot(d.Shell, clients, targetSlot, 2*time.Minute); slot < targetSlot {
		d.Fatalf("finalized_slot=%d in the set-up, expected at least %d", slot, targetSlot)
	}
}

// launchDevnet returns once every process has started. A genesisDelay of 0 selects the default.
func launchDevnet(t *testing.T, nodeCount int, memberCount uint64, genesisDelay time.Duration) *testDevnet {
	options := devnet.NewOptions()
	options.GenesisDelay = genesisDelay
	d := createDevnet(t, nodeCount, memberCount, options)
	d.Must(d.network.StartAll(d.Ctx))
	return d
}

// createDevnet overrides the sizes and the slots of options, and starts nothing.
func createDevnet(t *testing.T, nodeCount int, memberCount uint64, options devnet.Options) *testDevnet {
	d := &testDevnet{Shell: shell.New(t)}
	options.NodeCount, options.MemberCount, options.ValidatorCount, options.AccountCount = nodeCount, memberCount, uint64(10*nodeCount), 500
	options.SlotDuration, options.SlotsPerEpoch, options.UsesFaultBuilds = time.Second, 8, true
	var err error
	d.network, err = devnet.Create(d.Ctx, filepath.Join(d.Directory, "devnet"), options, devnet.RunOptions{BinDirectory: shell.PrepareBinDirectory(t)})
	d.Must(err)
	t.Cleanup(func() { d.Must(d.network.StopAll()) })
	d.addMissingClients()
	return d
}

func (d *testDevnet) addMissingClients() {
	directory := d.network.GetDirectory()
	for _, node := range directory.Nodes[len(d.clients):] {
		client, err := directory.NewClient(node)
		d.Must(err)
		d.Cleanup(client.Close)
		d.clients = append(d.clients, client)
	}
}

// addNodes creates count nodes without stake, and starts none.
func (d *testDevnet) addNodes(count int) []devnet.Target {
	targets, err := d.network.AddNodes(d.Ctx, count)
	d.Must(err)
	d.addMissingClients()
	return targets
}

func (d *testDevnet) getSyncStatus(index int) sdk.SyncStatus {
	d.Helper()
	status, err := d.clients[index].GetSyncStatus(d.Ctx)
	d.Must(err)
	return status
}

func (d *testDevnet) countReadyNodes(targets []devnet.Target) (count int) {
	for _, target := range targets {
		if !d.getSyncStatus(target.Index).IsSyncing {
			count++
		}
	}
	return count
}

// joinNodes starts targets, and returns once all are ready.
func (d *testDevnet) joinNodes(targets []devnet.Target) {
	d.startTargets(targets)
	d.WaitUntil("the new nodes are ready", func() bool { return d.countReadyNodes(targets) == len(targets) })
}

func (d *testDevnet) getClockSlot() uint64 {
	return uint64(d.network.GetDirectory().Network.Config.SlotAt(time.Now().UnixMilli()))
}

// selectTargets returns the processes of the nodes for which isSelected is true, with their signers.
func (d *testDevnet) selectTargets(isSelected func(devnetdir.Node) bool) (selected []devnet.Target) {
	for _, node := range d.network.GetDirectory().Nodes {
		if isSelected(node) {
			targets, err := d.network.GetTargets(node.Index)
			d.Must(err)
			selected = append(selected, targets...)
		}
	}
	return selected
}

func (d *testDevnet) startTargets(targets []devnet.Target) {
	d.Must(d.network.Start(targets))
	d.Must(d.network.WaitUntilStarted(d.Ctx, targets))
}

// waitForFinalizedSlot returns the lowest finalized slot of clients once it reaches targetSlot, or after
// timeout. A node that never answers fails the test.
func waitForFinalizedSlot(s *shell.Shell, clients []*sdk.Client, targetSlot uint64, timeout time.Duration) (lowestSlot uint64) {
	s.Helper()
	deadline := time.Now().Add(timeout)
	s.WaitUntil("every node answers", func() bool {
		lowestSlot = math.MaxUint64
		for _, client := range clients {
			status, err := client.GetSyncStatus(s.Ctx)
			if err != nil {
				return false
			}
			lowestSlot = min(lowestSlot, status.FinalizedSlot)
		}
		return lowestSlot >= targetSlot || time.Now().After(deadline)
	})
	return lowestSlot
}
