package proof

import (
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// KnownPoint is a finalized block whose sets the verifier knows. Retired sets cannot finalize anything after it (PROOF-8).
type KnownPoint struct {
	Slot, SetNumber uint64
	SetsRoot        types.Root
	HasPending      bool
}

// NewKnownPoint returns the point of a block with a slot and sets.
func NewKnownPoint(slot uint64, committee *state.Committee) KnownPoint {
	return KnownPoint{slot, committee.SetNumber, committee.Root, len(committee.Pending) > 0}
}

// IsRetired reports whether some sets precede the point's.
func (p KnownPoint) IsRetired(setNumber uint64, setsRoot types.Root) bool {
	return setNumber < p.SetNumber || setNumber == p.SetNumber && p.HasPending && setsRoot != p.SetsRoot
}

// CheckRecord refuses a verified record by which retired sets would extend the chain past the point.
func (p KnownPoint) CheckRecord(config *types.Config, record *types.FinalizedRecord) error {
	data := &record.Proof.Data
	if config.GetHorizon(data) > p.Slot && p.IsRetired(record.SetNumber, data.SetsRoot) {
		return types.Reject("PROOF-8", "retired_set", "set_number=%d with sets_root=%s precedes set_number=%d of the block at slot=%d", record.SetNumber, data.SetsRoot, p.SetNumber, p.Slot)
	}
	return nil
}

// CheckPinnedBlock requires that the sets which lead to a verified record include those of a trusted block (SYNC-PIN-1).
func (h *SetHistory) CheckPinnedBlock(config *types.Config, pinned *types.BlockHeader, record *types.FinalizedRecord) error {
	point := KnownPoint{pinned.Slot, record.SetNumber, pinned.SetsRoot, !record.Delta.IsEmpty()}
	isFound := record.Proof.Data.SetsRoot == pinned.SetsRoot
	for sets := (types.Sets{Active: h.genesis}); !isFound && sets.SetNumber <= record.SetNumber; {
		isFound = types.ComputeRoot(&sets) == pinned.SetsRoot
		if !isFound && sets.SetNumber < record.SetNumber {
			sets.Pending, _ = applyDelta(sets.Active, &h.deltas[sets.SetNumber])
			isFound = types.ComputeRoot(&sets) == pinned.SetsRoot
		}
		point.SetNumber, point.HasPending = sets.SetNumber, len(sets.Pending) > 0
		sets = types.Sets{SetNumber: sets.SetNumber + 1, Active: sets.Pending}
	}
	if !isFound {
		return types.Reject("SYNC-PIN-1", "wrong_checkpoint", "the pinned block has sets_root=%s, which the handoffs up to set_number=%d do not contain", pinned.SetsRoot, record.SetNumber)
	}
	return point.CheckRecord(config, record)
}
