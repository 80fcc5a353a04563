package edverify

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// term is the product of a little-endian scalar below 2^255 and the backend's point at pointIndex.
type term struct {
	scalar     [32]byte
	pointIndex int
}

// backend performs the curve arithmetic of one batch at a time, in variable time.
type backend interface {
	// loadPoints replaces the backend's points and sets isValid[i] to whether ZIP-215 accepts encodings[i].
	// The last keyCount encodings are public keys, which recur in later batches.
	loadPoints(encodings [][32]byte, keyCount int, isValid []bool)
	// sumTerms returns the sum of terms, which must refer to valid points.
	sumTerms(terms []term) *curve.EdwardsPoint
}

// libraryBackend is the portable backend, on curve25519-voi.
type libraryBackend struct {
	points      []curve.EdwardsPoint
	scalars     []scalar.Scalar
	termScalars []*scalar.Scalar
	termPoints  []*curve.EdwardsPoint
}

func (l *libraryBackend) loadPoints(encodings [][32]byte, _ int, isValid []bool) {
	l.points = slices.Grow(l.points[:0], len(encodings))[:len(encodings)]
	for index := range encodings {
		_, err := l.points[index].SetCompressedY((*curve.CompressedEdwardsY)(&encodings[index]))
		isValid[index] = err == nil
	}
}

func (l *libraryBackend) sumTerms(terms []term) *curve.EdwardsPoint {
	l.termScalars, l.termPoints = l.termScalars[:0], l.termPoints[:0]
	l.scalars = slices.Grow(l.scalars[:0], len(terms))[:len(terms)]
	for index := range terms {
		current := &terms[index]
		// SetBits fails only for a wrong input length.
		value, _ := l.scalars[index].SetBits(current.scalar[:])
		l.termScalars, l.termPoints = append(l.termScalars, value), append(l.termPoints, &l.points[current.pointIndex])
	}
	return new(curve.EdwardsPoint).MultiscalarMulVartime(l.termScalars, l.termPoints)
}
