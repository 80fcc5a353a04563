package proofs

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// KnownPoint is the slot of a finalized block with the sets of its post-state (PROOF-8). It is an SSZ container.
type KnownPoint struct {
	Slot uint64     `json:"slot"`
	Sets types.Sets `json:"sets"`
}

// WithKnownPoint returns a copy of v that applies PROOF-8 to records, bundles and receipts.
func (v *Verifier) WithKnownPoint(point KnownPoint) *Verifier {
	return &Verifier{chain: v.chain, activeSets: v.activeSets, knownPoint: &point}
}

// checkKnownPoint refuses a verified record that finalizes past the known point on the word of an earlier set.
func (v *Verifier) checkKnownPoint(record *types.FinalizedRecord) error {
	if v.knownPoint == nil || record.Proof.GetHorizon(v.chain.Config) <= v.knownPoint.Slot {
		return nil
	}
	slot, known := v.knownPoint.Slot, v.knownPoint.Sets
	if record.SetNumber < known.SetNumber {
		return rule.Errorf("PROOF-8", rule.RetiredSet, "set_number=%d, expected at least %d after slot=%d", record.SetNumber, known.SetNumber, slot)
	}
	hasPending := len(known.Pending) > 0
	if hasPending && record.SetNumber == known.SetNumber && record.Proof.Data.SetsRoot != ssz.HashTreeRoot(&known) {
		return rule.Errorf("PROOF-8", rule.RetiredSet, "data.sets_root=%s, expected the sets with the change that is pending at slot=%d", record.Proof.Data.SetsRoot, slot)
	}
	// A retired set can sign its own handoffs, up to any set number.
	hasOtherPending := hasPending && record.SetNumber > known.SetNumber && !slices.Equal(v.activeSets[known.SetNumber+1], known.Pending)
	if hasOtherPending || !slices.Equal(v.activeSets[known.SetNumber], known.Active) {
		return rule.Errorf("PROOF-8", rule.RetiredSet, "the handoffs do not lead to the sets of slot=%d, which have set_number=%d", slot, known.SetNumber)
	}
	return nil
}
