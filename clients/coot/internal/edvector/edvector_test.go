package edvector

import (
	"bytes"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func skipIfUnsupported(t testing.TB) {
	if !IsSupported() {
		t.Skip("edvector needs GOEXPERIMENT=simd and AVX-512")
	}
}

func convertLane(vector *elementVector, lane int) *big.Int {
	value := new(big.Int)
	for limb := range vector {
		integer, _ := big.NewFloat(vector[limb][lane]).Int(nil)
		value.Add(value, integer)
	}
	return value.Mod(value, modulus)
}

// getMaxDigit returns the bound of a limb, in units of 2^limbOffsets[limb].
func getMaxDigit(limb int, magnitude float64) float64 {
	return math.Floor(math.Ldexp(0.51*magnitude, limbOffsets[limb+1]-limbOffsets[limb]))
}

func TestColumnsFitTheSignificand(t *testing.T) {
	const maxMagnitudeProduct = 9
	// highs bounds each column in units of the next limb.
	var highs [limbCount]float64
	for left := range limbCount {
		for right := range limbCount {
			column, product := (left+right)%limbCount, getMaxDigit(left, maxMagnitudeProduct)*(getMaxDigit(right, 1)+1)
			offset := limbOffsets[left] + limbOffsets[right]
			if left+right >= limbCount {
				product, offset = 19*product, offset-255
			}
			if offset < limbOffsets[column] {
				t.Fatalf("limbs %d and %d have offset=%d, expected at least %d", left, right, offset, limbOffsets[column])
			}
			highs[column] += math.Ldexp(product, offset-limbOffsets[column+1]) + 1
		}
	}
	const maxLow = limbCount << 42
	if slices.Max(highs[:]) >= 1<<51 || 19*highs[limbCount-1]+maxLow >= 1<<53 {
		t.Fatalf("bounds=%g, expected below 2^51, and below 2^53 after the wrap", highs)
	}
}

// generateVector returns limbs of that magnitude, most of them at a boundary. Lane 0 is near the maximum throughout, and lane 1 is -1, 0 or 1.
func generateVector(random *rand.Rand, magnitude float64) (vector elementVector) {
	for limb := range vector {
		maxDigit := getMaxDigit(limb, magnitude)
		for lane := 2; lane < laneCount; lane++ {
			digit := []float64{0, 1, 1 << 41, maxDigit, math.Floor(random.Float64() * maxDigit)}[random.IntN(5)]
			vector[limb][lane] = math.Ldexp(math.Copysign(digit, random.NormFloat64()), limbOffsets[limb])
		}
		vector[limb][0] = math.Ldexp(maxDigit-float64(random.IntN(2)), limbOffsets[limb])
	}
	vector[0][1] = float64(random.IntN(3) - 1)
	return vector
}

func TestFieldOperationsAgreeWithBigIntegers(t *testing.T) {
	skipIfUnsupported(t)
	random := rand.New(rand.NewPCG(1, 2))
	expectResult := func(name string, actual, left, right *elementVector, operation func(result, left, right *big.Int) *big.Int) {
		for lane := range laneCount {
			expected := operation(new(big.Int), convertLane(left, lane), convertLane(right, lane))
			expected.Mod(expected, modulus)
			isZero, isOdd := actual.classifyLane(lane)
			if convertLane(actual, lane).Cmp(expected) != 0 || isZero != (expected.Sign() == 0) || isOdd != (expected.Bit(0) == 1) {
				t.Fatalf("%s=%v is_zero=%t is_odd=%t, expected %v", name, convertLane(actual, lane), isZero, isOdd, expected)
			}
			for limb := range actual {
				if digit := math.Ldexp(actual[limb][lane], -limbOffsets[limb]); digit != math.Floor(digit) || math.Abs(digit) > getMaxDigit(limb, 1) {
					t.Fatalf("%s has digit=%g in limb=%d, expected an integer of at most %g", name, digit, limb, getMaxDigit(limb, 1))
				}
			}
		}
	}
	for range 1000 {
		var product, sum, difference elementVector
		for _, magnitude := range []float64{1, 3, 9} {
			left, right := generateVector(random, magnitude), generateVector(random, 9/magnitude)
			multiplyElements(&product, &left, &right)
			expectResult("product", &product, &left, &right, (*big.Int).Mul)
		}
		left, right := generateVector(random, 3), generateVector(random, 3)
		encodedModulus := decodeElement((*[32]byte)(append(append([]byte{0xed}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f)))
		left.setLane(2, &encodedModulus)
		squareElements(&product, &left)
		expectResult("square", &product, &left, &left, (*big.Int).Mul)
		addAndSubtractElements(&sum, &difference, &left, &right)
		sum.reduceLimbs()
		difference.reduceLimbs()
		expectResult("sum", &sum, &left, &right, (*big.Int).Add)
		expectResult("difference", &difference, &left, &right, (*big.Int).Sub)
	}
}

func compressPoint(point *curve.EdwardsPoint) *[32]byte {
	return (*[32]byte)(curve.NewCompressedEdwardsY().SetEdwardsPoint(point))
}

// FuzzSumAgreesWithLibrary subtracts the library's product from a term, at any position among the lanes.
func FuzzSumAgreesWithLibrary(f *testing.F) {
	skipIfUnsupported(f)
	random := rand.NewChaCha8([32]byte{})
	for index := range uint8(80) {
		var input [64]byte
		_, _ = random.Read(input[:])
		f.Add(input[:32], input[32:], index)
		f.Add(input[:32], bytes.Repeat([]byte{[]byte{0, 0x7f, 0x80, 0xff}[index%4]}, 32), index)
		// y from p - 21 to p + 18, with both signs.
		f.Add(append(append([]byte{0xff - index/2}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f|index<<7), input[32:], index)
	}
	var sum Sum
	f.Fuzz(func(t *testing.T, pointInput, scalarInput []byte, position uint8) {
		var encodedPoint, encodedScalar [32]byte
		copy(encodedPoint[:], pointInput)
		copy(encodedScalar[:], scalarInput)
		encodedScalar[31] &= 0x3f
		sum.Reset(0)
		for range position {
			sum.AddTerm(compressPoint(curve.EIGHT_TORSION[position%8]), &encodedScalar)
		}
		point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encodedPoint))
		if err != nil {
			sum.AddTerm(&encodedPoint, new([32]byte))
			if sum.IsSmallOrder() {
				t.Fatalf("point=%x is accepted, expected %v", encodedPoint, err)
			}
			return
		}
		factor, _ := scalar.NewFromBits(encodedScalar[:])
		product := curve.NewEdwardsPoint().Mul(point, factor)
		sum.AddTerm(&encodedPoint, &encodedScalar)
		if sum.IsSmallOrder() != product.IsSmallOrder() {
			t.Fatalf("point=%x scalar=%x: expected is_small_order=%t", encodedPoint, encodedScalar, product.IsSmallOrder())
		}
		minusOne := [ShortDigitCount]byte(bytes.Repeat([]byte{DigitBias}, ShortDigitCount))
		minusOne[0]--
		sum.AddShortTerm(compressPoint(product), &minusOne)
		if !sum.IsSmallOrder() {
			t.Fatalf("point=%x scalar=%x: the product differs from the expected %x", encodedPoint, encodedScalar, compressPoint(product))
		}
	})
}
