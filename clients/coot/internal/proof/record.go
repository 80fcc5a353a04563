// Package proof verifies finalized records, handoffs and checkpoint anchors (finality-proofs.md). It does no I/O.
package proof

import (
	"errors"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

const maxEntryStake = 1 << 50

// SetHistory has the active set for each set number that verified handoffs establish. It is immutable.
// Its deltas together name each group at most twice, so MAX_GROUPS bounds its size.
type SetHistory struct {
	genesis, latest []types.SetEntry
	deltas          []types.SetDelta
}

// NewSetHistory returns the history without a handoff.
func NewSetHistory(genesisSet []types.SetEntry) *SetHistory {
	return &SetHistory{genesis: genesisSet, latest: genesisSet}
}

// CountHandoffs returns the number of the first handoff that the history lacks.
func (h *SetHistory) CountHandoffs() uint64 { return uint64(len(h.deltas)) }

// Append returns the history after the next handoff, which must have been verified.
func (h *SetHistory) Append(handoff *types.FinalizedRecord) *SetHistory {
	pending, _ := applyDelta(h.latest, &handoff.Delta)
	return &SetHistory{h.genesis, pending, append(slices.Clip(h.deltas), handoff.Delta)}
}

// GetActiveSet returns the set with a number of at most CountHandoffs.
func (h *SetHistory) GetActiveSet(setNumber uint64) []types.SetEntry {
	if setNumber == h.CountHandoffs() {
		return h.latest
	}
	active := h.genesis
	for index := range setNumber {
		active, _ = applyDelta(active, &h.deltas[index])
	}
	return active
}

// applyDelta returns the pending set that a delta describes (PROOF-2).
func applyDelta(active []types.SetEntry, delta *types.SetDelta) (pending []types.SetEntry, isValid bool) {
	if delta.IsEmpty() {
		return nil, true
	}
	pending, isValid = state.RemoveEntries(active, delta.Removed)
	highestID := active[len(active)-1].GroupID
	for _, entry := range delta.Added {
		isValid = isValid && entry.GroupID > highestID && entry.Stake > 0 && entry.Stake <= maxEntryStake
		highestID, pending = entry.GroupID, append(pending, entry)
	}
	return pending, isValid && len(pending) > 0 && len(pending) <= types.MaxGroups
}

// VerifyRecord checks a finality proof (PROOF-1 to PROOF-7) and returns the committee that signed.
func (h *SetHistory) VerifyRecord(verifier *verify.Verifier, record *types.FinalizedRecord) (*state.Committee, error) {
	if record.SetNumber > h.CountHandoffs() {
		return nil, types.Reject("PROOF-1", types.CodeUnknownSet, "set_number=%d, expected at most %d", record.SetNumber, h.CountHandoffs())
	}
	active := h.GetActiveSet(record.SetNumber)
	pending, isValid := applyDelta(active, &record.Delta)
	if !isValid {
		return nil, types.Reject("PROOF-2", types.CodeInvalidDelta, "%d removed and %d added groups do not give a valid successor of set %d",
			len(record.Delta.Removed), len(record.Delta.Added), record.SetNumber)
	}
	committee := state.NewCommittee(types.Sets{SetNumber: record.SetNumber, Active: active, Pending: pending})
	data := &record.Proof.Data
	if data.SetsRoot != committee.Root {
		return nil, types.Reject("PROOF-3", types.CodeWrongSetsRoot, "sets_root=%s, expected %s", data.SetsRoot, committee.Root)
	}
	if root := types.ComputeRoot(&record.SourceHeader); root != data.Source.Root {
		return nil, types.Reject("PROOF-4", types.CodeWrongSourceHeader, "source_header has root=%s, expected %s", root, data.Source.Root)
	}
	// PROOF-5 to PROOF-7 are STF-CERT-4 to STF-CERT-6 with an empty plain aggregate.
	certificate := &types.Certificate{Data: *data, Commit: record.Proof.Commit, Plain: committee.NewEmptyAggregate()}
	if rejection, isRejected := errors.AsType[*types.RuleError](verifier.VerifyCertificate(committee, certificate)); isRejected {
		rejection.Rule = map[string]string{"STF-CERT-4": "PROOF-5", "STF-CERT-5": "PROOF-6", "STF-CERT-6": "PROOF-7"}[rejection.Rule]
		return nil, rejection
	}
	if !committee.IsFinalityProof(&record.Proof.Commit) {
		return nil, types.Reject("PROOF-7", types.CodeBadCertificateSignature, "the signature for slot=%d is infinity", data.GetPosition())
	}
	return committee, nil
}

// VerifyHandoff checks the record (PROOF-HANDOFF-1) for the next handoff.
func (h *SetHistory) VerifyHandoff(verifier *verify.Verifier, record *types.FinalizedRecord) error {
	if record.SetNumber != h.CountHandoffs() || !record.IsHandoff() {
		return types.Reject("PROOF-HANDOFF-1", types.CodeNotAHandoff, "set_number=%d, expected %d with a delta and a source that has the proof's sets",
			record.SetNumber, h.CountHandoffs())
	}
	_, err := h.VerifyRecord(verifier, record)
	return err
}

// AppendHandoffs verifies consecutive handoffs and returns the history after them.
func (h *SetHistory) AppendHandoffs(verifier *verify.Verifier, handoffs []types.FinalizedRecord) (*SetHistory, error) {
	for index := range handoffs {
		if err := h.VerifyHandoff(verifier, &handoffs[index]); err != nil {
			return nil, err
		}
		h = h.Append(&handoffs[index])
	}
	return h, nil
}
