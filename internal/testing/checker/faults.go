package checker

import (
	"math"
	"slices"

	"puddlewick.example/puddlewick/internal/testing/recording"
	"puddlewick.example/puddlewick/protocol/consensus"
)

// never is the time of something that did not happen.
const never = math.MaxInt64

// requiredClientCount is required-clients of a devnet's signer that lists several clients.
const requiredClientCount = 2

type interval struct{ fromMs, toMs int64 }

// hasFault reports whether one of actions applied to a process at some time in fromMs..toMs.
func (a *audit) hasFault(node int, process recording.Process, fromMs, toMs int64, actions ...recording.Action) bool {
	return slices.ContainsFunc(a.Manifest.Faults, func(fault recording.Fault) bool {
		return fault.Overlaps(fromMs, toMs) && slices.Contains(actions, fault.Action) && fault.Affects(node, process)
	})
}

// hasLostData reports whether a process may have lost synced data in fromMs..toMs.
func (a *audit) hasLostData(node int, process recording.Process, fromMs, toMs int64) bool {
	return a.hasFault(node, process, fromMs, toMs, recording.GetDataLossActions()...)
}

// getSide returns a value that is equal for two nodes exactly if no partition separates them in fromMs..toMs.
func (a *audit) getSide(node int, fromMs, toMs int64) (side string) {
	for _, fault := range a.Manifest.Faults {
		if fault.Action == recording.Partition && fault.Overlaps(fromMs, toMs) {
			if slices.Contains(fault.Nodes, node) {
				side += "1"
			} else {
				side += "0"
			}
		}
	}
	return side
}

// findStalls returns the periods in which, by the faults alone, no quorum of signers could
// communicate. A signer whose own node is down still counts if it can fail over.
func (a *audit) findStalls() (stalls []interval) {
	changes := []int64{a.Manifest.EndMs}
	for _, fault := range a.Manifest.Faults {
		changes = append(changes, fault.StartMs)
		if fault.EndMs != 0 {
			changes = append(changes, fault.EndMs)
		}
	}
	slices.Sort(changes)
	changes = slices.Compact(changes)
	for index, toMs := range changes[1:] {
		fromMs := changes[index]
		if a.hasReachableQuorum((fromMs + toMs) / 2) {
			continue
		}
		if last := len(stalls) - 1; last >= 0 && stalls[last].toMs == fromMs {
			stalls[last].toMs = toMs
		} else {
			stalls = append(stalls, interval{fromMs, toMs})
		}
	}
	return slices.DeleteFunc(stalls, func(stall interval) bool { return stall.toMs-stall.fromMs < 3*a.slotMs })
}

func (a *audit) hasReachableQuorum(timeMs int64) bool {
	sides := map[string]consensus.Signers{}
	for index, node := range a.Manifest.Nodes {
		if node.GroupID == nil || a.hasFault(index, recording.ProcessSigner, timeMs, timeMs, recording.Kill, recording.Pause) || !a.canReachClients(index, timeMs) {
			continue
		}
		side := a.getSide(index, timeMs, timeMs)
		if sides[side] == nil {
			sides[side] = consensus.Signers{}
		}
		sides[side][*node.GroupID] = true
	}
	sets := a.setsByRoot[a.finalized[a.getHeightAt(uint64(max(a.config.SlotAt(timeMs), 0)))].header.SetsRoot]
	for _, signers := range sides {
		if signers.AreQuorum(sets) {
			return true
		}
	}
	return false
}

// canReachClients reports whether the signer of a node can reach nodes of as many clients as must
// agree (SIGNER-AGREE-1). A signer that uses every node of the network is assumed to.
func (a *audit) canReachClients(signerNode int, timeMs int64) bool {
	reachableCount := a.countSignerClients(signerNode, func(node int) bool {
		isRunning := !a.hasFault(node, recording.ProcessNode, timeMs, timeMs, recording.Kill, recording.Pause)
		return isRunning && a.getSide(node, timeMs, timeMs) == a.getSide(signerNode, timeMs, timeMs)
	})
	return reachableCount >= a.getRequiredClientCount(signerNode)
}

// getRequiredClientCount returns a signer's required-clients, or 0 if the manifest does not list its nodes.
func (a *audit) getRequiredClientCount(signerNode int) int {
	return min(a.countSignerClients(signerNode, func(int) bool { return true }), requiredClientCount)
}

// countSignerClients returns the number of different clients among a signer's nodes for which isSelected is true.
func (a *audit) countSignerClients(signerNode int, isSelected func(node int) bool) int {
	clients := map[string]bool{}
	for _, node := range a.Manifest.Nodes[signerNode].SignerNodes {
		if isSelected(node) {
			clients[a.Manifest.Nodes[node].Client] = true
		}
	}
	return len(clients)
}

// getGroupNodes maps each group to the index of its signer's node.
func (a *audit) getGroupNodes() map[uint64]int {
	nodes := map[uint64]int{}
	for index, node := range a.Manifest.Nodes {
		if node.GroupID != nil {
			nodes[*node.GroupID] = index
		}
	}
	return nodes
}

// getSigningTime returns the earliest and the latest time, on the recorder's clock, at which the
// signer of a node can have logged a signature. They differ by clock skew and by the tolerance.
func (a *audit) getSigningTime(node int, signature *recording.Signature) interval {
	result := interval{signature.TimeMs - a.Manifest.ClockToleranceMs, signature.TimeMs + a.Manifest.ClockToleranceMs}
	var skews []recording.Fault
	var marginMs int64
	for _, fault := range a.Manifest.Faults {
		if fault.Action == recording.ClockSkew && fault.Affects(node, recording.ProcessSigner) {
			skews = append(skews, fault)
			marginMs += max(fault.OffsetMs, -fault.OffsetMs) + a.slotMs
		}
	}
	for _, fault := range skews {
		if fault.Overlaps(signature.TimeMs-marginMs, signature.TimeMs+marginMs) {
			result.fromMs -= max(fault.OffsetMs, 0)
			result.toMs -= min(fault.OffsetMs, 0)
		}
	}
	return result
}
