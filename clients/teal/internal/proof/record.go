// Package proof verifies finalized records, handoffs and checkpoints. It performs no I/O.
package proof

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// SetHistory is the sequence of validator sets that verified handoffs establish. It is a value:
// a copy does not see later handoffs.
type SetHistory struct {
	verifier *committee.Verifier
	genesis  []types.SetEntry
	latest   []types.SetEntry
	handoffs []types.FinalizedRecord
	// knownSets, if not nil, are the sets of the finalized block at knownPosition (PROOF-8).
	knownSets     *committee.Committee
	knownPosition types.Position
}

// WithKnownPoint returns a copy that refuses records of the sets that a finalized block has retired.
func (h SetHistory) WithKnownPoint(position types.Position, sets *committee.Committee) SetHistory {
	h.knownPosition, h.knownSets = position, sets
	return h
}

// NewSetHistory returns a history with only the genesis set.
func NewSetHistory(verifier *committee.Verifier, genesisSet []types.SetEntry) SetHistory {
	return SetHistory{verifier: verifier, genesis: genesisSet, latest: genesisSet}
}

// GetHandoffs returns the verified handoffs in order. The caller must not modify them.
func (h *SetHistory) GetHandoffs() []types.FinalizedRecord { return h.handoffs }

// GetLatestNumber returns the highest set number whose active set is known.
func (h *SetHistory) GetLatestNumber() uint64 { return uint64(len(h.handoffs)) }

// GetActive returns the active set of a number up to GetLatestNumber.
func (h *SetHistory) GetActive(setNumber uint64) []types.SetEntry {
	if setNumber == h.GetLatestNumber() {
		return h.latest
	}
	active := h.genesis
	for index := range setNumber {
		active = applyDelta(active, &h.handoffs[index].Delta)
	}
	return active
}

// VerifyRecord checks that record proves finality under the known sets (PROOF-1 to PROOF-8).
func (h *SetHistory) VerifyRecord(record *types.FinalizedRecord) error {
	voters, err := h.verifyProof(record)
	if err != nil {
		return err
	}
	if horizon := record.GetHorizon(&h.verifier.Config); h.knownSets != nil && horizon.IsAfter(h.knownPosition) &&
		(voters.IsRetiredBy(h.knownSets) || !h.passesKnownSets(record.SetNumber)) {
		return types.Reject("PROOF-8", types.CodeRetiredSet, "set_number=%d signs horizon=%d, but its sets were replaced by finalized position=%d",
			record.SetNumber, horizon, h.knownPosition)
	}
	return nil
}

// passesKnownSets reports whether the handoffs up to setNumber, which is at least the known point's, lead
// through that point's sets. A retired set can sign handoffs of its own.
func (h *SetHistory) passesKnownSets(setNumber uint64) bool {
	known := &h.knownSets.Sets
	return slices.Equal(h.GetActive(known.SetNumber), known.Active) &&
		(setNumber == known.SetNumber || len(known.Pending) == 0 || slices.Equal(h.GetActive(known.SetNumber+1), known.Pending))
}

// verifyProof checks that a quorum signed the proof, and returns its committee (PROOF-1 to PROOF-7).
func (h *SetHistory) verifyProof(record *types.FinalizedRecord) (*committee.Committee, error) {
	voters, err := h.resolveCommittee(record.SetNumber, &record.Delta)
	if err != nil {
		return nil, err
	}
	data, commit := record.Proof.Data, &record.Proof.Commit
	switch sourceRoot := record.SourceHeader.ComputeRoot(); {
	case data.SetsRoot != voters.Root:
		return nil, types.Reject("PROOF-3", types.CodeWrongSetsRoot, "sets_root=%#x, expected %#x", data.SetsRoot, voters.Root)
	case sourceRoot != data.Source.Root:
		return nil, types.Reject("PROOF-4", types.CodeWrongSourceHeader, "root(source_header)=%#x, expected %#x", sourceRoot, data.Source.Root)
	case commit.Bits.Len() != len(voters.Entries):
		return nil, types.Reject("PROOF-5", types.CodeWrongCertificateBits, "bit length=%d, expected %d", commit.Bits.Len(), len(voters.Entries))
	case !voters.IsQuorum(commit.Bits):
		return nil, types.Reject("PROOF-6", types.CodeNoQuorum, "signers=%d of %d groups, expected two thirds of the stake", commit.Bits.Count(), len(voters.Entries))
	case commit.Signature == types.InfinitySignature || !h.verifier.VerifyAggregate(voters, types.Vote{Data: data, Commit: true}, commit):
		return nil, types.Reject("PROOF-7", types.CodeBadCertificateSignature, "the commit aggregate for position=%d does not verify", data.Position)
	}
	return voters, nil
}

// IsNextHandoff reports whether record, if its proof verifies, activates the set after the latest (PROOF-HANDOFF-1).
func (h *SetHistory) IsNextHandoff(record *types.FinalizedRecord) bool {
	return record.SetNumber == h.GetLatestNumber() && !record.Delta.IsEmpty() && record.SourceHeader.SetsRoot == record.Proof.Data.SetsRoot
}

// AddHandoffs verifies and appends records in order, up to the first invalid one.
func (h *SetHistory) AddHandoffs(records ...types.FinalizedRecord) error {
	for _, record := range records {
		if !h.IsNextHandoff(&record) {
			return types.Reject("PROOF-HANDOFF-1", types.CodeNotAHandoff, "set_number=%d, expected %d, a non-empty delta and the proof's sets_root in source_header",
				record.SetNumber, h.GetLatestNumber())
		}
		voters, err := h.verifyProof(&record)
		if err != nil {
			return err
		}
		h.latest, h.handoffs = voters.Sets.Pending, append(slices.Clip(h.handoffs), record)
	}
	return nil
}

// CheckPin checks that the handoffs lead through the pinned sets, for a verified record and the pinned block's header (SYNC-PIN-1).
func (h *SetHistory) CheckPin(record *types.FinalizedRecord, pinned *types.BlockHeader) error {
	active := h.genesis
	for number := range record.SetNumber + 1 {
		delta := &record.Delta
		if number < record.SetNumber {
			delta = &h.handoffs[number].Delta
		}
		next := applyDelta(active, delta)
		for _, pending := range [][]types.SetEntry{nil, next} {
			if known := committee.New(types.Sets{SetNumber: number, Active: active, Pending: pending}); known.Root == pinned.SetsRoot {
				withPin := h.WithKnownPoint(pinned.Position, known)
				return withPin.VerifyRecord(record)
			}
		}
		active = next
	}
	return types.Reject("SYNC-PIN-1", types.CodeWrongSetsRoot, "the handoffs do not lead through sets_root=%#x of --wss-checkpoint", pinned.SetsRoot)
}

// VerifyRecordAt is VerifyRecord for a node, which also ignores a record from the future (FC-FINAL-5).
func (h *SetHistory) VerifyRecordAt(record *types.FinalizedRecord, nowMs int64) error {
	err := h.VerifyRecord(record)
	if slot := record.GetSource().Position.GetSlot(); err == nil && h.verifier.IsFuture(slot, nowMs) {
		return types.Reject("FC-FINAL-5", types.CodeFutureSlot, "source.slot=%d, expected at most clock_slot=%d", slot, h.verifier.GetSlotAt(nowMs))
	}
	return err
}
