package store_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (f *fixture) importAll(blocks ...*types.SignedBlock) {
	f.t.Helper()
	for _, block := range blocks {
		testchain.Check(f.t, f.Import(block, nowMs))
	}
}

// extendSlots appends slotCount slots that each have segmentCount segments of view 0 and then a view change.
func (f *fixture) extendSlots(builder *testchain.Builder, slotCount, segmentCount int) (blocks []*types.SignedBlock) {
	for range slotCount {
		blocks = append(blocks, builder.ExtendRandomly(f.random, 1, 3, true))
		for range segmentCount - 1 {
			blocks = append(blocks, builder.ExtendSlot(builder.SignSequence(f.random, 1, 2)))
		}
		position := types.NewSegmentPosition(builder.Block.Header.GetSlot(), 1, 1)
		blocks = append(blocks, builder.ExtendAt(position, state.Candidates{Certificates: builder.CertifyBlock()}, builder.SignSequence(f.random, 3)))
	}
	f.importAll(blocks...)
	return blocks
}

// The encoded positions of version 3 do not sort as the chain does, and a slot has several finalized blocks.
func TestHistoryKeepsItsOrderAcrossTheUpgradeAndWithinSlots(t *testing.T) {
	builder := testchain.New(t, 50, 8, 100, testchain.UseVersion2)
	f := newFixture(t, builder)
	blocks := []*types.SignedBlock{builder.ExtendRandomly(f.random, 1, 3, true)}
	upgrade := builder.SignOperation(types.KindScheduleUpgrade, 0, &types.ScheduleUpgrade{Version: 3, Epoch: 3})
	blocks = append(blocks, builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock(), Operations: []types.SignedOperation{upgrade}}, nil))
	for builder.Block.Header.GetSlot() < 24 {
		blocks = append(blocks, builder.ExtendRandomly(f.random, 1, 3, true))
	}
	interval := builder.SignOperation(types.KindSetSegmentInterval, 0, &types.SetSegmentInterval{SegmentIntervalMs: 125})
	blocks = append(blocks, builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock(), Operations: []types.SignedOperation{interval}}, nil))
	f.importAll(blocks...)
	blocks = append(blocks, f.extendSlots(builder, 12, 4)...)
	for range 2 {
		f.checkHead(builder.Block)
		f.checkIndexed(blocks, true)
		headers, err := f.getReader().GetHeaders(blocks[0].Header.Position, builder.Block.Header.Position, len(blocks))
		testchain.Check(t, err)
		if !slices.EqualFunc(headers, blocks, func(a types.SignedBlockHeader, b *types.SignedBlock) bool { return a.Header == b.Header }) {
			t.Fatalf("GetHeaders returned header_count=%d, expected the %d blocks in the chain's order", len(headers), len(blocks))
		}
		_, last, err := f.getReader().FindLastInSlot(30)
		if expected := types.NewSegmentPosition(30, 1, 1); err != nil || last != expected {
			t.Fatalf("FindLastInSlot returned position=%d and error=%v, expected %d", last, err, expected)
		}
		testchain.Check(t, errors.Join(f.store.FlushIndex(), f.store.Sync(), f.crashAndRestore(func() {})))
	}
}

// signReferences returns a transfer of sender with each reference from firstReference on.
func signReferences(builder *testchain.Builder, sender, firstReference uint64, count int) (transfers types.Transfers) {
	account := builder.State.GetAccount(sender)
	transfer := types.Transfer{
		Sender: sender, Recipient: builder.State.Core.Height<<32 | 1, Amount: 1,
		Nonce: account.GetNonce(), PreviousHash: account.GetPreviousHash(), ExpirySlot: types.MaxSlot,
	}
	for index := range uint64(count) {
		binary.LittleEndian.PutUint64(transfer.Reference[:], firstReference+index)
		record := builder.SignTransfer(transfer)
		hash := record.ComputeHash()
		transfers, transfer.Nonce, transfer.PreviousHash = append(transfers, record[:]...), transfer.Nonce+1, [8]byte(hash[:])
	}
	return transfers
}

func TestReorgAndRestartRestoreEvictedReferences(t *testing.T) {
	const blockSize = types.WindowEntries / 2
	builder := testchain.New(t, 8, 8, blockSize, testchain.UseVersion3)
	f := newFixture(t, builder)
	extend := func(branch *testchain.Builder, firstReference uint64, count int, expected byte) {
		t.Helper()
		block := branch.Extend(1, state.Candidates{}, signReferences(branch, 0, firstReference, count))
		if results := slices.Compact(slices.Clone(block.Body.Results)); !slices.Equal(results, []byte{expected}) {
			t.Fatalf("first_reference=%d: results=%d, expected only %d", firstReference, results, expected)
		}
		f.importAll(block)
	}
	extend(builder, 1, blockSize, 0)
	other := builder.Fork()
	for round := range uint64(3) { // Evicts the common references, and then some of this branch.
		extend(builder, 10_000*(round+1), blockSize, 0)
	}
	testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {})))
	extend(builder, 30_000, 10, types.ResultDuplicate)
	for range 3 {
		extend(other, 1, blockSize, types.ResultDuplicate)
	}
	extend(other, 30_000, 10, 0)
	extend(other, 30_000, 10, types.ResultDuplicate)
	f.checkHead(other.Block)
	extend(builder, 1, 10, 0)
	extend(builder, 20_000+blockSize-10, 10, types.ResultDuplicate)
	f.checkHead(builder.Block)
	testchain.Check(t, errors.Join(f.store.Sync(), f.crashAndRestore(func() {})))
	f.checkHead(builder.Block)
}

func TestCommitForASignerSurvivesACrash(t *testing.T) {
	builder := testchain.New(t, 50, 8, 100, testchain.UseVersion3)
	f := newFixture(t, builder)
	for range 4 {
		f.extendChain(builder, 1, false)
		testchain.Check(t, f.store.Sync())
	}
	testchain.Check(t, f.crashAndRestore(func() {}))
	f.checkHead(builder.Block)
}

// BenchmarkImportReferences is BenchmarkImport for version 3, with a new reference in each transfer.
func BenchmarkImportReferences(b *testing.B) {
	const senderCount, transfersPerSender = 2000, 10
	builder := testchain.New(b, 100_000, 8, senderCount*transfersPerSender, testchain.UseVersion3)
	f := newFixture(b, builder)
	for b.Loop() {
		b.StopTimer()
		var transfers types.Transfers
		for sender := range uint64(senderCount) {
			transfers = append(transfers, signReferences(builder, sender, f.random.Uint64(), transfersPerSender)...)
		}
		data := ssz.Encode(builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock()}, transfers))
		b.StartTimer()
		block, err := types.Decode[types.SignedBlock](data)
		testchain.Check(b, err)
		testchain.Check(b, errors.Join(f.Import(block, nowMs), f.store.FlushIndex(), f.store.Sync()))
		f.TakeEvents()
	}
	b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*senderCount*transfersPerSender), "us/transfer")
}
