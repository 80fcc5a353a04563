package chain_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func checkHead(t *testing.T, c *chain.Chain, expected *fixture.Node) {
	t.Helper()
	if view := c.GetView(); view.Head.Root != expected.Root || view.HeadState.Commit() != expected.Header.StateRoot {
		t.Fatalf("head is %s at slot=%d, expected %s at slot=%d with its state", view.Head.Root, view.Head.Header.Position, expected.Root,
			expected.Header.Position)
	}
}

func findInclusion(c *chain.Chain, sender, nonce uint64) *store.Inclusion {
	reader := c.Store.NewTransferReader()
	defer reader.Close()
	return reader.Find(sender, nonce)
}

func flipByte(t *testing.T, fs vfs.FS, path string, offset int64) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	fixture.CheckError(t, err)
	defer file.Close()
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	fixture.CheckError(t, err)
	_, err = file.WriteAt([]byte{^value[0]}, offset)
	fixture.CheckError(t, err)
}

// FC-FINAL-3 and NODE-STORE-2: a power loss after any import keeps what was reported or offered.
func TestPowerLossKeepsFinalityAndTheSyncedHead(t *testing.T) {
	network, random := fixture.NewNetwork(t, fixture.NewConfig(), 4), rand.New(rand.NewPCG(1, 1))
	blocks := network.ExtendChain(network.Genesis, 20, true, network.MakeTransfers(1, nil, 3, 5)...)
	blocks = append(blocks, network.ExtendChain(blocks[19], 20, false)...)
	fs := vfs.NewCrashableMem()
	c, syncedSlot := network.OpenChain(t, fs, chain.Options{}), uint64(0)
	for index, block := range blocks {
		fixture.ImportBlocks(t, c, block)
		if random.IntN(3) == 0 {
			c.Store.Sync()
			syncedSlot = block.Header.GetSlot()
		}
		restarted := network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), chain.Options{})
		view := restarted.GetView()
		if view.Finalized.Root != c.GetView().Finalized.Root || view.Head.Header.GetSlot() < syncedSlot {
			t.Fatalf("after slot=%d: finalized slot=%d and head slot=%d, expected %d and at least %d",
				block.Header.Position, view.Finalized.Header.Position, view.Head.Header.Position, c.GetView().Finalized.Header.Position, syncedSlot)
		}
		fixture.ImportBlocks(t, restarted, blocks[view.Head.Header.GetSlot():index+1]...)
		checkHead(t, restarted, block)
	}
}

// NODE-STORE-4: a reorg deeper than every cache and snapshot replays from the finalized state.
func TestDeepReorgMovesTheIndexAndBoundsSnapshots(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	orphaned, winning := network.MakeTransfers(1, nil, 3, 5), network.MakeTransfers(1, nil, 2, 7)
	first, second := network.ExtendChain(network.Genesis, 60, false, orphaned...), network.ExtendChain(network.Genesis, 61, false, winning...)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, c, slices.Concat(first, second[:60])...)
	checkHead(t, c, first[59])
	if inclusion := findInclusion(c, 1, 2); inclusion == nil || inclusion.Transfer != orphaned[2] {
		t.Fatalf("nonce 2 is %+v, expected the first branch's transfer", inclusion)
	}
	fixture.ImportBlocks(t, c, second[60])
	checkHead(t, c, second[60])
	if found, orphan := findInclusion(c, 1, 1), findInclusion(c, 1, 2); found == nil || found.Transfer != winning[1] || orphan != nil {
		t.Fatalf("nonce 1 is %+v and nonce 2 is %+v, expected the second branch's transfer and none", found, orphan)
	}
	back := network.ExtendChain(first[59], 2, false)
	fixture.ImportBlocks(t, c, back...)
	checkHead(t, c, back[1])
	if inclusion := findInclusion(c, 1, 0); inclusion == nil || inclusion.Transfer != orphaned[0] || len(c.Store.ListSnapshots()) > 3 {
		t.Fatalf("nonce 0 is %+v with %d snapshots, expected the first branch's transfer and at most 3", inclusion, len(c.Store.ListSnapshots()))
	}
}

func TestBranchCountIsBounded(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 1)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	var block *fixture.Node
	for slot := range uint64(150) {
		block = network.ProposeBlock(network.Genesis, slot+1, transition.Proposal{})
		fixture.CheckError(t, c.ImportBlock(block.Block))
	}
	checkHead(t, c, block)
	if len(c.Store.ListTips()) > 65 {
		t.Fatalf("tip count=%d, expected at most 65", len(c.Store.ListTips()))
	}
}

func TestDamagedUnfinalizedBlockAndSnapshotAreDiscarded(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewCrashableMem()
	blocks := network.ExtendChain(network.Genesis, 12, false)
	c := network.OpenChain(t, fs, chain.Options{})
	fixture.ImportBlocks(t, c, blocks...)
	c.Store.Sync()
	damaged := fs.CrashClone(vfs.CrashCloneCfg{})
	flipByte(t, damaged, "/node/states/000000000008-"+blocks[7].Root.String(), 1000)
	flipByte(t, damaged, "/node/blocks/000000000000", int64(c.Store.GetEntry(blocks[5].Root).Offset))
	restarted := network.OpenChain(t, damaged, chain.Options{})
	checkHead(t, restarted, blocks[4])
	fixture.ImportBlocks(t, restarted, blocks[5:]...)
	checkHead(t, restarted, blocks[11])
}

func TestRetentionDeletesHistoryAndSurvivesRestart(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewCrashableMem()
	blocks := network.ExtendChain(network.Genesis, 84, true, network.MakeTransfers(1, nil, 1, 5)...)
	network.Clock.UnixMs = network.Rules.Config.SlotStartMs(0)
	c := network.OpenChain(t, fs, chain.Options{RetainEpochs: 2})
	for _, block := range blocks {
		network.Clock.Advance(network.Rules.Config.Slots(1))
		fixture.ImportBlocks(t, c, block)
	}
	c.Store.Sync()
	c = network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), chain.Options{RetainEpochs: 2})
	checkHead(t, c, blocks[83])
	files, _ := fs.List("/node/blocks")
	if view := c.GetView(); view.Earliest.Header.GetSlot() != 40 || c.Archive.NeedsBackfill(view) || slices.Contains(files, "000000000000") {
		t.Fatalf("earliest slot=%d with block files %v, expected 40, no backfill and no first block file", view.Earliest.Header.Position, files)
	}
	if c.FindBlockAtOrBefore(types.NewPlainPosition(39)) != nil || findInclusion(c, 1, 0) != nil ||
		c.Store.FindRecord(types.NewPlainPosition(0)).SourceHeader.GetSlot() != 40 {
		t.Fatal("history before slot 40 is reported as present, or the record of slot 40 is missing")
	}
}

// FC-FINAL-4: block 7 follows the finalized block 6 on the head's chain, before the finalized boundary.
func TestUnfinalizedBlockBelowTheBoundaryIsNoCheckpoint(t *testing.T) {
	config := fixture.NewConfig()
	config.SlotsPerCheckpoint = 8
	network, fs := fixture.NewNetwork(t, config, 1), vfs.NewCrashableMem()
	blocks := network.ExtendChain(network.Genesis, 7, false)
	certified := network.ExtendChain(network.ProposeBlock(blocks[5], 17, transition.Proposal{}), 1, true)[0]
	c := network.OpenChain(t, fs, chain.Options{})
	fixture.ImportBlocks(t, c, blocks...)
	c.AddCertificate(network.MakeCertificate(certified), certified.State.Committee)
	restarted := network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), chain.Options{Pin: &store.Pin{Root: blocks[5].Root, Epoch: 1}})
	for _, opened := range []*chain.Chain{c, restarted} {
		checkHead(t, opened, blocks[6])
		view := opened.GetView()
		for _, checkpoint := range append(opened.ListCheckpoints(view), opened.FindCheckpoint(view, 1)) {
			if view.Horizon.GetSlot() != 16 || checkpoint.Root != blocks[5].Root {
				t.Fatalf("boundary=%d with a checkpoint at slot=%d, expected 16 and 6", view.Horizon, checkpoint.Header.Position)
			}
		}
	}
}

// failingFS fails to open the files whose path contains part.
type failingFS struct {
	vfs.FS
	part string
}

func (f failingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if strings.Contains(path, f.part) {
		return nil, syscall.EMFILE
	}
	return f.FS.Open(path, options...)
}

func TestSystemErrorDeletesNothing(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 1), vfs.NewCrashableMem()
	blocks := network.ExtendChain(network.Genesis, 3, false)
	c := network.OpenChain(t, fs, chain.Options{})
	fixture.ImportBlocks(t, c, blocks...)
	for _, part := range []string{"/states/", "/blocks/"} {
		c.Store.FS = failingFS{fs, part}
		func() {
			defer func() { _ = recover() }() // The fixture's fatal error.
			if _, err := chain.Open(c.Options, nil); !store.IsSystemError(err) {
				t.Errorf("%s: error=%v, expected the system's", part, err)
			}
		}()
		c.Store.Sync()
		checkHead(t, network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), chain.Options{}), blocks[2])
	}
}

func TestForkAmongRecentEmptyBlocksNeedsNoReplay(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	blocks := network.ExtendChain(network.Genesis, 6, false, network.MakeTransfers(1, nil, 3, 5)...)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, c, blocks...)
	for _, block := range blocks {
		if c.States.OpenState(c.FindInTree(block.Root)) == nil {
			t.Fatalf("the state of slot=%d is not cached", block.Header.Position)
		}
	}
	fixture.ImportBlocks(t, c, network.ExtendChain(blocks[5], 1, false, network.MakeTransfers(2, nil, 1, 5)...)...)
	if c.States.OpenState(c.FindInTree(blocks[0].Root)) != nil {
		t.Fatal("the state of slot=1 is still cached after a head with transfers")
	}
}

func TestIndexFindsEveryRetainedTransferAcrossRetentionLimits(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewCrashableMem()
	transfers, parent := network.MakeTransfers(1, nil, 280, 5), network.Genesis
	for _, retainEpochs := range []uint64{0, 2, 3, 0, 2} {
		c := network.OpenChain(t, fs, chain.Options{RetainEpochs: retainEpochs})
		for range 56 {
			parent = network.ExtendChain(parent, 1, true, transfers[parent.Header.GetSlot()])[0]
			fixture.ImportBlocks(t, c, parent)
			for nonce := range parent.Header.GetSlot() {
				inclusion, isRetained := findInclusion(c, 1, nonce), nonce+1 >= c.GetView().Earliest.Header.GetSlot()
				if isFound := inclusion != nil && inclusion.Transfer == transfers[nonce]; isFound != isRetained {
					t.Fatalf("retain_epochs=%d, slot=%d: nonce=%d has is_found=%t, expected %t", retainEpochs, parent.Header.Position, nonce, isFound,
						isRetained)
				}
			}
		}
		if c.Store.NeedsDeleteIndex() != (retainEpochs == 0) {
			t.Fatalf("retain_epochs=%d, expected entries outside a generation only without a limit", retainEpochs)
		}
		c.Store.Sync()
		fs = fs.CrashClone(vfs.CrashCloneCfg{})
	}
}

func TestRecordOfARetiredSetIsNotStoredAsItsHandoff(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	c, blocks := network.OpenChain(t, vfs.NewMem(), chain.Options{}), network.ExtendChain(network.Genesis, 3, false)
	fixture.ImportBlocks(t, c, blocks...)
	active := network.Genesis.State.Core.Sets.Active
	c.AddCertificate(network.MakeBlockProof(blocks[2]), state.NewCommittee(types.Sets{SetNumber: 1, Active: active}))

	forgedState := network.Genesis.State.Clone()
	forgedState.SetSets(types.Sets{Active: active, Pending: active[:1]})
	source := types.NewBlock(&types.SignedBlock{Header: types.BlockHeader{Position: types.NewPlainPosition(1), SetsRoot: forgedState.Committee.Root}}, nil)
	proof := network.MakeBlockProof(&fixture.Node{Block: source, State: forgedState})
	fixture.CheckError(t, c.AddRecord(&types.FinalizedRecord{
		Proof: types.FinalityProof{Data: proof.Data, Commit: proof.Commit}, Delta: forgedState.Committee.GetDelta(), SourceHeader: source.Header,
	}))
	if count := c.Sets.GetHandoffCount(); count != 0 {
		t.Fatalf("handoff count=%d, expected 0", count)
	}
}

func TestImportQueueIsLimitedInBytes(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	for range 66 { // Gossip accepts two blocks for each of 33 slots.
		c.Queue.Add(network.Genesis.Block)
	}
	wasFull, large := c.Queue.IsFull(), new(types.Block)
	large.Body.Transfers = make([]types.SignedTransfer, 8*types.GetMaxBlockBytes(c.GetBlockLimit())/types.SignedTransferBytes)
	c.Queue.Add(large)
	if wasFull || !c.Queue.IsFull() {
		t.Fatalf("is_full=%t with small blocks and %t with a large one, expected false and true", wasFull, c.Queue.IsFull())
	}
}

func TestSnapshotIsDeferredOnlyWhileThePreviousOneBoundsTheReplay(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	const delaySlots = 3
	head, epochSlots := network.Genesis, network.Rules.Config.SlotsPerEpoch
	for slot := uint64(1); slot < 3*epochSlots; slot++ {
		head = network.ExtendChain(head, 1, true)[0]
		fixture.CheckError(t, c.ImportBlock(head.Block))
		// No maintenance runs, so epoch 2 lacks the snapshot of epoch 1.
		isExpected := slot >= epochSlots && slot < epochSlots+delaySlots
		if canDefer := c.Archive.CanDeferMaintenance(delaySlots); canDefer != isExpected {
			t.Fatalf("slot=%d: can_defer=%t, expected %t", slot, canDefer, isExpected)
		}
	}
}
