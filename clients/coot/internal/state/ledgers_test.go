package state_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// The model is a list of the references that one branch has added. Each step extends a random earlier state.
func TestWindowIndexEqualsAScanOnEveryBranch(t *testing.T) {
	type branch struct {
		post  *state.State
		added []types.Reference
	}
	const member = 2
	random := rand.New(rand.NewPCG(1, 2))
	branches := []branch{{post: testchain.New(t, 1, 1, testchain.UseVersion3).Genesis.State}}
	var all []types.Reference
	for step := range 40 {
		parent := branches[max(0, len(branches)-1-random.IntN(3))]
		draft, added := parent.post.Edit(), slices.Clone(parent.added)
		for range random.IntN(1500) {
			var reference types.Reference
			binary.LittleEndian.PutUint64(reference[:], uint64(len(all)+1))
			draft.AddReference(member, reference, 1)
			added, all = append(added, reference), append(all, reference)
		}
		post := draft.Commit()
		if step%4 == 0 {
			var err error
			post, err = state.Load(post.Pack(), post.ComputeRoot(), branches[random.IntN(len(branches))].post)
			if err != nil {
				t.Fatal(err)
			}
		}
		branches = append(branches, branch{post, added})
	}
	for index, current := range branches {
		isInWindow, draft := map[types.Reference]bool{}, current.post.Edit()
		for _, reference := range current.added[max(0, len(current.added)-types.WindowEntries):] {
			isInWindow[reference] = true
		}
		for _, reference := range all {
			if actual := draft.HasReference(member, reference); actual != isInWindow[reference] || draft.HasReference(member+1, reference) {
				t.Fatalf("branch=%d reference=%x: has_reference=%t, expected %t for this member only", index, reference, actual, isInWindow[reference])
			}
		}
	}
	if addedCount := len(branches[len(branches)-1].added); addedCount < 2*types.WindowEntries {
		t.Fatalf("added_count=%d, expected a window that has wrapped twice", addedCount)
	}
}
