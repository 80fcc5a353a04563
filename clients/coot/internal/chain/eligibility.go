package chain

import (
	"io"
	"maps"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/edbatch"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/transition"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// ineligibleBlocks maps each block of the tree that is not eligible (FC-POLICY-2) to the slot of the latest
// weak-key block of its chain. It is safe for concurrent use.
type ineligibleBlocks struct {
	mutex        sync.Mutex
	weakKeySlots map[types.Root]uint64
}

func (b *ineligibleBlocks) getWeakKeySlot(root types.Root) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.weakKeySlots[root]
}

// classifyBlock must be called for a parent before its children.
func (b *ineligibleBlocks) classifyBlock(entry *Entry, hasWeakSender bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	slot := b.weakKeySlots[entry.Header.ParentRoot]
	if hasWeakSender {
		slot = entry.Header.Slot
	}
	if slot > entry.Header.JustifiedSlot {
		b.weakKeySlots[entry.Root] = slot
	}
}

func (b *ineligibleBlocks) removeBlock(root types.Root) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.weakKeySlots, root)
}

func (b *ineligibleBlocks) removeFinalized(finalizedSlot uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maps.DeleteFunc(b.weakKeySlots, func(_ types.Root, slot uint64) bool { return slot <= finalizedSlot })
}

// IsEligible is false only for a block of the tree that may be neither the head nor offered (FC-POLICY-2). It never waits for the disk.
func (c *Chain) IsEligible(root types.Root) bool { return c.ineligible.getWeakKeySlot(root) == 0 }

// hasWeakSender takes a valid block, so each sender exists and has a key that decodes.
func hasWeakSender(parent *state.State, block *types.Block) bool {
	return parent.GetUpgrade().GetVersion(block.Header.Slot) < types.Version2 && slices.ContainsFunc(block.Body.Transfers, func(signed types.SignedTransfer) bool {
		return edbatch.HasSmallOrder(parent.Accounts.Get(signed.Transfer.Sender).PublicKey)
	})
}

// restoreEligibility classifies the unfinalized blocks of the previous run. It replays none unless a state of the tree may have a weak account key.
func (e *edit) restoreEligibility() {
	c, accounts := e.chain, &e.FinalizedState.Accounts
	if e.FinalizedState.GetUpgrade().GetVersion(e.Finalized.Header.Slot) >= types.Version2 {
		return
	}
	mayHaveWeakKey := false
	for index := range accounts.Len() {
		mayHaveWeakKey = mayHaveWeakKey || edbatch.HasSmallOrder(accounts.Get(index).PublicKey)
	}
	for _, start := range [][]byte{makeKey(prefixCanonical, e.Finalized.Header.Slot+1), {prefixSide}} {
		for entry := range c.index.scanEntries(start) {
			var err error
			if mayHaveWeakKey {
				err = e.classifyStoredBlock(entry)
			} else {
				mayHaveWeakKey, err = c.Tree.storesWeakKey(entry)
			}
			if err != nil {
				e.discard(entry, err)
			}
		}
	}
	e.chooseHead()
}

func (e *edit) classifyStoredBlock(entry *Entry) error {
	block, err := e.chain.Tree.readBlock(entry)
	if err != nil {
		return err
	}
	if len(block.Body.Transfers) == 0 {
		e.chain.ineligible.classifyBlock(entry, false)
	} else if parent := e.getState(e.chain.index.requireEntry(entry.Header.ParentRoot)); parent != nil {
		e.chain.ineligible.classifyBlock(entry, hasWeakSender(parent, block))
	}
	return nil
}

// storesWeakKey reports whether an operation of a block stores a key of small order. It does not read the transfers.
func (t *Tree) storesWeakKey(entry *Entry) (hasWeakKey bool, err error) {
	err = t.useEncodedBlock(entry, func(block *io.SectionReader) error {
		signed, _, err := types.DecodeWithoutTransfers(block)
		hasWeakKey = err == nil && slices.ContainsFunc(signed.Body.Operations, transition.StoresWeakKey)
		return err
	})
	return hasWeakKey, err
}
