package types

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
)

const (
	// TransfersPerPart is the number of transfers in every part of a block but the last (PART-ROOT-1).
	TransfersPerPart = 1 << partDepth

	partDepth      = 10
	transfersDepth = 19
	bodyDepth      = 3
	// transfersFieldIndex is the index of Transfers in BlockBody.
	transfersFieldIndex = 4
)

// BlockManifest is a block whose transfers are replaced by their number and the roots of their parts.
type BlockManifest struct {
	Block         SignedBlock `json:"block"`
	TransferCount uint64      `json:"transfer_count"`
	PartRoots     []Root      `json:"part_roots" limit:"512"`
}

// PartSet announces or requests parts of a block. Parts has one bit for each part.
type PartSet struct {
	BlockRoot Root      `json:"block_root"`
	Parts     []ssz.Bit `json:"parts" limit:"512"`
}

// BlockPart holds the transfers of a block from index TransfersPerPart * Index.
type BlockPart struct {
	BlockRoot Root             `json:"block_root"`
	Index     uint64           `json:"index"`
	Transfers []SignedTransfer `json:"transfers" limit:"1024"`
}

// SplitBlock implements PART-ROOT-1. The results share memory with block.
func SplitBlock(block *SignedBlock) (manifest *BlockManifest, parts []BlockPart) {
	manifest = &BlockManifest{Block: *block, TransferCount: uint64(len(block.Body.Transfers))}
	manifest.Block.Body.Transfers = nil
	for transfers := range slices.Chunk(block.Body.Transfers, TransfersPerPart) {
		manifest.PartRoots = append(manifest.PartRoots, ComputePartRoot(transfers))
		parts = append(parts, BlockPart{BlockRoot: block.Root(), Index: uint64(len(parts)), Transfers: transfers})
	}
	return manifest, parts
}

// ComputePartRoot returns the root of at most TransfersPerPart transfers, an inner node of the block's list (PART-ROOT-1).
func ComputePartRoot(transfers []SignedTransfer) Root {
	return ssz.Merkleize(new(SignedTransfer).AppendRootsSSZ(nil, transfers), partDepth)
}

// ComputeBodyRoot returns the root of the complete block's body (PART-ROOT-1).
func (m *BlockManifest) ComputeBodyRoot() Root {
	fieldRoots := ssz.GetLeaves(&m.Block.Body)
	fieldRoots[transfersFieldIndex] = ssz.MixInLength(ssz.MerkleizeSubtrees(m.PartRoots, partDepth, transfersDepth), m.TransferCount)
	return ssz.Merkleize(fieldRoots, bodyDepth)
}

// JoinParts returns the block with the transfers of parts, in their order. It checks no root.
func (m *BlockManifest) JoinParts(parts []BlockPart) *SignedBlock {
	block := m.Block
	block.Body.Transfers = nil
	for _, part := range parts {
		block.Body.Transfers = append(block.Body.Transfers, part.Transfers...)
	}
	return &block
}

// Preview announces full parts with which the block of Slot is going to begin (PART-PREVIEW-1).
type Preview struct {
	Slot      uint64 `json:"slot"`
	Sequence  uint64 `json:"sequence"`
	PartRoots []Root `json:"part_roots" limit:"512"`
}

// SignedPreview is a preview with the building node's key and signature.
type SignedPreview struct {
	Preview   Preview     `json:"preview"`
	PublicKey EdKey       `json:"public_key"`
	Signature EdSignature `json:"signature"`
}
