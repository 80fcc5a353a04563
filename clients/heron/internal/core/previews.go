package core

import (
	"maps"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// PreviewVerifier verifies the signatures of previewed parts while the node would otherwise be
// idle, so that the import of their block does not have to (PART-PREVIEW-4).
type PreviewVerifier struct {
	core *Core
	// mutex is held during a verification, so that an import waits for its result instead of repeating it.
	mutex    sync.Mutex
	verified map[ssz.Hash]verifiedPart
}

// verifiedPart says that every signature of a part verifies under its sender's key in keys.
type verifiedPart struct {
	keys *state.State
	slot uint64
}

// VerifyCompleted verifies the previews whose parts have all arrived. Imports go first (NET-PRIORITY-1).
func (v *PreviewVerifier) VerifyCompleted() {
	for {
		v.core.Chain.WaitForImport()
		parts := v.core.Parts.TakePreview()
		if parts == nil {
			return
		}
		if head := v.core.Chain.GetView().HeadState; isPreviewUseful(head.Core.Position.GetSlot(), parts.Header.GetSlot()) && !v.core.Sync.IsCatchingUp() {
			v.verifyParts(parts, head)
		}
	}
}

// verifyParts remembers nothing if one signature fails: finding it would cost more than the import saves.
func (v *PreviewVerifier) verifyParts(parts *types.Block, head *state.State) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	transfers := parts.Body.Transfers
	for index := range transfers {
		if !head.HasAccount(transfers[index].Transfer.GetSender()) {
			return
		}
	}
	if v.core.Chain.Rules.VerifyTransfers(head, parts, v.core.Pool.ListUnverified(head, transfers)) {
		for _, root := range parts.GetPartRoots() {
			v.verified[root] = verifiedPart{head, parts.Header.GetSlot()}
		}
	}
}

// listUnverified implements transition.Options.ListUnverified.
func (v *PreviewVerifier) listUnverified(parent *state.State, block *types.Block) (indices []int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for partIndex, root := range block.GetPartRoots() {
		transfers := types.GetPart(block.Body.Transfers, partIndex)
		if part, isVerified := v.verified[root]; isVerified && haveSameKeys(part.keys, parent, transfers) {
			continue
		}
		for _, index := range v.core.Pool.ListUnverified(parent, transfers) {
			indices = append(indices, partIndex*types.PartTransfers+index)
		}
	}
	return indices
}

// haveSameKeys compares the keys of the transfers' senders, which exist in both states.
func haveSameKeys(a, b *state.State, transfers []types.SignedTransfer) bool {
	for index := 0; a != b && index < len(transfers); index++ {
		if sender := int(transfers[index].Transfer.GetSender()); *a.Accounts.GetKey(sender) != *b.Accounts.GetKey(sender) {
			return false
		}
	}
	return true
}

// dropObsolete forgets the previews of slots that have a block or have ended (PART-PREVIEW-3).
func (v *PreviewVerifier) dropObsolete() {
	lastSlot := max(v.core.Chain.GetView().Head.Header.GetSlot(), uint64(max(v.core.Chain.GetClockSlot()-1, 0)))
	v.core.Parts.AbandonPreviews(lastSlot)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	maps.DeleteFunc(v.verified, func(_ ssz.Hash, part verifiedPart) bool { return part.slot <= lastSlot })
}
