package broadcast

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// PreviewPart is a part whose signatures can be verified before its block exists or is complete.
type PreviewPart struct {
	types.HashedTransfers
	Root types.Root
}

// StartPreview starts to request the parts of an accepted preview.
func (e *Exchange) StartPreview(preview *types.Preview) {
	draft := newPreviewDraft(preview)
	defer e.lock()()
	if e.findAssembly(draft.root) == nil {
		e.requestParts(e.addAssembly(draft))
	}
}

// ServePreview starts a complete assembly for a preview that this node publishes. It retains content.
func (e *Exchange) ServePreview(preview *types.Preview, content types.HashedTransfers) {
	draft := newPreviewDraft(preview)
	draft.adoptParts(types.ViewEncoding(content.Transfers), content.Hashes)
	defer e.lock()()
	e.noteProgress(e.addAssembly(draft))
}

// TakePreviewParts returns up to maxCount received parts that it has not returned before. They are read-only.
func (e *Exchange) TakePreviewParts(maxCount int) (parts []PreviewPart) {
	defer e.lock()()
	for _, current := range e.assemblies {
		for len(current.unchecked) > 0 && len(parts) < maxCount {
			index := current.unchecked[0]
			current.unchecked = current.unchecked[1:]
			content := types.HashedTransfers{Transfers: types.ViewTransfers(current.slicePart(index)), Hashes: current.sliceHashes(index)}
			parts = append(parts, PreviewPart{content, current.partRoots[index]})
		}
	}
	return parts
}

// finishPreview ends a preview's requests. If block has its parts, they are served from the block's memory from now on.
func (a *assembly) finishPreview(block *types.Block) {
	a.isStopped, a.unchecked = true, nil
	clear(a.requests)
	first := slices.Index(block.PartRoots, a.partRoots[0])
	start, end := first*types.PartTransfers, first*types.PartTransfers+a.transferCount
	if first >= 0 && end <= len(block.TransferHashes) && slices.Equal(block.PartRoots[first:][:a.countParts()], a.partRoots) {
		a.adoptParts(types.ViewEncoding(block.Body.Transfers[start:end]), block.TransferHashes[start:end])
	}
}
