// Package edverify verifies Ed25519 signatures under ZIP-215, singly and in batches.
package edverify

import (
	"crypto/rand"
	"crypto/sha512"
	"sync"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"puddlewick.example/puddlewick/clients/teal/internal/parallel"
)

const (
	// minBatchSize is the smallest share of a batch that is worth another core.
	minBatchSize = 256
	// maxBatchSize bounds the working memory of one core to about 2 MiB.
	maxBatchSize    = 2048
	coefficientSize = 16
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// Verify checks one signature.
func Verify(key *[32]byte, message []byte, signature *[64]byte) bool {
	return ed25519.VerifyWithOptions(key[:], message, signature[:], zip215Options)
}

// Source returns the entry at index of a batch. It is called concurrently.
type Source func(index int) (key *[32]byte, message []byte, signature *[64]byte)

// VerifyAll reports whether all count entries are valid. It stops at the first invalid range.
func VerifyAll(count int, source Source) bool {
	var hasFailed atomic.Bool
	parallel.ForRanges(count, minBatchSize, maxBatchSize, func(start, end int) {
		if hasFailed.Load() {
			return
		}
		b := batchPool.Get().(*batch)
		defer batchPool.Put(b)
		b.load(source, start, end)
		if len(b.entries) < end-start || !b.computeResidue(b.entries).IsSmallOrder() {
			hasFailed.Store(true)
		}
	})
	return !hasFailed.Load()
}

// VerifyEach reports the validity of each of count entries. One invalid entry doubles the cost of
// the multi-scalar multiplication of its range and repeats no decompression or hashing.
func VerifyEach(count int, source Source) []bool {
	if count == 1 {
		return []bool{Verify(source(0))}
	}
	isValid := make([]bool, count)
	parallel.ForRanges(count, minBatchSize, maxBatchSize, func(start, end int) {
		b := batchPool.Get().(*batch)
		defer batchPool.Put(b)
		b.load(source, start, end)
		b.markValid(b.entries, b.computeResidue(b.entries), isValid)
	})
	return isValid
}

// entry is the term z*R + (z*k)*A - (z*s)*B of one signature, for a random z.
type entry struct {
	commitment  curve.EdwardsPoint
	coefficient scalar.Scalar
	keyScalar   scalar.Scalar
	baseScalar  scalar.Scalar
	keyIndex    int
	sourceIndex int
}

// keyTerm merges the terms of all signatures by one key.
type keyTerm struct {
	point  curve.EdwardsPoint
	sum    scalar.Scalar
	isUsed bool
}

type batch struct {
	entries    []entry
	keys       []keyTerm
	keyIndices map[[32]byte]int
	scalars    []*scalar.Scalar
	points     []*curve.EdwardsPoint
	hashInput  []byte
	randomness []byte
}

var batchPool = sync.Pool{New: func() any { return &batch{keyIndices: map[[32]byte]int{}} }}

// load parses the entries in [start, end) and omits the malformed ones.
func (b *batch) load(source Source, start, end int) {
	if count := end - start; cap(b.entries) < count {
		b.entries, b.keys, b.randomness = make([]entry, 0, count), make([]keyTerm, 0, count/2), make([]byte, count*coefficientSize)
	}
	b.entries, b.keys = b.entries[:0], b.keys[:0]
	clear(b.keyIndices)
	rand.Read(b.randomness[:(end-start)*coefficientSize])
	for index := start; index < end; index++ {
		key, message, signature := source(index)
		next := &b.entries[:len(b.entries)+1][len(b.entries)]
		next.sourceIndex = index
		if b.parseEntry(next, key, message, signature, b.randomness[(index-start)*coefficientSize:][:coefficientSize]) {
			b.entries = b.entries[:len(b.entries)+1]
		}
	}
}

func (b *batch) parseEntry(target *entry, key *[32]byte, message []byte, signature *[64]byte, randomness []byte) bool {
	if !scalar.ScMinimalVartime(signature[32:]) {
		return false
	}
	if _, err := target.commitment.SetCompressedY((*curve.CompressedEdwardsY)(signature[:32])); err != nil {
		return false
	}
	keyIndex, found := b.keyIndices[*key]
	if !found {
		var term keyTerm
		if _, err := term.point.SetCompressedY((*curve.CompressedEdwardsY)(key)); err != nil {
			return false
		}
		keyIndex = len(b.keys)
		b.keys, b.keyIndices[*key] = append(b.keys, term), keyIndex
	}
	target.keyIndex = keyIndex
	b.hashInput = append(append(append(b.hashInput[:0], signature[:32]...), key[:]...), message...)
	digest := sha512.Sum512(b.hashInput)
	var coefficient [32]byte
	copy(coefficient[:], randomness)
	// These three calls fail only for a wrong input length.
	_, _ = target.coefficient.SetBits(coefficient[:])
	_, _ = target.keyScalar.SetBytesModOrderWide(digest[:])
	_, _ = target.baseScalar.SetBits(signature[32:])
	target.keyScalar.Mul(&target.keyScalar, &target.coefficient)
	target.baseScalar.Mul(&target.baseScalar, &target.coefficient)
	return true
}

// computeResidue returns the sum of the entries' terms, which has small order if all are valid.
func (b *batch) computeResidue(entries []entry) *curve.EdwardsPoint {
	var baseSum scalar.Scalar
	b.scalars, b.points = append(b.scalars[:0], &baseSum), append(b.points[:0], curve.ED25519_BASEPOINT_POINT)
	for index := range entries {
		current := &entries[index]
		baseSum.Add(&baseSum, &current.baseScalar)
		b.scalars, b.points = append(b.scalars, &current.coefficient), append(b.points, &current.commitment)
		if key := &b.keys[current.keyIndex]; key.isUsed {
			key.sum.Add(&key.sum, &current.keyScalar)
		} else {
			key.isUsed, key.sum = true, current.keyScalar
			b.scalars, b.points = append(b.scalars, &key.sum), append(b.points, &key.point)
		}
	}
	for index := range entries {
		b.keys[entries[index].keyIndex].isUsed = false
	}
	baseSum.Neg(&baseSum)
	return new(curve.EdwardsPoint).MultiscalarMulVartime(b.scalars, b.points)
}

// markValid bisects entries. The residue of the second half is a subtraction, not a multiplication.
func (b *batch) markValid(entries []entry, residue *curve.EdwardsPoint, isValid []bool) {
	if residue.IsSmallOrder() {
		for index := range entries {
			isValid[entries[index].sourceIndex] = true
		}
	} else if half := len(entries) / 2; half > 0 {
		firstResidue := b.computeResidue(entries[:half])
		b.markValid(entries[:half], firstResidue, isValid)
		b.markValid(entries[half:], new(curve.EdwardsPoint).Sub(residue, firstResidue), isValid)
	}
}
