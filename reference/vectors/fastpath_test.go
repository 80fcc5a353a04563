package vectors

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// The vectors come from the plain code. These tests hold the optimized code of the tools to them.

func runForEachCase[T Input](t *testing.T, check func(t *testing.T, input T)) {
	paths, _ := filepath.Glob("../../spec/vectors/*.jsonl.gz") // The pattern is valid.
	caseCount := 0
	for _, path := range paths {
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		cases, err := DecodeFile(bytes.NewReader(content))
		requireNoError(t, err)
		for _, c := range cases {
			var input T
			if c.Kind != input.Kind() {
				continue
			}
			caseCount++
			t.Run(c.Name, func(t *testing.T) {
				t.Parallel()
				requireNoError(t, json.Unmarshal(c.Input, &input))
				check(t, input)
			})
		}
	}
	if caseCount == 0 {
		t.Fatal("case count=0, expected at least 1")
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBatchVerifierAgreesWithVerify(t *testing.T) {
	var verifier ed25519.BatchVerifier
	runForEachCase(t, func(t *testing.T, input Ed25519) {
		var valid, invalid []ed25519.SignedDigest
		for _, item := range input.Items {
			digest := ed25519.SignedDigest{Key: item.PublicKey, Digest: item.Message, Signature: item.Signature}
			if ed25519.Verify(item.PublicKey, item.Message[:], item.Signature) {
				valid = append(valid, digest)
			} else {
				invalid = append(invalid, digest)
			}
		}
		if actual := verifier.FindInvalid(valid); actual != -1 {
			t.Errorf("index=%d among valid items, expected -1", actual)
		}
		// Errors may cancel together, and one may hide another.
		for index := range invalid {
			for _, appended := range [][]ed25519.SignedDigest{invalid[index : index+1], invalid[index:]} {
				if actual := verifier.FindInvalid(slices.Concat(appended, valid)); actual != 0 {
					t.Errorf("index=%d with %d invalid items from number %d, expected 0", actual, len(appended), index)
				}
			}
		}
	})
}

func TestReplayAgreesWithApplyBlock(t *testing.T) {
	runForEachCase(t, func(t *testing.T, input Transition) {
		var genesis types.Genesis
		requireNoError(t, ssz.Unmarshal(input.Genesis, &genesis))
		replayBlocks := func(blocks []*types.SignedBlock) error {
			_, err := transition.Replay(&genesis, func(yield func(*types.SignedBlock, error) bool) {
				slices.Values(blocks)(func(block *types.SignedBlock) bool { return yield(block, nil) })
			}, nil)
			return err
		}
		run := StartTransition(input.Genesis)
		var accepted []*types.SignedBlock
		for index, encoded := range input.Blocks {
			block, expected := new(types.SignedBlock), run.ApplyBlock(encoded)
			if ssz.Unmarshal(encoded, block) != nil {
				continue
			}
			if expected == "ok" {
				accepted = append(accepted, block)
				continue
			}
			err := replayBlocks(append(slices.Clone(accepted), block))
			if _, code := rule.Identify(err); string(code) != expected {
				t.Errorf("blocks[%d]: error=%v, expected %s", index, err, expected)
			}
		}
		requireNoError(t, replayBlocks(accepted))
	})
}
