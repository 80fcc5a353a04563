package edverify

import (
	"crypto/rand"
	"crypto/sha512"
	"math/big"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	coefficientSize = 16
	// minLargeBatchSize is the number of entries that amortizes the fixed cost of the SIMD backend.
	minLargeBatchSize = 24
	// maxUnsplitSize is the number of entries at which single verification replaces bisection.
	maxUnsplitSize = 8
)

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// entry is the term z*R + (z*k)*A - (z*s)*B of one signature, with big-endian integers. The 128 random
// bits of z are its sign and its absolute value, whose signed digits then fit in 128 bits.
type entry struct {
	coefficient [coefficientSize]byte // |z|
	challenge   [sha512.Size]byte     // k, not reduced
	response    [32]byte              // s
	isNegative  bool
	// commitmentIndex is the point index of R, or of -R if isNegative.
	commitmentIndex int
	keyIndex        int
	sourceIndex     int
}

// keyTerm merges the terms of all signatures by one key.
type keyTerm struct {
	encoding   [32]byte
	sum        big.Int
	pointIndex int
	isUsed     bool
}

// batch is the random linear combination of the verification equations of a range of entries.
type batch struct {
	// backend is smallBackend or largeBackend, which is allocated on first use.
	backend, largeBackend backend
	smallBackend          libraryBackend

	entries    []entry
	keys       []keyTerm
	keyIndices map[[32]byte]int
	// encodings has the backend's points: the base point, the commitments and the keys.
	encodings    [][32]byte
	isPointValid []bool
	terms        []term
	hashInput    []byte
	randomness   []byte

	quotient, remainder big.Int
}

// load parses the entries in [start, end) and omits the malformed ones.
func (b *batch) load(source Source, start, end int) {
	count := end - start
	b.backend = &b.smallBackend
	if count >= minLargeBatchSize {
		if b.largeBackend == nil {
			b.largeBackend = newFastestBackend()
		}
		b.backend = b.largeBackend
	}
	b.entries, b.keys = slices.Grow(b.entries[:0], count), b.keys[:0]
	b.encodings = append(b.encodings[:0], *curve.ED25519_BASEPOINT_COMPRESSED)
	clear(b.keyIndices)
	b.randomness = slices.Grow(b.randomness[:0], count*coefficientSize)[:count*coefficientSize]
	rand.Read(b.randomness)
	for index := start; index < end; index++ {
		if key, message, signature := source(index); scalar.ScMinimalVartime(signature[32:]) {
			b.addEntry(index, key, message, signature, b.randomness[(index-start)*coefficientSize:][:coefficientSize])
		}
	}
	for index := range b.keys {
		b.keys[index].pointIndex = len(b.encodings)
		b.encodings = append(b.encodings, b.keys[index].encoding)
	}
	b.isPointValid = slices.Grow(b.isPointValid[:0], len(b.encodings))[:len(b.encodings)]
	b.backend.loadPoints(b.encodings, len(b.keys), b.isPointValid)
	b.entries = slices.DeleteFunc(b.entries, func(current entry) bool {
		return !b.isPointValid[current.commitmentIndex] || !b.isPointValid[b.keys[current.keyIndex].pointIndex]
	})
}

func (b *batch) addEntry(sourceIndex int, key *[32]byte, message []byte, signature *[64]byte, randomness []byte) {
	keyIndex, found := b.keyIndices[*key]
	if !found {
		keyIndex = len(b.keys)
		// Reslicing keeps the storage of the sum from earlier batches.
		b.keys = slices.Grow(b.keys, 1)[:keyIndex+1]
		b.keys[keyIndex].encoding, b.keyIndices[*key] = *key, keyIndex
	}
	b.hashInput = append(append(append(b.hashInput[:0], signature[:32]...), key[:]...), message...)
	signBit := randomness[0] & 0x80
	added := entry{
		coefficient: [coefficientSize]byte(randomness), challenge: sha512.Sum512(b.hashInput), response: [32]byte(signature[32:]),
		isNegative: signBit != 0, commitmentIndex: len(b.encodings), keyIndex: keyIndex, sourceIndex: sourceIndex,
	}
	added.coefficient[0] ^= signBit
	slices.Reverse(added.challenge[:])
	slices.Reverse(added.response[:])
	commitment := [32]byte(signature[:32])
	commitment[31] ^= signBit
	b.entries, b.encodings = append(b.entries, added), append(b.encodings, commitment)
}

// computeResidue returns the sum of the entries' terms, which has small order if all are valid.
func (b *batch) computeResidue(entries []entry) *curve.EdwardsPoint {
	var baseSum, coefficient, factor, product big.Int
	b.terms = b.terms[:0]
	for index := range entries {
		current := &entries[index]
		b.addTerm(coefficient.SetBytes(current.coefficient[:]), current.commitmentIndex)
		if current.isNegative {
			coefficient.Neg(&coefficient)
		}
		key := &b.keys[current.keyIndex]
		if !key.isUsed {
			key.isUsed = true
			key.sum.SetUint64(0)
		}
		key.sum.Add(&key.sum, product.Mul(&coefficient, factor.SetBytes(current.challenge[:])))
		baseSum.Sub(&baseSum, product.Mul(&coefficient, factor.SetBytes(current.response[:])))
	}
	for index := range entries {
		if key := &b.keys[entries[index].keyIndex]; key.isUsed {
			key.isUsed = false
			b.addTerm(b.reduceScalar(&key.sum), key.pointIndex)
		}
	}
	b.addTerm(b.reduceScalar(&baseSum), 0)
	return b.backend.sumTerms(b.terms)
}

// reduceScalar returns value modulo groupOrder. The result is valid until the next call.
func (b *batch) reduceScalar(value *big.Int) *big.Int {
	_, remainder := b.quotient.DivMod(value, groupOrder, &b.remainder)
	return remainder
}

func (b *batch) addTerm(value *big.Int, pointIndex int) {
	added := term{pointIndex: pointIndex}
	slices.Reverse(value.FillBytes(added.scalar[:]))
	b.terms = append(b.terms, added)
}

// markValid bisects entries. The residue of the second half is a subtraction, not a multiplication.
func (b *batch) markValid(source Source, entries []entry, residue *curve.EdwardsPoint, isValid []bool) {
	if areAllValid := residue.IsSmallOrder(); areAllValid || len(entries) <= maxUnsplitSize {
		for index := range entries {
			sourceIndex := entries[index].sourceIndex
			isValid[sourceIndex] = areAllValid || Verify(source(sourceIndex))
		}
		return
	}
	half := len(entries) / 2
	firstResidue := b.computeResidue(entries[:half])
	b.markValid(source, entries[:half], firstResidue, isValid)
	b.markValid(source, entries[half:], new(curve.EdwardsPoint).Sub(residue, firstResidue), isValid)
}
