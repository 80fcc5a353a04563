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
	return fmt.Errorf("%w of slot=%d and block_root=%#x; keep all data (SYNC-JUMP-4)", ErrFinalityConflict, finalized.Slot, finalized.ComputeRoot())
}

// CheckAnchorDescent fails if the recent roots of a verified anchor contradict the finalized block. isDecided
// is false if they do not reach back to it.
func CheckAnchorDescent(anchor *types.CheckpointAnchor, finalized *Entry) (isDecided bool, err error) {
	switch slot, anchorSlot := finalized.Header.Slot, anchor.GetAnchorHeader().Slot; {
	case slot == 0 || anchorSlot <= slot:
	case anchorSlot-slot > types.RecentRootCount:
		return false, nil
	case anchor.Manifest.Core.RecentRoots[slot%types.RecentRootCount] != finalized.Root:
		return true, NewFinalityConflict(&finalized.Header)
	}
	return true, nil
}
