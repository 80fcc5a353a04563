package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

func TestGenerationIsDeletedOnceItsLastSlotIsPruned(t *testing.T) {
	s := openInMemory(t, vfs.NewMem())
	s.SetRetainedSlots(16)
	for slot := range uint64(48) {
		s.Write(func(batch *Batch) { batch.putBytes(appendIndexKey(s.getGeneration(slot), 1, slot), nil) })
	}
	for keptSlot := range 49 {
		s.DeleteGenerations(uint64(keptSlot))
		if count, expectedCount := len(s.listGenerations()), 3-keptSlot/16; count != expectedCount {
			t.Fatalf("kept slot=%d leaves %d generations, expected %d", keptSlot, count, expectedCount)
		}
	}
}

// A status query searches every generation, and a stall prunes none.
func TestGenerationCountIsLogarithmicInAStall(t *testing.T) {
	s := openInMemory(t, vfs.NewMem())
	s.SetRetainedSlots(64)
	for slot := uint64(1_000_000); slot < 1_014_400; slot += 8 {
		s.Write(func(batch *Batch) { batch.putBytes(appendIndexKey(s.getGeneration(slot), 1, slot), nil) })
	}
	if count := len(s.listGenerations()); count > 20 {
		t.Fatalf("14,400 slots have %d generations, expected at most 20", count)
	}
}

// The retention changes, as it may at a restart, so a sender's entries are spread over overlapping generations.
func TestIndexFindsEachTransferAcrossReorgsPruningAndRetentionChanges(t *testing.T) {
	type indexedBlock struct {
		*types.Block
		nextNonces [3]uint64
	}
	s, random := openInMemory(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 1))
	canonical := []indexedBlock{{Block: new(types.Block)}}
	for range 400 {
		s.SetRetainedSlots([]uint64{0, 2, 4, 4, 7}[random.IntN(5)])
		for len(canonical) > 1 && random.IntN(3) == 0 {
			s.Write(func(batch *Batch) { batch.DeleteCanonical(canonical[len(canonical)-1].Header.Position) })
			canonical = canonical[:len(canonical)-1]
		}
		next := canonical[len(canonical)-1]
		signed := &types.SignedBlock{Header: types.BlockHeader{Position: types.NewPlainPosition(next.Header.GetSlot() + 1 + random.Uint64N(2))}}
		for range random.IntN(6) {
			sender := random.Uint64N(3)
			signed.Body.Transfers = append(signed.Body.Transfers,
				types.SignedTransfer{Transfer: types.Transfer{SenderWord: sender, Nonce: next.nextNonces[sender], Amount: random.Uint64()}})
			signed.Body.Results = append(signed.Body.Results, 0)
			next.nextNonces[sender]++
		}
		next.Block = types.NewBlock(signed, nil)
		s.Write(func(batch *Batch) { batch.PutCanonical(s.AppendBlock(next.Block), next.Block) })
		canonical = append(canonical, next)
		if len(canonical) > 20 {
			s.Write(func(batch *Batch) { batch.DeleteIndex(canonical[0].Block) })
			canonical = canonical[1:]
			s.DeleteGenerations(canonical[0].Header.GetSlot())
		}
		for _, block := range canonical {
			checkIndexed(t, s, block.Block)
		}
	}
}

func checkIndexed(t *testing.T, s *Store, block *types.Block) {
	t.Helper()
	reader := s.NewTransferReader()
	defer reader.Close()
	for position, expected := range block.Body.Transfers {
		actual := reader.Find(expected.Transfer.GetSender(), expected.Transfer.Nonce)
		if actual == nil || actual.Transfer != expected || actual.BlockPosition != block.Header.Position || int(actual.Index) != position {
			t.Fatalf("inclusion=%+v, expected position=%d of slot=%d", actual, position, block.Header.Position)
		}
	}
}

// BenchmarkIndexAndPrune indexes blocks of 2,000 transfers and keeps 64 to 96 of them. With -cpu 1
// the time includes Pebble's flushes and compactions.
func BenchmarkIndexAndPrune(b *testing.B) {
	for _, generationSlots := range []uint64{0, 64} {
		b.Run(fmt.Sprintf("generation_slots=%d", generationSlots), func(b *testing.B) {
			s, err := openDirectory(b.TempDir())
			if err != nil {
				b.Fatal(err)
			}
			defer s.Close()
			s.SetRetainedSlots(generationSlots)
			senders := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 40, 99_999)
			var blocks []*types.Block
			for slot := uint64(0); b.Loop(); slot++ {
				block := new(types.Block)
				block.Body.Transfers, block.Body.Results = make([]types.SignedTransfer, 2000), make([]uint8, 2000)
				for index := range block.Body.Transfers {
					block.Body.Transfers[index].Transfer = types.Transfer{SenderWord: senders.Uint64(), Nonce: slot}
				}
				s.Write(func(batch *Batch) {
					batch.PutCanonical(&Entry{Header: types.BlockHeader{Position: types.NewPlainPosition(slot)}}, block)
				})
				blocks = append(blocks, block)
				if len(blocks) < 96 {
					continue
				}
				for index := 0; generationSlots == 0 && index < 32; index++ {
					s.Write(func(batch *Batch) { batch.DeleteIndex(blocks[index]) })
				}
				s.DeleteGenerations(slot - 63)
				blocks = blocks[32:]
			}
		})
	}
}
