package edvector

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var modulus = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))

func skipIfUnsupported(t testing.TB) {
	if !IsSupported() {
		t.Skip("the processor lacks AVX-512 IFMA")
	}
}

func convertLane(vector *elementVector, lane int) *big.Int {
	value := new(big.Int)
	for limb := limbCount - 1; limb >= 0; limb-- {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(vector[limb][lane]))
	}
	return value.Mod(value, modulus)
}

// generateVector returns limbs up to maxLimb, most of them at a boundary. Lane 0 has maxLimb throughout, and lane 1 is near p.
func generateVector(random *rand.Rand, maxLimb uint64) (vector elementVector) {
	for limb := range vector {
		for lane := range laneCount {
			vector[limb][lane] = []uint64{0, 1, limbMask - 18, limbMask, limbMask + 1, maxLimb, random.Uint64N(maxLimb)}[random.IntN(7)]
		}
		vector[limb][0], vector[limb][1] = maxLimb, limbMask
	}
	vector[0][1] -= 17 + random.Uint64N(3)
	return vector
}

func TestFieldOperationsAgreeWithBigIntegers(t *testing.T) {
	skipIfUnsupported(t)
	const maxReducedLimb = 1<<limbBits + 1<<15 - 1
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
				if actual[limb][lane] > maxReducedLimb {
					t.Fatalf("%s has limb=%#x, expected at most %#x", name, actual[limb][lane], uint64(maxReducedLimb))
				}
			}
		}
	}
	for range 1000 {
		var product, sum, difference elementVector
		left, right := generateVector(random, 1<<52-1), generateVector(random, 1<<52-1)
		multiplyElements(&product, &left, &right)
		expectResult("product", &product, &left, &right, (*big.Int).Mul)
		left, right = generateVector(random, maxReducedLimb), generateVector(random, maxReducedLimb)
		addAndSubtractElements(&sum, &difference, &left, &right)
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
			if sum.AddTerm(&encodedPoint, new([32]byte)); sum.IsSmallOrder() {
				t.Fatalf("point=%x is accepted, expected %v", encodedPoint, err)
			}
			return
		}
		factor, _ := scalar.NewFromBits(encodedScalar[:])
		product := curve.NewEdwardsPoint().Mul(point, factor)
		if sum.AddTerm(&encodedPoint, &encodedScalar); sum.IsSmallOrder() != product.IsSmallOrder() {
			t.Fatalf("point=%x scalar=%x: expected is_small_order=%t", encodedPoint, encodedScalar, product.IsSmallOrder())
		}
		minusOne := [ShortDigitCount]byte(bytes.Repeat([]byte{DigitBias}, ShortDigitCount))
		minusOne[0]--
		if sum.AddShortTerm(compressPoint(product), &minusOne); !sum.IsSmallOrder() {
			t.Fatalf("point=%x scalar=%x: the product differs from the expected %x", encodedPoint, encodedScalar, compressPoint(product))
		}
	})
}
