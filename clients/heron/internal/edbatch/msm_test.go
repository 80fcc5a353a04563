package edbatch

import (
	"math"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// The term counts select each window size. Random coefficients would never reach these magnitudes.
func TestSumTermsHandlesExtremeCoefficients(t *testing.T) {
	for _, termCount := range []int{4, 8, 40, 300, 3000} {
		var terms []term
		expectedScalar := edwards25519.NewScalar()
		for index := range termCount {
			var signature preparedSignature
			words := [...]uint64{math.MaxUint64, math.MaxUint64 - 1, 0}
			z := signature.setCoefficient(words[index%3], words[index/3%3]&^1, edwards25519.NewScalar())
			expectedScalar.Add(expectedScalar, z)
			terms = append(terms, term{point: &basePoint, scalar: [4]uint64{signature.z[0], signature.z[1]}})
		}
		if new(multiplier).sumTerms(terms, termCount).Equal(new(edwards25519.Point).ScalarBaseMult(expectedScalar)) != 1 {
			t.Errorf("the sum of %d terms differs from the library's", termCount)
		}
	}
}

// The scalars put the digits of every window size at and next to the value at which they carry.
// The points have components of small order, so the comparison is exact and not only modulo the group order.
func TestSumTermsHandlesExtremeDigits(t *testing.T) {
	torsion, err := new(edwards25519.Point).SetBytes(decodeHex(t, "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))
	if err != nil {
		t.Fatal(err)
	}
	var scalars []*edwards25519.Scalar
	for windowBits := 1; windowBits <= maxWindowBits; windowBits++ {
		var halves term
		for bit := windowBits - 1; bit < 252; bit += windowBits {
			halves.scalar[bit/64] |= 1 << (bit % 64)
		}
		for _, low := range []uint64{halves.scalar[0] - 1, halves.scalar[0], halves.scalar[0] + 1} {
			halves.scalar[0] = low
			scalars = append(scalars, halves.toLibraryScalar(edwards25519.NewScalar()))
		}
	}
	one := (&term{scalar: [4]uint64{1}}).toLibraryScalar(edwards25519.NewScalar())
	scalars = append([]*edwards25519.Scalar{edwards25519.NewScalar().Negate(one), edwards25519.NewScalar()}, scalars...)
	reused := new(multiplier)
	for _, termCount := range []int{8, 40, 150, 600, 5000, 8} {
		var terms []term
		point, expected := edwards25519.NewIdentityPoint(), edwards25519.NewIdentityPoint()
		for index := range termCount {
			scalar, encoding, affine := scalars[index%len(scalars)], [32]byte(point.Bytes()), new(affinePoint)
			decompressAll(1, func(int) *[32]byte { return &encoding }, func(_ int, x, y *field.Element) { affine.setCoordinates(x, y) })
			terms = append(terms, newTerm(affine, scalar))
			expected.Add(expected, new(edwards25519.Point).ScalarMult(scalar, point))
			point.Add(point, torsion).Add(point, edwards25519.NewGeneratorPoint())
		}
		if sumTermsPortable(slices.Clone(terms), 0).Equal(expected) != 1 || reused.sumTerms(terms, 0).Equal(expected) != 1 {
			t.Errorf("the sum of %d terms differs from the library's", termCount)
		}
	}
}
