package window

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// version is a window and the plain ring that it must equal.
type version struct {
	window *Window
	ring   []types.WindowEntry
	count  int
}

func (v *version) checkContents(t *testing.T, candidates []types.Reference) {
	t.Helper()
	leaves, isPresent := make([]ssz.Hash, len(v.ring)), map[types.Reference]bool{}
	for index := range v.ring {
		copy(leaves[index][:], v.ring[index][:])
		isPresent[v.ring[index].GetReference()] = true
	}
	if root := ssz.Merkleize(leaves, 0, Depth); v.window.Root() != root || !bytes.Equal(v.window.AppendEncoding(nil), ssz.AsBytes(v.ring)) {
		t.Fatalf("after %d entries, root=%x and the encoding differ from the ring's, with root=%x", v.count, v.window.Root(), root)
	}
	for _, reference := range candidates {
		if v.window.Has(reference) != isPresent[reference] {
			t.Fatalf("after %d entries, Has(%x)=%t, expected %t", v.count, reference, !isPresent[reference], isPresent[reference])
		}
	}
}

// Each version extends a random recent one, as blocks on competing branches do. None may see another's changes.
func TestVersionsOfABlockTreeMatchPlainRings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	versions := []*version{{window: GetEmpty(), ring: make([]types.WindowEntry, types.WindowLength)}}
	var references []types.Reference
	for height := range uint64(60) {
		parent := versions[max(0, len(versions)-1-random.IntN(3))]
		child := &version{parent.window.Edit(), slices.Clone(parent.ring), parent.count}
		for range []int{1, 70, 1500}[random.IntN(3)] {
			var reference types.Reference
			binary.LittleEndian.PutUint64(reference[:], uint64(len(references)+1))
			references = append(references, reference)
			entry := types.NewWindowEntry(reference, random.Uint64N(3), height)
			child.ring[child.count%types.WindowLength] = entry
			child.window.Set(child.count%types.WindowLength, entry)
			child.count++
		}
		child.window.Commit()
		versions = append(versions, child)
	}
	if last := versions[len(versions)-1]; last.count < 2*types.WindowLength {
		t.Fatalf("the last version has had %d entries, expected two turns of the ring", last.count)
	}
	for _, v := range versions {
		v.checkContents(t, references)
		(&version{versions[len(versions)/2].window.Derive(v.ring), v.ring, v.count}).checkContents(t, references)
	}
}
