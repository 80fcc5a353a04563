package types

import (
	"encoding/binary"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
)

const (
	partHeight = 10
	// PartTransfers is the number of transfers in each part of a block but the last (PART-ROOT-1).
	PartTransfers = 1 << partHeight
	// MaxInlineParts is the most parts that a Proposal carries.
	MaxInlineParts = 4
)

// The containers of broadcast.md.
type (
	BlockManifest struct {
		Block         SignedBlock
		TransferCount uint64
		PartRoots     []Root `ssz-max:"512"`
	}
	Preview struct {
		Slot, Sequence uint64
		PartRoots      []Root `ssz-max:"512"`
	}

	SignedPreview struct {
		Preview   Preview
		PublicKey EdKey
		Signature EdSignature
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

// ComputePartRoots returns the root of each part (PART-ROOT-1), given HashTransfers(transfers).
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
	manifest := &BlockManifest{block.SignedBlock, uint64(len(block.Body.Transfers)), block.PartRoots}
	manifest.Block.Body.Transfers = nil
	return manifest
}

// ComputeBodyRoot returns root(body) of the whole block.
func (m *BlockManifest) ComputeBodyRoot() Root {
	return combineBodyRoot(&m.Block.Body, computeTransfersRoot(m.PartRoots, m.TransferCount))
}

// CountParts returns the number of parts of a block.
func CountParts(transferCount int) int { return (transferCount + PartTransfers - 1) / PartTransfers }

// GetPartRange returns the indices of a part's transfers.
func GetPartRange(transferCount, index int) (start, end int) {
	return index * PartTransfers, min((index+1)*PartTransfers, transferCount)
}

// GetPart returns a part that aliases the block.
func (b *Block) GetPart(index int) *EncodedPart {
	start, end := GetPartRange(len(b.Body.Transfers), index)
	return &EncodedPart{b.Root, uint64(index), SliceTransfers(b.EncodedBody)[start*SignedTransferBytes : end*SignedTransferBytes]}
}

// CheckForm is GOSSIP-MANIFEST-1, except that it allows a block without transfers.
func (m *BlockManifest) CheckForm() error {
	body := &m.Block.Body
	if len(body.Transfers) > 0 || uint64(len(body.Results)) != m.TransferCount || len(m.PartRoots) != CountParts(len(body.Results)) {
		return Reject("GOSSIP-MANIFEST-1", CodeMalformedManifest,
			"transfer_count=%d with %d results, %d part roots and %d listed transfers, expected a result for each transfer, a root for each part and an empty list",
			m.TransferCount, len(body.Results), len(m.PartRoots), len(body.Transfers))
	}
	return nil
}

// AllocateBody returns the encoded body with zero bytes in place of the transfers.
func (m *BlockManifest) AllocateBody() []byte {
	withoutTransfers, transferBytes := Encode(&m.Block.Body), int(m.TransferCount)*SignedTransferBytes
	start, _ := findTransfers(withoutTransfers)
	body := make([]byte, len(withoutTransfers)+transferBytes)
	copy(body, withoutTransfers[:start])
	copy(body[start+transferBytes:], withoutTransfers[start:])
	setTransfersEnd(body, start+transferBytes)
	return body
}

// AssembleBlock returns the block, given the filled result of AllocateBody and its transfers' hashes. It neither copies nor hashes them.
func (m *BlockManifest) AssembleBlock(body []byte, hashes []Root) *Block {
	block := &Block{m.Block, ComputeRoot(&m.Block.Header), hashes, m.PartRoots, m.ComputeBodyRoot(), body}
	block.Body.Transfers = ViewTransfers(SliceTransfers(body))
	return block
}
