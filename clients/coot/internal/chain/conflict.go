package chain

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// ErrFinalizedConflict reports a validly finalized chain that lacks a block that this node has finalized (SYNC-JUMP-4).
var ErrFinalizedConflict = errors.New("conflicts with the finalized block")

// NewConflictError reports that the finalized block at slot does not descend from finalized.
func NewConflictError(slot uint64, finalized *Entry) error {
	return fmt.Errorf("SYNC-JUMP-4: the chain of the block at slot=%d %w at slot=%d with root=%s; keep the data directory, and compare the members' finalized roots",
		slot, ErrFinalizedConflict, finalized.Header.Slot, finalized.Root)
}

// CheckAnchorAncestry is step 1 of SYNC-JUMP-4 for a verified anchor above finalized. isDecided is false if the manifest does not reach back to that block.
func CheckAnchorAncestry(anchor *types.CheckpointAnchor, finalized *Entry) (isDecided bool, err error) {
	anchorSlot, roots := anchor.GetAnchorHeader().Slot, anchor.Manifest.Core.RecentRoots
	switch rootCount := uint64(len(roots)); {
	case finalized.Header.Height == 0:
		return true, nil
	case anchorSlot > finalized.Header.Slot+rootCount:
		return false, nil
	case roots[finalized.Header.Slot%rootCount] != finalized.Root:
		return true, NewConflictError(anchorSlot, finalized)
	}
	return true, nil
}
