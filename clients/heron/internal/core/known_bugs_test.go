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

// measureRetentionAfterCatchUp finalizes 50 blocks in slot 70 while the clock is lagSlots behind, and then corrects
// the clock. It returns the number of slots until the first deletion, with a retention period of 16 slots.
func measureRetentionAfterCatchUp(t *testing.T, lagSlots int64, isRestarted bool) (elapsedSlots int) {
	network, fs, options := fixture.NewNetwork(t, fixture.NewConfig(), 1), vfs.NewCrashableMem(), chain.Options{RetainEpochs: 2}
	c := network.OpenChain(t, fs, options)
	blocks := network.Extend(network.Genesis, 70, true)
	runAtSlot(network, 70-lagSlots, func() { fixture.Import(t, c, blocks[:50]...) })
	if isRestarted {
		c.Store.Sync()
		c = network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), options)
	}
	fixture.Import(t, c, blocks[50:]...)
	for head := blocks[69]; c.GetView().Earliest.Header.Slot == 0; elapsedSlots++ {
		if elapsedSlots == 48 {
			t.Fatalf("earliest slot=0 after %d slots, expected a deletion", elapsedSlots)
		}
		head = network.Extend(head, 1, true)[0]
		fixture.Import(t, c, head)
	}
	return elapsedSlots
}

// Bug 722, against NODE-STORE-5 item 2.
func TestClockThatIsBehindDuringACatchUpDoesNotShortenRetention(t *testing.T) {
	for name, isRestarted := range map[string]bool{"corrected while running": false, "corrected while stopped": true} {
		t.Run(name, func(t *testing.T) {
			if elapsedSlots := measureRetentionAfterCatchUp(t, 0, isRestarted); elapsedSlots < 16 {
				t.Fatalf("blocks were deleted after %d slots with a correct clock, expected at least 16", elapsedSlots)
			}
			elapsedSlots := measureRetentionAfterCatchUp(t, 20, isRestarted)
			expectFailure(t, elapsedSlots < 16, "blocks were deleted %d slots after their finalization, expected at least 16", elapsedSlots)
		})
	}
}
