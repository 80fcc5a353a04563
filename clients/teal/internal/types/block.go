package types

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// VoteData is what all votes for one block share (STF-VOTE-1).
type VoteData struct {
	Position  Position
	BlockRoot Root
	Source    Justified
	SetsRoot  Root
}

// IsFinalize reports whether the data is that of a finalize vote (SIGN-FINALIZE-1).
func (d VoteData) IsFinalize() bool { return d.Position.Encoded >= MaxSlot }

// GetBlockPosition returns the position of the block, without the offset of finalize data.
func (d VoteData) GetBlockPosition() Position {
	if d.IsFinalize() {
		return Position{d.Position.Encoded - MaxSlot}
	}
	return d.Position
}

// GetBlockSlot returns the slot that is compared with the clock.
func (d VoteData) GetBlockSlot() uint64 { return d.GetBlockPosition().GetSlot() }

// ToFinalize returns the data of the finalize vote that follows a block vote.
func (d VoteData) ToFinalize() VoteData {
	return VoteData{Position{MaxSlot + d.Position.Encoded}, d.BlockRoot, Justified{d.Position, d.BlockRoot}, d.SetsRoot}
}

// Vote is the object that a group signs.
type Vote struct {
	Data   VoteData
	Commit bool
}

// SignedVote is one group's vote.
type SignedVote struct {
	Vote      Vote
	GroupID   uint64
	Signature BLSSignature
}

// Aggregate is the sum of the signatures of the committee entries in Bits.
type Aggregate struct {
	Bits      ssz.Bitlist `max:"32768"`
	Signature BLSSignature
}

// InfinitySignature is the signature of an aggregate with no bit set (SET-4).
var InfinitySignature = BLSSignature{0xc0}

// Certificate holds the votes for one block, by the value of their commit bit.
type Certificate struct {
	Data   VoteData
	Commit Aggregate
	Plain  Aggregate
}

// BlockHeader commits to a block and summarizes its post-state.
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

// GetSlot returns the block's slot.
func (h *BlockHeader) GetSlot() uint64 { return h.Position.GetSlot() }

// GetJustifiedSlot returns the slot of the latest certificate on the block's chain.
func (h *BlockHeader) GetJustifiedSlot() uint64 { return h.JustifiedPosition.GetSlot() }

// IsFirstInSlot reports whether a valid block's parent is of an earlier slot. A segment that is not initial has
// its parent's certificate, so the header shows that (STF-SEGMENT-1).
func (h *BlockHeader) IsFirstInSlot() bool {
	return h.Position.IsInitial() || h.GetJustifiedSlot() < h.GetSlot()
}

// ComputeRoot returns the block's root.
func (h *BlockHeader) ComputeRoot() Root { return ssz.ComputeRoot(h) }

// Outranks reports whether the block's rank is better than other's (FC-HEAD-1).
func (h *BlockHeader) Outranks(other *BlockHeader) bool { return h.CompareRank(other) > 0 }

// CompareRank orders blocks by ascending rank.
func (h *BlockHeader) CompareRank(other *BlockHeader) int {
	return cmp.Or(h.JustifiedPosition.Compare(other.JustifiedPosition), cmp.Compare(h.Height, other.Height), h.Position.Compare(other.Position))
}

// SignedBlockHeader is a header with its proposer's signature.
type SignedBlockHeader struct {
	Header    BlockHeader
	Signature BLSSignature
}

// BlockEvidence shows two blocks by one group for one position.
type BlockEvidence struct {
	First  SignedBlockHeader
	Second SignedBlockHeader
}

// VoteEvidence shows two votes by one group for one position.
type VoteEvidence struct {
	First  SignedVote
	Second SignedVote
}

// BlockBody holds a block's contents.
type BlockBody struct {
	Certificates  []Certificate     `max:"2" hash:"length"`
	BlockEvidence []BlockEvidence   `max:"16"`
	VoteEvidence  []VoteEvidence    `max:"16"`
	Operations    []SignedOperation `max:"4"`
	Transfers     Transfers         `max:"524288"`
	Results       []byte            `max:"524288"`

	hashes, partRoots []Root
	root              *Root
}

// HashedTransfers is a list of transfers of which some full parts at the start are already hashed.
type HashedTransfers struct {
	Transfers         Transfers
	Hashes, PartRoots []Root
}

// HashRemainder extends Hashes and PartRoots to all the transfers.
func (h *HashedTransfers) HashRemainder() {
	remainder := h.Transfers[len(h.Hashes)*TransferSize:]
	hashes := remainder.ComputeHashes()
	h.Hashes, h.PartRoots = append(h.Hashes, hashes...), append(h.PartRoots, remainder.computePartRoots(hashes)...)
}

// SetTransfers gives the body completely hashed transfers.
func (b *BlockBody) SetTransfers(hashed HashedTransfers) {
	b.Transfers, b.hashes, b.partRoots = hashed.Transfers, hashed.Hashes, hashed.PartRoots
}

// GetTransferHashes returns the hash of each transfer. It is memoized: the body must not change
// afterwards, and the first call must not be concurrent with another.
func (b *BlockBody) GetTransferHashes() []Root {
	if b.hashes == nil {
		b.hashes = b.Transfers.ComputeHashes()
	}
	return b.hashes
}

// GetRoot returns root(body). It is memoized like GetTransferHashes.
func (b *BlockBody) GetRoot() Root {
	if b.root == nil {
		b.root = new(b.computeRoot(b.GetPartRoots(), b.Transfers.Len()))
	}
	return *b.root
}

// GetPartRoots returns the root of each part. It is memoized like GetTransferHashes.
func (b *BlockBody) GetPartRoots() []Root {
	if b.partRoots == nil {
		b.partRoots = b.Transfers.computePartRoots(b.GetTransferHashes())
	}
	return b.partRoots
}

// computeRoot returns root(body) with root(transfers) by PART-ROOT-1.
func (b *BlockBody) computeRoot(partRoots []Root, transferCount int) Root {
	transfersRoot := merkle.MixLength(merkle.ComputeUpperRoot(slices.Clone(partRoots), partDepth, merkle.GetDepth(MaxTransfers)), transferCount)
	return ssz.CombineFieldRoots(ssz.ComputeFieldRoots(b, map[string]Root{"Transfers": transfersRoot}))
}

// SignedBlock is a whole block.
type SignedBlock struct {
	Header    BlockHeader
	Signature BLSSignature
	Body      BlockBody
}

// GetSignedHeader returns the block without its body.
func (b *SignedBlock) GetSignedHeader() SignedBlockHeader {
	return SignedBlockHeader{b.Header, b.Signature}
}

// EncodeInPlace returns slices whose concatenation is the block's encoding, without copying its transfers.
func (b *SignedBlock) EncodeInPlace() [][]byte {
	const resultsOffsetPosition = 5 * 4 // In the body, whose six fields all have offsets.
	stripped := *b
	stripped.Body.Transfers, stripped.Body.Results = nil, nil
	prefix, bodySize := ssz.Encode(&stripped), ssz.Measure(&stripped.Body)
	littleEndian.PutUint32(prefix[len(prefix)-bodySize+resultsOffsetPosition:], uint32(bodySize+len(b.Body.Transfers)))
	return [][]byte{prefix, b.Body.Transfers, b.Body.Results}
}
