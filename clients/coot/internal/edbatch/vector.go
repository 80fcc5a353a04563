package edbatch

import (
	"bytes"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"puddlewick.example/puddlewick/clients/coot/internal/edvector"
)

// minVectorLength is the segment length from which edvector, with its fixed cost of about 1 ms, is faster than the library.
const minVectorLength = 256

// weightBias is the difference between a weight's biased digits, read as an integer, and the weight.
var weightBias, _ = scalar.NewFromBits(append(bytes.Repeat([]byte{edvector.DigitBias}, weightBytes), make([]byte, scalar.ScalarSize-weightBytes)...))

// verifyVectorized reports whether items[i] is valid for each i in order.
// It evaluates the equation of term with edvector. Its weights are uniform in a range of 2^128 integers around zero.
func (s *segment) verifyVectorized(items []Item, order []int32) bool {
	s.sum.Reset(len(order))
	var current term
	var keyScalar, responseSum scalar.Scalar
	for position, itemIndex := range order {
		item, biasedDigits := &items[itemIndex], s.drawWeight(&current.weight)
		current.weight.Sub(&current.weight, weightBias)
		if !s.weighScalars(&current, item) {
			return false
		}
		s.sum.AddShortTerm((*[32]byte)(item.Signature[:32]), &biasedDigits)
		keyScalar.Add(&keyScalar, &current.weightedChallenge)
		responseSum.Add(&responseSum, &current.weightedResponse)
		if position+1 == len(order) || *items[order[position+1]].PublicKey != *item.PublicKey {
			s.addVectorTerm(item.PublicKey, &keyScalar)
			keyScalar.Zero()
		}
	}
	s.addVectorTerm((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), responseSum.Neg(&responseSum))
	return s.sum.IsSmallOrder()
}

func (s *segment) addVectorTerm(point *[32]byte, factor *scalar.Scalar) {
	var encoded [scalar.ScalarSize]byte
	_ = factor.ToBytes(encoded[:]) // It fails only on a wrong output length.
	s.sum.AddTerm(point, &encoded)
}
