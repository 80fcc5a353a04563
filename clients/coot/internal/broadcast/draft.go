package broadcast

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// Draft is a block or a preview with those of its parts that have been verified against their roots.
type Draft struct {
	root types.Root
	// position is a plain slot for a preview.
	position types.Position
	// manifest is nil for a preview.
	manifest      *types.BlockManifest
	partRoots     []types.Root
	transferCount int
	// partIndices inverts partRoots. findPart fills it.
	partIndices map[types.Root]int

	// These are nil before the first part. transfers is a range of body in a block. A verified part's range never changes.
	body, transfers []byte
	hashes          []types.Root
	verified        types.Bits
}

// NewDraft returns a draft without parts for a manifest that passes CheckForm.
func NewDraft(manifest *types.BlockManifest) *Draft {
	header := &manifest.Block.Header
	return &Draft{
		root: types.ComputeRoot(header), position: header.Position, manifest: manifest,
		partRoots: manifest.PartRoots, transferCount: int(manifest.TransferCount), verified: types.NewBits(len(manifest.PartRoots)),
	}
}

func newPreviewDraft(preview *types.Preview) *Draft {
	return &Draft{
		root: types.ComputeRoot(preview), position: types.NewSlotPosition(preview.Slot),
		partRoots: preview.PartRoots, transferCount: len(preview.PartRoots) * types.PartTransfers, verified: types.NewBits(len(preview.PartRoots)),
	}
}

func (d *Draft) countParts() int { return len(d.partRoots) }

func (d *Draft) isPreview() bool { return d.manifest == nil }

// IsComplete reports whether no part is missing.
func (d *Draft) IsComplete() bool { return d.verified.Count() == d.countParts() }

// ListMissing returns the missing parts.
func (d *Draft) ListMissing() *types.PartSet {
	missing := &types.PartSet{BlockRoot: d.root, Parts: types.NewBits(d.countParts())}
	for index := range d.countParts() {
		if !d.verified.Has(index) {
			missing.Parts.Set(index)
		}
	}
	return missing
}

func (d *Draft) slicePart(index int) []byte {
	start, end := types.GetPartRange(d.transferCount, index)
	return d.transfers[start*types.SignedTransferBytes : end*types.SignedTransferBytes]
}

func (d *Draft) sliceHashes(index int) []types.Root {
	start, end := types.GetPartRange(d.transferCount, index)
	return d.hashes[start:end]
}

// verifyPart checks a part's length and root (PART-VERIFY-1), and returns its transfers' hashes. It reads only what never changes.
func (d *Draft) verifyPart(part *types.EncodedPart) ([]types.Root, error) {
	if part.Index >= uint64(d.countParts()) {
		return nil, fmt.Errorf("PART-VERIFY-1: part index=%d of block_root=%s, expected below %d", part.Index, d.root, d.countParts())
	}
	transfers := types.ViewTransfers(part.Transfers)
	if start, end := types.GetPartRange(d.transferCount, int(part.Index)); len(transfers) != end-start {
		return nil, fmt.Errorf("PART-VERIFY-1: part index=%d of block_root=%s has %d transfers, expected %d", part.Index, d.root, len(transfers), end-start)
	}
	hashes := types.HashTransfers(transfers)
	if root, expected := types.ComputePartRoots(transfers, hashes)[0], d.partRoots[part.Index]; root != expected {
		return nil, fmt.Errorf("PART-VERIFY-1: part index=%d of block_root=%s has root=%s, expected %s", part.Index, d.root, root, expected)
	}
	return hashes, nil
}

// AddPart verifies and copies a part.
func (d *Draft) AddPart(part *types.EncodedPart) error {
	hashes, err := d.verifyPart(part)
	if err == nil {
		d.storePart(int(part.Index), part.Transfers, hashes)
	}
	return err
}

func (d *Draft) allocateMemory() {
	if d.hashes != nil {
		return
	}
	d.hashes = make([]types.Root, d.transferCount)
	if d.isPreview() {
		d.transfers = make([]byte, d.transferCount*types.SignedTransferBytes)
	} else {
		d.body = d.manifest.AllocateBody()
		d.transfers = types.SliceTransfers(d.body)
	}
}

func (d *Draft) storePart(index int, transfers []byte, hashes []types.Root) {
	d.allocateMemory()
	copy(d.slicePart(index), transfers)
	copy(d.sliceHashes(index), hashes)
	d.verified.Set(index)
}

// copyParts takes the missing parts that source has, and reports whether there was one.
func (d *Draft) copyParts(source *Draft) (hasCopied bool) {
	for index, root := range d.partRoots {
		if d.verified.Has(index) {
			continue
		}
		// A false manifest may name a part of another length.
		start, end := types.GetPartRange(d.transferCount, index)
		if sourceIndex := source.findPart(root); sourceIndex >= 0 && source.verified.Has(sourceIndex) && len(source.sliceHashes(sourceIndex)) == end-start {
			d.storePart(index, source.slicePart(sourceIndex), source.sliceHashes(sourceIndex))
			hasCopied = true
		}
	}
	return hasCopied
}

// findPart returns the index of a part with that root, or -1.
func (d *Draft) findPart(root types.Root) int {
	if d.partIndices == nil {
		d.partIndices = make(map[types.Root]int, d.countParts())
		for index, partRoot := range d.partRoots {
			d.partIndices[partRoot] = index
		}
	}
	if index, isFound := d.partIndices[root]; isFound {
		return index
	}
	return -1
}

// GetBlock returns the block of a complete draft, without copying or hashing a transfer.
func (d *Draft) GetBlock() *types.Block {
	d.allocateMemory()
	return d.manifest.AssembleBlock(d.body, d.hashes)
}

// adoptParts completes the draft with memory that it shares with the caller.
func (d *Draft) adoptParts(transfers []byte, hashes []types.Root) {
	d.transfers, d.hashes = transfers, hashes
	for index := range d.countParts() {
		d.verified.Set(index)
	}
}

func (d *Draft) adoptBlock(block *types.Block) {
	d.body = block.EncodedBody
	d.adoptParts(types.SliceTransfers(d.body), block.TransferHashes)
}
