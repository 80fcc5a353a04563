package bls

import (
	cryptorand "crypto/rand"
	"encoding/binary"
	"math/bits"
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
	// One weight may be fixed: that item alone cannot cancel, and every other has a random weight.
	binary.LittleEndian.PutUint64(random, 1)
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

type affine[Affine any] interface {
	*Affine
	Neg(*Affine) *Affine
}

type jacobian[Affine, Jacobian any] interface {
	*Jacobian
	AddMixed(*Affine) *Jacobian
	DoubleAssign() *Jacobian
}

// sumWeighted is a multi-scalar multiplication for 64-bit weights in non-adjacent form: 64 doublings in all, and about
// 22 additions for each term. The library's own handles 255-bit scalars and starts a goroutine for each window.
func sumWeighted[Affine, Jacobian any, Point affine[Affine], Sum jacobian[Affine, Jacobian]](terms []weighted[Affine]) *Jacobian {
	sum, negated := Sum(new(Jacobian)), Point(new(Affine)) // A zero Z coordinate is the point at infinity.
	for position := 64; position >= 0; position-- {
		sum.DoubleAssign()
		for _, term := range terms {
			switch getSignedDigit(term.weight, position) {
			case 1:
				sum.AddMixed(term.point)
			case -1:
				sum.AddMixed(negated.Neg(term.point))
			}
		}
	}
	return sum
}

// getSignedDigit returns a digit of the non-adjacent form of weight: bit position+1 of 3*weight, minus that bit of weight.
func getSignedDigit(weight uint64, position int) int {
	halfTriple, carry := bits.Add64(weight, weight>>1, 0)
	if position == 64 {
		return int(carry)
	}
	return int(halfTriple>>position&1) - int(weight>>1>>position&1)
}
