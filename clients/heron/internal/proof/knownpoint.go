package proof

import (
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// KnownPoint is a finalized block whose sets are known.
type KnownPoint struct {
	Position      types.Position
	SetNumber     uint64
	SetsRoot      types.Root
	HasPendingSet bool
}

// NewKnownPoint describes the finalized block with that post-state.
func NewKnownPoint(finalized *state.State) KnownPoint {
	return KnownPoint{finalized.Core.Position, finalized.Core.Sets.SetNumber, finalized.Committee.Root, len(finalized.Core.Sets.Pending) > 0}
}

// CheckNotRetired refuses sets that were replaced before the point, for anything newer than it:
// their keys may have leaked since (PROOF-8).
func (p KnownPoint) CheckNotRetired(config *types.Config, data *types.VoteData, setNumber uint64) error {
	horizon := config.GetHorizon(data)
	if horizon.IsAfter(p.Position) && (setNumber < p.SetNumber || setNumber == p.SetNumber && p.HasPendingSet && data.SetsRoot != p.SetsRoot) {
		return rule.NewError("PROOF-8", rule.CodeRetiredSet,
			"horizon=%d has set_number=%d and sets_root=%s, expected no earlier sets than number %d with root %s, which are final at position=%d",
			horizon, setNumber, data.SetsRoot, p.SetNumber, p.SetsRoot, p.Position)
	}
	return nil
}

// CheckAgainstPin requires the sets that lead to a verified record to pass through those of the pinned header (SYNC-PIN-1).
func (h *SetHistory) CheckAgainstPin(record *types.FinalizedRecord, pinned *types.BlockHeader) error {
	active := h.genesis
	for number := uint64(0); number <= record.SetNumber; number++ {
		delta := &record.Delta
		if number < record.SetNumber {
			delta = &h.deltas[number]
		}
		next, _ := applyDelta(active, delta) // These deltas were verified.
		for _, pending := range [][]types.SetEntry{nil, next} {
			if ssz.Root(&types.Sets{SetNumber: number, Active: active, Pending: pending}) == pinned.SetsRoot {
				return KnownPoint{pinned.Position, number, pinned.SetsRoot, len(pending) > 0}.CheckNotRetired(&h.rules.Config, &record.Proof.Data,
					record.SetNumber)
			}
		}
		active = next
	}
	return rule.NewError("SYNC-PIN-1", rule.CodeRetiredSet, "no sets up to set_number=%d have the sets_root=%s of --wss-checkpoint",
		record.SetNumber, pinned.SetsRoot)
}
