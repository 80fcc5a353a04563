package edvector

import (
	"bytes"
	"math/big"
	"math/bits"
	"math/rand/v2"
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
		value.Add(value, new(big.Int).Lsh(big.NewInt(vector[limb][lane]), uint(limb*limbBits)))
	}
	return value.Mod(value, modulus)
}

func getMaxLimb(magnitude int64) int64 { return magnitude * (1 << limbBits / 100 * 101) }

func TestRemaindersFit64Bits(t *testing.T) {
	// An estimate is rounded in two conversions, the wrap and each row.
	const maxMagnitudeProduct, relativeError = 9, (3 + limbCount + 0.01) * 0x1p-53
	product := float64(getMaxLimb(maxMagnitudeProduct)) * float64(getMaxLimb(1))
	getColumnBound := func(column int) float64 { return float64(column+1+wrapFactor*(limbCount-1-column)) * product }
	// incoming bounds the previous column's estimate, so the test also covers its conversion to an integer.
	incoming := wrapFactor * getColumnBound(limbCount-1)
	for column := range limbCount {
		bound := getColumnBound(column)*relativeError + 1<<limbBits + incoming*(1+relativeError)/(1<<limbBits)
		if maxLimb := limbMask + wrapFactor*(int64(bound/(1<<limbBits))+1); bound >= 0.99*(1<<63) || maxLimb > getMaxLimb(1) {
			t.Errorf("column=%d bound=%g max_limb=%d, expected below 2^63 and a reduced limb", column, bound, maxLimb)
		}
		incoming = getColumnBound(column)
	}
}

// generateExtremeVector returns limbs near the maximum that round worst as floats. Even lanes have one sign and round in one direction.
func generateExtremeVector(random *rand.Rand, magnitude int64) (vector elementVector) {
	halfStep := int64(1) << max(0, bits.Len64(uint64(getMaxLimb(magnitude)))-54)
	for lane := range laneCount {
		var sign, tie int64
		for limb := range vector {
			if limb == 0 || lane%2 == 1 {
				sign, tie = 2*random.Int64N(2)-1, halfStep*(1+2*random.Int64N(2))
			}
			vector[limb][lane] = sign * ((getMaxLimb(magnitude)-random.Int64N(1<<40))&^(4*halfStep-1) - tie)
		}
	}
	return vector
}

// generateVector returns limbs of that magnitude, most of them at a boundary. Lane 0 is near the maximum throughout, and lane 1 is near zero.
func generateVector(random *rand.Rand, magnitude int64) (vector elementVector) {
	maxLimb := getMaxLimb(magnitude)
	for limb := range vector {
		for lane := 2; lane < laneCount; lane++ {
			vector[limb][lane] = []int64{0, 1, limbMask, maxLimb, random.Int64N(maxLimb)}[random.IntN(5)] * (2*random.Int64N(2) - 1)
		}
		vector[limb][0] = maxLimb - random.Int64N(1<<20)
	}
	vector[0][1] = random.Int64N(41) - 20
	return vector
}

func TestFieldOperationsAgreeWithBigIntegers(t *testing.T) {
	skipIfUnsupported(t)
	random := rand.New(rand.NewPCG(1, 2))
	expectResult := func(name string, magnitude int64, actual, left, right *elementVector, operation func(result, left, right *big.Int) *big.Int) {
		for lane := range laneCount {
			expected := operation(new(big.Int), convertLane(left, lane), convertLane(right, lane))
			expected.Mod(expected, modulus)
			isZero, isOdd := actual.classifyLane(lane)
			if convertLane(actual, lane).Cmp(expected) != 0 || isZero != (expected.Sign() == 0) || isOdd != (expected.Bit(0) == 1) {
				t.Fatalf("%s=%v is_zero=%t is_odd=%t, expected %v", name, convertLane(actual, lane), isZero, isOdd, expected)
			}
			for limb := range actual {
				if value := actual[limb][lane]; max(value, -value) > getMaxLimb(magnitude) {
					t.Fatalf("%s has value=%d in limb=%d, expected at most %d", name, value, limb, getMaxLimb(magnitude))
				}
			}
		}
	}
	for round := range 4000 {
		generate := []func(*rand.Rand, int64) elementVector{generateVector, generateExtremeVector}[round%2]
		var product, sum, difference elementVector
		for _, magnitude := range []int64{1, 3, 9} {
			left, right := generate(random, magnitude), generate(random, 9/magnitude)
			multiplyElements(&product, &left, &right)
			expectResult("product", 1, &product, &left, &right, (*big.Int).Mul)
		}
		left, right := generate(random, 3), generate(random, 3)
		encodedModulus := decodeElement((*[32]byte)(append(append([]byte{0xed}, bytes.Repeat([]byte{0xff}, 30)...), 0x7f)))
		left.setLane(2, &encodedModulus)
		squareElements(&product, &left)
		expectResult("square", 1, &product, &left, &left, (*big.Int).Mul)
		addAndSubtractElements(&sum, &difference, &left, &right)
		expectResult("sum", 6, &sum, &left, &right, (*big.Int).Add)
		expectResult("difference", 6, &difference, &left, &right, (*big.Int).Sub)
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
