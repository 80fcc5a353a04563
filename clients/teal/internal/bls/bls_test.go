package bls

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/testvectors"
)

type verifyCase struct {
	Input struct {
		Pubkey, Message, Signature string
		Pubkeys                    []string
	}
	Output bool
}

func runCases[T any](t *testing.T, handler string, check func(t *testing.T, vector T)) {
	paths, _ := filepath.Glob(testvectors.GetPath(t, "bls12-381", handler, "*.json"))
	if len(paths) == 0 {
		t.Fatalf("handler=%s has no cases", handler)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			var vector T
			testvectors.ReadJSON(t, path, &vector)
			check(t, vector)
		})
	}
}

func TestPublicVerificationVectors(t *testing.T) {
	for _, handler := range []string{"verify", "fast_aggregate_verify"} {
		runCases(t, handler, func(t *testing.T, vector verifyCase) {
			if vector.Input.Pubkey != "" {
				vector.Input.Pubkeys = []string{vector.Input.Pubkey}
			}
			var keys []PublicKey
			for _, text := range vector.Input.Pubkeys {
				if key, err := ParsePublicKey(testvectors.DecodeHex(t, text)); err == nil {
					keys = append(keys, *key)
				}
			}
			message := HashMessage(testvectors.DecodeHex(t, vector.Input.Message))
			isValid := len(keys) > 0 && len(keys) == len(vector.Input.Pubkeys) &&
				VerifyEncoded(SumPublicKeys(keys), message, testvectors.DecodeHex(t, vector.Input.Signature))
			if isValid != vector.Output {
				t.Errorf("valid=%t, expected %t", isValid, vector.Output)
			}
		})
	}
}

func TestPublicDeserializationVectors(t *testing.T) {
	runCases(t, "deserialization_G1", func(t *testing.T, vector verifyCase) {
		_, err := ParsePublicKey(testvectors.DecodeHex(t, vector.Input.Pubkey))
		isInfinity := strings.HasPrefix(vector.Input.Pubkey, "c0")
		if expected := vector.Output && !isInfinity; (err == nil) != expected {
			t.Errorf("error=%v, expected valid=%t", err, expected)
		}
	})
	runCases(t, "deserialization_G2", func(t *testing.T, vector verifyCase) {
		if _, err := ParseSignature(testvectors.DecodeHex(t, vector.Input.Signature)); (err == nil) != vector.Output {
			t.Errorf("error=%v, expected valid=%t", err, vector.Output)
		}
	})
}

func TestPublicAggregationVectors(t *testing.T) {
	runCases(t, "aggregate", func(t *testing.T, vector struct {
		Input  []string
		Output string
	}) {
		var signatures []Signature
		for _, text := range vector.Input {
			signature, err := ParseSignature(testvectors.DecodeHex(t, text))
			if err != nil {
				t.Fatal(err)
			}
			signatures = append(signatures, *signature)
		}
		var sum []byte
		if len(signatures) > 0 {
			sum = SumSignatures(signatures).Compress()
		}
		if !bytes.Equal(sum, testvectors.DecodeHex(t, vector.Output)) {
			t.Errorf("sum=%x, expected %s", sum, vector.Output)
		}
	})
}
