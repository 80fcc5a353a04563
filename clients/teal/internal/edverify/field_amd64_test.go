//go:build goexperiment.simd

package edverify

import (
	"math"
	"math/big"
	"math/rand/v2"
	"simd/archsimd"
	"slices"
	"testing"
)

func requireAVX512(t testing.TB) {
	t.Helper()
	if !archsimd.X86.AVX512() {
		t.Skip("the processor does not support AVX-512")
	}
}

func getLimbBound(index, magnitude int) float64 {
	return math.Floor(math.Ldexp(1.01*float64(magnitude), limbOffsets[index+1]-limbOffsets[index]-1))
}

// generateExtremeElement returns limbs within 3 units of their bounds. Lanes 0 and 1 have uniform
// signs, which maximizes every column of a product; the other lanes have random signs.
func generateExtremeElement(random *rand.Rand, magnitude int) *element {
	result := new(element)
	for lane := range laneCount {
		var sign float64
		for index := range result {
			if index == 0 || lane > 1 {
				sign = float64(2*random.IntN(2) - 1)
			}
			result[index][lane] = sign * math.Ldexp(getLimbBound(index, magnitude)-float64(random.IntN(4)), limbOffsets[index])
		}
	}
	return result
}

func convertLane(e *element, lane int) *big.Int {
	encoding := e.encodeLane(lane)
	slices.Reverse(encoding[:])
	return new(big.Int).SetBytes(encoding[:])
}

func checkProduct(t *testing.T, product, left, right *element) {
	t.Helper()
	for lane := range laneCount {
		expected := convertLane(left, lane)
		expected.Mul(expected, convertLane(right, lane)).Mod(expected, fieldOrder)
		if actual := convertLane(product, lane); actual.Cmp(expected) != 0 || uint(product.getParity(lane)) != expected.Bit(0) {
			t.Fatalf("lane=%d: product=%x with parity=%d, expected %x", lane, actual, product.getParity(lane), expected)
		}
		for index := range product {
			limb, bound := math.Ldexp(product[index][lane], -limbOffsets[index]), getLimbBound(index, 1)
			if limb != math.Trunc(limb) || math.Abs(limb) > bound {
				t.Fatalf("lane=%d, index=%d: limb=%f, expected an integer of absolute value at most %f", lane, index, limb, bound)
			}
		}
	}
}

func TestProductsAreExactAtTheLimbBounds(t *testing.T) {
	requireAVX512(t)
	random := rand.New(rand.NewPCG(5, 6))
	var product element
	for _, magnitudes := range [][2]int{{1, 1}, {3, 3}, {1, 16}, {2, 8}, {4, 4}, {8, 2}, {16, 1}} {
		for range 200 {
			left, right := generateExtremeElement(random, magnitudes[0]), generateExtremeElement(random, magnitudes[1])
			product.setProduct(left, right)
			checkProduct(t, &product, left, right)
			if magnitudes[0] <= 4 {
				product.setSquare(left)
				checkProduct(t, &product, left, left)
			}
		}
	}
}
