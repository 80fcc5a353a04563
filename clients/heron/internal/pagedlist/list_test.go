package pagedlist

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

type record struct {
	Key        [32]byte
	A, B, C, D uint64
}

type model struct {
	Records []record `limit:"1048576"`
}

func TestVersionsAreIndependentAndMatchPlainSSZ(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	lists, models := []List[record]{New[record](20, nil)}, []model{{}}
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
			list.Edit(index).B++
			expected.Records[index].B++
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
		rebuilt := New(20, models[version].Records)
		if expected := ssz.Root(&models[version]); list.Commit() != expected || rebuilt.Commit() != expected {
			t.Fatalf("version %d: root=%x, rebuilt root=%x, expected %x", version, list.Commit(), rebuilt.Commit(), expected)
		}
		if !bytes.Equal(encoding, ssz.AsBytes(models[version].Records)) {
			t.Fatalf("version %d: records differ from the model", version)
		}
	}
}

func BenchmarkEditAndCommit(b *testing.B) {
	random, list := rand.New(rand.NewPCG(1, 1)), New(28, make([]record, 100_000))
	for b.Loop() {
		for range 3000 {
			list.Edit(random.IntN(list.Len())).A++
		}
		list.Commit()
	}
}
