// Package proof verifies finalized records, handoffs and checkpoints (finality-proofs.md). It performs no I/O.
package proof

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

const maxGroupStake = 1 << 50

// SetHistory is the genesis set and the deltas of the verified handoffs. It is not safe for concurrent use.
type SetHistory struct {
	rules   *transition.Rules
	genesis []types.SetEntry
	deltas  []types.SetDelta
	// FindCommittee, if set, returns a committee whose keys may be parsed already, or nil.
	FindCommittee func(setsRoot types.Root) *state.Committee
}

// NewSetHistory starts from active[0].
func NewSetHistory(rules *transition.Rules, genesisSet []types.SetEntry) *SetHistory {
	return &SetHistory{rules: rules, genesis: genesisSet}
}

// GetHandoffCount returns the number of verified handoffs, which is the highest known set number.
func (h *SetHistory) GetHandoffCount() uint64 { return uint64(len(h.deltas)) }

// AppendVerified records the next handoff, which the caller has verified.
func (h *SetHistory) AppendVerified(handoff *types.FinalizedRecord) {
	h.deltas = append(h.deltas, handoff.Delta)
}

// Clone returns a history to which handoffs can be appended tentatively.
func (h *SetHistory) Clone() *SetHistory {
	clone := *h
	clone.deltas = slices.Clip(h.deltas)
	return &clone
}

// GetActiveSet returns active[setNumber] for setNumber <= GetHandoffCount().
func (h *SetHistory) GetActiveSet(setNumber uint64) []types.SetEntry {
	active := h.genesis
	for i := range setNumber {
		active, _ = applyDelta(active, &h.deltas[i]) // These deltas were verified.
	}
	return active
}

// applyDelta implements PROOF-2 and returns the pending set.
func applyDelta(active []types.SetEntry, delta *types.SetDelta) ([]types.SetEntry, error) {
	if delta.IsEmpty() {
		return nil, nil
	}
	pending, isValid := state.RemoveEntries(active, delta.Removed)
	lastID := active[len(active)-1].GroupID
	for _, entry := range delta.Added {
		isValid = isValid && entry.GroupID > lastID && entry.Stake >= 1 && entry.Stake <= maxGroupStake
		lastID = entry.GroupID
	}
	pending = append(pending, delta.Added...)
	if !isValid || len(pending) == 0 || len(pending) > types.MaxGroups {
		return nil, rule.NewError("PROOF-2", rule.CodeInvalidDelta, "removing %d and adding %d groups does not give a valid set from %d groups",
			len(delta.Removed), len(delta.Added), len(active))
	}
	return pending, nil
}

// VerifyRecord checks that record proves finality under a validator set of this history (PROOF-1 to PROOF-7).
func (h *SetHistory) VerifyRecord(record *types.FinalizedRecord) error {
	if record.SetNumber > h.GetHandoffCount() {
		return rule.NewError("PROOF-1", rule.CodeUnknownSet, "set_number=%d, expected at most %d", record.SetNumber, h.GetHandoffCount())
	}
	active := h.GetActiveSet(record.SetNumber)
	pending, err := applyDelta(active, &record.Delta)
	if err != nil {
		return err
	}
	data, commit := &record.Proof.Data, &record.Proof.Commit
	committee := state.NewCommittee(types.Sets{SetNumber: record.SetNumber, Active: active, Pending: pending})
	if committee.Root != data.SetsRoot {
		return rule.NewError("PROOF-3", rule.CodeWrongSetsRoot, "data.sets_root=%s, expected %s", data.SetsRoot, committee.Root)
	}
	if h.FindCommittee != nil {
		if known := h.FindCommittee(committee.Root); known != nil {
			committee = known
		}
	}
	switch sourceRoot := record.SourceHeader.Root(); {
	case sourceRoot != data.Source.Root:
		return rule.NewError("PROOF-4", rule.CodeWrongSourceHeader, "source_header has root=%s, expected %s", sourceRoot, data.Source.Root)
	case !committee.IsWellFormed(commit.Bits):
		return rule.NewError("PROOF-5", rule.CodeWrongCertificateBits, "bit count=%d, expected %d", commit.Bits.Len(), len(committee.Entries))
	case !committee.IsQuorum(commit.Bits):
		return rule.NewError("PROOF-6", rule.CodeNoQuorum, "%d of %d groups signed, expected two thirds of the stake", commit.Bits.Count(),
			len(committee.Entries))
	case commit.Signature == bls.InfinitySignature() || !h.rules.VerifyAggregate(committee, data, true, commit):
		return rule.NewError("PROOF-7", rule.CodeBadCertificateSignature, "the aggregate for position=%d does not verify", data.Position)
	}
	return nil
}

// IsHandoff reports whether a record has the form of handoff record.SetNumber (PROOF-HANDOFF-1).
func IsHandoff(record *types.FinalizedRecord) bool {
	return !record.Delta.IsEmpty() && record.SourceHeader.SetsRoot == record.Proof.Data.SetsRoot
}

// VerifyHandoff implements PROOF-HANDOFF-1 for handoff setNumber.
func (h *SetHistory) VerifyHandoff(setNumber uint64, record *types.FinalizedRecord) error {
	if record.SetNumber != setNumber || !IsHandoff(record) {
		return rule.NewError("PROOF-HANDOFF-1", rule.CodeNotAHandoff, "set_number=%d, expected %d with a delta and a source under the same sets",
			record.SetNumber, setNumber)
	}
	return h.VerifyRecord(record)
}

// Extend verifies handoffs that start at firstSetNumber <= GetHandoffCount(), and appends the new ones.
func (h *SetHistory) Extend(firstSetNumber uint64, handoffs []types.FinalizedRecord) error {
	for i := range handoffs {
		if err := h.VerifyHandoff(firstSetNumber+uint64(i), &handoffs[i]); err != nil {
			return err
		}
		if handoffs[i].SetNumber == h.GetHandoffCount() {
			h.AppendVerified(&handoffs[i])
		}
	}
	return nil
}
