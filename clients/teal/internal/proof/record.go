// Package proof verifies finalized records, handoffs and checkpoints. It performs no I/O.
package proof

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const maxAddedStake = 1 << 50

// SetHistory is the sequence of validator sets that verified handoffs establish. It is a value:
// a copy does not see later handoffs.
type SetHistory struct {
	verifier *committee.Verifier
	genesis  []types.SetEntry
	latest   []types.SetEntry
	handoffs []types.FinalizedRecord
}

// NewSetHistory returns a history with only the genesis set.
func NewSetHistory(verifier *committee.Verifier, genesisSet []types.SetEntry) SetHistory {
	return SetHistory{verifier: verifier, genesis: genesisSet, latest: genesisSet}
}

// GetHandoffs returns the verified handoffs in order. The caller must not modify them.
func (h *SetHistory) GetHandoffs() []types.FinalizedRecord { return h.handoffs }

// GetLatestNumber returns the highest set number whose active set is known.
func (h *SetHistory) GetLatestNumber() uint64 { return uint64(len(h.handoffs)) }

func (h *SetHistory) getActive(setNumber uint64) []types.SetEntry {
	if setNumber == h.GetLatestNumber() {
		return h.latest
	}
	active := h.genesis
	for index := range setNumber {
		active, _ = applyDelta(active, &h.handoffs[index].Delta)
	}
	return active
}

// applyDelta returns the pending set and whether delta passes PROOF-2.
func applyDelta(active []types.SetEntry, delta *types.SetDelta) ([]types.SetEntry, bool) {
	if delta.IsEmpty() {
		return nil, true
	}
	pending, isValid := committee.RemoveEntries(active, delta.Removed)
	previousID := active[len(active)-1].GroupID
	for _, entry := range delta.Added {
		isValid = isValid && entry.GroupID > previousID && entry.Stake >= 1 && entry.Stake <= maxAddedStake
		pending, previousID = append(pending, entry), entry.GroupID
	}
	return pending, isValid && len(pending) > 0 && len(pending) <= types.MaxGroups
}

// VerifyRecord implements PROOF-1 to PROOF-7 and returns the committee that signed the proof.
func (h *SetHistory) VerifyRecord(record *types.FinalizedRecord) (*committee.Committee, error) {
	if record.SetNumber > h.GetLatestNumber() {
		return nil, types.Reject("PROOF-1", types.CodeUnknownSet, "set_number=%d, expected at most %d", record.SetNumber, h.GetLatestNumber())
	}
	active := h.getActive(record.SetNumber)
	pending, isValid := applyDelta(active, &record.Delta)
	if !isValid {
		return nil, types.Reject("PROOF-2", types.CodeInvalidDelta, "removed=%d and added=%d entries do not describe a set that follows set_number=%d",
			len(record.Delta.Removed), len(record.Delta.Added), record.SetNumber)
	}
	voters := committee.New(types.Sets{SetNumber: record.SetNumber, Active: active, Pending: pending})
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
	case !h.verifier.VerifyAggregate(voters, types.Vote{Data: data, Commit: true}, commit):
		return nil, types.Reject("PROOF-7", types.CodeBadCertificateSignature, "the commit aggregate for slot=%d does not verify", data.Slot)
	}
	return voters, nil
}

// IsNextHandoff implements the check of PROOF-HANDOFF-1.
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
		voters, err := h.VerifyRecord(&record)
		if err != nil {
			return err
		}
		h.latest, h.handoffs = voters.Sets.Pending, append(slices.Clip(h.handoffs), record)
	}
	return nil
}
