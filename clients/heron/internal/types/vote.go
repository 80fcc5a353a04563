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

// NewFinalizeData returns the data of the finalize votes for a block (SIGN-FINALIZE-1).
func NewFinalizeData(slot uint64, blockRoot, setsRoot Root) VoteData {
	return VoteData{Slot: MaxSlot + slot, BlockRoot: blockRoot, Source: Justified{slot, blockRoot}, SetsRoot: setsRoot}
}

// IsFinalize reports whether d is the data of finalize votes rather than of block votes.
func (d *VoteData) IsFinalize() bool { return d.Slot >= MaxSlot }

// GetBlockSlot returns the slot to compare with the clock.
func (d *VoteData) GetBlockSlot() uint64 {
	if d.IsFinalize() {
		return d.Slot - MaxSlot
	}
	return d.Slot
}

// GetHorizon returns the slot up to which a finality proof with data fixes the chain (PROOF-KIND-1).
func (c *Config) GetHorizon(data *VoteData) uint64 {
	if data.IsFinalize() {
		return data.Source.Slot
	}
	return c.Boundary(data.Source.Slot)
}
