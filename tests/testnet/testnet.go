// Package testnet runs a development network for tests that control its processes and faults.
package testnet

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

// Devnet is a development network of fault-injection builds, with slots of one second.
type Devnet struct {
	*shell.Shell
	Network *devnet.Network
	Clients []*sdk.Client
}

// Start returns once every node has finalized slot 4.
func Start(t *testing.T, nodeCount int, memberCount uint64) *Devnet {
	d := Launch(t, nodeCount, memberCount, 0)
	d.RequireFinalizedSlot(d.Clients, 4)
	return d
}

// RequireFinalizedSlot fails the test unless each of clients finalizes targetSlot within two minutes.
func (d *Devnet) RequireFinalizedSlot(clients []*sdk.Client, targetSlot uint64) {
	d.Helper()
	if slot := WaitForFinalizedSlot(d.Shell, clients, targetSlot, 2*time.Minute); slot < targetSlot {
		d.Fatalf("finalized_slot=%d in the set-up, expected at least %d", slot, targetSlot)
	}
}

// Launch returns once every process has started. A genesisDelay of 0 selects the default.
func Launch(t *testing.T, nodeCount int, memberCount uint64, genesisDelay time.Duration) *Devnet {
	options := devnet.NewOptions()
	options.GenesisDelay = genesisDelay
	d := Create(t, nodeCount, memberCount, options)
	d.Must(d.Network.StartAll(d.Ctx))
	return d
}

// Create overrides the sizes and the slots of options, and starts nothing.
func Create(t *testing.T, nodeCount int, memberCount uint64, options devnet.Options) *Devnet {
	d := &Devnet{Shell: shell.New(t)}
	options.NodeCount, options.MemberCount, options.ValidatorCount, options.AccountCount = nodeCount, memberCount, uint64(10*nodeCount), 500
	options.SlotDuration, options.SlotsPerEpoch, options.UsesFaultBuilds = time.Second, 8, true
	var err error
	d.Network, err = devnet.Create(d.Ctx, filepath.Join(d.Directory, "devnet"), options, devnet.RunOptions{BinDirectory: shell.PrepareBinDirectory(t)})
	d.Must(err)
	t.Cleanup(func() { d.Must(d.Network.StopAll()) })
	d.AddMissingClients()
	return d
}

// AddMissingClients extends Clients to the nodes that were added.
func (d *Devnet) AddMissingClients() {
	directory := d.Network.GetDirectory()
	for _, node := range directory.Nodes[len(d.Clients):] {
		client, err := directory.NewClient(node)
		d.Must(err)
		d.Cleanup(client.Close)
		d.Clients = append(d.Clients, client)
	}
}

// AddNodes creates count nodes without stake, and starts none.
func (d *Devnet) AddNodes(count int) []devnet.Target {
	targets, err := d.Network.AddNodes(d.Ctx, count)
	d.Must(err)
	d.AddMissingClients()
	return targets
}

// GetSyncStatus fails the test if the node does not answer.
func (d *Devnet) GetSyncStatus(index int) sdk.SyncStatus {
	d.Helper()
	status, err := d.Clients[index].GetSyncStatus(d.Ctx)
	d.Must(err)
	return status
}

// CountReadyNodes returns how many of targets are not syncing.
func (d *Devnet) CountReadyNodes(targets []devnet.Target) (count int) {
	for _, target := range targets {
		if !d.GetSyncStatus(target.Index).IsSyncing {
			count++
		}
	}
	return count
}

// JoinNodes starts targets, and returns once all are ready.
func (d *Devnet) JoinNodes(targets []devnet.Target) {
	d.StartTargets(targets)
	d.WaitUntil("the new nodes are ready", func() bool { return d.CountReadyNodes(targets) == len(targets) })
}

// GetClockSlot returns the slot of the system clock, which must be after genesis.
func (d *Devnet) GetClockSlot() uint64 {
	return uint64(d.Network.GetDirectory().Network.Config.SlotAt(time.Now().UnixMilli()))
}

// SelectTargets returns the processes of the nodes for which isSelected is true, with their signers.
func (d *Devnet) SelectTargets(isSelected func(devnetdir.Node) bool) (selected []devnet.Target) {
	for _, node := range d.Network.GetDirectory().Nodes {
		if isSelected(node) {
			targets, err := d.Network.GetTargets(node.Index)
			d.Must(err)
			selected = append(selected, targets...)
		}
	}
	return selected
}

// StartTargets returns once the processes have started.
func (d *Devnet) StartTargets(targets []devnet.Target) {
	d.Must(d.Network.Start(targets))
	d.Must(d.Network.WaitUntilStarted(d.Ctx, targets))
}

// WaitForFinalizedSlot returns the lowest finalized slot of clients once it reaches targetSlot, or after
// timeout. A node that never answers fails the test.
func WaitForFinalizedSlot(s *shell.Shell, clients []*sdk.Client, targetSlot uint64, timeout time.Duration) (lowestSlot uint64) {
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
