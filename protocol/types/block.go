package types

import (
	"cmp"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// BlockHeader identifies a block. Its last four fields repeat values of the post-state.
type BlockHeader struct {
	Position          Position `json:"slot"`
	Proposer          uint64   `json:"proposer"`
	ParentRoot        Root     `json:"parent_root"`
	StateRoot         Root     `json:"state_root"`
	BodyRoot          Root     `json:"body_root"`
	Height            uint64   `json:"height"`
	JustifiedPosition Position `json:"justified_slot"`
	SetsRoot          Root     `json:"sets_root"`
	RecentRootsRoot   Root     `json:"recent_roots_root"`
}

// SignedBlockHeader is a header with its proposer's signature.
type SignedBlockHeader struct {
	Header    BlockHeader  `json:"header"`
	Signature BLSSignature `json:"signature"`
}

// BlockEvidence is two different headers that one group signed for one position.
type BlockEvidence struct {
	First  SignedBlockHeader `json:"first"`
	Second SignedBlockHeader `json:"second"`
}

// VoteEvidence is two different votes that one group signed for one position.
type VoteEvidence struct {
	First  SignedVote `json:"first"`
	Second SignedVote `json:"second"`
}

// BlockBody is the content of a block. Results has one element for each transfer.
// From version 3, Certificates may have a second element, the attendance certificate.
type BlockBody struct {
	Certificates  []Certificate     `json:"certificates" limit:"2" treelimit:"1"`
	BlockEvidence []BlockEvidence   `json:"block_evidence" limit:"16"`
	VoteEvidence  []VoteEvidence    `json:"vote_evidence" limit:"16"`
	Operations    []SignedOperation `json:"operations" limit:"4"`
	Transfers     []SignedTransfer  `json:"transfers" limit:"524288"`
	Results       []uint8           `json:"results" limit:"524288"`
}

// SignedBlock is a complete block.
type SignedBlock struct {
	Header    BlockHeader  `json:"header"`
	Signature BLSSignature `json:"signature"`
	Body      BlockBody    `json:"body"`
}

// Segments is the response of the API's segments endpoint: the block of one slot.
type Segments struct {
	Blocks []SignedBlock `json:"blocks" limit:"31"`
}

// Root returns the root of the block that has this header.
func (h BlockHeader) Root() Root { return ssz.HashTreeRoot(&h) }

// Root returns the root of the block's header.
func (b *SignedBlock) Root() Root { return b.Header.Root() }

// SignedHeader returns the block without its body.
func (b *SignedBlock) SignedHeader() SignedBlockHeader {
	return SignedBlockHeader{Header: b.Header, Signature: b.Signature}
}

// Rank orders blocks for the choice of the head (FC-HEAD-1).
type Rank struct {
	JustifiedPosition Position
	Height            uint64
	Position          Position
}

// Compare returns -1, 0 or 1 if r is below, equal to or above other.
func (r Rank) Compare(other Rank) int {
	return cmp.Or(r.JustifiedPosition.Compare(other.JustifiedPosition), cmp.Compare(r.Height, other.Height), r.Position.Compare(other.Position))
}

// Rank returns the rank of the block.
func (h BlockHeader) Rank() Rank { return Rank{h.JustifiedPosition, h.Height, h.Position} }

// Outranks reports whether h ranks strictly above other.
func (h BlockHeader) Outranks(other BlockHeader) bool { return h.Rank().Compare(other.Rank()) > 0 }
