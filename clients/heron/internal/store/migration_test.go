package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// A store of format 2 has records without the index of their proofs, and times of finalization.
func TestFormat2IsConvertedInSeveralBatches(t *testing.T) {
	const recordCount = 5000
	options := Options{FS: vfs.NewMem(), Directory: "/node", Fatal: func(err error) { panic(err) }}
	old, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	old.Write(func(batch *Batch) {
		for slot := range uint64(recordCount) {
			position := types.NewPlainPosition(slot)
			proof := types.FinalityProof{Data: types.NewFinalizeData(position, types.Root{}, types.Root{}), Commit: types.Aggregate{Bits: ssz.NewBitlist(1)}}
			batch.putValue(makeKey(prefixRecord, slot, slot), &types.FinalizedRecord{Proof: proof, SourceHeader: types.BlockHeader{Position: position}})
		}
		batch.putBytes(makeKey(prefixFinalization, 1), make([]byte, 16))
		batch.putValue([]byte{keyVersion}, new(uint64(2)))
	})
	if err := old.Close(); err != nil {
		t.Fatal(err)
	}

	s, err := Open(options)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	last := types.NewPlainPosition(recordCount - 1)
	if count := len(slices.Collect(s.ListProofEpochs(&types.Config{SlotsPerEpoch: 1}))); count != recordCount || s.GetRecord(last, last) == nil {
		t.Errorf("%d epochs count, expected %d and the last record", count, recordCount)
	}
	s.scanKeys(makeKey(prefixFinalization), func(key, _ []byte) bool {
		t.Errorf("the time of finalization with key=%x remains", key)
		return true
	})
}
