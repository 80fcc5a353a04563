package proofs

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// A node has only the handoffs of its own chain, so no vector reaches the third condition of PROOF-8.
func TestKnownPointRefusesRetiredSets(t *testing.T) {
	type history = [][]types.SetEntry
	first, second, third := []types.SetEntry{{GroupID: 0}}, []types.SetEntry{{GroupID: 1}}, []types.SetEntry{{GroupID: 2}}
	forged := []types.SetEntry{{GroupID: 9}}
	settled := types.Sets{SetNumber: 1, Active: second}
	changing := types.Sets{SetNumber: 1, Active: second, Pending: third}
	for name, c := range map[string]struct {
		known      types.Sets
		activeSets history
		pending    []types.SetEntry
		slot       uint64
		isRetired  bool
	}{
		"earlier set at the point":    {settled, history{first}, nil, 10, false},
		"earlier set after the point": {settled, history{first}, nil, 11, true},
		"same set":                    {settled, history{first, second}, forged, 11, false},
		"later set":                   {settled, history{first, second, forged}, nil, 11, false},
		"same pending change":         {changing, history{first, second}, third, 11, false},
		"pending change left out":     {changing, history{first, second}, nil, 11, true},
		"pending set promoted":        {changing, history{first, second, third}, nil, 11, false},
		"another set promoted":        {changing, history{first, second, forged}, nil, 11, true},
		"own handoff":                 {settled, history{first, forged}, nil, 11, true},
		"two own handoffs":            {settled, history{first, forged, third}, nil, 11, true},
	} {
		setNumber := uint64(len(c.activeSets) - 1)
		sets := types.Sets{SetNumber: setNumber, Active: c.activeSets[setNumber], Pending: c.pending}
		record := types.FinalizedRecord{SetNumber: setNumber}
		record.Proof.Data = types.FinalizeVote{Position: types.NewPlainPosition(c.slot), SetsRoot: ssz.HashTreeRoot(&sets)}.Encode().Data
		verifier := &Verifier{chain: consensus.Chain{}, activeSets: c.activeSets}
		err := verifier.WithKnownPoint(types.NewPlainPosition(10), c.known).checkKnownPoint(&record)
		if _, code := rule.Identify(err); (code == rule.RetiredSet) != c.isRetired {
			t.Errorf("%s: error=%v, expected retired_set=%t", name, err, c.isRetired)
		}
	}
}
