//go:build goexperiment.simd

package edverify

import (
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

var fieldOrder = new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(wrapFactor))

func getLimbBound(magnitude int) int64 { return int64(magnitude) * (101 << limbBits / 100) }

// generateExtremeElement returns limbs within 2^20 of their bounds, which varies the rounding errors.
// Lanes 0 and 1 have uniform signs, which maximizes every column of a product; the others have random signs.
func generateExtremeElement(random *rand.Rand, magnitude int) *element {
	result := new(element)
	for lane := range laneCount {
		var sign int64
		for index := range result {
			if index == 0 || lane > 1 {
				sign = 2*random.Int64N(2) - 1
			}
			result[index][lane] = sign * (getLimbBound(magnitude) - random.Int64N(1<<random.IntN(21)))
		}
	}
	return result
}

// convertLane returns a lane's integer modulo p.
func convertLane(e *element, lane int) *big.Int {
	sum := new(big.Int)
	for index := range e {
		sum.Add(sum, new(big.Int).Lsh(big.NewInt(e[index][lane]), uint(index*limbBits)))
	}
	return sum.Mod(sum, fieldOrder)
}

func checkCanonicalForm(t *testing.T, source *element) {
	t.Helper()
	canonical := *source
	canonical.canonicalizeDigits()
	for lane := range laneCount {
		expected, encoding := convertLane(source, lane), canonical.encodeLane(lane)
		slices.Reverse(encoding[:])
		if new(big.Int).SetBytes(encoding[:]).Cmp(expected) != 0 || uint(canonical.getParity(lane)) != expected.Bit(0) ||
			canonical.isZero(lane) != (expected.Sign() == 0) {
			t.Fatalf("lane=%d: encoding=%x, parity=%d, isZero=%t, expected %x", lane, encoding, canonical.getParity(lane), canonical.isZero(lane), expected)
		}
	}
}

func TestCanonicalFormNearEveryMultipleOfTheFieldOrder(t *testing.T) {
	requireAVX512(t)
	for multiple := int64(-16); multiple <= 16; multiple++ {
		for offset := int64(-400); offset < 400; offset += laneCount {
			var source element
			for lane := range laneCount {
				source[0][lane], source[limbCount-1][lane] = offset+int64(lane), multiple<<limbBits
			}
			checkCanonicalForm(t, &source)
		}
	}
}

func checkProduct(t *testing.T, product, left, right *element) {
	t.Helper()
	for lane := range laneCount {
		expected := convertLane(left, lane)
		expected.Mul(expected, convertLane(right, lane)).Mod(expected, fieldOrder)
		if actual := convertLane(product, lane); actual.Cmp(expected) != 0 {
			t.Fatalf("lane=%d: product=%x, expected %x", lane, actual, expected)
		}
		for index := range product {
			if limb, bound := product[index][lane], getLimbBound(1); max(limb, -limb) > bound {
				t.Fatalf("lane=%d, index=%d: limb=%d, expected an absolute value of at most %d", lane, index, limb, bound)
			}
		}
	}
	checkCanonicalForm(t, product)
	checkCanonicalForm(t, left)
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

// generateMixedElement draws each limb from 0, the bound, a power of two and the whole range, so that
// columns cancel and quotients fall next to integers.
func generateMixedElement(random *rand.Rand, magnitude int) *element {
	result, bound := new(element), getLimbBound(magnitude)
	for index := range result {
		for lane := range laneCount {
			limbs := []int64{0, bound, 1<<random.IntN(56) - 1 + random.Int64N(3), random.Int64N(bound)}
			result[index][lane] = (2*random.Int64N(2) - 1) * min(limbs[random.IntN(len(limbs))], bound)
		}
	}
	return result
}

func FuzzProducts(f *testing.F) {
	requireAVX512(f)
	for seed := range uint64(64) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		var product element
		for _, generate := range []func(*rand.Rand, int) *element{generateMixedElement, generateExtremeElement} {
			for magnitude := 1; magnitude <= 16; magnitude++ {
				left, right := generate(random, magnitude), generate(random, 16/magnitude)
				product.setProduct(left, right)
				checkProduct(t, &product, left, right)
				if magnitude <= 4 {
					product.setSquare(left)
					checkProduct(t, &product, left, left)
				}
			}
		}
	})
}
