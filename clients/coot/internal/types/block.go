package types

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
)

// Votes, certificates and blocks.
type (
	VoteData struct {
		// Round is the encoded position of the block, plus MaxSlot in a finalize vote.
		Round     uint64
		BlockRoot Root
		Source    Justified
		SetsRoot  Root
	}
	Vote struct {
		Data   VoteData
		Commit bool
	}
	SignedVote struct {
		Vote      Vote
		GroupID   uint64
		Signature BLSSignature
	}
	Aggregate struct {
		Bits      Bits `ssz-type:"bitlist" ssz-max:"32768"`
		Signature BLSSignature
	}
	Certificate struct {
		Data          VoteData
		Commit, Plain Aggregate
	}
	BlockHeader struct {
		Position          Position
		Proposer          uint64
		ParentRoot        Root
		StateRoot         Root
		BodyRoot          Root
		Height            uint64
		JustifiedPosition Position
		SetsRoot          Root
		RecentRootsRoot   Root
	}
	SignedBlockHeader struct {
		Header    BlockHeader
		Signature BLSSignature
	}
	BlockEvidence struct{ First, Second SignedBlockHeader }
	VoteEvidence  struct{ First, Second SignedVote }
	BlockBody     struct {
		// Certificates has the block's certificate, and then its attendance certificate.
		Certificates  []Certificate     `ssz-max:"2"`
		BlockEvidence []BlockEvidence   `ssz-max:"16"`
		VoteEvidence  []VoteEvidence    `ssz-max:"16"`
		Operations    []SignedOperation `ssz-max:"4"`
		Transfers     []SignedTransfer  `ssz-max:"524288"`
		Results       []byte            `ssz-max:"524288"`
	}
	SignedBlock struct {
		Header    BlockHeader
		Signature BLSSignature
		Body      BlockBody
	}
)

// GetSlot returns the slot of the block.
func (h *BlockHeader) GetSlot() uint64 { return h.Position.GetSlot() }

// CompareRank orders headers by FC-HEAD-1.
func CompareRank(left, right *BlockHeader) int {
	return cmp.Or(left.JustifiedPosition.Compare(right.JustifiedPosition), cmp.Compare(left.Height, right.Height), left.Position.Compare(right.Position))
}

// Block is a SignedBlock with the hashes that every user needs. It is immutable.
type Block struct {
	SignedBlock
	Root                      Root
	TransferHashes, PartRoots []Root
	// ActualBodyRoot is root(body), whatever the header claims.
	ActualBodyRoot Root
	EncodedBody    []byte
}

// MaxBlockBytes is the size of the largest valid block.
const MaxBlockBytes = 129*MaxTransfers + 1_310_720

// NewBlock hashes a block. It encodes the block if encoded is nil.
func NewBlock(signed *SignedBlock, encoded []byte) *Block {
	if encoded == nil {
		encoded = Encode(signed)
	}
	hashes := HashTransfers(signed.Body.Transfers)
	partRoots := ComputePartRoots(signed.Body.Transfers, hashes)
	bodyRoot := combineBodyRoot(&signed.Body, computeTransfersRoot(partRoots, uint64(len(hashes))))
	return &Block{*signed, ComputeRoot(&signed.Header), hashes, partRoots, bodyRoot, encoded[BodyOffset:]}
}

// BlockHeaderBytes is the encoded size of a BlockHeader, with which an encoded SignedBlock starts.
const BlockHeaderBytes = 192

// WithSignature returns a block with another signature that shares the body.
func (b *Block) WithSignature(signature BLSSignature) *Block {
	signed := *b
	signed.Signature = signature
	return &signed
}

// EncodePrefix returns the bytes of the encoding that precede EncodedBody.
func (b *Block) EncodePrefix() []byte {
	return Encode(&SignedBlock{Header: b.Header, Signature: b.Signature})[:BodyOffset]
}

// Encode returns a copy of the whole encoding.
func (b *Block) Encode() []byte { return slices.Concat(b.EncodePrefix(), b.EncodedBody) }

// CountBytes returns the length of the encoding.
func (b *Block) CountBytes() int { return BodyOffset + len(b.EncodedBody) }

// DecodeBlock decodes and hashes a SignedBlock. The block aliases encoded.
func DecodeBlock(encoded []byte) (*Block, error) {
	signed, err := ViewBlock(encoded)
	if err != nil {
		return nil, err
	}
	return NewBlock(signed, encoded), nil
}

// GetSignedHeader returns the header with its signature.
func (b *SignedBlock) GetSignedHeader() SignedBlockHeader {
	return SignedBlockHeader{b.Header, b.Signature}
}

// ComputeBodyRoot returns root(body), given HashTransfers(body.Transfers).
func ComputeBodyRoot(body *BlockBody, transferHashes []Root) Root {
	return combineBodyRoot(body, computeTransfersRoot(ComputePartRoots(body.Transfers, transferHashes), uint64(len(body.Transfers))))
}

// HashTreeRoot replaces the codec's own hashing, which cannot apply SSZ-5.
func (b *BlockBody) HashTreeRoot() ([32]byte, error) {
	return ComputeBodyRoot(b, HashTransfers(b.Transfers)), nil
}

// GetCertificate returns a copy of the certificate that the block justifies with, or nil. A copy does not retain the body.
func (b *BlockBody) GetCertificate() *Certificate {
	if len(b.Certificates) == 0 {
		return nil
	}
	return new(b.Certificates[0])
}

func computeListRoot[T any](elements []T, height int) merkle.Chunk {
	roots := make([]merkle.Chunk, len(elements))
	for index := range elements {
		roots[index] = ComputeRoot(&elements[index])
	}
	return merkle.MixLength(merkle.Merkleize(roots, 0, height), uint64(len(elements)))
}

// combineBodyRoot returns root(body) with transfersRoot as the root of its transfers.
func combineBodyRoot(body *BlockBody, transfersRoot Root) Root {
	const evidenceHeight, operationsHeight, resultsHeight, bodyHeight = 4, 2, 14, 3
	// The list has a second leaf only if that is used, so that the roots of earlier versions stay (SSZ-5).
	certificatesHeight := len(body.Certificates) / 2
	return merkle.Merkleize([]merkle.Chunk{
		computeListRoot(body.Certificates, certificatesHeight),
		computeListRoot(body.BlockEvidence, evidenceHeight), computeListRoot(body.VoteEvidence, evidenceHeight),
		computeListRoot(body.Operations, operationsHeight),
		transfersRoot, merkle.MixLength(merkle.MerkleizeBytes(body.Results, resultsHeight), uint64(len(body.Results))),
	}, 0, bodyHeight)
}
