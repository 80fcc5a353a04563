package types

import "puddlewick.example/puddlewick/clients/heron/internal/ssz"

// VoteData is what all votes for one block have in common (STF-VOTE-1).
type VoteData struct {
	// Position is the block's. In finalize votes, its encoding is raised by MaxSlot.
	Position  Position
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

// GetSigners returns a new list of the groups in both aggregates, which have equal lengths.
func (c *Certificate) GetSigners() ssz.Bitlist { return c.Commit.Bits.Union(c.Plain.Bits) }

// NewFinalizeData returns the data of the finalize votes for a block (SIGN-FINALIZE-1).
func NewFinalizeData(position Position, blockRoot, setsRoot Root) VoteData {
	return VoteData{Position: DecodePosition(MaxSlot + position.Encode()), BlockRoot: blockRoot, Source: Justified{position, blockRoot}, SetsRoot: setsRoot}
}

// IsFinalize reports whether d is the data of finalize votes rather than of block votes.
func (d *VoteData) IsFinalize() bool { return d.Position.Encode() >= MaxSlot }

// GetBlockPosition returns the position of the block that the votes are for.
func (d *VoteData) GetBlockPosition() Position {
	if d.IsFinalize() {
		return DecodePosition(d.Position.Encode() - MaxSlot)
	}
	return d.Position
}

// GetBlockSlot returns the slot to compare with the clock.
func (d *VoteData) GetBlockSlot() uint64 { return d.GetBlockPosition().GetSlot() }

// GetHorizon returns the position up to which a finality proof with data fixes the chain (PROOF-KIND-1).
func (c *Config) GetHorizon(data *VoteData) Position {
	if data.IsFinalize() {
		return data.Source.Position
	}
	return NewPlainPosition(c.GetBoundary(data.Source.Position.GetSlot()))
}
