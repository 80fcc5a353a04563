package edverify

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	coefficientSize = 16
	// minLargeBatchSize is the number of entries that amortizes the fixed cost of the SIMD backend.
	minLargeBatchSize = 8
	// maxUnsplitSize is the number of entries at which single verification replaces bisection.
	maxUnsplitSize = 8
)

// coefficient is 128 random bits: a sign and an absolute value, whose signed digits then fit in 128 bits.
type coefficient struct {
	absoluteValue [2]uint64
	signBit       uint64
}

// entry is the term z*R + (z*k)*A - (z*s)*B of one signature, with integers in little-endian words.
type entry struct {
	coefficient coefficient             // z
	challenge   [sha512.Size / 8]uint64 // k, not reduced
	response    [scalarWordCount]uint64 // s
	// commitmentIndex is the point index of R, or of -R if z is negative.
	commitmentIndex int
	keyIndex        int
	sourceIndex     int
}

// keyTerm merges the terms of all signatures by one key.
type keyTerm struct {
	encoding   [32]byte
	sum        scalarSum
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
}

// loadEntries parses the entries in [start, end) and omits the malformed ones.
func (b *batch) loadEntries(source Source, start, end int) {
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
		b.keys = append(b.keys, keyTerm{encoding: *key})
		b.keyIndices[*key] = keyIndex
	}
	b.hashInput = append(append(append(b.hashInput[:0], signature[:32]...), key[:]...), message...)
	digest := sha512.Sum512(b.hashInput)
	added := entry{commitmentIndex: len(b.encodings), keyIndex: keyIndex, sourceIndex: sourceIndex}
	z := &added.coefficient
	decodeWords(z.absoluteValue[:], randomness)
	z.signBit = z.absoluteValue[1] & 1
	z.absoluteValue[1] >>= 1
	decodeWords(added.challenge[:], digest[:])
	decodeWords(added.response[:], signature[32:])
	commitment := [32]byte(signature[:32])
	commitment[31] ^= byte(z.signBit << 7)
	b.entries, b.encodings = append(b.entries, added), append(b.encodings, commitment)
}

// computeResidue returns the sum of the entries' terms, which has small order if all are valid.
func (b *batch) computeResidue(entries []entry) *curve.EdwardsPoint {
	baseSum := zeroSum
	b.terms = b.terms[:0]
	for index := range entries {
		current := &entries[index]
		commitmentTerm := term{pointIndex: current.commitmentIndex}
		encodeWords(commitmentTerm.scalar[:], current.coefficient.absoluteValue[:])
		b.terms = append(b.terms, commitmentTerm)
		key := &b.keys[current.keyIndex]
		if !key.isUsed {
			key.isUsed, key.sum = true, zeroSum
		}
		key.sum.addProduct(&current.coefficient, current.challenge[:])
		baseSum.addProduct(&current.coefficient, current.response[:])
	}
	for index := range entries {
		if key := &b.keys[entries[index].keyIndex]; key.isUsed {
			key.isUsed = false
			b.addTerm(new(key.sum.reduceModuloOrder()), key.pointIndex)
		}
	}
	baseScalar := baseSum.reduceModuloOrder()
	b.addTerm(baseScalar.Neg(&baseScalar), 0)
	return b.backend.sumTerms(b.terms)
}

func (b *batch) addTerm(value *scalar.Scalar, pointIndex int) {
	added := term{pointIndex: pointIndex}
	_ = value.ToBytes(added.scalar[:]) // It fails only for a wrong output length.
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
