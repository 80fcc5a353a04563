package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

type readCountingStore struct {
	chain.Store
	readCount int
}

func (s *readCountingStore) GetBlock(root types.Root) (*types.SignedBlock, error) {
	s.readCount++
	return s.Store.GetBlock(root)
}

// buildCompetingBlocks returns blocks of two branches, of which every second one causes a reorg.
func (f *fixture) buildCompetingBlocks(builder *testchain.Builder, blockCount, transferCount int) (blocks []*types.SignedBlock) {
	branches := []*testchain.Builder{builder, builder.Fork()}
	for index := range blockCount {
		blocks = append(blocks, branches[(index+1)/2%2].ExtendRandomly(f.random, 1, transferCount, false))
	}
	return blocks
}

func TestAlternatingBranchesReplayNoBlocks(t *testing.T) {
	const warmUpCount = 12
	builder := testchain.New(t, 200, 8, 100)
	f := newFixture(t, builder)
	counting := &readCountingStore{Store: f.store}
	for index, block := range f.buildCompetingBlocks(builder, 60, 20) {
		if index == warmUpCount {
			f.Store = counting
		}
		testchain.Check(t, f.Import(block, nowMs))
		if index%2 == 0 {
			f.checkHead(block)
		}
	}
	if counting.readCount != 0 {
		t.Errorf("block reads=%d, expected 0", counting.readCount)
	}
}

func TestFinalizationAfterAStallReadsOnlyTheLatestBlocks(t *testing.T) {
	const stallBlockCount = 200
	builder := testchain.New(t, 50, 4, 100)
	f := newFixture(t, builder)
	f.extendChain(builder, stallBlockCount, false)
	counting := &readCountingStore{Store: f.store}
	f.Store = counting
	for f.GetFinalized().Header.Height == 0 {
		f.extendChain(builder, 1, true)
	}
	f.checkHead(builder.Block)
	f.checkStoredCheckpoints()
	if counting.readCount > stallBlockCount/4 {
		t.Errorf("block reads=%d, expected at most %d", counting.readCount, stallBlockCount/4)
	}
}

// BenchmarkAlternatingBranches imports blocks of 333 transfers on two branches of at least 32 blocks.
func BenchmarkAlternatingBranches(b *testing.B) {
	const warmUpCount = 64
	builder := testchain.New(b, 100_000, 8, 20_000)
	f := newFixture(b, builder)
	b.ReportAllocs()
	for index, block := range f.buildCompetingBlocks(builder, warmUpCount+b.N, 333) {
		if index == warmUpCount {
			b.ResetTimer()
		}
		testchain.Check(b, f.Import(block, nowMs))
		f.TakeEvents()
	}
}

func TestRandomBranchesKeepBothStatesAndCheckpointsExact(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			head := testchain.New(t, 61, 4, 100)
			f := newFixture(t, head)
			f.random = rand.New(rand.NewPCG(seed, 0))
			for range 3 {
				head = f.importRandomBranches(head, 60)
				if f.random.IntN(2) == 0 {
					testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {})))
				}
				f.extendChain(head, 8, true)
				f.checkHead(head.Block)
				expected := f.GetView().Checkpoint.StateRoot
				stored, err := f.store.LoadState(expected)
				testchain.Check(t, err)
				if stored.ComputeRoot() != expected {
					t.Fatalf("stored checkpoint state_root=%x, expected %x", stored.ComputeRoot(), expected)
				}
				if !bytes.Equal(ssz.Encode(new(f.GetFinalizedChunkRoots())), ssz.Encode(new(f.GetFinalizedState().Clone().ComputeChunkRoots()))) {
					t.Fatal("the finalized chunk roots differ from those of the finalized records")
				}
			}
		})
	}
}

// importRandomBranches imports blocks on three branches that also open accounts and rotate keys, and
// returns the head's branch.
func (f *fixture) importRandomBranches(start *testchain.Builder, blockCount int) *testchain.Builder {
	head, branches := start, []*testchain.Builder{start.Fork(), start.Fork(), start.Fork()}
	for range blockCount {
		branch := branches[f.random.IntN(len(branches))]
		key, member := branch.NewKey(fmt.Sprint(f.random.Uint32())), f.random.Uint64N(testchain.MemberCount)
		operation := branch.SignOperation(types.KindRotateAccountKey, member, &types.RotateAccountKey{Account: member, PublicKey: key})
		if f.random.IntN(2) == 0 {
			operation = branch.SignOperation(types.KindOpenAccounts, member, &types.OpenAccounts{PublicKeys: slices.Repeat([]types.EdKey{key}, 1+f.random.IntN(9))})
		}
		transfers := branch.SignSequence(f.random, branch.DrawSenders(f.random, 10)...)
		block := branch.Extend(1+f.random.Uint64N(2), state.Candidates{Operations: []types.SignedOperation{operation}}, transfers)
		if len(block.Body.Operations) != 1 {
			f.t.Fatalf("operations=%d, expected 1", len(block.Body.Operations))
		}
		testchain.Check(f.t, f.Import(block, nowMs))
		if block.Header.Outranks(&head.Block.Header) {
			head = branch.Fork()
		}
		f.checkHead(head.Block)
	}
	return head
}

func TestTreesShrinkInAStallAndReturnAfterItsDrain(t *testing.T) {
	builder := testchain.New(t, 50, 1, 100, testchain.UseVersion2)
	f := newFixture(t, builder)
	fullBytes, other := f.GetHeadState().Measure(), builder.Fork()
	f.extendChain(builder, 20, false)
	f.extendChain(other, 21, false)
	f.checkHead(other.Block)
	if size := f.GetHeadState().Measure(); size >= fullBytes || f.GetView().StateBytes != fullBytes {
		t.Errorf("in the stall: size=%d and StateBytes=%d, expected less than and exactly %d", size, f.GetView().StateBytes, fullBytes)
	}
	f.extendChain(other, 265, true)
	f.checkHead(other.Block)
	if size := f.GetHeadState().Measure(); size != fullBytes {
		t.Errorf("after the drain: size=%d, expected %d", size, fullBytes)
	}
}
