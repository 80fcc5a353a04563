package merkle

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const testHeight = 14

// computeNaiveRoot hashes the whole tree of a list of integers, each of which is its own leaf's preimage.
func computeNaiveRoot(elements []uint64) Chunk {
	level := make([]Chunk, 1<<testHeight)
	for index, element := range elements {
		level[index] = HashPair(EncodeUint64(element), Chunk{})
	}
	for ; len(level) > 1; level = level[:len(level)/2] {
		for index := range len(level) / 2 {
			level[index] = HashPair(level[2*index], level[2*index+1])
		}
	}
	return MixLength(level[0], uint64(len(elements)))
}

func TestEveryVersionKeepsItsElementsAndRoot(t *testing.T) {
	schema := NewSchema[uint64](testHeight)
	hash := func(elements, _ []uint64, scratch []Chunk) {
		for index, element := range elements {
			scratch[index] = HashPair(EncodeUint64(element), Chunk{})
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	lists, models := []List[uint64]{schema.NewList()}, [][]uint64{nil}
	for range 30 {
		base := random.IntN(len(lists))
		editor, model := lists[base].Edit(), slices.Clone(models[base])
		for range random.IntN(1 << random.IntN(12)) {
			if value := random.Uint64N(3); len(model) == 0 || random.IntN(3) > 0 {
				editor.Append(value)
				model = append(model, value)
			} else {
				index := random.IntN(len(model))
				*editor.EditElement(uint64(index)), model[index] = value, value
			}
		}
		lists, models = append(lists, editor.Commit(hash)), append(models, model)
	}
	for version, list := range lists {
		model := models[version]
		if actual, expected := list.ComputeRoot(), computeNaiveRoot(model); actual != expected || list.Get(uint64(len(model))) != nil {
			t.Fatalf("version %d with %d elements has root=%x, expected %x", version, len(model), actual, expected)
		}
		for index, expected := range model {
			if actual := *list.Get(uint64(index)); actual != expected {
				t.Fatalf("version %d has element %d=%d, expected %d", version, index, actual, expected)
			}
		}
	}
}

func TestPrefetchAcceptsAnyIndexOfAnyList(t *testing.T) {
	hashNumbers := func(numbers []uint64, _ []uint64, scratch []Chunk) {
		for index, number := range numbers {
			scratch[index] = EncodeUint64(number)
		}
	}
	for _, length := range []uint64{0, 1, 4, 16, 17, 64, 65, 256} {
		editor := new(NewSchema[uint64](8).NewList()).Edit()
		for range length / 2 {
			editor.Append(1)
		}
		editor.AppendZeros(length - length/2)
		list := editor.Commit(hashNumbers)
		expected := list.ComputeRoot()
		list.Prefetch([]uint64{0, length / 2, length - 1, length, 255, 1 << 40})
		if actual := list.ComputeRoot(); actual != expected {
			t.Errorf("length=%d: root=%x after Prefetch, expected %x", length, actual, expected)
		}
	}
}
