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
