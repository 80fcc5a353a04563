package types

// The containers of grid.md.
type (
	PointVote struct {
		Vote      Vote
		GroupID   uint64
		Signature BLSPoint
	}
	PointAggregate struct {
		Bits      Bits `ssz-type:"bitlist" ssz-max:"32768"`
		Signature BLSPoint
	}
	PointCertificate struct {
		Data          VoteData
		Commit, Plain PointAggregate
	}
	MemberSum struct {
		Member uint64
		Votes  PointCertificate
	}
	Attendance struct {
		GroupIDs []uint64 `ssz-max:"4096"`
	}
	LinkState struct {
		CollectorPeriod uint64
		Nodes           []PeerEntry `ssz-max:"256"`
	}
)

// IsFinalize reports whether the data is that of a finalize vote (SIGN-FINALIZE-1).
func (d *VoteData) IsFinalize() bool { return d.Round >= MaxSlot }

// GetPosition returns the position of the block that the vote is for.
func (d *VoteData) GetPosition() Position {
	if d.IsFinalize() {
		return Position{d.Round - MaxSlot}
	}
	return Position{d.Round}
}

// GetSlot returns the slot to compare with the clock.
func (d *VoteData) GetSlot() uint64 { return d.GetPosition().GetSlot() }

// GetFinalizeData returns the data of the finalize vote for the same block.
func (d *VoteData) GetFinalizeData() VoteData {
	position := d.GetPosition()
	return VoteData{MaxSlot + position.Encoded, d.BlockRoot, Justified{position, d.BlockRoot}, d.SetsRoot}
}
