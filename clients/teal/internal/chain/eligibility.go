package chain

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// IsEligible reports whether a block may be the head and be offered to signers (FC-POLICY-2).
func (c *Chain) IsEligible(entry *Entry) bool { return entry.isEligibleAfter(c.GetFinalized()) }

func (e *Entry) isEligibleAfter(finalized *Entry) bool {
	return e.weakKeySlot <= max(e.Header.JustifiedSlot, finalized.Header.Slot)
}

// hasWeakSender reports whether a sender's key, in replacedKeys or else in accounts, has small order. No valid
// block has a sender with the other kind of weak key.
func hasWeakSender(transfers types.Transfers, accounts *state.State, replacedKeys map[uint64]types.EdKey) bool {
	const keySize = len(types.EdKey{})
	var keys []byte
	for part := range slices.Chunk(transfers, types.PartTransfers*types.TransferSize) {
		keys = accounts.AppendSenderKeys(keys[:0], part)
		for index := range part.Len() {
			key, isReplaced := replacedKeys[part.Get(index).GetSender()]
			if !isReplaced {
				key = types.EdKey(keys[index*keySize:])
			}
			if edverify.HasSmallOrder(&key) {
				return true
			}
		}
	}
	return false
}

// restoreWeakKeySlots finds the weak-key blocks from the finalized block to the main cursor. The undo logs have
// the keys that operations replaced, so no earlier state is needed.
func (c *Chain) restoreWeakKeySlots() error {
	_, path := findPath(c.GetFinalized(), c.main.entry)
	if len(path) == 0 || path[0].Version.RefusesWeakKeys() {
		return nil
	}
	replacedKeys := map[uint64]types.EdKey{}
	for _, entry := range slices.Backward(path) {
		block, err := c.loadBlock(entry.Root)
		if err != nil {
			return err
		}
		effects, err := c.Store.GetEffects(entry.Root)
		if err != nil {
			return err
		}
		for _, change := range slices.Backward(effects.Undo.Accounts) {
			replacedKeys[change.Index] = *change.Previous.GetKey()
		}
		if hasWeakSender(block.Body.Transfers, c.main.state, replacedKeys) {
			entry.weakKeySlot = entry.Header.Slot
		}
	}
	for _, entry := range c.listInImportOrder() {
		if entry.parent != nil {
			entry.weakKeySlot = max(entry.weakKeySlot, entry.parent.weakKeySlot)
		}
	}
	return nil
}

// listIneligibleRoots returns the blocks of the tree that are not eligible. Only those can outrank the head.
func (c *Chain) listIneligibleRoots() (roots []types.Root) {
	for _, entry := range c.ineligible {
		roots = append(roots, entry.Root)
	}
	return roots
}

// IsIneligible reports whether a block is in the tree and not eligible (FC-POLICY-2).
func (v *View) IsIneligible(root types.Root) bool { return slices.Contains(v.ineligibleRoots, root) }
