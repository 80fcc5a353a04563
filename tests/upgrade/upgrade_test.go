//go:build upgrade

// Package upgrade replaces the programs of a loaded network, one node at a time, with those of
// this checkout, and then upgrades its protocol: make test-upgrade FROM=COMMIT
package upgrade

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"puddlewick.example/puddlewick/internal/devnet"
	"puddlewick.example/puddlewick/internal/devnet/devnetdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// thirdNodeCount nodes, with their signers, are upgraded together if the wire version changes.
	thirdNodeCount = nodeCount / 3
	// thirdIntervalSlots is longer than a certificate's age limit, and than the distance at which a node uses checkpoint sync.
	thirdIntervalSlots = 100
	// recentHeadSlots is the age up to which a head needs no vouchers (SYNC-READY-2).
	recentHeadSlots = 2
)

func TestUpgradeKeepsDataAndFinality(t *testing.T) {
	n := startOldNetwork(t)
	finishRecording := n.startRecording()
	saved := n.saveHistory()
	payment := n.payThroughOldOutbox()
	n.readFeed(n.oldShell, payment)

	// Programs of different wire versions refuse each other, so the first third cannot finalize alone.
	heldIDs := n.replaceThird(0, n.upgraded.Stop, saved)
	n.waitForSlot(n.getClockSlot() + thirdIntervalSlots)
	n.waitForNewFinality(n.clients[thirdNodeCount:])
	for index := range thirdNodeCount {
		if !n.lacksVouchers(index) {
			n.waitForNewFinality(n.clients[index : index+1])
		} else if state := n.getSyncStatus(index).State; state != sdk.NodeSyncing {
			n.Fatalf("node=%d has state=%s beside the finalizing old programs, expected syncing (SYNC-READY-2)", index, state)
		}
	}

	heldIDs = append(heldIDs, n.replaceThird(1, n.upgraded.Kill, saved)...)
	n.waitForSlot(n.getClockSlot() + thirdIntervalSlots)
	n.waitForNewFinality(n.clients[:2*thirdNodeCount])

	heldIDs = append(heldIDs, n.replaceThird(2, n.upgraded.Kill, saved)...)
	n.waitForNewFinality(n.clients)
	for index, id := range heldIDs {
		n.waitUntilSettled(id)
		n.waitForNewSignature(index, "vote")
	}

	n.upgradeProtocol()
	n.addNodeOfEachClient()
	n.checkOldOutbox(payment)
	for index, client := range n.clients {
		n.WaitUntil(fmt.Sprintf("node=%d has all history", index), func() bool { return n.getSyncStatus(index).EarliestSlot <= 1 })
		n.Run("audit --network-dir net/network --node " + client.URL())
	}
	finishRecording() // It stops the signers, after which no audit is current.
	for index := range n.clients {
		n.checkHistory(index, saved)
	}
}

// lacksVouchers reports whether a node, once its third is replaced, reaches too little stake to become ready (SYNC-READY-2).
func (n *network) lacksVouchers(index int) bool {
	return n.isWireVersionChanged && index < thirdNodeCount
}

// replaceThird returns the id of a transfer that each node held when it was replaced.
// Unless the wire version changes, the old and the new programs finalize together after each node.
func (n *network) replaceThird(third int, stop func([]devnet.Target) error, saved savedHistory) (heldIDs []types.TransferID) {
	firstIndex, endIndex := third*thirdNodeCount, (third+1)*thirdNodeCount
	if n.isWireVersionChanged {
		return n.replaceNodes(firstIndex, endIndex, stop, saved)
	}
	for index := firstIndex; index < endIndex; index++ {
		heldIDs = append(heldIDs, n.replaceNodes(index, index+1, stop, saved)...)
		n.waitForNewSignature(index, "finalize_vote")
		n.waitForNewFinality(n.clients)
	}
	return heldIDs
}

func (n *network) replaceNodes(firstIndex, endIndex int, stop func([]devnet.Target) error, saved savedHistory) (heldIDs []types.TransferID) {
	signers, otherSigners := listTargets(devnetdir.SignerProcess)[firstIndex:endIndex], slices.Delete(listTargets(devnetdir.SignerProcess), firstIndex, endIndex)
	n.Must(stop(signers))
	// Without signers there is no block, so a transfer is pending only if the new program has read it from the old store.
	n.Must(n.upgraded.Signal(otherSigners, syscall.SIGSTOP))
	for index := firstIndex; index < endIndex; index++ {
		heldIDs = append(heldIDs, n.submitTransfer(index)) // The last old node is not ready once its peers are replaced.
	}
	for index := firstIndex; index < endIndex; index++ {
		n.replaceNode(index, stop, saved)
		if expected, actual := exportRecord(n.oldShell, index, "old"), exportRecord(n.Shell, index, "new"); actual != expected {
			n.Fatalf("signer=%d has record=%s, expected %s", index, actual, expected)
		}
	}
	for index := firstIndex; index < endIndex; index++ {
		n.checkPending(index, heldIDs[index-firstIndex])
	}
	// As in the runbook, the nodes must also become ready without --assume-synced, or else wait for the second third.
	nodes := listTargets(devnetdir.NodeProcess)[firstIndex:endIndex]
	n.Must(stop(nodes))
	n.waitForSlot(n.getClockSlot() + recentHeadSlots + 1)
	n.startUpgraded(nodes)
	n.Must(n.upgraded.Signal(otherSigners, syscall.SIGCONT))
	n.startUpgraded(signers)
	return heldIDs
}

// replaceNode checks that the new program has the old program's whole history. The nodes with a lower
// index, its only compatible peers, are paused meanwhile, so that it can neither fetch lost data nor
// raise its earliest_slot through checkpoint sync.
func (n *network) replaceNode(index int, stop func([]devnet.Target) error, saved savedHistory) {
	targets, upgradedNodes := []devnet.Target{{Index: index, Process: devnetdir.NodeProcess}}, listTargets(devnetdir.NodeProcess)[:index]
	before := n.getSyncStatus(index)
	n.Must(stop(targets))
	n.Must(n.upgraded.Signal(upgradedNodes, syscall.SIGSTOP))
	// Only a ready node answers checkPending, and no peer vouches while the signers are paused. replaceNodes then restarts it without the flag.
	path := fmt.Sprintf("net/nodes/%d/node.yaml", index)
	configuration := n.ReadFile(path)
	n.WriteFile(path, configuration+"assume-synced: true\n")
	n.startUpgraded(targets)
	n.WriteFile(path, configuration)
	if after := n.getSyncStatus(index); after.FinalizedSlot < before.FinalizedSlot || after.EarliestSlot > before.EarliestSlot {
		n.Fatalf("node=%d has the finalized slots %d..%d, expected at least %d..%d",
			index, after.EarliestSlot, after.FinalizedSlot, before.EarliestSlot, before.FinalizedSlot)
	}
	n.checkHistory(index, saved)
	n.Must(n.upgraded.Signal(upgradedNodes, syscall.SIGCONT))
}

func (n *network) checkPending(index int, id types.TransferID) {
	n.WaitUntil(fmt.Sprintf("node=%d is ready", index), func() bool { return n.getSyncStatus(index).State == sdk.NodeReady })
	if status, err := n.clients[index].GetTransferStatus(n.Ctx, id); err != nil || status.Status != sdk.StatusPending {
		n.Fatalf("node=%d: held transfer has status=%+v error=%v, expected pending (HOLD-2)", index, status, err)
	}
}

// upgradeProtocol moves the chain through each later version, and then gives it segments.
func (n *network) upgradeProtocol() {
	oldVersion := n.getFinalizedVersion()
	for version := oldVersion + 1; version <= types.LatestVersion; version++ {
		n.moveToVersion(version)
	}
	if oldVersion < types.Version3 { // A devnet that begins with version 3 has an interval from its genesis.
		n.checkOneSegmentInEachSlot()
		n.Run("governance create set-segment-interval --interval 375ms --devnet net --submit")
	}
	for index := range nodeCount {
		n.WaitUntil(fmt.Sprintf("node=%d finalizes a slot's second segment", index), func() bool { return !n.getSyncStatus(index).FinalizedPosition.IsInitial() })
	}
}

// checkOneSegmentInEachSlot requires that a loaded epoch of version 3 has no segments before the consortium votes for an interval.
func (n *network) checkOneSegmentInEachSlot() {
	firstSlot := n.getClockSlot()
	n.WaitUntil("node=0 finalizes an epoch of slots", func() bool { return n.getSyncStatus(0).FinalizedSlot >= firstSlot+slotsPerEpoch })
	header, err := n.clients[0].GetHeader(n.Ctx, sdk.Finalized)
	for ; err == nil && header.Header.Position.GetSlot() >= firstSlot; header, err = n.clients[0].GetHeader(n.Ctx, sdk.AtRoot(header.Header.ParentRoot)) {
		if position := header.Header.Position; !position.IsInitial() {
			n.Fatalf("position=%s is finalized before the vote for an interval, expected only initial segments", position)
		}
	}
	n.Must(err)
}

func (n *network) getFinalizedVersion() uint64 {
	manifest, err := n.clients[0].GetManifest(n.Ctx, sdk.Finalized)
	n.Must(err)
	return manifest.Core.GetVersion(manifest.Core.Position.GetSlot())
}

// moveToVersion kills a node in the version's first slot.
func (n *network) moveToVersion(version uint64) {
	epoch := n.getClockSlot()/slotsPerEpoch + 4
	n.Run(fmt.Sprintf("governance create schedule-upgrade --protocol-version %d --epoch %d --devnet net --submit", version, epoch))
	n.waitForSlot(epoch * slotsPerEpoch)
	killed := []devnet.Target{{Index: 4, Process: devnetdir.NodeProcess}}
	n.Must(n.upgraded.Kill(killed))
	n.startUpgraded(killed)
	for index := range nodeCount {
		n.waitForNewSignature(index, "finalize_vote")
	}
	n.waitForNewFinality(n.clients)
	if actual := n.getFinalizedVersion(); actual != version {
		n.Fatalf("the finalized block has version=%d, expected %d", actual, version)
	}
}

func (n *network) addNodeOfEachClient() {
	n.Run("devnet add --dir net --count 3 --skip-resource-check")
	directory, err := devnetdir.Open(n.upgraded.GetDirectory().Path)
	n.Must(err)
	n.connectToNewNodes(directory)
	n.waitForNewFinality(n.clients)
}
