package bls

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testvectors"
)

type vectorInput struct {
	Pubkey, Message, Signature    string
	Pubkeys, Messages, Signatures []string
}

func runVectors(t *testing.T, directory string, evaluate func(t *testing.T, input vectorInput) bool) {
	paths, err := filepath.Glob(testvectors.GetPath(t, "bls12-381", directory, "*.json"))
	if err != nil || len(paths) == 0 {
		t.Fatalf("directory=%s has %d vectors: %v", directory, len(paths), err)
	}
	for _, path := range paths {
		t.Run(directory+"/"+filepath.Base(path), func(t *testing.T) {
			var vector struct {
				Input  vectorInput
				Output bool
			}
			if err := json.Unmarshal(testvectors.ReadFile(t, path), &vector); err != nil {
				t.Fatal(err)
			}
			// CRYPTO-BLS-1: the point at infinity is not a valid key.
			expected := vector.Output && (directory != "deserialization_G1" || !strings.Contains(path, "infinity"))
			if actual := evaluate(t, vector.Input); actual != expected {
				t.Fatalf("result=%t, expected %t", actual, expected)
			}
		})
	}
}

func parseKey(t *testing.T, text string) (key PublicKey, isValid bool) {
	encoded := testvectors.DecodeHex(t, text)
	if len(encoded) != 48 {
		return key, false
	}
	key, err := ParsePublicKey([48]byte(encoded))
	return key, err == nil
}

func parseSignature(t *testing.T, text string) (signature Signature, isValid bool) {
	encoded := testvectors.DecodeHex(t, text)
	if len(encoded) != 96 {
		return signature, false
	}
	signature, err := ParseSignature([96]byte(encoded))
	return signature, err == nil
}

type signedMessage struct {
	Key       *PublicKey
	Message   *Message
	Signature *Signature
}

func parseItem(t *testing.T, keys []string, message, signatureText string) (signedMessage, bool) {
	var sum KeySum
	signature, isValid := parseSignature(t, signatureText)
	for _, text := range keys {
		key, isKeyValid := parseKey(t, text)
		isValid = isValid && isKeyValid
		sum.Add(&key)
	}
	key := sum.GetKey()
	return signedMessage{&key, HashMessage(testvectors.DecodeHex(t, message)), &signature}, isValid
}

func TestPublicVectors(t *testing.T) {
	runVectors(t, "deserialization_G1", func(t *testing.T, input vectorInput) bool {
		_, isValid := parseKey(t, input.Pubkey)
		return isValid
	})
	runVectors(t, "deserialization_G2", func(t *testing.T, input vectorInput) bool {
		_, isValid := parseSignature(t, input.Signature)
		return isValid
	})
	runVectors(t, "verify", func(t *testing.T, input vectorInput) bool {
		item, isValid := parseItem(t, []string{input.Pubkey}, input.Message, input.Signature)
		return isValid && Verify(item.Key, item.Message, item.Signature)
	})
	runVectors(t, "fast_aggregate_verify", func(t *testing.T, input vectorInput) bool {
		item, isValid := parseItem(t, input.Pubkeys, input.Message, input.Signature)
		return isValid && Verify(item.Key, item.Message, item.Signature)
	})
	runVectors(t, "batch_verify", func(t *testing.T, input vectorInput) bool {
		var items []signedMessage
		for index := range input.Pubkeys {
			item, isValid := parseItem(t, input.Pubkeys[index:index+1], input.Messages[index], input.Signatures[index])
			if !isValid {
				return false
			}
			items = append(items, item)
		}
		return !slices.ContainsFunc(items, func(item signedMessage) bool { return !Verify(item.Key, item.Message, item.Signature) })
	})
}
