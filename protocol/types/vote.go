package types

import "puddlewick.example/puddlewick/protocol/ssz"

// VoteData is what a group votes for (STF-VOTE-1).
type VoteData struct {
	Slot      uint64    `json:"slot"`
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
func (d VoteData) IsFinalize() bool { return d.Slot >= MaxSlot }

// GetBlockSlot returns the slot of the block that is voted on. Compare it, never Slot, with the clock.
func (d VoteData) GetBlockSlot() uint64 {
	if d.IsFinalize() {
		return d.Slot - MaxSlot
	}
	return d.Slot
}

// FinalizeVote says that a group is locked on the certificate of a block.
type FinalizeVote struct {
	Slot                uint64
	BlockRoot, SetsRoot Root
}

// NewFinalizeVote returns the finalize vote for a block (STF-VOTE-1).
func NewFinalizeVote(header BlockHeader) FinalizeVote {
	return FinalizeVote{Slot: header.Slot, BlockRoot: header.Root(), SetsRoot: header.SetsRoot}
}

// Encode returns the Vote as which v is signed and sent (SIGN-FINALIZE-1).
func (v FinalizeVote) Encode() Vote {
	source := Justified{Slot: v.Slot, Root: v.BlockRoot}
	return Vote{Data: VoteData{Slot: MaxSlot + v.Slot, BlockRoot: v.BlockRoot, Source: source, SetsRoot: v.SetsRoot}, Commit: true}
}
