// Package proofs builds and verifies the objects of spec/finality-proofs.md:
// finalized records, handoffs, checkpoints and receipts. Every rejection by a
// Verifier is a *rule.Error.
package proofs

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// FormatVersion is the version of a CheckpointBundle and of a Receipt.
const FormatVersion = 1

const maxGroupStake = types.MaxNewValidators * types.MaxValidatorStake

// Verifier knows the genesis set and the sets of the handoffs that it has verified.
type Verifier struct {
	chain      consensus.Chain
	activeSets [][]types.SetEntry
	knownPoint *knownSets
}

// NewVerifier returns a verifier that knows only genesisSet, the genesis state's active set.
func NewVerifier(chain consensus.Chain, genesisSet []types.SetEntry) *Verifier {
	if chain.KeyCache == nil {
		chain.KeyCache = new(bls.KeyCache)
	}
	return &Verifier{chain: chain, activeSets: [][]types.SetEntry{genesisSet}}
}

// GetHandoffCount returns the number of verified handoffs, which is the set number of the next one.
func (v *Verifier) GetHandoffCount() uint64 { return uint64(len(v.activeSets) - 1) }

// VerifyRecord applies PROOF-1 to PROOF-7, and PROOF-8 if v has a known point. It returns the sets under which the proof was signed.
func (v *Verifier) VerifyRecord(record *types.FinalizedRecord) (types.Sets, error) {
	sets, err := v.verifyProof(record)
	if err != nil {
		return types.Sets{}, err
	}
	return sets, v.checkKnownPoint(record)
}

// verifyProof leaves out PROOF-8, which does not apply to handoffs.
func (v *Verifier) verifyProof(record *types.FinalizedRecord) (types.Sets, error) {
	if record.SetNumber > v.GetHandoffCount() {
		return types.Sets{}, rule.Errorf("PROOF-1", rule.UnknownSet, "set_number=%d, expected at most %d", record.SetNumber, v.GetHandoffCount())
	}
	active := v.activeSets[record.SetNumber]
	pending, err := applyDelta(active, record.Delta)
	if err != nil {
		return types.Sets{}, err
	}
	sets, data := types.Sets{SetNumber: record.SetNumber, Active: active, Pending: pending}, record.Proof.Data
	if setsRoot := ssz.HashTreeRoot(&sets); data.SetsRoot != setsRoot {
		return types.Sets{}, rule.Errorf("PROOF-3", rule.WrongSetsRoot, "data.sets_root=%s, expected %s", data.SetsRoot, setsRoot)
	}
	if sourceRoot := record.SourceHeader.Root(); sourceRoot != data.Source.Root {
		return types.Sets{}, rule.Errorf("PROOF-4", rule.WrongSourceHeader, "root of source_header=%s, expected %s", sourceRoot, data.Source.Root)
	}
	if err := VerifyFinalityProof(v.chain, sets, record.Proof); err != nil {
		return types.Sets{}, err
	}
	return sets, nil
}

// VerifyFinalityProof implements PROOF-5 to PROOF-7 under the sets whose root is proof.Data.SetsRoot.
func VerifyFinalityProof(chain consensus.Chain, sets types.Sets, proof types.FinalityProof) error {
	committee := consensus.GetCommittee(sets)
	if len(proof.Commit.Bits) != len(committee) {
		return rule.Errorf("PROOF-5", rule.WrongCertificateBits, "bit count=%d, expected %d", len(proof.Commit.Bits), len(committee))
	}
	if signers := consensus.GetSigners(committee, proof.Commit); !signers.AreQuorum(sets) {
		return rule.Errorf("PROOF-6", rule.NoQuorum, "%d of %d groups signed, expected two thirds of the stake of each set", len(signers), len(committee))
	}
	if proof.Commit.Signature == bls.GetInfinitySignature() || !chain.VerifyAggregate(committee, types.Vote{Data: proof.Data, Commit: true}, proof.Commit) {
		return rule.Errorf("PROOF-7", rule.BadCertificateSignature, "the commit aggregate does not verify")
	}
	return nil
}

func isEmptyDelta(delta types.SetDelta) bool { return len(delta.Removed) == 0 && len(delta.Added) == 0 }

// applyDelta returns the pending set that delta describes (PROOF-2).
func applyDelta(active []types.SetEntry, delta types.SetDelta) ([]types.SetEntry, error) {
	if isEmptyDelta(delta) {
		return nil, nil
	}
	pending, ok := consensus.RemoveEntries(active, delta.Removed)
	if !ok {
		return nil, rule.Errorf("PROOF-2", rule.InvalidDelta, "removed=%v, expected ascending ids of the active set", delta.Removed)
	}
	previousID := active[len(active)-1].GroupID
	for index, entry := range delta.Added {
		if entry.GroupID <= previousID || entry.Stake < 1 || entry.Stake > maxGroupStake {
			return nil, rule.Errorf("PROOF-2", rule.InvalidDelta, "added[%d] has group_id=%d and stake=%d, expected above %d and 1 to 2^50",
				index, entry.GroupID, entry.Stake, previousID)
		}
		previousID = entry.GroupID
	}
	pending = append(pending, delta.Added...)
	if len(pending) == 0 || len(pending) > types.MaxGroups {
		return nil, rule.Errorf("PROOF-2", rule.InvalidDelta, "pending has %d entries, expected 1 to %d", len(pending), types.MaxGroups)
	}
	return pending, nil
}

// IsHandoff reports whether record has the form of the handoff from its set to the next (PROOF-HANDOFF-1).
func IsHandoff(record *types.FinalizedRecord) bool {
	return !isEmptyDelta(record.Delta) && record.SourceHeader.SetsRoot == record.Proof.Data.SetsRoot
}

// AddHandoffs verifies the next handoffs in order and learns their sets (PROOF-HANDOFF-1). On error it learns none.
func (v *Verifier) AddHandoffs(records ...types.FinalizedRecord) error {
	extended := Verifier{chain: v.chain, activeSets: slices.Clone(v.activeSets), knownPoint: v.knownPoint}
	for _, record := range records {
		setNumber := extended.GetHandoffCount()
		if record.SetNumber != setNumber || !IsHandoff(&record) {
			return rule.Errorf("PROOF-HANDOFF-1", rule.NotAHandoff,
				"record has set_number=%d, expected %d, a non-empty delta and a source with the proof's sets_root", record.SetNumber, setNumber)
		}
		sets, err := extended.verifyProof(&record)
		if err != nil {
			return fmt.Errorf("handoff %d: %w", setNumber, err)
		}
		extended.activeSets = append(extended.activeSets, sets.Pending)
	}
	*v = extended
	return nil
}

// VerifyFromGenesis verifies handoffs from set 0 and then record. It neither uses nor changes the handoffs that v has learned.
func (v *Verifier) VerifyFromGenesis(handoffs types.Handoffs, record *types.FinalizedRecord) error {
	fresh := NewVerifier(v.chain, v.activeSets[0])
	fresh.knownPoint = v.knownPoint
	if err := fresh.AddHandoffs(handoffs.Records...); err != nil {
		return err
	}
	_, err := fresh.VerifyRecord(record)
	return err
}

// BuildRecord returns the record of a proof that was signed under sets.
func BuildRecord(proof types.FinalityProof, sourceHeader types.BlockHeader, sets types.Sets) types.FinalizedRecord {
	record := types.FinalizedRecord{Proof: proof, SourceHeader: sourceHeader, SetNumber: sets.SetNumber}
	for _, entry := range sets.Active {
		if _, found := consensus.FindEntry(sets.Pending, entry.GroupID); !found && len(sets.Pending) > 0 {
			record.Delta.Removed = append(record.Delta.Removed, entry.GroupID)
		}
	}
	for _, entry := range sets.Pending {
		if _, found := consensus.FindEntry(sets.Active, entry.GroupID); !found {
			record.Delta.Added = append(record.Delta.Added, entry)
		}
	}
	return record
}
