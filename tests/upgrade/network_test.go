//go:build upgrade

package upgrade

import (
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/shell"
)

const (
	testTimeout   = 20 * time.Minute
	nodeCount     = 9
	slotsPerEpoch = 8
	accountCount  = 5000
)

// network is a devnet that the old programs created. Shell and upgraded run this checkout's programs.
type network struct {
	*shell.Shell
	oldShell *shell.Shell
	upgraded *devnet.Network
	clients  []*sdk.Client
	// isWireVersionChanged is true if the old programs and the new ones refuse each other.
	isWireVersionChanged bool
}

// buildOldPrograms returns the directory with the programs of the commit in PUDDLEWICK_UPGRADE_FROM.
func buildOldPrograms(t *testing.T) string {
	commit, directory := os.Getenv("PUDDLEWICK_UPGRADE_FROM"), t.TempDir()
	if commit == "" {
		t.Fatal("PUDDLEWICK_UPGRADE_FROM is empty, expected a commit: make test-upgrade FROM=COMMIT")
	}
	const script = `git -C ../.. archive --output "$2/source.tar" "$1" && cd "$2" && tar -xf source.tar && make programs`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", commit, directory).CombinedOutput(); err != nil {
		t.Fatalf("build commit=%s: %v\n%s", commit, err, output)
	}
	return filepath.Join(directory, "bin")
}

func startOldNetwork(t *testing.T) *network {
	oldShell := shell.NewWithPrograms(t, buildOldPrograms(t), testTimeout)
	binDirectory := shell.PrepareBinDirectory(t)
	n := &network{Shell: shell.NewWithPrograms(t, binDirectory, testTimeout), oldShell: oldShell}
	oldShell.Directory = n.Directory
	n.isWireVersionChanged = slices.Contains(strings.Fields(oldShell.Run("--version")), "0.1.0")
	n.RunAtCleanup("devnet down --dir net")
	// The validators divide evenly, so that any two thirds of the nodes are a quorum.
	oldShell.Run(fmt.Sprintf("devnet up --dir net --nodes %d --members %[1]d --validators 630 --accounts %d "+
		"--slot-duration 1s --slots-per-epoch 8 --slots-per-checkpoint 4 --skip-resource-check --detach", nodeCount, accountCount))
	var err error
	n.upgraded, err = devnet.Open(filepath.Join(n.Directory, "net"), devnet.RunOptions{BinDirectory: binDirectory})
	n.Must(err)
	n.connectToNewNodes(n.upgraded.GetDirectory())
	n.waitForNewFinality(n.clients)
	return n
}

func (n *network) connectToNewNodes(directory *devnetdir.Directory) {
	for _, node := range directory.Nodes[len(n.clients):] {
		client, err := directory.NewClient(node)
		n.Must(err)
		n.Cleanup(client.Close)
		n.clients = append(n.clients, client)
	}
}

func listTargets(process devnetdir.Process) (targets []devnet.Target) {
	for index := range nodeCount {
		targets = append(targets, devnet.Target{Index: index, Process: process})
	}
	return targets
}

func (n *network) startUpgraded(targets []devnet.Target) {
	n.Logf("slot %d: starting the new program for %v", n.getClockSlot(), targets)
	n.Must(n.upgraded.Start(targets))
	n.Must(n.upgraded.WaitUntilStarted(n.Ctx, targets))
}

func (n *network) getClockSlot() uint64 {
	return uint64(max(n.upgraded.GetDirectory().Network.Config.SlotAt(time.Now().UnixMilli()), 0))
}

func (n *network) getSyncStatus(index int) sdk.SyncStatus {
	status, err := n.clients[index].GetSyncStatus(n.Ctx)
	n.Must(err)
	return status
}

func (n *network) waitForSlot(slot uint64) {
	n.Must(sdk.Sleep(n.Ctx, time.Until(time.UnixMilli(n.upgraded.GetDirectory().Network.Config.SlotStartMs(slot)))))
}

// waitForNewFinality waits until each node has finalized a block that does not exist yet.
func (n *network) waitForNewFinality(clients []*sdk.Client) {
	slot := n.getClockSlot()
	for _, client := range clients {
		n.WaitUntil(fmt.Sprintf("node=%d has finalized_slot above %d", slices.Index(n.clients, client), slot), func() bool {
			status, err := client.GetSyncStatus(n.Ctx)
			return err == nil && status.State == sdk.NodeReady && status.FinalizedSlot > slot
		})
	}
}

func (n *network) waitForNewSignature(index int, kind string) {
	countSignatures := func() int {
		return strings.Count(n.ReadFile(fmt.Sprintf("net/logs/signatures-%d.jsonl", index)), `"`+kind+`"`)
	}
	count := countSignatures()
	n.WaitUntil(fmt.Sprintf("signer=%d signs a %s", index, kind), func() bool { return countSignatures() > count })
}

// submitTransfer sends the first transfer of the account with this index to node index mod nodeCount, once.
func (n *network) submitTransfer(index int) types.TransferID {
	directory := n.upgraded.GetDirectory()
	transfer := types.Transfer{Sender: uint64(index), Recipient: accountCount - 1, Amount: 2500, ExpirySlot: math.MaxUint64}
	signed := sdk.SignTransfer(directory.Seed.DeriveAccountKey(transfer.Sender), transfer, directory.GenesisRoot)
	statuses, err := n.clients[index%nodeCount].SubmitTransfers(n.Ctx, []types.SignedTransfer{signed})
	n.Must(err)
	n.Must(statuses[0].Err())
	return transfer.ID()
}

func (n *network) waitUntilSettled(id types.TransferID) {
	for index, client := range n.clients {
		n.WaitUntil(fmt.Sprintf("node=%d reports id=%s as settled and finalized", index, id), func() bool {
			status, err := client.GetTransferStatus(n.Ctx, id)
			return err == nil && status.Finalized && status.Status == sdk.StatusSettled
		})
	}
}
