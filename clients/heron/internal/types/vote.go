package types

import "puddlewick.example/puddlewick/clients/heron/internal/ssz"

// VoteData is what all votes for one block have in common (STF-VOTE-1).
type VoteData struct {
	Slot      uint64
	BlockRoot Root
	Source    Justified
	SetsRoot  Root
}

// Vote is the signed object of a vote.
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

// Aggregate is the sum of votes; bit i stands for committee entry i (SET-1).
type Aggregate struct {
	Bits      ssz.Bitlist `limit:"32768"`
	Signature BLSSignature
}

// Certificate is a quorum of votes for one block.
type Certificate struct {
	Data   VoteData
	Commit Aggregate
	Plain  Aggregate
}
