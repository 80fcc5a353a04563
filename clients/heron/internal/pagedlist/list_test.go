package pagedlist

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

type record struct {
	Key        [32]byte
	A, B, C, D uint64
}

type tail struct{ A, B, C, D uint64 }

type model struct {
	Records []record `limit:"1048576"`
}

func TestVersionsAreIndependentAndMatchPlainSSZ(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	lists, models := []List[record, tail]{New[record, tail](20, nil)}, []model{{}}
	for range 60 {
		parent := len(lists) - 1 - random.IntN(min(3, len(lists)))
		list, expected := lists[parent], model{slices.Clone(models[parent].Records)}
		for range []int{0, 1, 7, 900}[random.IntN(4)] {
			added := record{A: random.Uint64()}
			list.Append(added)
			expected.Records = append(expected.Records, added)
		}
		for range min(list.Len(), random.IntN(400)) {
			index := random.IntN(list.Len())
			list.EditTail(index).B++
			expected.Records[index].B++
			if random.IntN(8) == 0 {
				expected.Records[index].Key[random.IntN(32)]++
				list.Set(index, expected.Records[index])
			}
		}
		list.Commit()
		lists, models = append(lists, list), append(models, expected)
	}
	if length := lists[len(lists)-1].Len(); length <= ChunkLength {
		t.Fatalf("final length=%d, expected more than one chunk", length)
	}
	for version, list := range lists {
		var encoding []byte
		for chunk := range CountChunks(list.Len()) {
			encoding = list.GetChunk(chunk).AppendEncoding(encoding, min(ChunkLength, list.Len()-chunk*ChunkLength))
		}
		for chunk := range CountChunks(list.Len()) {
			records := models[version].Records[chunk*ChunkLength : min((chunk+1)*ChunkLength, list.Len())]
			if derived := DeriveChunk(&lists[random.IntN(len(lists))], chunk, records); derived.Root() != list.GetChunk(chunk).Root() {
				t.Fatalf("version %d: derived chunk %d has root=%x, expected %x", version, chunk, derived.Root(), list.GetChunk(chunk).Root())
			}
		}
		rebuilt := New[record, tail](20, models[version].Records)
		if expected := ssz.Root(&models[version]); list.Commit() != expected || rebuilt.Commit() != expected {
			t.Fatalf("version %d: root=%x, rebuilt root=%x, expected %x", version, list.Commit(), rebuilt.Commit(), expected)
		}
		if !bytes.Equal(encoding, ssz.AsBytes(models[version].Records)) {
			t.Fatalf("version %d: records differ from the model", version)
		}
	}
}

func TestConcurrentVersionsShareTheRootCache(t *testing.T) {
	base := New[record, tail](20, make([]record, 100))
	var workers sync.WaitGroup
	for seed := range uint64(4) {
		workers.Go(func() {
			random, list, expected := rand.New(rand.NewPCG(seed, 1)), base, model{make([]record, 100)}
			for step := range 200 {
				index := random.IntN(list.Len())
				list.EditTail(index).A++
				expected.Records[index].A++
				if root := list.Commit(); root != ssz.Root(&expected) {
					t.Errorf("seed=%d, step=%d: root=%x, expected %x", seed, step, root, ssz.Root(&expected))
					return
				}
			}
		})
	}
	workers.Wait()
}

func BenchmarkEditAndCommit(b *testing.B) {
	random, list := rand.New(rand.NewPCG(1, 1)), New[record, tail](28, make([]record, 100_000))
	for b.Loop() {
		for range 3000 {
			list.EditTail(random.IntN(list.Len())).A++
		}
		list.Commit()
	}
}
