package core

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// NODE-STORE-5: a stall of 50 slots has just ended, and the retention period is 16 slots.
func TestClockThatWasAheadNeitherShortensNorExtendsRetention(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.Extend(network.Genesis, 50, false)
	blocks = append(blocks, network.Extend(blocks[49], 2, true)...)
	n, head := newTestNode(t, network, chain.Options{RetainEpochs: 2}, blocks), blocks[51]
	importBlocks := func(count int, clockOffset time.Duration) (earliestSlot uint64) {
		for range count {
			head = network.Extend(head, 1, true)[0]
			network.Clock.UnixMs += clockOffset.Milliseconds()
			n.Chain.Archive.MaintainStorage()
			fixture.Import(t, n.Chain, head)
			network.Clock.UnixMs -= clockOffset.Milliseconds()
		}
		return n.Chain.GetView().Earliest.Header.Slot
	}
	if earliestSlot := importBlocks(8, 24*time.Hour); earliestSlot != 0 {
		t.Errorf("earliest slot=%d while the clock is ahead, expected 0", earliestSlot)
	}
	if earliestSlot := importBlocks(32, 0); earliestSlot < 64 {
		t.Errorf("earliest slot=%d at slot 92, expected at least 64", earliestSlot)
	}
}

// runAtSlot calls run while the wall clock shows slot.
func runAtSlot(network *fixture.Network, slot int64, run func()) {
	correctMs := network.Clock.UnixMs
	network.Clock.UnixMs = network.Rules.Config.SlotStartMs(slot)
	run()
	network.Clock.UnixMs = correctMs
}

// NODE-STORE-5: the node finalizes all blocks in slot 50.
func TestClockThatIsBehindDuringOneImportDoesNotShortenRetention(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	c := newTestNode(t, network, chain.Options{RetainEpochs: 2}, nil).Chain
	blocks := network.Extend(network.Genesis, 50, true)
	fixture.Import(t, c, blocks[:8]...)
	runAtSlot(network, 9, func() { fixture.Import(t, c, blocks[8]) })
	fixture.Import(t, c, blocks[9:]...)
	if slot := c.GetView().Earliest.Header.Slot; slot != 0 {
		t.Fatalf("earliest slot=%d, expected 0", slot)
	}
}

// NODE-STORE-5: the block of slot 10 is finalized in slot 30, so it stays until slot 46.
func TestClockThatIsBehindDuringALateProofDoesNotShortenRetention(t *testing.T) {
	network := fixture.NewNetworkOf(t, fixture.NewConfig(), fixture.Shape{MemberCount: 2, GroupCount: 4, AccountCount: 1, Version: 2})
	c := newTestNode(t, network, chain.Options{RetainEpochs: 2}, nil).Chain
	blocks := network.Extend(network.Genesis, 30, false)
	fixture.Import(t, c, blocks...)
	runAtSlot(network, 11, func() { c.AddCertificate(network.MakeBlockProof(blocks[9]), blocks[9].State.Committee) })
	fixture.Import(t, c, network.Extend(blocks[29], 15, true)...)
	if slot := c.GetView().Earliest.Header.Slot; slot != 0 {
		t.Fatalf("earliest slot=%d at slot 45, expected 0", slot)
	}
}

// NODE-STORE-5 item 1: slots 20 to 119 are a stall, and the retention period is 16 slots.
func TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall(t *testing.T) {
	for name, storedCount := range map[string]int{"new store": 0, "stopped in the stall": 30} {
		t.Run(name, func(t *testing.T) {
			network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
			blocks := network.Extend(network.Genesis, 20, true)
			blocks = append(blocks, network.Extend(blocks[19], 100, false)...)
			blocks = append(blocks, network.Extend(blocks[119], 3, true)...)
			options := chain.Options{RetainEpochs: 2}
			n := newTestNode(t, network, options, blocks[:storedCount], newTestNode(t, network, options, blocks))
			n.runSlots(1)
			n.check(t, syncer.Ready, blocks[122])
			if slot := n.Chain.GetView().Earliest.Header.Slot; slot != 120 {
				t.Fatalf("earliest slot=%d, expected the anchor's 120", slot)
			}
			n.Chain.Hooks.OnChange = func(_, view *chain.View, _ *chain.Import) {
				if earliestSlot, backfillSlot := view.Earliest.Header.Slot, n.Chain.Archive.GetBackfillSlot(view); earliestSlot > 16 && earliestSlot <= backfillSlot {
					t.Errorf("backfill_slot=%d, expected below earliest_slot=%d", backfillSlot, earliestSlot)
				}
			}
			n.backfill()
			n.Chain.Archive.MaintainStorage()
			if slot := n.Chain.GetView().Earliest.Header.Slot; slot > 16 {
				t.Fatalf("earliest slot=%d after the backfill, expected at most 16", slot)
			}
			n.Chain.Hooks.OnChange = nil
			for head := blocks[122]; head.Header.Slot < 147; {
				head = network.Extend(head, 1, true)[0]
				fixture.Import(t, n.Chain, head)
			}
			if slot := n.Chain.GetView().Earliest.Header.Slot; slot < 120 {
				t.Fatalf("earliest slot=%d after the retention period, expected at least 120", slot)
			}
		})
	}
}

// slowClockCase describes a catch-up in slot 70 with a clock that is 20 slots behind.
type slowClockCase struct {
	// peerClockSlots has one element for each round of statuses before the correction. The first round precedes the catch-up.
	peerClockSlots []int64
	isRestarted    bool
}

// recordPeerClocks gives n a status of each member, with a clock at the start of slot.
func (n *testNode) recordPeerClocks(slot int64) {
	status := n.BuildStatus()
	status.ClockMs = uint64(n.Config.SlotStartMs(slot))
	for member := range uint64(fixture.MemberCount) {
		n.Sync.RecordStatus(syncer.Peer{Key: types.EdKey{byte(member)}, Member: member}, status)
	}
}

// openRetainingNode returns a node with a retention period of 16 slots and a configured peer.
func openRetainingNode(t *testing.T, network *fixture.Network, fs vfs.FS) *testNode {
	n := &testNode{network: network, peers: make([]*testNode, 1)}
	n.Core = New(Options{Chain: network.OpenChain(t, fs, chain.Options{RetainEpochs: 2}), Environment: n})
	return n
}

// countSlotsUntilDeletion extends the chain from head, with correct clocks, until n deletes a block.
// The retention period counts up to the finalized horizon, which is 2 slots behind the head.
func (n *testNode) countSlotsUntilDeletion(t *testing.T, head *fixture.Node) (elapsedSlots int) {
	for ; n.Chain.GetView().Earliest.Header.Slot == 0 && elapsedSlots < 48; elapsedSlots++ {
		head = n.network.Extend(head, 1, true)[0]
		n.recordPeerClocks(int64(head.Header.Slot))
		fixture.Import(t, n.Chain, head)
	}
	return elapsedSlots
}

// NODE-STORE-5 item 2.
func TestClockThatIsBehindDuringACatchUpDoesNotShortenRetention(t *testing.T) {
	for name, testCase := range map[string]slowClockCase{
		"correct peers, corrected while running":           {[]int64{70}, false},
		"correct peers, corrected while stopped":           {[]int64{70}, true},
		"no live peer, corrected while running":            {nil, false},
		"no live peer, corrected while stopped":            {nil, true},
		"slow peers, corrected while running":              {[]int64{50}, false},
		"slow then correct peers, corrected while stopped": {[]int64{50, 70}, true},
	} {
		t.Run(name, func(t *testing.T) {
			network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 1), vfs.NewCrashableMem()
			n, blocks := openRetainingNode(t, network, fs), network.Extend(network.Genesis, 70, true)
			runAtSlot(network, 50, func() {
				if len(testCase.peerClockSlots) > 0 {
					n.recordPeerClocks(testCase.peerClockSlots[0])
				}
				fixture.Import(t, n.Chain, blocks[:50]...)
				for _, slot := range testCase.peerClockSlots {
					n.recordPeerClocks(slot)
					n.RunSlotDuties()
				}
			})
			if testCase.isRestarted {
				n.Chain.Store.Sync()
				n = openRetainingNode(t, network, fs.CrashClone(vfs.CrashCloneCfg{}))
			}
			n.recordPeerClocks(70)
			fixture.Import(t, n.Chain, blocks[50:]...)
			if elapsedSlots := n.countSlotsUntilDeletion(t, blocks[69]); elapsedSlots != 18 {
				t.Fatalf("blocks were deleted %d slots after their finalization, expected 18", elapsedSlots)
			}
		})
	}
}

// NODE-STORE-5 item 2: the node finalizes 70 blocks in slot 70, and is stopped until slot 80.
func TestDowntimeCountsTowardRetention(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 1), vfs.NewCrashableMem()
	n, blocks := openRetainingNode(t, network, fs), network.Extend(network.Genesis, 70, true)
	n.recordPeerClocks(70)
	fixture.Import(t, n.Chain, blocks...)
	n.Chain.Store.Sync()
	blocks = network.Extend(blocks[69], 10, true)
	n = openRetainingNode(t, network, fs.CrashClone(vfs.CrashCloneCfg{}))
	fixture.Import(t, n.Chain, blocks...)
	if elapsedSlots := n.countSlotsUntilDeletion(t, blocks[9]); elapsedSlots != 8 {
		t.Fatalf("blocks were deleted %d slots after the restart, expected 8", elapsedSlots)
	}
}

// NODE-STORE-5 item 2: the node's only peer belongs to a member with half of the stake.
func TestReadyNodeWithFewSampledMembersDeletesExpiredBlocks(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	blocks := network.Extend(network.Genesis, 30, true)
	peer := newTestNode(t, network, chain.Options{}, blocks)
	n := newTestNode(t, network, chain.Options{RetainEpochs: 2}, blocks, peer)
	for head := blocks[29]; head.Header.Slot < 60; {
		n.runSlots(1)
		head = network.Extend(head, 1, true)[0]
		fixture.Import(t, peer.Chain, head)
		fixture.Import(t, n.Chain, head)
	}
	if slot := n.Chain.GetView().Earliest.Header.Slot; slot < 30 {
		t.Fatalf("earliest slot=%d at slot 60, expected at least 30", slot)
	}
}

// NODE-STORE-5 item 2: in slot 72, the only live peer has a clock that is far ahead.
func TestOneMembersClockDoesNotExtendRetention(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	n, blocks := openRetainingNode(t, network, vfs.NewMem()), network.Extend(network.Genesis, 70, true)
	n.recordPeerClocks(70)
	fixture.Import(t, n.Chain, blocks...)
	blocks = network.Extend(blocks[69], 2, true)
	n.recordPeerClocks(10_000)
	n.Sync.RemovePeer(types.EdKey{0})
	fixture.Import(t, n.Chain, blocks...)
	if elapsedSlots := n.countSlotsUntilDeletion(t, blocks[1]); elapsedSlots != 16 {
		t.Fatalf("blocks were deleted %d slots after slot 72, expected 16", elapsedSlots)
	}
}
