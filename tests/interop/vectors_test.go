//go:build interop

package interop_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/vectors"
)

// TestVerifierOnVectors covers what a healthy network never serves, such as proofs by keys that cancel.
func TestVerifierOnVectors(t *testing.T) {
	var lines bytes.Buffer
	var cases []vectors.Case
	for _, c := range slices.Concat(readVectors(t, "record"), readVectors(t, "ssz")) {
		input := buildVerifierInput(t, c)
		if input != nil {
			checkError(t, json.NewEncoder(&lines).Encode(input))
			cases = append(cases, c)
		}
	}
	results := strings.Fields(string(runProgram(t.Context(), t, &lines, "node", "verifier/build/vectors.js")))
	if len(cases) == 0 || len(results) != len(cases) {
		t.Fatalf("result count=%d for %d cases, expected one for each and at least one", len(results), len(cases))
	}
	for index, c := range cases {
		var expected struct{ Result, Root, Error string }
		checkError(t, json.Unmarshal(c.Expected, &expected))
		expectEqual(t, c.Name, results[index], cmp.Or(expected.Result, expected.Root, expected.Error))
	}
	t.Logf("compared %d cases", len(cases))
}

func readVectors(t *testing.T, name string) []vectors.Case {
	content, err := os.ReadFile("../../spec/vectors/" + name + ".jsonl.gz")
	checkError(t, err)
	cases, err := vectors.DecodeFile(bytes.NewReader(content))
	checkError(t, err)
	return cases
}

// buildVerifierInput returns nil unless c is about a record or the encoding of a state.
func buildVerifierInput(t *testing.T, c vectors.Case) any {
	input, err := c.DecodeInput()
	checkError(t, err)
	if strings.HasPrefix(c.Name, "ssz/State/") {
		return input
	}
	record, isRecord := input.(*vectors.Record)
	if !isRecord {
		return nil
	}
	var genesis types.Genesis
	checkError(t, ssz.Unmarshal(record.Genesis, &genesis))
	chain, _, err := consensus.BuildGenesis(&genesis)
	checkError(t, err)
	return struct {
		*vectors.Record
		GenesisRoot types.Root `json:"genesis_root"`
	}{record, chain.GenesisRoot}
}
