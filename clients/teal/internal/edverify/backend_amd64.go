//go:build goexperiment.simd

package edverify

import (
	"fmt"
	"simd/archsimd"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// simdBackend is the AVX-512 backend. codec and multiplier are separate pointer-free allocations,
// which the allocator aligns to cache lines.
type simdBackend struct {
	codec      *pointCodec
	multiplier *multiplier
	points     []affinePoint
}

// newFastestBackend returns the backend for large batches on this processor.
func newFastestBackend() backend {
	if !archsimd.X86.AVX512() {
		return new(libraryBackend)
	}
	return &simdBackend{codec: new(pointCodec), multiplier: new(multiplier)}
}

func (s *simdBackend) loadPoints(encodings [][32]byte, isValid []bool) {
	groupCount := (len(encodings) + decompressionWidth - 1) / laneCount
	s.points = slices.Grow(s.points[:0], groupCount)[:groupCount]
	for start := 0; start < len(encodings); start += decompressionWidth {
		end := min(start+decompressionWidth, len(encodings))
		s.codec.decompressPoints(s.points[start/laneCount:], encodings[start:end], isValid[start:end])
	}
	archsimd.ClearAVXUpperBits()
}

func (s *simdBackend) sumTerms(terms []term) *curve.EdwardsPoint {
	encoding := curve.CompressedEdwardsY(s.codec.compressPoint(s.multiplier.sumTerms(terms, s.points)))
	archsimd.ClearAVXUpperBits()
	sum, err := new(curve.EdwardsPoint).SetCompressedY(&encoding)
	if err != nil {
		panic(fmt.Sprintf("edverify: sum=%x of %d terms is not a curve point: %v", encoding, len(terms), err))
	}
	return sum
}
