package types

import (
	"encoding/binary"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
)

const (
	partHeight = 10
	// PartTransfers is the number of transfers in each part of a block but the last (PART-ROOT-1).
	PartTransfers  = 1 << partHeight
	partFixedBytes = 44
)

// The containers of broadcast.md.
type (
	BlockManifest struct {
		Block         SignedBlock
		TransferCount uint64
		PartRoots     []Root `ssz-max:"512"`
	}
	PartSet struct {
		BlockRoot Root
		Parts     Bits `ssz-type:"bitlist" ssz-max:"512"`
	}
	BlockPart struct {
		BlockRoot Root
		Index     uint64
		Transfers []SignedTransfer `ssz-max:"1024"`
	}
)

// EncodedPart is a BlockPart whose transfers stay encoded.
type EncodedPart struct {
	BlockRoot Root
	Index     uint64
	Transfers []byte
}

// ViewPart decodes a BlockPart. The result aliases encoded.
func ViewPart(encoded []byte) (*EncodedPart, error) {
	transfers, err := sliceFinalTransfers(encoded, partFixedBytes, PartTransfers)
	if err != nil {
		return nil, err
	}
	return &EncodedPart{Root(encoded), binary.LittleEndian.Uint64(encoded[len(Root{}):]), transfers}, nil
}

// EncodePrefix returns the bytes of the encoding that precede the transfers.
func (p *EncodedPart) EncodePrefix() []byte {
	return Encode(&BlockPart{BlockRoot: p.BlockRoot, Index: p.Index})
}

// ComputePartRoots implements PART-ROOT-1, given HashTransfers(transfers).
func ComputePartRoots(transfers []SignedTransfer, hashes []Root) (partRoots []Root) {
	for batchRoots := range slices.Chunk(computeBatchRoots(transfers, hashes), PartTransfers/transferBatchLength) {
		partRoots = append(partRoots, merkle.Merkleize(batchRoots, transferBatchHeight, partHeight))
	}
	return partRoots
}

// computeTransfersRoot returns the root of List[SignedTransfer, MAX_TRANSFERS].
func computeTransfersRoot(partRoots []Root, transferCount uint64) Root {
	const listHeight = 19
	chunks := make([]merkle.Chunk, len(partRoots))
	for index, root := range partRoots {
		chunks[index] = root
	}
	return merkle.MixLength(merkle.Merkleize(chunks, partHeight, listHeight), transferCount)
}

// NewManifest returns a block's manifest.
func NewManifest(block *Block) *BlockManifest {
	manifest := &BlockManifest{block.SignedBlock, uint64(len(block.Body.Transfers)), ComputePartRoots(block.Body.Transfers, block.TransferHashes)}
	manifest.Block.Body.Transfers = nil
	return manifest
}

// ComputeBodyRoot returns root(body) of the whole block.
func (m *BlockManifest) ComputeBodyRoot() Root {
	return combineBodyRoot(&m.Block.Body, computeTransfersRoot(m.PartRoots, m.TransferCount))
}

// AllocateEncoding returns the whole block's encoding with zero bytes in place of the transfers.
func (m *BlockManifest) AllocateEncoding() []byte {
	withoutTransfers, transferBytes := Encode(&m.Block), int(m.TransferCount)*SignedTransferBytes
	start, _ := findTransfers(withoutTransfers)
	encoded := make([]byte, len(withoutTransfers)+transferBytes)
	copy(encoded, withoutTransfers[:start])
	copy(encoded[start+transferBytes:], withoutTransfers[start:])
	setTransfersEnd(encoded, start+transferBytes)
	return encoded
}
