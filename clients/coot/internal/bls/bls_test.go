package bls

import (
	"encoding/json"
	"math/big"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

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

func parseItem(t *testing.T, keys []string, message, signatureText string) (Item, bool) {
	var sum KeySum
	signature, isValid := parseSignature(t, signatureText)
	for _, text := range keys {
		key, isKeyValid := parseKey(t, text)
		isValid = isValid && isKeyValid
		sum.Add(&key)
	}
	key := sum.GetKey()
	return Item{&key, HashMessage(testvectors.DecodeHex(t, message)), &signature}, isValid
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
		var items []Item
		for index := range input.Pubkeys {
			item, isValid := parseItem(t, input.Pubkeys[index:index+1], input.Messages[index], input.Signatures[index])
			if !isValid {
				return false
			}
			items = append(items, item)
		}
		return verifyBatch(items)
	})
}

func makeItems(itemCount int) []Item {
	messages := []*Message{HashMessage([]byte("first")), HashMessage([]byte("second"))}
	items := make([]Item, itemCount)
	for index := range items {
		secret := NewSecretKey([]byte{1, byte(index)})
		message := messages[min(index%7, 1)]
		items[index] = Item{secret.GetPublicKey(), message, secret.Sign(message)}
	}
	return items
}

func TestFindInvalidDetectsSwappedSignatures(t *testing.T) {
	items := makeItems(60)
	if !verifyBatch(items) || !verifyBatch(items[:5]) {
		t.Fatal("verifyBatch=false for valid items")
	}
	items[3].Signature, items[40].Signature = items[40].Signature, items[3].Signature
	if invalid := FindInvalid(items); !slices.Equal(invalid, []int{3, 40}) {
		t.Fatalf("invalid=%v, expected [3 40]", invalid)
	}
}

func BenchmarkFindInvalid(b *testing.B) {
	for _, itemCount := range []int{1, 2, 5, 38} {
		items := makeItems(itemCount + 1)[1:]
		b.Run(strconv.Itoa(itemCount), func(b *testing.B) {
			for b.Loop() {
				FindInvalid(items)
			}
		})
	}
}

func TestSumWeightedMatchesTheLibrary(t *testing.T) {
	var terms []weighted[curve.G1Affine]
	var expected curve.G1Affine
	items := makeItems(6)
	for index, weight := range []uint64{0, 1, 3, 1 << 63, 0xb7e151628aed2a6b, 1<<64 - 1} {
		point := &items[index].Key.point
		terms = append(terms, weighted[curve.G1Affine]{point, weight})
		expected.Add(&expected, new(curve.G1Affine).ScalarMultiplication(point, new(big.Int).SetUint64(weight)))
		if actual := new(curve.G1Affine).FromJacobian(sumWeighted[curve.G1Affine, curve.G1Jac](terms)); !actual.Equal(&expected) {
			t.Fatalf("sum=%v after weight=%d, expected %v", actual, weight, &expected)
		}
	}
}
