package store_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// compactActiveVolume fills the active block file with an orphan, closes it by importing the returned block, and compacts it.
func (f *fixture) compactActiveVolume(builder *testchain.Builder) *types.SignedBlock {
	orphan := &types.SignedBlock{Header: types.BlockHeader{Position: types.NewPlainPosition(99)},
		Body: types.BlockBody{Transfers: make(types.Transfers, 40_000*types.TransferSize), Results: make([]byte, 40_000)}}
	testchain.Check(f.t, f.store.PutBlock(orphan.Header.ComputeRoot(), orphan, new(chain.Effects)))
	block := f.extendChain(builder, 1, true)[0]
	testchain.Check(f.t, f.store.DeleteBlocks([]types.Root{orphan.Header.ComputeRoot()}))
	testchain.Check(f.t, f.store.CompactVolume())
	return block
}

func TestOrphanedBlocksAreFreedAndOthersSurvive(t *testing.T) {
	builder := testchain.New(t, 8, 1, 8)
	f := newFixture(t, builder)
	blocks := f.extendChain(builder, 4, true)
	blocks = append(blocks, f.compactActiveVolume(builder))
	if _, err := os.Stat(durable.GetVolumePath(filepath.Join(f.directory, "blocks"), 0)); !os.IsNotExist(err) {
		t.Errorf("the first block file has error=%v, expected it to be deleted", err)
	}
	testchain.Check(t, f.crashAndRestore(func() {}))
	f.checkHead(blocks[len(blocks)-1])
	f.checkIndexed(blocks, true)
}

func TestHighestCertificateOnASideBranchSurvivesARestart(t *testing.T) {
	builder := testchain.New(t, 8, 1, 8, testchain.UseVersion2)
	f, side := newFixture(t, builder), builder.Fork()
	certified := f.extendChain(side, 1, false)[0].Header.ComputeRoot()
	f.extendChain(builder, 3, false)
	testchain.Check(t, f.AddCertificate(&side.CertifyBlock()[0], side.State.GetCommittee(), nowMs))
	testchain.Check(t, f.store.Sync())
	testchain.Check(t, f.crashAndRestore(func() {}))
	testchain.Check(t, f.PruneBranches(nowMs))
	block, err := f.BuildBlock(f.SelectParent(500, nowMs), 500, state.Candidates{})
	testchain.Check(t, err)
	if block.Header.ParentRoot != certified || len(block.Body.Certificates) != 1 {
		t.Errorf("parent_root=%x with %d certificates, expected %x with its certificate", block.Header.ParentRoot, len(block.Body.Certificates), certified)
	}
}

func TestBlockThatMovesTwiceDuringAReadIsNotDamage(t *testing.T) {
	builder := testchain.New(t, 8, 1, 8)
	f, moveCount := newFixture(t, builder), 0
	testchain.Check(t, f.store.ReadBlockWithHook(f.extendChain(builder, 1, true)[0].Header.ComputeRoot(), func() {
		if moveCount < 2 {
			moveCount++
			f.compactActiveVolume(builder)
		}
	}))
}

func TestOpenBlocksHoldNoDescriptorAndFollowACompaction(t *testing.T) {
	builder := testchain.New(t, 8, 1, 8)
	f := newFixture(t, builder)
	block := f.extendChain(builder, 1, true)[0]
	countDescriptors := func() int {
		entries, err := os.ReadDir("/dev/fd")
		testchain.Check(t, err)
		return len(entries)
	}
	const readerCount = 100
	initialCount, expected := countDescriptors(), ssz.Encode(block)
	var readers []io.Reader
	for range readerCount {
		reader, err := f.store.OpenBlock(block.Header.ComputeRoot())
		testchain.Check(t, err)
		_, err = io.CopyN(io.Discard, reader, 100)
		testchain.Check(t, err)
		readers = append(readers, reader)
	}
	if addedCount := countDescriptors() - initialCount; addedCount >= readerCount/2 {
		t.Errorf("%d readers added %d descriptors, expected none for each", readerCount, addedCount)
	}
	f.compactActiveVolume(builder)
	for _, reader := range readers {
		if rest, err := io.ReadAll(reader); err != nil || !bytes.Equal(rest, expected[100:]) {
			t.Fatalf("read %d bytes with error=%v after a compaction, expected the block's last %d", len(rest), err, len(expected)-100)
		}
	}
}
