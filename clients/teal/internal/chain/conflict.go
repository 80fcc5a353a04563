package chain

import (
	"errors"
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// ErrFinalityConflict marks a validly finalized chain that lacks the node's finalized block (SYNC-JUMP-4).
var ErrFinalityConflict = errors.New("the checkpoint's chain conflicts with the finalized block")

// NewFinalityConflict returns ErrFinalityConflict with the slot and root of finalized.
func NewFinalityConflict(finalized *types.BlockHeader) error {
	return fmt.Errorf("%w of slot=%d and block_root=%#x; keep all data (SYNC-JUMP-4)", ErrFinalityConflict, finalized.GetSlot(), finalized.ComputeRoot())
}

// CheckAnchorDescent fails if the recent roots of a verified anchor contradict the finalized block. isDecided
// is false if they neither contain nor exclude it (SYNC-JUMP-4, step 1).
func (v *View) CheckAnchorDescent(anchor *types.CheckpointAnchor) (isDecided bool, err error) {
	finalized, anchorHeader, roots := v.GetFinalized(), anchor.GetAnchorHeader(), &anchor.Manifest.Core.RecentRoots
	if finalized.Header.Height == 0 || !anchorHeader.Position.IsAfter(finalized.Header.Position) {
		return true, nil
	}
	slot := finalized.Header.GetSlot()
	distance := anchorHeader.GetSlot() - slot
	switch {
	case distance > types.RecentRootCount:
		return false, nil
	case distance > 0 && roots[slot%types.RecentRootCount] == finalized.Root:
		return true, nil
	case finalized.Header.Position.IsSegment() && (distance == types.RecentRootCount || roots[(slot-1)%types.RecentRootCount] == v.rootBeforeFinalizedSlot):
		return false, nil // The entry of its slot may be a later segment.
	}
	return true, NewFinalityConflict(&finalized.Header)
}
