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
		w1, w2, w3 := b1.MulEvenWiden(wrap).AsInt32x8(), b2.MulEvenWiden(wrap).AsInt32x8(), b3.MulEvenWiden(wrap).AsInt32x8()
		w4, w5, w6 := b4.MulEvenWiden(wrap).AsInt32x8(), b5.MulEvenWiden(wrap).AsInt32x8(), b6.MulEvenWiden(wrap).AsInt32x8()
		w7, w8, w9 := b7.MulEvenWiden(wrap).AsInt32x8(), b8.MulEvenWiden(wrap).AsInt32x8(), b9.MulEvenWiden(wrap).AsInt32x8()
		c0 := a0.MulEvenWiden(b0).Add(d1.MulEvenWiden(w9)).Add(a2.MulEvenWiden(w8)).Add(d3.MulEvenWiden(w7)).
			Add(a4.MulEvenWiden(w6)).Add(d5.MulEvenWiden(w5)).Add(a6.MulEvenWiden(w4)).Add(d7.MulEvenWiden(w3)).
			Add(a8.MulEvenWiden(w2)).Add(d9.MulEvenWiden(w1))
		c1 := a0.MulEvenWiden(b1).Add(a1.MulEvenWiden(b0)).Add(a2.MulEvenWiden(w9)).Add(a3.MulEvenWiden(w8)).
			Add(a4.MulEvenWiden(w7)).Add(a5.MulEvenWiden(w6)).Add(a6.MulEvenWiden(w5)).Add(a7.MulEvenWiden(w4)).
			Add(a8.MulEvenWiden(w3)).Add(a9.MulEvenWiden(w2))
		c2 := a0.MulEvenWiden(b2).Add(d1.MulEvenWiden(b1)).Add(a2.MulEvenWiden(b0)).Add(d3.MulEvenWiden(w9)).
			Add(a4.MulEvenWiden(w8)).Add(d5.MulEvenWiden(w7)).Add(a6.MulEvenWiden(w6)).Add(d7.MulEvenWiden(w5)).
			Add(a8.MulEvenWiden(w4)).Add(d9.MulEvenWiden(w3))
		c3 := a0.MulEvenWiden(b3).Add(a1.MulEvenWiden(b2)).Add(a2.MulEvenWiden(b1)).Add(a3.MulEvenWiden(b0)).
			Add(a4.MulEvenWiden(w9)).Add(a5.MulEvenWiden(w8)).Add(a6.MulEvenWiden(w7)).Add(a7.MulEvenWiden(w6)).
			Add(a8.MulEvenWiden(w5)).Add(a9.MulEvenWiden(w4))
		c4 := a0.MulEvenWiden(b4).Add(d1.MulEvenWiden(b3)).Add(a2.MulEvenWiden(b2)).Add(d3.MulEvenWiden(b1)).
			Add(a4.MulEvenWiden(b0)).Add(d5.MulEvenWiden(w9)).Add(a6.MulEvenWiden(w8)).Add(d7.MulEvenWiden(w7)).
			Add(a8.MulEvenWiden(w6)).Add(d9.MulEvenWiden(w5))
		c5 := a0.MulEvenWiden(b5).Add(a1.MulEvenWiden(b4)).Add(a2.MulEvenWiden(b3)).Add(a3.MulEvenWiden(b2)).
			Add(a4.MulEvenWiden(b1)).Add(a5.MulEvenWiden(b0)).Add(a6.MulEvenWiden(w9)).Add(a7.MulEvenWiden(w8)).
			Add(a8.MulEvenWiden(w7)).Add(a9.MulEvenWiden(w6))
		c6 := a0.MulEvenWiden(b6).Add(d1.MulEvenWiden(b5)).Add(a2.MulEvenWiden(b4)).Add(d3.MulEvenWiden(b3)).
			Add(a4.MulEvenWiden(b2)).Add(d5.MulEvenWiden(b1)).Add(a6.MulEvenWiden(b0)).Add(d7.MulEvenWiden(w9)).
			Add(a8.MulEvenWiden(w8)).Add(d9.MulEvenWiden(w7))
		c7 := a0.MulEvenWiden(b7).Add(a1.MulEvenWiden(b6)).Add(a2.MulEvenWiden(b5)).Add(a3.MulEvenWiden(b4)).
			Add(a4.MulEvenWiden(b3)).Add(a5.MulEvenWiden(b2)).Add(a6.MulEvenWiden(b1)).Add(a7.MulEvenWiden(b0)).
			Add(a8.MulEvenWiden(w9)).Add(a9.MulEvenWiden(w8))
		c8 := a0.MulEvenWiden(b8).Add(d1.MulEvenWiden(b7)).Add(a2.MulEvenWiden(b6)).Add(d3.MulEvenWiden(b5)).
			Add(a4.MulEvenWiden(b4)).Add(d5.MulEvenWiden(b3)).Add(a6.MulEvenWiden(b2)).Add(d7.MulEvenWiden(b1)).
			Add(a8.MulEvenWiden(b0)).Add(d9.MulEvenWiden(w9))
		c9 := a0.MulEvenWiden(b9).Add(a1.MulEvenWiden(b8)).Add(a2.MulEvenWiden(b7)).Add(a3.MulEvenWiden(b6)).
			Add(a4.MulEvenWiden(b5)).Add(a5.MulEvenWiden(b4)).Add(a6.MulEvenWiden(b3)).Add(a7.MulEvenWiden(b2)).
			Add(a8.MulEvenWiden(b1)).Add(a9.MulEvenWiden(b0))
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
		w5, w6, w7 := a5.MulEvenWiden(wrap).AsInt32x8(), a6.MulEvenWiden(wrap).AsInt32x8(), a7.MulEvenWiden(wrap).AsInt32x8()
		w8, w9 := a8.MulEvenWiden(wrap).AsInt32x8(), a9.MulEvenWiden(wrap).AsInt32x8()
		c0 := a0.MulEvenWiden(a0).Add(q1.MulEvenWiden(w9)).Add(d2.MulEvenWiden(w8)).Add(q3.MulEvenWiden(w7)).
			Add(d4.MulEvenWiden(w6)).Add(d5.MulEvenWiden(w5))
		c1 := d0.MulEvenWiden(a1).Add(d2.MulEvenWiden(w9)).Add(d3.MulEvenWiden(w8)).Add(d4.MulEvenWiden(w7)).
			Add(d5.MulEvenWiden(w6))
		c2 := d0.MulEvenWiden(a2).Add(d1.MulEvenWiden(a1)).Add(q3.MulEvenWiden(w9)).Add(d4.MulEvenWiden(w8)).
			Add(q5.MulEvenWiden(w7)).Add(a6.MulEvenWiden(w6))
		c3 := d0.MulEvenWiden(a3).Add(d1.MulEvenWiden(a2)).Add(d4.MulEvenWiden(w9)).Add(d5.MulEvenWiden(w8)).
			Add(d6.MulEvenWiden(w7))
		c4 := d0.MulEvenWiden(a4).Add(q1.MulEvenWiden(a3)).Add(a2.MulEvenWiden(a2)).Add(q5.MulEvenWiden(w9)).
			Add(d6.MulEvenWiden(w8)).Add(d7.MulEvenWiden(w7))
		c5 := d0.MulEvenWiden(a5).Add(d1.MulEvenWiden(a4)).Add(d2.MulEvenWiden(a3)).Add(d6.MulEvenWiden(w9)).
			Add(d7.MulEvenWiden(w8))
		c6 := d0.MulEvenWiden(a6).Add(q1.MulEvenWiden(a5)).Add(d2.MulEvenWiden(a4)).Add(d3.MulEvenWiden(a3)).
			Add(q7.MulEvenWiden(w9)).Add(a8.MulEvenWiden(w8))
		c7 := d0.MulEvenWiden(a7).Add(d1.MulEvenWiden(a6)).Add(d2.MulEvenWiden(a5)).Add(d3.MulEvenWiden(a4)).
			Add(d8.MulEvenWiden(w9))
		c8 := d0.MulEvenWiden(a8).Add(q1.MulEvenWiden(a7)).Add(d2.MulEvenWiden(a6)).Add(q3.MulEvenWiden(a5)).
			Add(a4.MulEvenWiden(a4)).Add(d9.MulEvenWiden(w9))
		c9 := d0.MulEvenWiden(a9).Add(d1.MulEvenWiden(a8)).Add(d2.MulEvenWiden(a7)).Add(d3.MulEvenWiden(a6)).
			Add(d4.MulEvenWiden(a5))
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
