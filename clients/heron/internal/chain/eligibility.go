package chain

import (
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/edbatch"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// weakKeyIndex holds the slots of the unfinalized weak-key blocks (FC-POLICY-2). It is not stored:
// after a restart, a side branch is replayed before it gains a block or the head, which indexes it again.
type weakKeyIndex struct {
	mutex sync.Mutex
	slots map[types.Root]uint64
}

// isWeakKeyBlock takes a valid block. No signature verifies under a key that does not decode, so only small orders matter.
func isWeakKeyBlock(parentState *state.State, block *types.Block) bool {
	if parentState.GetParameters().GetVersion(block.Header.Slot).RejectsWeakKeys() {
		return false
	}
	for index := range block.Body.Transfers {
		if edbatch.IsSmallOrderKey(parentState.Accounts.GetKey(int(block.Body.Transfers[index].Transfer.Sender))) {
			return true
		}
	}
	return false
}

func (i *weakKeyIndex) addBlock(block *types.Block) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.slots[block.Root] = block.Header.Slot
}

// pruneBlocks deletes the blocks for which isObsolete is true, and returns a copy of the rest.
func (i *weakKeyIndex) pruneBlocks(isObsolete func(root types.Root, slot uint64) bool) map[types.Root]uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	maps.DeleteFunc(i.slots, isObsolete)
	return maps.Clone(i.slots)
}

func (t *tree) listWeakKeyBlocks() map[types.Root]uint64 {
	return t.states.weakKeyBlocks.pruneBlocks(func(root types.Root, slot uint64) bool {
		return slot <= t.next.Finalized.Header.Slot || t.Store.GetEntry(root) == nil
	})
}

// findDisqualifyingBlock returns a weak-key block that makes entry ineligible, or nil.
func (t *tree) findDisqualifyingBlock(entry *store.Entry, weakKeySlots map[types.Root]uint64) *store.Entry {
	listBranch := sync.OnceValues(func() ([]types.Root, *store.Entry) { return t.listSideBranch(entry) })
	for root, slot := range weakKeySlots {
		if slot <= entry.Header.JustifiedSlot || slot > entry.Header.Slot {
			continue
		}
		if roots, fork := listBranch(); slices.Contains(roots, root) || fork != nil && slot <= fork.Header.Slot && t.Store.IsCanonical(root, slot) {
			return t.Store.GetEntry(root)
		}
	}
	return nil
}

// isEligible requires that the state of entry has been loaded.
func (t *tree) isEligible(entry *store.Entry) bool {
	return t.findDisqualifyingBlock(entry, t.listWeakKeyBlocks()) == nil
}

// findBestEligible sorts the tips, and returns the best block that no known weak-key block disqualifies (FC-HEAD-1).
func (t *tree) findBestEligible() (best *store.Entry) {
	slices.SortFunc(t.tips, compareTips)
	weakKeySlots := t.listWeakKeyBlocks()
	for _, candidate := range t.tips {
		for best == nil || compareTips(candidate, best) < 0 {
			disqualifying := t.findDisqualifyingBlock(candidate, weakKeySlots)
			if disqualifying == nil {
				best = candidate
				break
			}
			// justified_slot never falls along a chain, so the blocks in between are ineligible too.
			candidate = t.Store.GetEntry(disqualifying.Header.ParentRoot)
		}
	}
	return best
}
