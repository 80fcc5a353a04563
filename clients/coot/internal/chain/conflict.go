package chain

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// ErrFinalizedConflict reports a validly finalized chain that lacks a block that this node has finalized (SYNC-JUMP-4).
var ErrFinalizedConflict = errors.New("conflicts with the finalized block")

// NewConflictError reports that the finalized block at position does not descend from finalized.
func NewConflictError(position types.Position, finalized *Entry) error {
	return fmt.Errorf("SYNC-JUMP-4: the chain of the block at slot=%d %w at slot=%d with root=%s; "+
		"keep the data directory, and compare the members' finalized roots",
		position.GetSlot(), ErrFinalizedConflict, finalized.Header.GetSlot(), finalized.Root)
}

// CheckAnchorAncestry is step 1 of SYNC-JUMP-4 for a verified anchor above the finalized block.
// isDecided is false if the manifest shows neither that block nor a conflict with it.
func (v *View) CheckAnchorAncestry(anchor *types.CheckpointAnchor) (isDecided bool, err error) {
	position, roots := v.Finalized.Header.Position, &anchor.Manifest.Core.RecentRoots
	slot, anchorPosition := position.GetSlot(), anchor.GetAnchorHeader().Position
	distance := anchorPosition.GetSlot() - slot
	if position.IsZero() || distance >= 1 && distance <= types.RecentRootCount && roots.GetAt(slot) == v.Finalized.Root {
		return true, nil
	}
	isConflict := distance <= types.RecentRootCount
	if position.IsSegment() {
		// recent_roots has only each slot's last segment, but a descendant shares the slots before.
		isConflict = distance < types.RecentRootCount && roots.GetAt(slot-1) != v.FinalizedState.RecentRoots.GetAt(slot-1)
	}
	if isConflict {
		return true, NewConflictError(anchorPosition, v.Finalized)
	}
	return false, nil
}
