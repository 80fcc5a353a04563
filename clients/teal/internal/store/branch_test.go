package store_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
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
		if testchain.Check(t, f.Import(block, nowMs)); index%2 == 0 {
			f.checkHead(block)
		}
	}
	if counting.readCount != 0 {
		t.Errorf("block reads=%d, expected 0", counting.readCount)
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
