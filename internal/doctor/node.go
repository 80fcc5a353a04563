package doctor

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// With 30% of the proposers down, 8 empty slots in a row have a probability of 0.007%.
	maxSlotsWithoutProgress = 8
	clockWarningMs          = types.ClockToleranceMs / 2
	minPeerCount            = 3
)

func checkSync(config types.Config, observed observation) Finding {
	status := observed.status
	switch {
	case status.State == sdk.NodeDiverged:
		return newFinding("sync", Failure, "Run `puddlewick state diff` on the files that its log names, and install a fixed client or switch to another.",
			"diverged: the node rejects a block that the network certified")
	case status.State != sdk.NodeReady:
		return newFinding("sync", Warning, "Wait. If the phase stays \"connecting\", fix the peers first.", "syncing: phase %s, %d%% done, about %d s left", status.Phase, status.ProgressPercent, status.SecondsLeft)
	case status.SyncDistance > maxSlotsWithoutProgress:
		return newFinding("sync", Failure, "Compare with another member's node: either this node is cut off, or no signer is proposing.", "the head is at slot %d, %d slots behind the clock", status.HeadSlot, status.SyncDistance)
	case config.SlotAt(status.ClockMs) < 0:
		return newFinding("sync", Passed, "", "ready, %d slots before genesis", -config.SlotAt(status.ClockMs))
	}
	return newFinding("sync", Passed, "", "ready, head at slot %d", status.HeadSlot)
}

// GetMaxFinalityDelaySlots returns the age of the finalized block above which finality has stalled.
func GetMaxFinalityDelaySlots(config types.Config) int64 {
	return int64(2*config.SlotsPerCheckpoint + maxSlotsWithoutProgress)
}

func checkFinality(config types.Config, observed observation) Finding {
	lagSlots := max(config.SlotAt(observed.status.ClockMs)-int64(observed.status.FinalizedSlot), 0)
	if lagSlots > GetMaxFinalityDelaySlots(config) {
		return newFinding("finality", Failure, "If the node is ready, a third of the stake or more is not voting: ask the members to check their signers. Transfers wait until then.",
			"the finalized block is at slot %d, %d slots ago", observed.status.FinalizedSlot, lagSlots)
	}
	return newFinding("finality", Passed, "", "the finalized block is at slot %d, %d slots ago", observed.status.FinalizedSlot, lagSlots)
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
	expectedCount := min(minPeerCount, len(observed.core.Sets.Active)-1)
	switch count := len(observed.peers); {
	case count == 0 && expectedCount > 0:
		return newFinding("peers", Failure, advice, "no peer")
	case count < expectedCount:
		return newFinding("peers", Warning, advice, "%d peers, expected at least %d", count, expectedCount)
	default:
		return newFinding("peers", Passed, "", "%d peers", count)
	}
}

// checkConcentration takes the peers as a sample of the network, because the chain does not record clients.
func checkConcentration(peers []sdk.Peer) Finding {
	countByClient, highestCount := map[string]int{}, 0
	for _, peer := range peers {
		name, _, _ := strings.Cut(peer.Client, "/")
		countByClient[name]++
		highestCount = max(highestCount, countByClient[name])
	}
	var shares []string
	for _, name := range slices.Sorted(maps.Keys(countByClient)) {
		shares = append(shares, fmt.Sprintf("%d %q", countByClient[name], name))
	}
	if 3*highestCount > 2*len(peers) {
		return newFinding("clients", Warning, "Run all three clients in similar numbers, so that a bug in one stops nothing.", "one client runs over two thirds of the peers: %s", strings.Join(shares, ", "))
	}
	return newFinding("clients", Passed, "", "the peers run %s", strings.Join(shares, ", "))
}
