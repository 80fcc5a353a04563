package broadcast

import (
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// AddPreview starts the assembly of a preview that gossip validation accepted (PART-PREVIEW-3).
func (e *Exchange) AddPreview(preview *wire.Preview) {
	count := len(preview.PartRoots) * types.PartTransfers
	e.startAssembly(types.NewPartList(ssz.Root(preview), preview.Slot, make([]types.SignedTransfer, count), make([]ssz.Hash, count), preview.PartRoots), true)
}

// AddOwnPreview offers the parts of a preview that this node publishes.
func (e *Exchange) AddOwnPreview(parts *types.Block) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	a := e.addAssembly(parts, true)
	a.isTaken = true
	a.markComplete(parts, e.Clock.Monotonic())
}

// TakePreview returns the parts of a complete preview that it has not returned before, or nil.
func (e *Exchange) TakePreview() *types.Block {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.assemblies {
		if a.isPreviewReady() {
			a.isTaken = true
			return a.block
		}
	}
	return nil
}

func (a *assembly) isPreviewReady() bool { return a.isPreview && !a.isTaken && a.isComplete() }

// sharePartsWithPreviews frees each complete preview whose parts a block's assembly has too, in the
// same order. The preview is then served from the block's memory.
func (e *Exchange) sharePartsWithPreviews(source *assembly) {
	for _, a := range e.assemblies {
		if source.isPreview || !a.isPreview || !a.isComplete() {
			continue
		}
		roots, block := a.block.GetPartRoots(), source.block
		first := source.partIndices[roots[0]]
		start, end := first*types.PartTransfers, (first+len(roots))*types.PartTransfers
		isShared := end <= len(block.Body.Transfers)
		for offset, root := range roots {
			isShared = isShared && block.GetPartRoots()[first+offset] == root && source.verified.has(first+offset)
		}
		if isShared {
			a.block = types.NewPartList(a.block.Root, a.block.Header.GetSlot(), block.Body.Transfers[start:end], block.GetTransferHashes()[start:end], roots)
		}
	}
}

// CopyKnownParts fills in the parts of an allocated block that some assembly has, and returns their indices.
func (e *Exchange) CopyKnownParts(block *types.Block) []int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.copyKnownParts(block)
}

func (e *Exchange) copyKnownParts(block *types.Block) (copied []int) {
	for index, root := range block.GetPartRoots() {
		for _, source := range e.assemblies {
			sourceIndex, hasPart := source.partIndices[root]
			if !hasPart || !source.verified.has(sourceIndex) {
				continue
			}
			// A part's root does not cover its length, so a manifest may claim another one.
			if transfers := types.GetPart(source.block.Body.Transfers, sourceIndex); len(transfers) == len(types.GetPart(block.Body.Transfers, index)) {
				block.SetPart(index, transfers, types.GetPart(source.block.GetTransferHashes(), sourceIndex))
				copied = append(copied, index)
				break
			}
		}
	}
	return copied
}

// listRequestedParts returns the parts of target that are outstanding and not overdue, in any assembly.
func (e *Exchange) listRequestedParts(target *assembly, now time.Duration) (requested bitset) {
	for _, a := range e.assemblies {
		for _, l := range a.peerProgress {
			for _, r := range l.outstanding {
				index, hasPart := target.partIndices[a.block.GetPartRoots()[r.index]]
				if a == target {
					index = r.index
				}
				if hasPart && now < r.overdueAt {
					requested.add(index)
				}
			}
		}
	}
	return requested
}

// AbandonPreviews stops requesting and verifying the previews of lastSlot and earlier. Their parts are still served.
func (e *Exchange) AbandonPreviews(lastSlot uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, a := range e.assemblies {
		a.isTaken = a.isTaken || a.isPreview && a.block.Header.GetSlot() <= lastSlot
	}
}
