//go:build upgrade

// Package upgrade replaces the programs of a loaded network, one process at a time, with those of
// this checkout: make test-upgrade FROM=COMMIT
package upgrade

import (
	"fmt"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

func TestRollingUpgradeKeepsDataAndFinality(t *testing.T) {
	n := startOldNetwork(t)
	finishRecording := n.startRecording()
	saved := n.saveHistory()

	// Each half has one node of each client. The first half is upgraded while the chain finalizes.
	for index := range nodeCount / 2 {
		n.replaceNode(index, n.upgraded.Stop, saved)
		n.replaceSigner(index, n.upgraded.Stop)
		n.waitForNewVote(index)
		n.waitForNewFinality()
	}

	// Without signers there is no block, so a transfer is pending only if the new program has read it from the old store.
	n.Must(n.upgraded.Signal(listSigners(), syscall.SIGSTOP))
	var heldIDs []types.TransferID
	for index := nodeCount / 2; index < nodeCount; index++ {
		id := n.submitTransfer(index)
		n.replaceNode(index, n.upgraded.Kill, saved)
		if status, err := n.clients[index].GetTransferStatus(n.Ctx, id); err != nil || status.Status != sdk.StatusPending {
			t.Fatalf("node=%d: held transfer has status=%+v error=%v, expected pending (HOLD-2)", index, status, err)
		}
		heldIDs = append(heldIDs, id)
	}
	n.Must(n.upgraded.Signal(listSigners(), syscall.SIGCONT))
	for index := nodeCount / 2; index < nodeCount; index++ {
		n.waitForNewFinality()
		n.replaceSigner(index, n.upgraded.Kill)
		n.waitForNewVote(index)
	}

	n.waitForNewFinality()
	for _, id := range heldIDs {
		n.waitUntilSettled(id)
	}
	finishRecording()
	for index, client := range n.clients {
		n.checkHistory(index, saved)
		n.Run("audit --network-dir net/network --node " + client.URL())
	}
}

// replaceNode checks the new program's first answers, before it can have fetched lost data from peers.
func (n *network) replaceNode(index int, stop func([]devnet.Target) error, saved savedHistory) {
	targets := []devnet.Target{{Index: index, Process: devnetdir.NodeProcess}}
	before := n.getSyncStatus(index)
	n.Must(stop(targets))
	n.startUpgraded(targets)
	if after := n.getSyncStatus(index); after.FinalizedSlot < before.FinalizedSlot || after.EarliestSlot > before.EarliestSlot {
		n.Fatalf("node=%d has the finalized slots %d..%d, expected at least %d..%d", index, after.EarliestSlot, after.FinalizedSlot, before.EarliestSlot, before.FinalizedSlot)
	}
	n.checkHistory(index, saved)
	n.WaitUntil(fmt.Sprintf("node=%d is ready", index), func() bool { return n.getSyncStatus(index).State == sdk.NodeReady })
}

// replaceSigner checks that both programs read the same record from the old program's data directory.
func (n *network) replaceSigner(index int, stop func([]devnet.Target) error) {
	targets := []devnet.Target{{Index: index, Process: devnetdir.SignerProcess}}
	n.Must(stop(targets))
	expected, actual := exportRecord(n.oldShell, index, "old"), exportRecord(n.Shell, index, "new")
	if actual != expected {
		n.Fatalf("signer=%d has record=%s, expected %s", index, actual, expected)
	}
	n.startUpgraded(targets)
}
