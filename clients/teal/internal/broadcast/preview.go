package broadcast

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// StartPreview starts the assembly of an accepted preview (PART-PREVIEW-3). Its publisher passes all
// its transfers and their hashes, and other nodes nil.
func (e *Exchange) StartPreview(preview *wire.Preview, transfers types.Transfers, hashes []types.Root, now time.Time) {
	manifest := &types.BlockManifest{TransferCount: uint64(len(preview.PartRoots)) * types.PartTransfers, PartRoots: preview.PartRoots}
	manifest.Block.Header.Position = types.NewPlainPosition(preview.Slot)
	added := e.addAssembly(ssz.ComputeRoot(preview), manifest, now)
	added.isPreview = true
	e.fillAssembly(added, transfers, hashes, now)
}

// ExpirePreviews stops requesting the parts of previews up to importedSlot, and drops those of slots that have ended.
func (e *Exchange) ExpirePreviews(importedSlot uint64, clockSlot int64) {
	e.assemblies = slices.DeleteFunc(e.assemblies, func(current *assembly) bool {
		return current.isPreview && int64(current.getPosition().GetSlot()) < clockSlot
	})
	for _, current := range e.assemblies {
		if current.isPreview && current.getPosition().GetSlot() <= importedSlot {
			current.isNeeded, current.hashes = false, nil
		}
	}
}

// FindPart returns the read-only transfers and hashes of a verified part with that root, or nil.
func (e *Exchange) FindPart(partRoot types.Root) (types.Transfers, []types.Root) {
	for _, current := range e.assemblies {
		if index, found := current.partIndices[partRoot]; found && current.verified.Get(index) && current.hashes != nil {
			part := current.transfers.GetPart(index)
			return part, current.hashes[index*types.PartTransfers:][:part.Len()]
		}
	}
	return nil, nil
}
