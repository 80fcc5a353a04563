package doctor

import (
	"fmt"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	clockWarningMs = types.ClockToleranceMs / 2
	minPeerCount   = 3
)

func checkSync(observed observation) Finding {
	status, config := observed.status, observed.Chain.Config
	switch {
	case observed.conflictingURL != "":
		return newFinding("sync", Failure, "Stop booking payments, keep all data, and follow the root mismatch runbook.",
			"finalized roots conflict: this node and %s have finalized different chains", observed.conflictingURL)
	case status.State == sdk.NodeDiverged:
		return newFinding("sync", Failure, "Run `puddlewick state diff` on the files that its log names, and install a fixed client or switch to another.",
			"diverged: the node rejects a block that the network certified")
	case status.State == sdk.NodeUpgradeRequired:
		return newFinding("sync", Failure, "Install a newer client, and restart the node on the same store.",
			"upgrade required: the network has moved to a protocol version that this node lacks")
	case status.IsPinUnavailable:
		return newFinding("sync", Failure,
			"Run `puddlewick checkpoint export` against a node that you trust, and restart with the --wss-checkpoint that it prints. "+
				"Or add a boot node that has that history.",
			"syncing: no peer has the pinned block of --wss-checkpoint; they have pruned it")
	case status.State != sdk.NodeReady:
		return newFinding("sync", Failure,
			"It serves neither signers nor payments until it is ready. If the phase stays \"connecting\", fix the peers first. "+
				"Otherwise wait while it makes progress. If it makes none, its peers may have finalized another chain: "+
				"keep its store, and run doctor with --node THIS_NODE,READY_NODE.",
			"syncing: phase %s, %d%% done, about %d s left", status.Phase, status.ProgressPercent, status.SecondsLeft)
	case status.SyncDistance > health.MaxEmptySlots:
		return newFinding("sync", Failure, "Compare with another member's node: either this node is cut off, or no signer is proposing.",
			"the head is at slot %d, %d slots behind the clock", status.HeadSlot, status.SyncDistance)
	case config.SlotAt(status.ClockMs) < 0:
		return newFinding("sync", Passed, "", "ready, %d slots before genesis", -config.SlotAt(status.ClockMs))
	}
	return newFinding("sync", Passed, "", "ready, head at slot %d", status.HeadSlot)
}

func checkClock(observed observation) Finding {
	const advice = "Synchronize the clock with NTP, for example with chrony."
	peerOffsetMs, localOffsetMs := observed.status.ClockMs-observed.status.PeerClockMs, observed.status.ClockMs-observed.localClockMs
	message := fmt.Sprintf("the node's clock is %+d ms from its peers' and %+d ms from this machine's", peerOffsetMs, localOffsetMs)
	if len(observed.peers) == 0 {
		message = fmt.Sprintf("the node's clock is %+d ms from this machine's, and it has no peer to compare with", localOffsetMs)
	}
	switch {
	case max(peerOffsetMs, -peerOffsetMs) > types.ClockToleranceMs:
		return newFinding("clock", Failure, advice, "%s; nodes tolerate %d ms", message, types.ClockToleranceMs)
	case max(peerOffsetMs, -peerOffsetMs, localOffsetMs, -localOffsetMs) > clockWarningMs:
		return newFinding("clock", Warning, advice, "%s", message)
	}
	return newFinding("clock", Passed, "", "%s", message)
}

func checkPeers(observed observation) Finding {
	const advice = "Open the peer port in the firewall, check advertise-address and the boot nodes, and look for a refused credential in the log."
	expectedCount := 1
	if observed.core != nil {
		expectedCount = min(minPeerCount, len(observed.core.Sets.Active)-1)
	}
	switch count := len(observed.peers); {
	case count == 0 && expectedCount > 0:
		return newFinding("peers", Failure, advice, "no peer")
	case count < expectedCount:
		return newFinding("peers", Warning, advice, "%d peers, expected at least %d", count, expectedCount)
	default:
		return newFinding("peers", Passed, "", "%d peers", count)
	}
}

func checkNodeKey(observed observation) Finding {
	if observed.duplicateAddress != "" {
		return newFinding("node key", Failure,
			"Stop one of the two, and give it a key and a credential of its own. If that node is not yours, revoke the credential.",
			"the node at %q has the same key, so the two displace each other's connections", observed.duplicateAddress)
	}
	return newFinding("node key", Passed, "", "no other node is known to use it")
}
