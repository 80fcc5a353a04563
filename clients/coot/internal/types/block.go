package types

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
)

// Votes, certificates and blocks.
type (
	VoteData struct {
		Slot      uint64    `json:"slot,string"`
		BlockRoot Root      `json:"block_root"`
		Source    Justified `json:"source"`
		SetsRoot  Root      `json:"sets_root"`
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
		Bits      Bits         `json:"bits" ssz-type:"bitlist" ssz-max:"32768"`
		Signature BLSSignature `json:"signature"`
	}
	Certificate struct {
		Data          VoteData
		Commit, Plain Aggregate
	}
	BlockHeader struct {
		Slot            uint64 `json:"slot,string"`
		Proposer        uint64 `json:"proposer_index,string"`
		ParentRoot      Root   `json:"parent_root"`
		StateRoot       Root   `json:"state_root"`
		BodyRoot        Root   `json:"body_root"`
		Height          uint64 `json:"height,string"`
		JustifiedSlot   uint64 `json:"justified_slot,string"`
		SetsRoot        Root   `json:"sets_root"`
		RecentRootsRoot Root   `json:"recent_roots_root"`
	}
	SignedBlockHeader struct {
		Header    BlockHeader  `json:"message"`
		Signature BLSSignature `json:"signature"`
	}
	BlockEvidence struct{ First, Second SignedBlockHeader }
	VoteEvidence  struct{ First, Second SignedVote }
	BlockBody     struct {
		Certificates  []Certificate     `ssz-max:"1"`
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

// CompareRank orders headers by FC-HEAD-1.
func CompareRank(left, right *BlockHeader) int {
	return cmp.Or(cmp.Compare(left.JustifiedSlot, right.JustifiedSlot), cmp.Compare(left.Height, right.Height), cmp.Compare(left.Slot, right.Slot))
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

// combineBodyRoot returns root(body) with transfersRoot as the root of its transfers.
func combineBodyRoot(body *BlockBody, transfersRoot Root) Root {
	const resultsHeight = 14
	// The first four fields are the left half of the body's tree.
	left := ComputeRoot(&struct {
		Certificates  []Certificate     `ssz-max:"1"`
		BlockEvidence []BlockEvidence   `ssz-max:"16"`
		VoteEvidence  []VoteEvidence    `ssz-max:"16"`
		Operations    []SignedOperation `ssz-max:"4"`
	}{body.Certificates, body.BlockEvidence, body.VoteEvidence, body.Operations})
	resultsRoot := merkle.MixLength(merkle.MerkleizeBytes(body.Results, resultsHeight), uint64(len(body.Results)))
	right := merkle.Merkleize([]merkle.Chunk{transfersRoot, resultsRoot}, 0, 2)
	return merkle.HashPair(left, right)
}
