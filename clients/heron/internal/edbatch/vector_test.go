//go:build goexperiment.simd && amd64 && !go1.27

package edbatch

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"filippo.io/edwards25519/field"
)

// TestVectorArithmetic compares the largest operands that an addition produces with the library,
// on random elements and on those with every bit set or clear.
func TestVectorArithmetic(t *testing.T) {
	if nativeLaneCount == 0 {
		t.Skip("the processor lacks AVX2 or FMA")
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		var inputs [2][laneCount]field.Element
		for i := range 2 * laneCount {
			var encoding [32]byte
			for j, kind := 0, random.IntN(3); j < len(encoding); j++ {
				encoding[j] = [...]byte{0, 0xff, byte(random.Uint32())}[kind]
			}
			decodeY(&inputs[i%2][i/2], &encoding)
		}
		for lane := 0; lane < laneCount; lane += 3 { // The library's words can have 52 bits.
			for index := range asWords(&inputs[0][lane]) {
				asWords(&inputs[0][lane])[index] += uint64(random.IntN(2)) << wordBits
			}
		}
		var a, b, sum, difference, product, square vector
		a.loadElements(inputs[0][:])
		b.loadElements(inputs[1][:])
		checkSize1(t, &a)
		checkSize1(t, &b)
		a.double(&a)
		addAndSubtract(&sum, &difference, &a, &b)
		product.multiply(&sum, &difference)
		square.square(&difference)
		var products, squares [laneCount]field.Element
		product.storeElements(products[:])
		square.storeElements(squares[:])
		for lane := range laneCount {
			var expectedSum, expectedDifference field.Element
			expectedSum.Add(&inputs[0][lane], &inputs[0][lane])
			expectedDifference.Subtract(&expectedSum, &inputs[1][lane])
			expectedSum.Add(&expectedSum, &inputs[1][lane]).Multiply(&expectedSum, &expectedDifference)
			if products[lane].Equal(&expectedSum) != 1 || squares[lane].Equal(expectedDifference.Square(&expectedDifference)) != 1 {
				t.Fatalf("lane %d differs for a=%x and b=%x", lane, inputs[0][lane].Bytes(), inputs[1][lane].Bytes())
			}
		}
	}
}

// getLimit returns the largest magnitude of size 1, in the limb's own unit. The last carries leave a small excess.
func getLimit(index int) int64 { return 1<<(limbOffsets[index+1]-limbOffsets[index]-1) + 1<<15 }

// getLimb returns a limb in its own unit, of which it must be a multiple.
func (v *vector) getLimb(t *testing.T, index, lane int) int64 {
	limb := math.Ldexp(v[index][lane], -limbOffsets[index])
	if limb != math.Trunc(limb) {
		t.Fatalf("limb %d is %g of its unit, expected an integer", index, limb)
	}
	return int64(limb)
}

func checkSize1(t *testing.T, v *vector) {
	for index := range v {
		for lane := range laneCount {
			if limb := v.getLimb(t, index, lane); max(limb, -limb) > getLimit(index) {
				t.Fatalf("limb %d is %d, expected a magnitude of at most %d", index, limb, getLimit(index))
			}
		}
	}
}

// toInteger returns the first lane modulo p.
func (v *vector) toInteger(t *testing.T, p *big.Int) *big.Int {
	value := new(big.Int)
	for index := range v {
		value.Add(value, new(big.Int).Lsh(big.NewInt(v.getLimb(t, index, 0)), uint(limbOffsets[index])))
	}
	return value.Mod(value, p)
}

// This bounds each limb's sum of magnitudes, and so each partial sum, for operands of size 3 and any carry.
func TestNoSumOfProductsIsRounded(t *testing.T) {
	const maxCarry = 19 << 33
	for k := range limbCount {
		sum := int64(maxCarry)
		for i := range limbCount {
			j := (k - i + limbCount) % limbCount
			product, shift := 9*getLimit(i)*getLimit(j), limbOffsets[i]+limbOffsets[j]-limbOffsets[k]
			if i > k {
				product, shift = 19*product, shift-255
			}
			sum += product << shift // A negative shift, which means a product below the limb's unit, panics.
		}
		if sum >= 1<<53 {
			t.Errorf("limb %d can reach 2^%.2f of its unit, expected below 2^53", k, math.Log2(float64(sum)))
		}
	}
}

// Each limb of the operands has size 3, with every combination of signs.
func TestProductsOfTheLargestLimbsAreExactAndHaveSize1(t *testing.T) {
	if nativeLaneCount == 0 {
		t.Skip("the processor lacks AVX2 or FMA")
	}
	p := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(19))
	for pattern := range int64(1 << limbCount) {
		var a, largest, product, square vector
		for index := range a {
			limb := math.Ldexp(float64(3*getLimit(index)-1), limbOffsets[index])
			for lane := range laneCount {
				largest[index][lane], a[index][lane] = limb, limb*float64(1-2*(pattern>>index&1))
			}
		}
		product.multiply(&a, &largest)
		square.square(&a)
		for result, factor := range map[*vector]*vector{&product: &largest, &square: &a} {
			expected := new(big.Int).Mul(a.toInteger(t, p), factor.toInteger(t, p))
			if actual := result.toInteger(t, p); actual.Cmp(expected.Mod(expected, p)) != 0 {
				t.Fatalf("pattern=%012b: product=%x, expected %x", pattern, actual, expected)
			}
			checkSize1(t, result)
		}
	}
}

// The other tests use the widest kernels that the processor has.
func TestNarrowerKernels(t *testing.T) {
	defer func(detected int) { nativeLaneCount = detected }(nativeLaneCount)
	for _, count := range []int{laneCount / 2, 0} {
		if count >= nativeLaneCount {
			continue
		}
		nativeLaneCount = count
		for _, test := range []func(*testing.T){
			TestVectorArithmetic, TestProductsOfTheLargestLimbsAreExactAndHaveSize1, TestSumTermsHandlesExtremeCoefficients, TestSumTermsHandlesExtremeDigits,
			TestBatchesAgreeWithLibrary, TestSmallOrderAndNonCanonicalPointsAreAccepted, TestPublicVectors,
		} {
			t.Run(fmt.Sprintf("native_lane_count=%d", count), test)
		}
	}
}
