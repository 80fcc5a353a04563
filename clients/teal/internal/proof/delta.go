package proof

import (
	"fmt"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const maxAddedStake = 1 << 50

// resolveCommittee returns the committee that a record describes by its setNumber and delta.
func (h *SetHistory) resolveCommittee(setNumber uint64, delta *types.SetDelta) (*committee.Committee, error) {
	if handoffCount := h.GetLatestNumber(); handoffCount < setNumber {
		return nil, types.Reject("PROOF-1", types.CodeUnknownSet, "set_number=%d needs more than the %d verified handoffs", setNumber, handoffCount)
	}
	sets := types.Sets{SetNumber: setNumber, Active: h.GetActive(setNumber)}
	if err := checkDelta(sets.Active, delta); err != nil {
		return nil, types.Reject("PROOF-2", types.CodeInvalidDelta, "delta of set_number=%d: %v", setNumber, err)
	}
	sets.Pending = applyDelta(sets.Active, delta)
	return committee.New(sets), nil
}

// checkDelta returns the first reason why delta cannot be applied to active (PROOF-2).
func checkDelta(active []types.SetEntry, delta *types.SetDelta) error {
	retained, isSubsequence := committee.RemoveEntries(active, delta.Removed)
	if !isSubsequence {
		return fmt.Errorf("removed has %d ids, expected all to be active and ascending", len(delta.Removed))
	}
	if groupCount := len(retained) + len(delta.Added); groupCount == 0 || groupCount > types.MaxGroups {
		return fmt.Errorf("the pending set has %d groups, expected 1..%d", groupCount, types.MaxGroups)
	}
	highestID := active[len(active)-1].GroupID
	for index, entry := range delta.Added {
		switch {
		case entry.GroupID <= highestID:
			return fmt.Errorf("added[%d].group_id=%d, expected above %d", index, entry.GroupID, highestID)
		case entry.Stake == 0 || entry.Stake > maxAddedStake:
			return fmt.Errorf("added[%d].stake=%d, expected 1..2^50", index, entry.Stake)
		}
		highestID = entry.GroupID
	}
	return nil
}

// applyDelta returns the pending set for a delta that has passed checkDelta, or nil if it is empty.
func applyDelta(active []types.SetEntry, delta *types.SetDelta) []types.SetEntry {
	if delta.IsEmpty() {
		return nil
	}
	retained, _ := committee.RemoveEntries(active, delta.Removed)
	return append(retained, delta.Added...)
}
