package types

import "puddlewick.example/puddlewick/protocol/ssz"

// VoteData is what a group votes for (STF-VOTE-1).
type VoteData struct {
	// Position is offset by MaxSlot in a finalize vote. GetBlockPosition removes the offset.
	Position  Position  `json:"slot"`
	BlockRoot Root      `json:"block_root"`
	Source    Justified `json:"source"`
	SetsRoot  Root      `json:"sets_root"`
}

// Vote is the signed object of a vote.
type Vote struct {
	Data   VoteData `json:"data"`
	Commit bool     `json:"commit"`
}

// SignedVote is one group's vote.
type SignedVote struct {
	Vote      Vote         `json:"vote"`
	GroupID   uint64       `json:"group_id"`
	Signature BLSSignature `json:"signature"`
}

// Aggregate is a sum of vote signatures. Bit i stands for committee entry i (SET-1).
type Aggregate struct {
	Bits      []ssz.Bit    `json:"bits" limit:"32768"`
	Signature BLSSignature `json:"signature"`
}

// Certificate holds the votes for one VoteData, split by their commit bit.
type Certificate struct {
	Data   VoteData  `json:"data"`
	Commit Aggregate `json:"commit"`
	Plain  Aggregate `json:"plain"`
}

// IsFinalize reports whether d is the data of a finalize vote, and not of a block vote (SIGN-FINALIZE-1).
func (d VoteData) IsFinalize() bool { return d.Position.encoded >= MaxSlot }

// GetBlockPosition returns the position of the block that is voted on. Compare it, never Position, with other positions or the clock.
func (d VoteData) GetBlockPosition() Position {
	if d.IsFinalize() {
		return Position{d.Position.encoded - MaxSlot}
	}
	return d.Position
}

// FinalizeVote says that a group is locked on the certificate of a block.
type FinalizeVote struct {
	Position            Position
	BlockRoot, SetsRoot Root
}

// NewFinalizeVote returns the finalize vote for a block (STF-VOTE-1).
func NewFinalizeVote(header BlockHeader) FinalizeVote {
	return FinalizeVote{Position: header.Position, BlockRoot: header.Root(), SetsRoot: header.SetsRoot}
}

// Encode returns the Vote as which v is signed and sent (SIGN-FINALIZE-1).
func (v FinalizeVote) Encode() Vote {
	source := Justified{Position: v.Position, Root: v.BlockRoot}
	return Vote{Data: VoteData{Position: Position{MaxSlot + v.Position.encoded}, BlockRoot: v.BlockRoot, Source: source, SetsRoot: v.SetsRoot}, Commit: true}
}
