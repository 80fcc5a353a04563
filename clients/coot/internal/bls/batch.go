package bls

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// Item is one signature to verify. Items with the same Message pointer share one pairing.
type Item struct {
	Key       *PublicKey
	Message   *Message
	Signature *Signature
}

// FindInvalid returns the indices of the invalid items in ascending order. It checks a random
// linear combination with 64-bit weights and bisects when that fails.
func FindInvalid(items []Item) []int { return appendInvalid(nil, items, 0) }

func appendInvalid(invalid []int, items []Item, offset int) []int {
	if len(items) == 0 || verifyBatch(items) {
		return invalid
	}
	if len(items) == 1 {
		return append(invalid, offset)
	}
	middle := len(items) / 2
	return appendInvalid(appendInvalid(invalid, items[:middle], offset), items[middle:], offset+middle)
}

func verifyBatch(items []Item) bool {
	if len(items) == 1 {
		return Verify(items[0].Key, items[0].Message, items[0].Signature)
	}
	if slices.ContainsFunc(items, func(item Item) bool { return item.Key.IsInfinity() }) {
		return false
	}
	random := make([]byte, 8*len(items))
	_, _ = cryptorand.Read(random) // Documented never to fail.
	signatureTerms := make([]weighted[curve.G2Affine], len(items))
	keyTerms := map[*Message][]weighted[curve.G1Affine]{}
	for index, item := range items {
		weight := binary.LittleEndian.Uint64(random[8*index:])
		signatureTerms[index] = weighted[curve.G2Affine]{&item.Signature.point, weight}
		keyTerms[item.Message] = append(keyTerms[item.Message], weighted[curve.G1Affine]{&item.Key.point, weight})
	}
	var keys []curve.G1Affine
	var messages []curve.G2Affine
	for message, terms := range keyTerms {
		keys = append(keys, *new(curve.G1Affine).FromJacobian(sumWeighted[curve.G1Affine, curve.G1Jac](terms)))
		messages = append(messages, message.point)
	}
	signature := new(curve.G2Affine).FromJacobian(sumWeighted[curve.G2Affine, curve.G2Jac](signatureTerms))
	return checkPairings(keys, messages, signature)
}

type weighted[Affine any] struct {
	point  *Affine
	weight uint64
}

type jacobian[Affine, Jacobian any] interface {
	*Jacobian
	AddMixed(*Affine) *Jacobian
	AddAssign(*Jacobian) *Jacobian
	DoubleAssign() *Jacobian
}

// sumWeighted is a bucket multi-scalar multiplication for 64-bit weights. The library's own
// handles 255-bit scalars and starts a goroutine for each window.
func sumWeighted[Affine, Jacobian any, Pointer jacobian[Affine, Jacobian]](terms []weighted[Affine]) *Jacobian {
	windowBits := 2
	if len(terms) > 48 {
		windowBits = 4
	}
	var sum, runningSum Jacobian // A zero Z coordinate is the point at infinity.
	buckets := make([]Jacobian, 1<<windowBits)
	for shift := 64 - windowBits; shift >= 0; shift -= windowBits {
		for range windowBits {
			Pointer(&sum).DoubleAssign()
		}
		clear(buckets)
		for _, term := range terms {
			if digit := term.weight >> shift & (1<<windowBits - 1); digit != 0 {
				Pointer(&buckets[digit]).AddMixed(term.point)
			}
		}
		runningSum = buckets[0]
		for digit := len(buckets) - 1; digit > 0; digit-- {
			Pointer(&runningSum).AddAssign(&buckets[digit])
			Pointer(&sum).AddAssign(&runningSum)
		}
	}
	return &sum
}
