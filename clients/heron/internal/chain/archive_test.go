package chain_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
)

// joinAtAnchor returns a chain that has synced from the checkpoint blocks[15].
func joinAtAnchor(t *testing.T, network *fixture.Network, fs vfs.FS, blocks []*fixture.Node) *chain.Chain {
	server := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	fixture.ImportBlocks(t, server, blocks[:18]...)
	c := network.OpenChain(t, fs, chain.Options{})
	fixture.CheckError(t, c.AdoptAnchor(server.GetView().Record, blocks[15].Block, blocks[15].State))
	return c
}

func TestBackfilledBlocksSurvivePowerLoss(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewCrashableMem()
	blocks := network.ExtendChain(network.Genesis, 18, true, network.MakeTransfers(1, nil, 1, 5)...)
	c := joinAtAnchor(t, network, fs, blocks)
	for _, block := range slices.Backward(blocks[:15]) {
		fixture.CheckError(t, c.Archive.BackfillBlock(c.GetView().Earliest, block.Block))
		c.Archive.JoinStoredHistory()
		restarted := network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), chain.Options{})
		actual, expected := restarted.GetView().Earliest.Header.Position, c.GetView().Earliest.Header.Position
		if isFound := findInclusion(restarted, 1, 0) != nil; actual != expected || isFound != (expected.GetSlot() == 0) {
			t.Fatalf("earliest slot=%d and is_found=%t after a power loss, expected %d", actual, isFound, expected)
		}
	}
}

// The orphan is the first block of the first block file, and so is the canonical block of its slot after the backfill.
func TestIndexEntryOfAnOrphanIsIgnoredAfterPruningAndBackfill(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewCrashableMem()
	transfers := network.MakeTransfers(1, nil, 2, 5)
	orphan := network.ProposeBlock(network.Genesis, 31, transition.Proposal{Transfers: network.MakeTransfers(1, nil, 1, 6)})
	canonical := network.ProposeBlock(network.Genesis, 31, transition.Proposal{Transfers: transfers})
	c, blocks := network.OpenChain(t, fs, chain.Options{}), []*fixture.Node{canonical}
	fixture.ImportBlocks(t, c, orphan, canonical)
	c.Store.Sync()
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	c = network.OpenChain(t, fs, chain.Options{RetainEpochs: 2})
	for index := range 50 {
		blocks = append(blocks, network.ExtendChain(blocks[index], 1, true)...)
		fixture.ImportBlocks(t, c, blocks[index+1])
	}
	c.Store.Sync()
	c = network.OpenChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), chain.Options{})
	for _, block := range slices.Backward(blocks[:c.GetView().Earliest.Header.GetSlot()-31]) {
		fixture.CheckError(t, c.Archive.BackfillBlock(c.GetView().Earliest, block.Block))
	}
	if inclusion := findInclusion(c, 1, 0); inclusion == nil || inclusion.Transfer != transfers[0] {
		t.Fatalf("inclusion=%+v, expected the canonical block's transfer", inclusion)
	}
}

func TestRetentionCountsFromFinalizationAcrossRestarts(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewCrashableMem()
	blocks := network.ExtendChain(network.Genesis, 50, false, network.MakeTransfers(1, nil, 1, 5)...)
	blocks = append(blocks, network.ExtendChain(blocks[49], 2, true)...)
	c, head := network.OpenChain(t, fs, chain.Options{RetainEpochs: 2}), blocks[51]
	fixture.ImportBlocks(t, c, blocks...)
	for elapsedSlots := range 33 {
		isFound := findInclusion(c, 1, 0) != nil
		if elapsedSlots < 24 && !isFound || elapsedSlots == 32 && isFound {
			t.Fatalf("is_found=%t %d slots after the finalization, expected true for 24 slots and false an epoch later", isFound, elapsedSlots)
		}
		if elapsedSlots%10 == 9 {
			fs = fs.CrashClone(vfs.CrashCloneCfg{})
			c = network.OpenChain(t, fs, chain.Options{RetainEpochs: 2})
		}
		head = network.ExtendChain(head, 1, true)[0]
		fixture.ImportBlocks(t, c, head)
	}
}

func TestSnapshotThatARequestFindsDamagedIsWrittenAgain(t *testing.T) {
	network, fs := fixture.NewNetwork(t, fixture.NewConfig(), 4), vfs.NewMem()
	blocks := network.ExtendChain(network.Genesis, 21, true)
	c := network.OpenChain(t, fs, chain.Options{})
	fixture.ImportBlocks(t, c, append(blocks, network.ExtendChain(blocks[20], 1, true, network.MakeTransfers(1, nil, 1, 5)...)...)...)
	flipByte(t, fs, "/node/states/000000000016-"+blocks[15].Root.String(), 0)
	for _, isDamaged := range []bool{true, false} {
		source := c.States.OpenState(c.GetView().Checkpoint)
		if _, err := source.ReadChunk(0); (err != nil) != isDamaged {
			t.Fatalf("error=%v, expected one only at the first read", err)
		}
		fixture.CheckError(t, source.Close())
		c.Archive.MaintainStorage()
	}
}

func TestUnreadableSnapshotIsDeletedUnlessItIsTheOldest(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	blocks := network.ExtendChain(network.Genesis, 21, true)
	injector := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "/states/") {
			return syscall.EIO
		}
		return nil
	})}
	c := network.OpenChain(t, errorfs.Wrap(vfs.NewMem(), injector), chain.Options{})
	fixture.ImportBlocks(t, c, append(blocks, network.ExtendChain(blocks[20], 1, true, network.MakeTransfers(1, nil, 1, 5)...)...)...)
	injector.On()
	checkpoints := c.ListCheckpoints(c.GetView())
	defer func() {
		fatalError, _ := recover().(error)
		if ids := c.Store.ListSnapshots(); !errors.Is(fatalError, syscall.EIO) || len(ids) != 1 || ids[0] != checkpoints[1].GetSnapshotID() {
			t.Fatalf("fatal error=%v with %d snapshots, expected EIO with only the oldest", fatalError, len(ids))
		}
	}()
	for _, checkpoint := range checkpoints {
		c.States.OpenState(checkpoint)
	}
}

// REQ-CHUNKS-2: the first process ends before it has written the snapshot of slot 8.
func TestRestartKeepsServingTheLatestCheckpointState(t *testing.T) {
	network := fixture.NewNetwork(t, fixture.NewConfig(), 4)
	blocks := network.ExtendChain(network.Genesis, 12, true)
	c := network.OpenChain(t, vfs.NewMem(), chain.Options{})
	for _, block := range blocks {
		fixture.CheckError(t, c.ImportBlock(block.Block))
	}
	c, err := chain.Open(c.Options, nil)
	fixture.CheckError(t, err)
	source := c.States.OpenStateForPeer(c.GetView().Checkpoint)
	if source == nil {
		t.Fatal("the latest checkpoint has no state after a restart")
	}
	fixture.CheckError(t, source.Close())
}
