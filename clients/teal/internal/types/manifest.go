package types

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
)

// A large block is split into parts that can be verified separately (PART-ROOT-1).
const (
	partDepth     = 10
	PartTransfers = 1 << partDepth
	MaxParts      = MaxTransfers / PartTransfers
)

// BlockManifest is a block without its transfers, which travel in parts.
type BlockManifest struct {
	Block         SignedBlock
	TransferCount uint64
	PartRoots     []Root `max:"512"`
}

// NewBlockManifest returns the manifest of block.
func NewBlockManifest(block *SignedBlock) *BlockManifest {
	manifest := &BlockManifest{Block: *block, TransferCount: uint64(block.Body.Transfers.Len()), PartRoots: block.Body.GetPartRoots()}
	body := &manifest.Block.Body
	body.Transfers, body.hashes, body.partRoots, body.root = nil, nil, nil, nil
	return manifest
}

// CheckForm validates the manifest's structure, in gossip with minCount 1 (GOSSIP-MANIFEST-1). A proposal may have no transfer. The other
// methods require that it passes.
func (m *BlockManifest) CheckForm(minCount uint64) error {
	body, count := &m.Block.Body, m.TransferCount
	if len(body.Transfers) > 0 || count < minCount || count > MaxTransfers ||
		uint64(len(body.Results)) != count || uint64(len(m.PartRoots)) != (count+PartTransfers-1)/PartTransfers {
		return Reject("GOSSIP-MANIFEST-1", CodeMalformedManifest,
			"transfer_count=%d with %d transfers, %d results and %d part roots, expected %d..%d with no transfers, one result each and one root for each %d",
			count, body.Transfers.Len(), len(body.Results), len(m.PartRoots), minCount, MaxTransfers, PartTransfers)
	}
	return nil
}

// BuildBlock returns the manifest's block with the given transfers and their hashes, which the caller
// has verified against PartRoots. Its body root comes from PartRoots, so that with nil arguments the
// result serves for the header checks; such a block must not be imported.
func (m *BlockManifest) BuildBlock(transfers Transfers, hashes []Root) *SignedBlock {
	block := m.Block
	block.Body.Transfers, block.Body.hashes, block.Body.partRoots = transfers, hashes, m.PartRoots
	block.Body.root = new(block.Body.computeRoot(m.PartRoots, int(m.TransferCount)))
	return &block
}

// VerifyPart checks a part against the manifest, for an index in range, and returns the hash of each
// transfer (PART-VERIFY-1).
func (m *BlockManifest) VerifyPart(index int, transfers Transfers) ([]Root, error) {
	if expected := min(PartTransfers, int(m.TransferCount)-index*PartTransfers); transfers.Len() != expected {
		return nil, Reject("PART-VERIFY-1", CodeWrongPart, "part index=%d has %d transfers, expected %d", index, transfers.Len(), expected)
	}
	hashes := transfers.ComputeHashes()
	if root := transfers.computePartRoots(hashes)[0]; root != m.PartRoots[index] {
		return nil, Reject("PART-VERIFY-1", CodeWrongPart, "part index=%d has root=%#x, expected %#x", index, root, m.PartRoots[index])
	}
	return hashes, nil
}

// GetPart returns the transfers of the part at index, in place.
func (t Transfers) GetPart(index int) Transfers {
	const partBytes = PartTransfers * TransferSize
	return t[index*partBytes : min((index+1)*partBytes, len(t))]
}

func (t Transfers) computePartRoots(hashes []Root) (roots []Root) {
	for leaves := range slices.Chunk(t.computeSignedRoots(hashes), PartTransfers) {
		roots = append(roots, merkle.ComputeRoot(leaves, partDepth))
	}
	return roots
}
