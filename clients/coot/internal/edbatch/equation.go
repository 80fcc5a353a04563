package edbatch

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"math/rand/v2"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"puddlewick.example/puddlewick/clients/coot/internal/edvector"
)

// weightBytes gives a weight 128 random bits (CRYPTO-BATCH-1).
const weightBytes = 16

// term is one signature's part of the equation [8](z*R + z*k*A - z*s*B) = 0, for a random z.
type term struct {
	commitment        curve.EdwardsPoint // R
	weight            scalar.Scalar      // z
	weightedChallenge scalar.Scalar      // z*k
	weightedResponse  scalar.Scalar      // z*s
	itemIndex         int32
	keyIndex          int32
}

// equation is the reusable scratch memory of one batch equation.
type equation struct {
	random     *rand.ChaCha8
	terms      []term
	keys       []curve.EdwardsPoint
	keyScalars []scalar.Scalar
	scalars    []*scalar.Scalar
	points     []*curve.EdwardsPoint
	hashInput  []byte
	sum        edvector.Sum
}

func newEquation() *equation {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	return &equation{random: rand.NewChaCha8(seed)}
}

// findInvalid verifies items[i] for each i in order. Adjacent items with one public key share its term.
func (s *equation) findInvalid(cache *keyCache, items []Item, order []int32) (invalid []int) {
	if len(order) >= minVectorLength && edvector.IsSupported() && s.verifyVectorized(items, order) {
		return nil
	}
	s.terms, s.keys = slices.Grow(s.terms[:0], len(order)), s.keys[:0]
	var currentKey *[32]byte
	var isKeyValid bool
	for _, itemIndex := range order {
		item := &items[itemIndex]
		if currentKey == nil || *currentKey != *item.PublicKey {
			currentKey = item.PublicKey
			s.keys = append(s.keys, curve.EdwardsPoint{})
			isKeyValid = cache.decompressKey(&s.keys[len(s.keys)-1], currentKey)
		}
		s.terms = append(s.terms, term{itemIndex: itemIndex, keyIndex: int32(len(s.keys) - 1)})
		if !isKeyValid || !s.prepareTerm(&s.terms[len(s.terms)-1], item) {
			s.terms = s.terms[:len(s.terms)-1]
			invalid = append(invalid, int(itemIndex))
		}
	}
	s.keyScalars = slices.Grow(s.keyScalars[:0], len(s.keys))[:len(s.keys)]
	return s.bisectTerms(s.terms, s.sumTerms(s.terms), invalid)
}

// prepareTerm reports whether the signature is well formed: s canonical and R on the curve.
func (s *equation) prepareTerm(target *term, item *Item) bool {
	if _, err := target.commitment.SetCompressedY((*curve.CompressedEdwardsY)(item.Signature[:32])); err != nil {
		return false
	}
	s.drawWeight(&target.weight)
	return s.weighScalars(target, item)
}

// drawWeight sets weight to a random integer.
func (s *equation) drawWeight(weight *scalar.Scalar) {
	var encoded [scalar.ScalarSize]byte
	_, _ = s.random.Read(encoded[:weightBytes])
	_, _ = weight.SetBits(encoded[:]) // It fails only on a wrong input length.
}

func (s *equation) hashChallenge(item *Item) [sha512.Size]byte {
	s.hashInput = append(append(append(s.hashInput[:0], item.Signature[:32]...), item.PublicKey[:]...), item.Message...)
	return sha512.Sum512(s.hashInput)
}

// weighScalars sets target's products with its weight, and reports whether s is canonical.
func (s *equation) weighScalars(target *term, item *Item) bool {
	response := item.Signature[32:]
	if !scalar.ScMinimalVartime(response) {
		return false
	}
	digest := s.hashChallenge(item)
	// These setters fail only on a wrong input length.
	_, _ = target.weightedChallenge.SetBytesModOrderWide(digest[:])
	_, _ = target.weightedResponse.SetBits(response)
	target.weightedChallenge.Mul(&target.weightedChallenge, &target.weight)
	target.weightedResponse.Mul(&target.weightedResponse, &target.weight)
	return true
}

// sumTerms evaluates the equation's left side, without the cofactor, for consecutive terms.
func (s *equation) sumTerms(terms []term) *curve.EdwardsPoint {
	var responseSum scalar.Scalar
	s.scalars, s.points = s.scalars[:0], s.points[:0]
	for index := range terms {
		current := &terms[index]
		keyScalar := &s.keyScalars[current.keyIndex]
		if index == 0 || terms[index-1].keyIndex != current.keyIndex {
			keyScalar.Set(&current.weightedChallenge)
			s.scalars, s.points = append(s.scalars, keyScalar), append(s.points, &s.keys[current.keyIndex])
		} else {
			keyScalar.Add(keyScalar, &current.weightedChallenge)
		}
		responseSum.Add(&responseSum, &current.weightedResponse)
		s.scalars, s.points = append(s.scalars, &current.weight), append(s.points, &current.commitment)
	}
	s.scalars, s.points = append(s.scalars, responseSum.Neg(&responseSum)), append(s.points, curve.ED25519_BASEPOINT_POINT)
	return curve.NewEdwardsPoint().MultiscalarMulVartime(s.scalars, s.points)
}

// bisectTerms appends the invalid items among terms, whose sum is given. The right half's sum is a subtraction.
func (s *equation) bisectTerms(terms []term, sum *curve.EdwardsPoint, invalid []int) []int {
	if sum.IsSmallOrder() {
		return invalid
	}
	if len(terms) == 1 {
		return append(invalid, int(terms[0].itemIndex))
	}
	middle := len(terms) / 2
	leftSum := s.sumTerms(terms[:middle])
	rightSum := curve.NewEdwardsPoint().Sub(sum, leftSum)
	return s.bisectTerms(terms[middle:], rightSum, s.bisectTerms(terms[:middle], leftSum, invalid))
}
