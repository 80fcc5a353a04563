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
	points     []packedPoint
	order      digitOrder
	hints      []rootHint
}

// newFastestBackend returns the backend for large batches on this processor.
func newFastestBackend() backend {
	if !archsimd.X86.AVX512() {
		return new(libraryBackend)
	}
	return &simdBackend{codec: new(pointCodec), multiplier: new(multiplier)}
}

func (s *simdBackend) loadPoints(encodings [][32]byte, keyCount int, isValid []bool) {
	paddedCount := len(encodings) + decompressionWidth - 1
	s.points = slices.Grow(s.points[:0], paddedCount)[:paddedCount]
	s.loadHints(encodings[len(encodings)-keyCount:])
	firstHintIndex := len(encodings) - len(s.hints)
	for start := 0; start < len(encodings); start += decompressionWidth {
		points, end := s.points[start:], min(start+decompressionWidth, len(encodings))
		if start >= firstHintIndex {
			s.codec.decompressWithHints(points, encodings[start:end], s.hints[start-firstHintIndex:], isValid[start:end])
		} else {
			s.codec.decompressPoints(points, encodings[start:end], isValid[start:end])
		}
	}
	archsimd.ClearAVXUpperBits()
}

// loadHints sets s.hints to those of keys, or to none without a key cache.
func (s *simdBackend) loadHints(keys [][32]byte) {
	s.hints = s.hints[:0]
	cache := sharedKeyCache.Load()
	if cache == nil {
		return
	}
	s.hints = slices.Grow(s.hints, len(keys))[:len(keys)]
	missingIndices := cache.readHints(keys, s.hints)
	for indices := range slices.Chunk(missingIndices, decompressionWidth) {
		s.codec.computeHints(keys, s.hints, indices)
	}
	archsimd.ClearAVXUpperBits()
	cache.writeHints(keys, s.hints, missingIndices)
}

func (s *simdBackend) sumTerms(terms []term) *curve.EdwardsPoint {
	encoding := curve.CompressedEdwardsY(s.codec.compressPoint(s.multiplier.sumTerms(terms, s.points, &s.order)))
	archsimd.ClearAVXUpperBits()
	sum, err := new(curve.EdwardsPoint).SetCompressedY(&encoding)
	if err != nil {
		panic(fmt.Sprintf("edverify: sum=%x of %d terms is not a curve point: %v", encoding, len(terms), err))
	}
	return sum
}
