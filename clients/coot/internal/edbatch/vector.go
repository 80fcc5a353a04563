package edbatch

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"puddlewick.example/puddlewick/clients/coot/internal/edvector"
)

// minVectorLength is the equation length from which edvector, with its fixed cost of about 0.2 ms, is faster than the library.
const minVectorLength = 16

// weightBias is the difference between a weight's biased digits, read as an integer, and the weight.
var weightBias = new(big.Int).SetBytes(bytes.Repeat([]byte{edvector.DigitBias}, weightBytes))

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// verifyVectorized reports whether items[i] is valid for each i in order.
// It evaluates the equation of term with edvector. Its weights are uniform in a range of 2^128 integers around zero.
// Products are summed as integers and reduced once for each key, which saves about ten reductions for each signature.
func (s *equation) verifyVectorized(items []Item, order []int32) bool {
	s.sum.Reset(len(order))
	var weight, factor, product, keySum, responseSum big.Int
	var biasedDigits [weightBytes]byte
	for position, itemIndex := range order {
		item := &items[itemIndex]
		if !scalar.ScMinimalVartime(item.Signature[32:]) {
			return false
		}
		_, _ = s.random.Read(biasedDigits[:])
		s.sum.AddShortTerm((*[32]byte)(item.Signature[:32]), &biasedDigits)
		weight.Sub(setLittleEndian(&weight, biasedDigits[:]), weightBias)
		challenge := s.hashChallenge(item)
		keySum.Add(&keySum, product.Mul(&weight, setLittleEndian(&factor, challenge[:])))
		responseSum.Sub(&responseSum, product.Mul(&weight, setLittleEndian(&factor, item.Signature[32:])))
		if position+1 == len(order) || *items[order[position+1]].PublicKey != *item.PublicKey {
			s.addVectorTerm(item.PublicKey, &keySum, &product)
			keySum.SetUint64(0)
		}
	}
	s.addVectorTerm((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED), &responseSum, &product)
	return s.sum.IsSmallOrder()
}

// setLittleEndian sets and returns target. encoded has at most 64 bytes.
func setLittleEndian(target *big.Int, encoded []byte) *big.Int {
	var reversed [64]byte
	for offset := 0; offset < len(encoded); offset += 8 {
		binary.BigEndian.PutUint64(reversed[len(encoded)-8-offset:], binary.LittleEndian.Uint64(encoded[offset:]))
	}
	return target.SetBytes(reversed[:len(encoded)])
}

// addVectorTerm overwrites factor and scratch.
func (s *equation) addVectorTerm(point *[32]byte, factor, scratch *big.Int) {
	var encoded [scalar.ScalarSize]byte
	scratch.DivMod(factor, groupOrder, factor)
	slices.Reverse(factor.FillBytes(encoded[:]))
	s.sum.AddTerm(point, &encoded)
}
