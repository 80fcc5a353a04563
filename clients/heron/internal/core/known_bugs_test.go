package core

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
)

// expectFailure is tests/knownbugs.ExpectFailure, which a client may not import.
func expectFailure(t *testing.T, isBugShown bool, format string, arguments ...any) {
	t.Helper()
	if !isBugShown {
		t.Fatalf("unexpected pass: "+format+"\nIf the bug is fixed, make this an ordinary test and update the README's known issues.", arguments...)
	}
	t.Skipf("expected failure: "+format, arguments...)
}

// measureRetentionAfterCatchUp imports 50 blocks in slot 70 while all clocks are lagSlots behind, and corrects them
// while the node is stopped. It returns the number of slots until the first deletion, with a retention period of 16 slots.
func measureRetentionAfterCatchUp(t *testing.T, lagSlots int64, configuredPeerCount int) (elapsedSlots int) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 1), vfs.NewCrashableMem()
	openNode := func(fs vfs.FS) *testNode {
		n := &testNode{network: network, peers: make([]*testNode, configuredPeerCount)}
		n.Core = New(Options{Chain: network.OpenChain(t, fs, chain.Options{RetainEpochs: 2}), Environment: n})
		return n
	}
	n, blocks := openNode(fs), network.Extend(network.Genesis, 70, true)
	runAtSlot(network, 70-lagSlots, func() {
		if configuredPeerCount > 0 {
			n.recordPeerClocks(70 - lagSlots)
		}
		fixture.Import(t, n.Chain, blocks[:50]...)
	})
	n.Chain.Store.Sync()
	n = openNode(fs.CrashClone(vfs.CrashCloneCfg{}))
	n.recordPeerClocks(70)
	fixture.Import(t, n.Chain, blocks[50:]...)
	return n.countSlotsUntilDeletion(t, blocks[69])
}

// Bug 722, against NODE-STORE-5 item 2.
func TestUndetectedClockLagCorrectedWhileStoppedDoesNotShortenRetention(t *testing.T) {
	for name, configuredPeerCount := range map[string]int{"slow peers": 1, "no configured peers": 0} {
		t.Run(name, func(t *testing.T) {
			if elapsedSlots := measureRetentionAfterCatchUp(t, 0, configuredPeerCount); elapsedSlots != 18 {
				t.Fatalf("blocks were deleted after %d slots with correct clocks, expected 18", elapsedSlots)
			}
			elapsedSlots := measureRetentionAfterCatchUp(t, 20, configuredPeerCount)
			expectFailure(t, elapsedSlots < 16, "blocks were deleted %d slots after their finalization, expected at least 16", elapsedSlots)
		})
	}
}
