package edbatch

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"puddlewick.example/puddlewick/clients/coot/internal/edvector"
	"puddlewick.example/puddlewick/clients/coot/internal/testvectors"
)

// makeItems signs itemCount messages with Zipf-distributed keys.
func makeItems(itemCount int) []Item {
	senders := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, 99_999)
	keys := map[uint64]ed25519.PrivateKey{}
	items := make([]Item, itemCount)
	for index := range items {
		sender := senders.Uint64()
		if keys[sender] == nil {
			keys[sender] = ed25519.NewKeyFromSeed(binary.LittleEndian.AppendUint64(make([]byte, 24), sender))
		}
		message := binary.LittleEndian.AppendUint64(make([]byte, 24), uint64(index))
		items[index] = Item{(*[32]byte)(keys[sender][32:]), message, (*[64]byte)(ed25519.Sign(keys[sender], message))}
	}
	return items
}

// expectVectorVerdict tests verifyVectorized by itself, because FindInvalid would hide a wrong rejection.
func expectVectorVerdict(t *testing.T, items []Item, expected bool) {
	t.Helper()
	if edvector.IsSupported() && newEquation().verifyVectorized(items, groupByKey(items)) != expected {
		t.Fatalf("verifyVectorized=%t for %d items, expected %t", !expected, len(items), expected)
	}
}

func TestVectorizedVerificationRejectsEachCorruptedItem(t *testing.T) {
	expectVectorVerdict(t, makeItems(1500), true)
	items := makeItems(64)
	for index, item := range items {
		expectVectorVerdict(t, items[:index+1], true)
		for _, corrupted := range []*byte{&item.Signature[index], &item.Message[index%32], &item.PublicKey[index%32]} {
			*corrupted ^= 1 << (index % 8)
			expectVectorVerdict(t, items, false)
			*corrupted ^= 1 << (index % 8)
		}
	}
	// These two errors would cancel under equal weights.
	items[0].Signature[32]++
	items[1].Signature[32]--
	expectVectorVerdict(t, items, false)
}

func TestPublicVectors(t *testing.T) {
	var items []Item
	for line := range strings.Lines(string(testvectors.ReadFile(t, testvectors.GetPath(t, "ed25519", "sign.input")))) {
		fields := strings.Split(line, ":")
		items = append(items, Item{
			PublicKey: (*[32]byte)(testvectors.DecodeHex(t, fields[1])),
			Message:   testvectors.DecodeHex(t, fields[2]),
			Signature: (*[64]byte)(testvectors.DecodeHex(t, fields[3])),
		})
	}
	if invalid := NewVerifier().FindInvalid(items); len(items) != 1024 || invalid != nil {
		t.Fatalf("item_count=%d invalid=%v, expected 1024 valid items", len(items), invalid)
	}
	expectVectorVerdict(t, items, true)
}

func TestFindInvalidReturnsExactlyTheCorruptedItems(t *testing.T) {
	items := makeItems(5000)
	expected := []int{0, 1, 777, 4096, 4999}
	items[0].Signature[0] ^= 1
	items[1].Signature[63] |= 0xe0 // Non-canonical s.
	items[777].Message[0] ^= 1
	items[4096].PublicKey = &[32]byte{2} // Not on the curve.
	items[4999].Signature[40] ^= 1
	verifier := NewVerifier()
	for range 2 { // The second pass uses cached keys.
		if invalid := verifier.FindInvalid(items); !slices.Equal(invalid, expected) {
			t.Fatalf("invalid=%v, expected %v", invalid, expected)
		}
	}
}

func TestSmallOrderPointsAreAccepted(t *testing.T) {
	var encodings [][32]byte
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
	}
	// The six non-canonical encodings: x = 0 with the sign bit, and y = p or p + 1 with either sign.
	encodings = append(encodings, [32]byte{0: 1, 31: 0x80})
	for _, ends := range [][2]string{{"ec", "ff"}, {"ed", "7f"}, {"ed", "ff"}, {"ee", "7f"}, {"ee", "ff"}} {
		encodings = append(encodings, [32]byte(testvectors.DecodeHex(t, ends[0]+strings.Repeat("ff", 30)+ends[1])))
	}
	var items []Item
	for _, publicKey := range encodings {
		for _, commitment := range encodings {
			var signature [64]byte
			copy(signature[:], commitment[:])
			if !Verify(publicKey, []byte("Zcash"), signature) {
				t.Errorf("Verify(A=%x, R=%x)=false, expected true", publicKey, commitment)
			}
			items = append(items, Item{&publicKey, []byte("Zcash"), &signature})
		}
	}
	if invalid := NewVerifier().FindInvalid(items); invalid != nil {
		t.Fatalf("invalid=%v, expected none", invalid)
	}
	expectVectorVerdict(t, items, true)
}

// ZIP-215 accepts a key and a commitment with any torsion components, and rejects s + L.
func TestMixedOrderPointsAreAccepted(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	generatePoint := func(torsion *curve.EdwardsPoint) (*scalar.Scalar, []byte) {
		secret, _ := scalar.New().SetRandom(random)
		point := curve.NewEdwardsPoint().Mul(curve.ED25519_BASEPOINT_POINT, secret)
		return secret, curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, torsion))[:]
	}
	items := make([]Item, minVectorLength)
	for index := range items {
		secret, publicKey := generatePoint(curve.EIGHT_TORSION[index%8])
		nonce, commitment := generatePoint(curve.EIGHT_TORSION[index/8%8])
		digest := sha512.Sum512(slices.Concat(commitment, publicKey))
		response, _ := scalar.NewFromBytesModOrderWide(digest[:])
		encoded, _ := response.Add(response.Mul(response, secret), nonce).MarshalBinary()
		items[index] = Item{(*[32]byte)(publicKey), nil, (*[64]byte)(slices.Concat(commitment, encoded))}
		if !Verify(*items[index].PublicKey, nil, *items[index].Signature) {
			t.Fatalf("Verify(items[%d])=false, expected true", index)
		}
	}
	expectInvalid := func(expected []int) {
		t.Helper()
		for _, itemCount := range []int{minVectorLength - 1, minVectorLength} {
			if invalid := NewVerifier().FindInvalid(items[:itemCount]); !slices.Equal(invalid, expected) {
				t.Fatalf("invalid=%v of item_count=%d, expected %v", invalid, itemCount, expected)
			}
		}
		expectVectorVerdict(t, items, expected == nil)
	}
	expectInvalid(nil)
	groupOrder, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
	response, carry := items[9].Signature[32:], 0
	for index := range response {
		carry = carry>>8 + int(response[index]) + int(groupOrder[index])
		response[index] = byte(carry)
	}
	expectInvalid([]int{9})
}

func FuzzBatchAgreesWithSingle(f *testing.F) {
	valid := makeItems(2)
	f.Add(valid[0].PublicKey[:], valid[0].Message, valid[0].Signature[:])
	verifier := NewVerifier()
	f.Fuzz(func(t *testing.T, publicKey, message, signature []byte) {
		item := Item{new([32]byte), message, new([64]byte)}
		copy(item.PublicKey[:], publicKey)
		copy(item.Signature[:], signature)
		isValidInBatch := verifier.FindInvalid([]Item{valid[1], item}) == nil
		if expected := Verify(*item.PublicKey, message, *item.Signature); isValidInBatch != expected {
			t.Fatalf("batch=%t, expected %t", isValidInBatch, expected)
		}
		expectVectorVerdict(t, []Item{valid[1], item}, isValidInBatch)
	})
}

func BenchmarkFindInvalid(b *testing.B) {
	for _, itemCount := range []int{2000, 20_000} {
		for invalidCount := range 2 {
			b.Run(fmt.Sprintf("items=%d/invalid=%d", itemCount, invalidCount), func(b *testing.B) {
				items := makeItems(itemCount)
				items[7].Message[0] ^= byte(invalidCount)
				for b.Loop() {
					if invalid := NewVerifier().FindInvalid(items); len(invalid) != invalidCount {
						b.Fatalf("invalid=%v, expected %d entries", invalid, invalidCount)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*itemCount), "µs/signature")
			})
		}
	}
}

// edvector splits the digits of a short sum, so these lengths lie on both sides of that threshold.
func TestVectorVerdictAtEveryLength(t *testing.T) {
	for _, itemCount := range []int{1, 2, 7, 8, 9, 31, 33, 64, 125, 200, 250, 300, 500} {
		items := makeItems(itemCount)
		expectVectorVerdict(t, items, true)
		items[itemCount/2].Message[0] ^= 1
		expectVectorVerdict(t, items, false)
	}
}

func BenchmarkSegment(b *testing.B) {
	for _, itemCount := range []int{6, 10, 16, 24, 48, 125, 250, 400} {
		b.Run(fmt.Sprintf("items=%d", itemCount), func(b *testing.B) {
			items, verifier := makeItems(itemCount), NewVerifier()
			for b.Loop() {
				verifier.FindInvalid(items)
			}
		})
	}
}
