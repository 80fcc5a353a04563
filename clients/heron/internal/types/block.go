package types

import (
	"cmp"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

// BlockHeader commits to a block's body and post-state.
type BlockHeader struct {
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

// Root returns the block's root.
func (h *BlockHeader) Root() Root { return ssz.Root(h) }

// GetSlot returns the slot of the block's position.
func (h *BlockHeader) GetSlot() uint64 { return h.Position.GetSlot() }

// Outranks compares the ranks of two blocks (FC-HEAD-1).
func (h *BlockHeader) Outranks(other *BlockHeader) bool {
	return h.GetRank().Outranks(other.GetRank())
}

// Rank is the part of a header by which the head is chosen.
type Rank struct {
	JustifiedPosition Position
	Height            uint64
	Position          Position
}

// GetRank returns the block's rank.
func (h *BlockHeader) GetRank() Rank { return Rank{h.JustifiedPosition, h.Height, h.Position} }

// Outranks implements the order of FC-HEAD-1.
func (r Rank) Outranks(other Rank) bool {
	return cmp.Or(r.JustifiedPosition.Compare(other.JustifiedPosition), cmp.Compare(r.Height, other.Height), r.Position.Compare(other.Position)) > 0
}

// SignedBlockHeader is a header with its proposer's signature.
type SignedBlockHeader struct {
	Header    BlockHeader
	Signature BLSSignature
}

// BlockEvidence shows two headers of one proposer for one position.
type BlockEvidence struct{ First, Second SignedBlockHeader }

// VoteEvidence shows two votes of one group for one position.
type VoteEvidence struct{ First, Second SignedVote }

// BlockBody is the content of a block.
type BlockBody struct {
	// Certificates has the block's certificate and, from version 3 on, maybe an attendance certificate.
	Certificates  []Certificate     `limit:"2" hashlimit:"1"`
	BlockEvidence []BlockEvidence   `limit:"16"`
	VoteEvidence  []VoteEvidence    `limit:"16"`
	Operations    []SignedOperation `limit:"4"`
	Transfers     []SignedTransfer  `limit:"524288" alias:"true"`
	Results       []uint8           `limit:"524288" alias:"true"`
}

// GetCertificate returns the block's certificate, or nil. An attendance certificate justifies nothing.
func (b *BlockBody) GetCertificate() *Certificate {
	if len(b.Certificates) == 0 {
		return nil
	}
	return &b.Certificates[0]
}

// GetSigners returns the block's signers (STF-CERT-7), or nil. Its certificates are well formed.
func (b *BlockBody) GetSigners() (signers ssz.Bitlist) {
	for index := range b.Certificates {
		if index == 0 {
			signers = b.Certificates[index].GetSigners()
		} else {
			signers.Merge(b.Certificates[index].GetSigners())
		}
	}
	return signers
}

// ComputeRoot returns root(body), given HashTransfers(b.Transfers).
func (b *BlockBody) ComputeRoot(transferHashes []ssz.Hash) Root {
	return b.computeRoot(ComputePartRoots(b.Transfers, transferHashes), len(b.Transfers))
}

func (b *BlockBody) computeRoot(partRoots []ssz.Hash, transferCount int) Root {
	return ssz.Merkleize([]ssz.Hash{
		ssz.FieldRoot(b, "Certificates"), ssz.FieldRoot(b, "BlockEvidence"), ssz.FieldRoot(b, "VoteEvidence"),
		ssz.FieldRoot(b, "Operations"), computeTransfersRoot(partRoots, transferCount), ssz.FieldRoot(b, "Results"),
	}, 0, 3)
}

// SignedBlock is a block as it is encoded.
type SignedBlock struct {
	Header    BlockHeader
	Signature BLSSignature
	Body      BlockBody
}

// Block is a SignedBlock that computes each root at most once. It is immutable, except that SetPart
// fills one from AllocateBlock. BuildStub and NewPartList return partial ones, which are never imported.
type Block struct {
	SignedBlock
	Root Root
	// GetEncoding returns the SSZ bytes, which the caller must not modify. A built block encodes them on each call.
	GetEncoding func() []byte
	// GetTransferHashes returns HashTransfers(Body.Transfers).
	GetTransferHashes func() []ssz.Hash
	// GetPartRoots returns the root of each part of Body.Transfers (PART-ROOT-1).
	GetPartRoots func() []ssz.Hash
	// GetBodyRoot returns root(Body), which may differ from Header.BodyRoot.
	GetBodyRoot func() Root
}

// NewBlock wraps signed. transferHashes may be nil.
func NewBlock(signed *SignedBlock, transferHashes []ssz.Hash) *Block {
	block := &Block{SignedBlock: *signed, Root: signed.Header.Root()}
	block.GetEncoding = func() []byte { return ssz.Marshal(&block.SignedBlock) }
	block.setPartRoots(sync.OnceValue(func() []ssz.Hash { return ComputePartRoots(block.Body.Transfers, block.GetTransferHashes()) }),
		len(block.Body.Transfers))
	block.GetTransferHashes = sync.OnceValue(func() []ssz.Hash {
		if transferHashes != nil {
			return transferHashes
		}
		return HashTransfers(block.Body.Transfers)
	})
	return block
}

func (b *Block) setPartRoots(getPartRoots func() []ssz.Hash, transferCount int) {
	b.GetPartRoots = getPartRoots
	b.GetBodyRoot = sync.OnceValue(func() Root { return b.Body.computeRoot(getPartRoots(), transferCount) })
}

// DecodeBlock decodes a SignedBlock. The block keeps and shares encoding.
func DecodeBlock(encoding []byte) (*Block, error) {
	signed, err := ssz.Decode[SignedBlock](encoding)
	if err != nil {
		return nil, err
	}
	block := NewBlock(signed, nil)
	block.GetEncoding = func() []byte { return encoding }
	return block, nil
}

// GetSignedHeader returns the block without its body.
func (b *SignedBlock) GetSignedHeader() SignedBlockHeader {
	return SignedBlockHeader{Header: b.Header, Signature: b.Signature}
}

// WithSignature returns a signed copy of a block whose body is known to have Header.BodyRoot.
func (b *Block) WithSignature(signature BLSSignature) *Block {
	block := NewBlock(&SignedBlock{Header: b.Header, Signature: signature, Body: b.Body}, b.GetTransferHashes())
	block.GetPartRoots, block.GetBodyRoot = b.GetPartRoots, func() Root { return block.Header.BodyRoot }
	return block
}
