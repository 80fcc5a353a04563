package proofs

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// KnownPoint is a finalized block whose sets the verifier knows (PROOF-8).
type KnownPoint struct {
	Position  types.Position
	SetNumber uint64
	// PendingSetsRoot is the root of the block's sets if they have a pending change, and otherwise zero.
	PendingSetsRoot types.Root
}

// CheckSigners applies the first two conditions of PROOF-8 to a verified record that fixes the chain up to horizon.
func (p KnownPoint) CheckSigners(record *types.FinalizedRecord, horizon types.Position) error {
	switch {
	case !horizon.IsAfter(p.Position):
	case record.SetNumber < p.SetNumber:
		return rule.Errorf("PROOF-8", rule.RetiredSet, "set_number=%d, expected at least %d after position=%d", record.SetNumber, p.SetNumber, p.Position)
	case record.SetNumber == p.SetNumber && p.PendingSetsRoot != types.Root{} && record.Proof.Data.SetsRoot != p.PendingSetsRoot:
		return rule.Errorf("PROOF-8", rule.RetiredSet, "data.sets_root=%s, expected the sets with the change that is pending at position=%d",
			record.Proof.Data.SetsRoot, p.Position)
	}
	return nil
}

// WithKnownPoint returns a copy of v that applies PROOF-8 to records, bundles and receipts.
// position is that of a finalized block, and sets are those of its post-state.
func (v *Verifier) WithKnownPoint(position types.Position, sets types.Sets) *Verifier {
	known := &knownSets{KnownPoint{Position: position, SetNumber: sets.SetNumber}, sets}
	if len(sets.Pending) > 0 {
		known.PendingSetsRoot = ssz.HashTreeRoot(&sets)
	}
	return &Verifier{chain: v.chain, activeSets: v.activeSets, knownPoint: known}
}

// knownSets adds the keys that the third condition of PROOF-8 compares.
type knownSets struct {
	KnownPoint
	sets types.Sets
}

// checkKnownPoint refuses a verified record that finalizes past the known point with only an earlier set's signatures.
func (v *Verifier) checkKnownPoint(record *types.FinalizedRecord) error {
	if v.knownPoint == nil {
		return nil
	}
	position, known, horizon := v.knownPoint.Position, v.knownPoint.sets, record.Proof.GetHorizon(v.chain.Config)
	if err := v.knownPoint.CheckSigners(record, horizon); err != nil || !horizon.IsAfter(position) {
		return err
	}
	// A retired set can sign its own handoffs, up to any set number.
	hasOtherPending := len(known.Pending) > 0 && record.SetNumber > known.SetNumber && !slices.Equal(v.activeSets[known.SetNumber+1], known.Pending)
	if hasOtherPending || !slices.Equal(v.activeSets[known.SetNumber], known.Active) {
		return rule.Errorf("PROOF-8", rule.RetiredSet, "the handoffs do not lead to the sets of position=%d, which have set_number=%d", position, known.SetNumber)
	}
	return nil
}
