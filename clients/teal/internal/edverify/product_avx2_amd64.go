//go:build goexperiment.simd

package edverify

import (
	"simd/archsimd"
	"unsafe"
)

// AVX2 multiplies signed 32-bit integers, so each limb is split into two digits: its low 26 bits, and the signed
// rest. Digit i has the weight 2^ceil(25.5 * i), so a product of two odd digits counts twice. A digit is the even 32-bit
// element of its lane. The names d3 and w3 stand for twice and 19 times a factor's digit 3.
//
// The bounds: at magnitude 3, 19 times an odd digit is below 19 * 3.03 * 2^25 < 2^31. If the magnitudes multiply
// to at most 9, an even column is in (-437 * 2^52, 514 * 2^52), and an odd one within 2^61 of zero. Adding its digit
// of 2^36 * p, about 2^62 or 2^61, puts it in [0, 2^63), which logical shifts can divide.
// A carry is then below 2^38, and a limb of the result below 2^51 + 19 * 2^38.
const (
	evenDigitBits = 26
	oddDigitBits  = limbBits - evenDigitBits
	evenDigitMask = 1<<evenDigitBits - 1
	oddDigitMask  = 1<<oddDigitBits - 1
	biasBits      = 36
)

// multiplyAVX2 is setProduct if the magnitudes multiply to at most 9, and that of right is at most 3.
func multiplyAVX2(result, left, right *element) {
	a, b := left.getHalfLimbs(), right.getHalfLimbs()
	mask, wrap := archsimd.BroadcastInt64x4(evenDigitMask), archsimd.BroadcastInt64x4(wrapFactor).AsInt32x8()
	for half := range 2 {
		a0, a1 := a[0+half].And(mask).AsInt32x8(), a[0+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a2, a3 := a[2+half].And(mask).AsInt32x8(), a[2+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a4, a5 := a[4+half].And(mask).AsInt32x8(), a[4+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a6, a7 := a[6+half].And(mask).AsInt32x8(), a[6+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a8, a9 := a[8+half].And(mask).AsInt32x8(), a[8+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		b0, b1 := b[0+half].And(mask).AsInt32x8(), b[0+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		b2, b3 := b[2+half].And(mask).AsInt32x8(), b[2+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		b4, b5 := b[4+half].And(mask).AsInt32x8(), b[4+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		b6, b7 := b[6+half].And(mask).AsInt32x8(), b[6+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		b8, b9 := b[8+half].And(mask).AsInt32x8(), b[8+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		d1, d3, d5, d7, d9 := a1.Add(a1), a3.Add(a3), a5.Add(a5), a7.Add(a7), a9.Add(a9)
		w1, w2, w3 := multiplyDigits(b1, wrap).AsInt32x8(), multiplyDigits(b2, wrap).AsInt32x8(), multiplyDigits(b3, wrap).AsInt32x8()
		w4, w5, w6 := multiplyDigits(b4, wrap).AsInt32x8(), multiplyDigits(b5, wrap).AsInt32x8(), multiplyDigits(b6, wrap).AsInt32x8()
		w7, w8, w9 := multiplyDigits(b7, wrap).AsInt32x8(), multiplyDigits(b8, wrap).AsInt32x8(), multiplyDigits(b9, wrap).AsInt32x8()
		c0 := multiplyDigits(a0, b0).Add(multiplyDigits(d1, w9)).Add(multiplyDigits(a2, w8)).Add(multiplyDigits(d3, w7)).
			Add(multiplyDigits(a4, w6)).Add(multiplyDigits(d5, w5)).Add(multiplyDigits(a6, w4)).Add(multiplyDigits(d7, w3)).
			Add(multiplyDigits(a8, w2)).Add(multiplyDigits(d9, w1))
		c1 := multiplyDigits(a0, b1).Add(multiplyDigits(a1, b0)).Add(multiplyDigits(a2, w9)).Add(multiplyDigits(a3, w8)).
			Add(multiplyDigits(a4, w7)).Add(multiplyDigits(a5, w6)).Add(multiplyDigits(a6, w5)).Add(multiplyDigits(a7, w4)).
			Add(multiplyDigits(a8, w3)).Add(multiplyDigits(a9, w2))
		c2 := multiplyDigits(a0, b2).Add(multiplyDigits(d1, b1)).Add(multiplyDigits(a2, b0)).Add(multiplyDigits(d3, w9)).
			Add(multiplyDigits(a4, w8)).Add(multiplyDigits(d5, w7)).Add(multiplyDigits(a6, w6)).Add(multiplyDigits(d7, w5)).
			Add(multiplyDigits(a8, w4)).Add(multiplyDigits(d9, w3))
		c3 := multiplyDigits(a0, b3).Add(multiplyDigits(a1, b2)).Add(multiplyDigits(a2, b1)).Add(multiplyDigits(a3, b0)).
			Add(multiplyDigits(a4, w9)).Add(multiplyDigits(a5, w8)).Add(multiplyDigits(a6, w7)).Add(multiplyDigits(a7, w6)).
			Add(multiplyDigits(a8, w5)).Add(multiplyDigits(a9, w4))
		c4 := multiplyDigits(a0, b4).Add(multiplyDigits(d1, b3)).Add(multiplyDigits(a2, b2)).Add(multiplyDigits(d3, b1)).
			Add(multiplyDigits(a4, b0)).Add(multiplyDigits(d5, w9)).Add(multiplyDigits(a6, w8)).Add(multiplyDigits(d7, w7)).
			Add(multiplyDigits(a8, w6)).Add(multiplyDigits(d9, w5))
		c5 := multiplyDigits(a0, b5).Add(multiplyDigits(a1, b4)).Add(multiplyDigits(a2, b3)).Add(multiplyDigits(a3, b2)).
			Add(multiplyDigits(a4, b1)).Add(multiplyDigits(a5, b0)).Add(multiplyDigits(a6, w9)).Add(multiplyDigits(a7, w8)).
			Add(multiplyDigits(a8, w7)).Add(multiplyDigits(a9, w6))
		c6 := multiplyDigits(a0, b6).Add(multiplyDigits(d1, b5)).Add(multiplyDigits(a2, b4)).Add(multiplyDigits(d3, b3)).
			Add(multiplyDigits(a4, b2)).Add(multiplyDigits(d5, b1)).Add(multiplyDigits(a6, b0)).Add(multiplyDigits(d7, w9)).
			Add(multiplyDigits(a8, w8)).Add(multiplyDigits(d9, w7))
		c7 := multiplyDigits(a0, b7).Add(multiplyDigits(a1, b6)).Add(multiplyDigits(a2, b5)).Add(multiplyDigits(a3, b4)).
			Add(multiplyDigits(a4, b3)).Add(multiplyDigits(a5, b2)).Add(multiplyDigits(a6, b1)).Add(multiplyDigits(a7, b0)).
			Add(multiplyDigits(a8, w9)).Add(multiplyDigits(a9, w8))
		c8 := multiplyDigits(a0, b8).Add(multiplyDigits(d1, b7)).Add(multiplyDigits(a2, b6)).Add(multiplyDigits(d3, b5)).
			Add(multiplyDigits(a4, b4)).Add(multiplyDigits(d5, b3)).Add(multiplyDigits(a6, b2)).Add(multiplyDigits(d7, b1)).
			Add(multiplyDigits(a8, b0)).Add(multiplyDigits(d9, w9))
		c9 := multiplyDigits(a0, b9).Add(multiplyDigits(a1, b8)).Add(multiplyDigits(a2, b7)).Add(multiplyDigits(a3, b6)).
			Add(multiplyDigits(a4, b5)).Add(multiplyDigits(a5, b4)).Add(multiplyDigits(a6, b3)).Add(multiplyDigits(a7, b2)).
			Add(multiplyDigits(a8, b1)).Add(multiplyDigits(a9, b0))
		result.reduceHalf(half, c0, c1, c2, c3, c4, c5, c6, c7, c8, c9)
	}
}

// squareAVX2 is setSquare for a magnitude of at most 3. q3 is four times digit 3.
func squareAVX2(result, base *element) {
	a := base.getHalfLimbs()
	mask, wrap := archsimd.BroadcastInt64x4(evenDigitMask), archsimd.BroadcastInt64x4(wrapFactor).AsInt32x8()
	for half := range 2 {
		a0, a1 := a[0+half].And(mask).AsInt32x8(), a[0+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a2, a3 := a[2+half].And(mask).AsInt32x8(), a[2+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a4, a5 := a[4+half].And(mask).AsInt32x8(), a[4+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a6, a7 := a[6+half].And(mask).AsInt32x8(), a[6+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		a8, a9 := a[8+half].And(mask).AsInt32x8(), a[8+half].AsUint64x4().ShiftAllRight(evenDigitBits).AsInt32x8()
		d0, d1, d2, d3, d4 := a0.Add(a0), a1.Add(a1), a2.Add(a2), a3.Add(a3), a4.Add(a4)
		d5, d6, d7, d8, d9 := a5.Add(a5), a6.Add(a6), a7.Add(a7), a8.Add(a8), a9.Add(a9)
		q1, q3, q5, q7 := d1.Add(d1), d3.Add(d3), d5.Add(d5), d7.Add(d7)
		w5, w6, w7 := multiplyDigits(a5, wrap).AsInt32x8(), multiplyDigits(a6, wrap).AsInt32x8(), multiplyDigits(a7, wrap).AsInt32x8()
		w8, w9 := multiplyDigits(a8, wrap).AsInt32x8(), multiplyDigits(a9, wrap).AsInt32x8()
		c0 := multiplyDigits(a0, a0).Add(multiplyDigits(q1, w9)).Add(multiplyDigits(d2, w8)).Add(multiplyDigits(q3, w7)).
			Add(multiplyDigits(d4, w6)).Add(multiplyDigits(d5, w5))
		c1 := multiplyDigits(d0, a1).Add(multiplyDigits(d2, w9)).Add(multiplyDigits(d3, w8)).Add(multiplyDigits(d4, w7)).
			Add(multiplyDigits(d5, w6))
		c2 := multiplyDigits(d0, a2).Add(multiplyDigits(d1, a1)).Add(multiplyDigits(q3, w9)).Add(multiplyDigits(d4, w8)).
			Add(multiplyDigits(q5, w7)).Add(multiplyDigits(a6, w6))
		c3 := multiplyDigits(d0, a3).Add(multiplyDigits(d1, a2)).Add(multiplyDigits(d4, w9)).Add(multiplyDigits(d5, w8)).
			Add(multiplyDigits(d6, w7))
		c4 := multiplyDigits(d0, a4).Add(multiplyDigits(q1, a3)).Add(multiplyDigits(a2, a2)).Add(multiplyDigits(q5, w9)).
			Add(multiplyDigits(d6, w8)).Add(multiplyDigits(d7, w7))
		c5 := multiplyDigits(d0, a5).Add(multiplyDigits(d1, a4)).Add(multiplyDigits(d2, a3)).Add(multiplyDigits(d6, w9)).
			Add(multiplyDigits(d7, w8))
		c6 := multiplyDigits(d0, a6).Add(multiplyDigits(q1, a5)).Add(multiplyDigits(d2, a4)).Add(multiplyDigits(d3, a3)).
			Add(multiplyDigits(q7, w9)).Add(multiplyDigits(a8, w8))
		c7 := multiplyDigits(d0, a7).Add(multiplyDigits(d1, a6)).Add(multiplyDigits(d2, a5)).Add(multiplyDigits(d3, a4)).
			Add(multiplyDigits(d8, w9))
		c8 := multiplyDigits(d0, a8).Add(multiplyDigits(q1, a7)).Add(multiplyDigits(d2, a6)).Add(multiplyDigits(q3, a5)).
			Add(multiplyDigits(a4, a4)).Add(multiplyDigits(d9, w9))
		c9 := multiplyDigits(d0, a9).Add(multiplyDigits(d1, a8)).Add(multiplyDigits(d2, a7)).Add(multiplyDigits(d3, a6)).
			Add(multiplyDigits(d4, a5))
		result.reduceHalf(half, c0, c1, c2, c3, c4, c5, c6, c7, c8, c9)
	}
}

// reduceHalf sets four lanes of e from the ten columns of a product.
func (e *element) reduceHalf(half int, c0, c1, c2, c3, c4, c5, c6, c7, c8, c9 archsimd.Int64x4) {
	firstBias := archsimd.BroadcastInt64x4((1<<evenDigitBits - wrapFactor) << biasBits)
	evenBias, oddBias := archsimd.BroadcastInt64x4(evenDigitMask<<biasBits), archsimd.BroadcastInt64x4(oddDigitMask<<biasBits)
	limbs := (*[2 * limbCount]archsimd.Uint64x4)(unsafe.Pointer(e))
	low0, carry0 := joinColumns(c0.Add(firstBias), c1.Add(oddBias))
	low1, carry1 := joinColumns(c2.Add(evenBias), c3.Add(oddBias))
	limbs[2+half&1] = low1.Add(carry0)
	low2, carry2 := joinColumns(c4.Add(evenBias), c5.Add(oddBias))
	limbs[4+half&1] = low2.Add(carry1)
	low3, carry3 := joinColumns(c6.Add(evenBias), c7.Add(oddBias))
	limbs[6+half&1] = low3.Add(carry2)
	low4, carry4 := joinColumns(c8.Add(evenBias), c9.Add(oddBias))
	limbs[8+half&1] = low4.Add(carry3)
	limbs[half&1] = low0.Add(carry4).Add(carry4.Add(carry4)).Add(carry4.ShiftAllLeft(4)) // 19 = 1 + 2 + 16
}

// joinColumns returns the low 51 bits and the carry of a limb from its two non-negative columns.
func joinColumns(evenColumn, oddColumn archsimd.Int64x4) (low, carry archsimd.Uint64x4) {
	even := evenColumn.AsUint64x4()
	odd := oddColumn.AsUint64x4().Add(even.ShiftAllRight(evenDigitBits))
	low = even.ShiftAllLeft(64 - evenDigitBits).ShiftAllRight(64 - evenDigitBits).Or(odd.ShiftAllLeft(64 - oddDigitBits).ShiftAllRight(64 - limbBits))
	return low, odd.ShiftAllRight(oddDigitBits)
}
