package proof

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// KnownPoint is a finalized block whose sets the verifier knows. Retired sets cannot finalize anything after it (PROOF-8).
type KnownPoint struct {
	types.Sets
	Position types.Position
	SetsRoot types.Root
}

// IsRetired reports whether some sets precede the point's.
func (p KnownPoint) IsRetired(setNumber uint64, setsRoot types.Root) bool {
	return setNumber < p.SetNumber || setNumber == p.SetNumber && len(p.Pending) > 0 && setsRoot != p.SetsRoot
}

// IsOnHistory reports whether the handoffs up to setNumber give the point's sets. A retired set can sign handoffs of its own.
func (p KnownPoint) IsOnHistory(history *SetHistory, setNumber uint64) bool {
	return setNumber >= p.SetNumber && slices.Equal(history.GetActiveSet(p.SetNumber), p.Active) &&
		(setNumber == p.SetNumber || len(p.Pending) == 0 || slices.Equal(history.GetActiveSet(p.SetNumber+1), p.Pending))
}

// CheckRecord refuses a record by which retired sets would extend the chain past the point.
// history has verified the record; it is nil if the sets came from a state.
func (p KnownPoint) CheckRecord(config *types.Config, record *types.FinalizedRecord, history *SetHistory) error {
	data := &record.Proof.Data
	if config.GetHorizon(data).IsAfter(p.Position) && (p.IsRetired(record.SetNumber, data.SetsRoot) ||
		history != nil && !p.IsOnHistory(history, record.SetNumber)) {
		return types.Reject("PROOF-8", types.CodeRetiredSet, "set_number=%d with sets_root=%s does not follow set_number=%d of the block at slot=%d",
			record.SetNumber, data.SetsRoot, p.SetNumber, p.Position)
	}
	return nil
}

// CheckPinnedBlock requires that the sets which lead to a verified record include those of a trusted block (SYNC-PIN-1).
func (h *SetHistory) CheckPinnedBlock(config *types.Config, pinned *types.BlockHeader, record *types.FinalizedRecord) error {
	active := h.genesis
	for setNumber, delta := range append(slices.Clip(h.deltas[:record.SetNumber]), record.Delta) {
		pending, _ := applyDelta(active, &delta)
		for _, sets := range []types.Sets{{SetNumber: uint64(setNumber), Active: active}, {SetNumber: uint64(setNumber), Active: active, Pending: pending}} {
			if types.ComputeRoot(&sets) == pinned.SetsRoot {
				return KnownPoint{sets, pinned.Position, pinned.SetsRoot}.CheckRecord(config, record, h)
			}
		}
		active = pending
	}
	return types.Reject("SYNC-PIN-1", types.CodeWrongCheckpoint, "the pinned block has sets_root=%s, which the handoffs up to set_number=%d do not contain",
		pinned.SetsRoot, record.SetNumber)
}
