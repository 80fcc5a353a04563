package checker

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/testing/recording"
)

func markUnreachable(probe *recording.Event) {
	*probe = recording.Event{Kind: probe.Kind, Node: probe.Node, StartMs: probe.StartMs, TimeMs: probe.TimeMs, State: recording.StateUnreachable}
}

func TestStaleHeadIsAViolationOnlyWhileARunningNodeHasTheNextBlock(t *testing.T) {
	const (
		// Both indexes exceed steadyNode, so their violations cannot displace its own from the truncated list.
		firstPeer, secondPeer           = 5, 6
		freezeSlot, outageSlot, endSlot = 4, 18, 30
	)
	for _, test := range []struct {
		name         string
		runningPeers []int
		isViolation  bool
		edit         func(*fixture)
	}{
		{"every peer is down", nil, false, func(*fixture) {}},
		{"the running peer has the same head", []int{firstPeer}, false, func(f *fixture) { f.freezeChain(firstPeer, freezeSlot, endSlot) }},
		{"the holder returned within the limit", []int{firstPeer}, false, func(f *fixture) { f.editProbes(firstPeer, outageSlot, endSlot-4, markUnreachable) }},
		{"the holder is ready", []int{firstPeer}, true, func(*fixture) {}},
		{"the holder is syncing", []int{firstPeer}, true, func(f *fixture) { f.editProbes(firstPeer, outageSlot, endSlot, markSyncing) }},
		{"the holder lacks the latest finalized block", []int{firstPeer}, true, func(f *fixture) { f.freezeChain(firstPeer, freezeSlot+3, endSlot) }},
		{"two holders run in turn", []int{firstPeer, secondPeer}, true, func(f *fixture) {
			f.editProbes(firstPeer, outageSlot+6, endSlot, markUnreachable)
			f.editProbes(secondPeer, outageSlot, outageSlot+6, markUnreachable)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			f := loadFixture(t)
			// The recorded partition would exempt every stale head.
			f.Manifest.Faults = slices.DeleteFunc(f.Manifest.Faults, func(fault recording.Fault) bool { return fault.Action == recording.Partition })
			stale, peerProbe := f.findProbe(recording.StateReady, steadyNode, freezeSlot), f.findProbe(recording.StateReady, firstPeer, freezeSlot)
			peerProbe.Slot, peerProbe.Root, peerProbe.StateRoot = stale.Slot, stale.Root, stale.StateRoot
			f.freezeChain(steadyNode, freezeSlot, endSlot)
			f.editProbes(steadyNode, freezeSlot, outageSlot, markSyncing)
			for node := range f.Manifest.Nodes {
				if node != steadyNode && !slices.Contains(test.runningPeers, node) {
					f.editProbes(node, outageSlot, endSlot, markUnreachable)
				}
			}
			test.edit(f)
			check := f.checkHistory().GetCheck(P4)
			isReported := slices.ContainsFunc(check.Violations, func(violation string) bool {
				return strings.HasPrefix(violation, fmt.Sprintf("node=%d ", steadyNode)) && strings.Contains(violation, "SYNC-RETURN-1")
			})
			if isReported != test.isViolation {
				t.Errorf("violations=%q, expected SYNC-RETURN-1 for node=%d to be reported=%t", check.Violations, steadyNode, test.isViolation)
			}
		})
	}
}
