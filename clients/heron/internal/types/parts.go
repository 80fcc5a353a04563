package types

import (
	"encoding/binary"
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// The parts of a block's transfers (PART-ROOT-1).
const (
	partDepth     = 10
	PartTransfers = 1 << partDepth
	MaxParts      = MaxTransfers / PartTransfers
)

// BlockManifest is a block without its transfers, and the roots of their parts.
type BlockManifest struct {
	Block         SignedBlock
	TransferCount uint64
	PartRoots     []ssz.Hash `limit:"512"`
}

// CountParts returns the number of parts of transferCount transfers.
func CountParts(transferCount int) int { return (transferCount + PartTransfers - 1) / PartTransfers }

// GetPart returns the elements of part index, of a block's transfers or of their hashes.
func GetPart[T any](elements []T, index int) []T {
	return elements[index*PartTransfers : min((index+1)*PartTransfers, len(elements))]
}

// ComputePartRoot implements PART-ROOT-1 for one part, given HashTransfers(transfers).
func ComputePartRoot(transfers []SignedTransfer, hashes []ssz.Hash) ssz.Hash {
	const batchDepth = 7
	batchRoots := make([]ssz.Hash, 0, PartTransfers>>batchDepth)
	var halves, pairs [2 << batchDepth]ssz.Hash
	for start := 0; start < len(transfers); start += 1 << batchDepth {
		batch := transfers[start:min(start+1<<batchDepth, len(transfers))]
		for i := range batch {
			halves[2*i], halves[2*i+1] = ssz.Hash(batch[i].Signature[:32]), ssz.Hash(batch[i].Signature[32:])
		}
		for i, signatureRoot := range ssz.HashLayer(halves[:2*len(batch)]) {
			pairs[2*i], pairs[2*i+1] = hashes[start+i], signatureRoot
		}
		batchRoots = append(batchRoots, ssz.Merkleize(ssz.HashLayer(pairs[:2*len(batch)]), 0, batchDepth))
	}
	return ssz.Merkleize(batchRoots, batchDepth, partDepth)
}

// ComputePartRoots returns the root of each part, given HashTransfers(transfers).
func ComputePartRoots(transfers []SignedTransfer, hashes []ssz.Hash) []ssz.Hash {
	roots := make([]ssz.Hash, CountParts(len(transfers)))
	for index := range roots {
		roots[index] = ComputePartRoot(GetPart(transfers, index), GetPart(hashes, index))
	}
	return roots
}

// computeTransfersRoot returns the root of a List[SignedTransfer, MAX_TRANSFERS].
func computeTransfersRoot(partRoots []ssz.Hash, transferCount int) Root {
	return ssz.MixInLength(ssz.Merkleize(slices.Clone(partRoots), partDepth, TransfersDepth), transferCount)
}

// BuildManifest returns the block's manifest, which shares its memory.
func (b *Block) BuildManifest() *BlockManifest {
	manifest := &BlockManifest{Block: b.SignedBlock, TransferCount: uint64(len(b.Body.Transfers)), PartRoots: b.GetPartRoots()}
	manifest.Block.Body.Transfers = nil
	return manifest
}

// IsWellFormed reports whether the manifest has no transfers, and the results and part roots of TransferCount.
func (m *BlockManifest) IsWellFormed() bool {
	body := &m.Block.Body
	return len(body.Transfers) == 0 && uint64(len(body.Results)) == m.TransferCount && len(m.PartRoots) == CountParts(len(body.Results))
}

// NewPartList returns a Block that only holds parts, for the exchange of a preview with root.
func NewPartList(root Root, slot uint64, transfers []SignedTransfer, hashes, partRoots []ssz.Hash) *Block {
	block := NewBlock(&SignedBlock{Header: BlockHeader{Position: NewPlainPosition(slot)}, Body: BlockBody{Transfers: transfers}}, hashes)
	block.Root, block.GetPartRoots = root, func() []ssz.Hash { return partRoots }
	return block
}

// NewBuiltBlock sets unsigned's body root and wraps it. partRoots has the roots of its first parts, if they are known.
func NewBuiltBlock(unsigned *SignedBlock, hashes, partRoots []ssz.Hash) *Block {
	transfers := unsigned.Body.Transfers
	knownCount := len(partRoots) * PartTransfers
	partRoots = slices.Concat(partRoots, ComputePartRoots(transfers[knownCount:], hashes[knownCount:]))
	unsigned.Header.BodyRoot = unsigned.Body.computeRoot(partRoots, len(transfers))
	return NewBlock(unsigned, hashes).WithPartRoots(partRoots)
}

// WithPartRoots returns a copy of a block whose part roots are already known.
func (b *Block) WithPartRoots(partRoots []ssz.Hash) *Block {
	block := *b
	block.setPartRoots(func() []ssz.Hash { return partRoots }, len(b.Body.Transfers))
	return &block
}

// VerifyPart reports whether transfers are the block's part index, and returns their hashes.
func (b *Block) VerifyPart(index int, transfers []SignedTransfer) (hashes []ssz.Hash, isValid bool) {
	hashes = HashTransfers(transfers)
	return hashes, len(transfers) == len(GetPart(b.Body.Transfers, index)) && ComputePartRoot(transfers, hashes) == b.GetPartRoots()[index]
}

// SetPart copies a verified part into a block from AllocateBlock.
func (b *Block) SetPart(index int, transfers []SignedTransfer, hashes []ssz.Hash) {
	copy(GetPart(b.Body.Transfers, index), transfers)
	copy(GetPart(b.GetTransferHashes(), index), hashes)
}

// BuildStub returns the block without transfers, whose GetBodyRoot is that of the complete block.
// It serves the header checks and must not be imported.
func (m *BlockManifest) BuildStub() *Block {
	block := NewBlock(&m.Block, nil)
	block.setPartRoots(func() []ssz.Hash { return m.PartRoots }, int(m.TransferCount))
	return block
}

// AllocateBlock returns the block of a manifest that has passed GOSSIP-MANIFEST-2, with zeroed
// transfers and transfer hashes. The caller overwrites both with verified parts before any other
// use. The transfers share the memory of the block's encoding.
func (m *BlockManifest) AllocateBlock() *Block {
	// The results are the last of the body's six lists, and the transfers precede them.
	const resultsOffsetPosition = 5 * 4
	stub, transfersBytes := ssz.Marshal(&m.Block), int(m.TransferCount)*SignedTransferBytes
	bodyStart, transfersStart := len(stub)-ssz.GetSize(&m.Block.Body), len(stub)-len(m.Block.Body.Results)
	resultsStart := transfersStart + transfersBytes
	encoding := make([]byte, len(stub)+transfersBytes)
	copy(encoding, stub[:transfersStart])
	copy(encoding[resultsStart:], stub[transfersStart:])
	binary.LittleEndian.PutUint32(encoding[bodyStart+resultsOffsetPosition:], uint32(resultsStart-bodyStart))

	signed, partRoots := m.Block, m.PartRoots
	signed.Body.Transfers, signed.Body.Results = ssz.FromBytes[SignedTransfer](encoding[transfersStart:resultsStart]), encoding[resultsStart:]
	block := NewBlock(&signed, make([]ssz.Hash, m.TransferCount))
	block.GetEncoding = func() []byte { return encoding }
	block.GetPartRoots = func() []ssz.Hash { return partRoots }
	block.GetBodyRoot = func() Root { return block.Header.BodyRoot }
	return block
}
