package bls

import (
	"fmt"
	"math/big"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

func TestHashEqualsTheLibrarys(t *testing.T) {
	for index := range 500 {
		message := fmt.Append(nil, index)
		if expected, _ := curve.HashToG2(message, []byte(signatureTag)); HashMessage(message).point != expected {
			t.Fatalf("message=%q hashes to another point than the library's", message)
		}
	}
	// Elements with a zero coordinate take the rare branches of the map, the sign and the square root.
	for index := range uint64(64) {
		var u curve.E2
		u.A0.SetUint64(index % 8)
		u.A1.SetUint64(index / 8)
		if mapToIsogenousCurve(&u) != curve.MapToCurve2(&u) {
			t.Fatalf("u=%s maps to another point than the library's", u.String())
		}
	}
}

func makeCheck(secret int64) Check {
	check := Check{new(PublicKey), HashMessage(fmt.Append(nil, secret)), new(Signature)}
	check.Key.point.ScalarMultiplicationBase(big.NewInt(secret))
	check.Signature.point.ScalarMultiplication(&check.Message.point, big.NewInt(secret))
	return check
}

func TestBatchRefusesErrorsThatCancel(t *testing.T) {
	if !VerifyBatch([]Check{makeCheck(3), makeCheck(5), makeCheck(7)}) {
		t.Fatal("a valid batch is refused")
	}
	for first := range 3 {
		checks, offset := []Check{makeCheck(3), makeCheck(5), makeCheck(7)}, makeCheck(9).Signature
		checks[first].Signature.Add(offset)
		if VerifyBatch(checks) {
			t.Errorf("the batch passes with a wrong signature at index=%d", first)
		}
		offset.point.Neg(&offset.point)
		checks[(first+1)%3].Signature.Add(offset)
		if VerifyBatch(checks) {
			t.Errorf("CRYPTO-BATCH-1: the batch passes with errors that cancel from index=%d", first)
		}
	}
	if VerifyBatch([]Check{makeCheck(3), makeCheck(0)}) {
		t.Error("the batch passes with the key at infinity")
	}
}

func BenchmarkChecks(b *testing.B) {
	first, second := makeCheck(3), makeCheck(5)
	for _, current := range []struct {
		name string
		run  func(message []byte)
	}{
		{"hash", func(message []byte) { HashMessage(message) }},
		{"library_hash", func(message []byte) { _, _ = curve.HashToG2(message, []byte(signatureTag)) }},
		{"single", func([]byte) { Verify(first.Key, first.Message, first.Signature) }},
		{"batch_of_two", func([]byte) { VerifyBatch([]Check{first, second}) }},
	} {
		b.Run(current.name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				current.run(fmt.Append(nil, index))
			}
		})
	}
}

func TestCombinedCheckRefusesSwappedSignatures(t *testing.T) {
	key, messages, signatures := makeCheck(3).Key, [][]byte{{1}, {2}, {3}}, make([]Signature, 3)
	for index, message := range messages {
		signatures[index].point.ScalarMultiplication(&HashMessage(message).point, big.NewInt(3))
	}
	if !VerifyBatch([]Check{makeCheck(5), CombineChecks(key, messages, signatures)}) {
		t.Fatal("valid signatures are refused")
	}
	signatures[0], signatures[2] = signatures[2], signatures[0]
	if VerifyBatch([]Check{CombineChecks(key, messages, signatures)}) {
		t.Error("CRYPTO-BATCH-1: signatures pass whose plain sum is valid")
	}
}
