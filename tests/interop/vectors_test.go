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
	for _, c := range slices.Concat(readVectors(t, "record"), readVectors(t, "receipt"), readVectors(t, "ssz")) {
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
		var expected struct {
			Result, Root, Error, ID string
			BlockSlot               string `json:"block_slot"`
		}
		checkError(t, json.Unmarshal(c.Expected, &expected))
		if expected.ID != "" {
			expected.Result = strings.Join([]string{expected.BlockSlot, expected.ID, expected.Result}, ":")
		}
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

// buildVerifierInput returns nil unless c is about a record, a receipt or the encoding of a state.
func buildVerifierInput(t *testing.T, c vectors.Case) any {
	input, err := c.DecodeInput()
	checkError(t, err)
	if strings.HasPrefix(c.Name, "ssz/State/") {
		return input
	}
	switch input := input.(type) {
	case *vectors.Record:
		return struct {
			*vectors.Record
			GenesisRoot types.Root `json:"genesis_root"`
		}{input, computeGenesisRoot(t, input.Genesis)}
	case *vectors.Receipt:
		return struct {
			*vectors.Receipt
			GenesisRoot types.Root `json:"genesis_root"`
		}{input, computeGenesisRoot(t, input.Genesis)}
	}
	return nil
}

func computeGenesisRoot(t *testing.T, encoded []byte) types.Root {
	var genesis types.Genesis
	checkError(t, ssz.Unmarshal(encoded, &genesis))
	chain, _, err := consensus.BuildGenesis(&genesis)
	checkError(t, err)
	return chain.GenesisRoot
}
