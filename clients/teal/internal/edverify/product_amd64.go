//go:build goexperiment.simd

package edverify

import "simd/archsimd"

// Go exposes no widening 512-bit multiplication, so each column S of a product is computed twice: in
// float64, which estimates the quotient Q of S by 2^51, and modulo 2^64. The remainder S - Q * 2^51 fits
// an int64, so the second result gives it exactly.
//
// The bound: a column has at most 1 + 4*19 = 77 limb products, each at most 16 * 1.01^2 * 2^102. A term
// is rounded at most 8 times (two conversions, the factor 19 and five operations), by a relative 2^-53.
// Truncation adds less than 2^51. The quotient that is carried into a column stands for at most 5*19 = 95
// limb products. Its sum with the remainder is below (16.33 * (77*8 + 95*4) + 4) * 2^49 < 0.993 * 2^63.

// setProduct sets e to left*right with magnitude 1. e must not alias a factor.
func (e *element) setProduct(left, right *element) {
	a, b, c := left.getLimbs(), right.getLimbs(), e.getLimbs()
	floatWrap, scale := archsimd.BroadcastFloat64x8(wrapFactor), archsimd.BroadcastFloat64x8(1.0/(1<<limbBits))
	x0, x1, x2, x3, x4 := a[0].ConvertToFloat64(), a[1].ConvertToFloat64(), a[2].ConvertToFloat64(), a[3].ConvertToFloat64(), a[4].ConvertToFloat64()
	y0, y1, y2, y3, y4 := b[0].ConvertToFloat64(), b[1].ConvertToFloat64(), b[2].ConvertToFloat64(), b[3].ConvertToFloat64(), b[4].ConvertToFloat64()
	c[4] = x4.MulAdd(y0, x3.MulAdd(y1, x2.MulAdd(y2, x1.MulAdd(y3, x0.Mul(y4))))).Mul(scale).ConvertToInt64()
	y4 = y4.Mul(floatWrap)
	c[3] = x4.MulAdd(y4, x3.MulAdd(y0, x2.MulAdd(y1, x1.MulAdd(y2, x0.Mul(y3))))).Mul(scale).ConvertToInt64()
	y3 = y3.Mul(floatWrap)
	c[2] = x4.MulAdd(y3, x3.MulAdd(y4, x2.MulAdd(y0, x1.MulAdd(y1, x0.Mul(y2))))).Mul(scale).ConvertToInt64()
	y2 = y2.Mul(floatWrap)
	c[1] = x4.MulAdd(y2, x3.MulAdd(y3, x2.MulAdd(y4, x1.MulAdd(y0, x0.Mul(y1))))).Mul(scale).ConvertToInt64()
	y1 = y1.Mul(floatWrap)
	c[0] = x4.MulAdd(y1, x3.MulAdd(y2, x2.MulAdd(y3, x1.MulAdd(y4, x0.Mul(y0))))).Mul(scale).ConvertToInt64()

	// These loads follow the stores, so the compiler cannot interleave both halves and exceed its 15 vector registers.
	wrap := archsimd.BroadcastInt64x8(wrapFactor)
	a0, a1, a2, a3, a4 := a[0], a[1], a[2], a[3], a[4]
	b0, b1, b2, b3, b4 := b[0], b[1], b[2], b[3], b[4]
	s4 := a0.Mul(b4).Add(a1.Mul(b3)).Add(a2.Mul(b2)).Add(a3.Mul(b1)).Add(a4.Mul(b0))
	b4 = b4.Mul(wrap)
	s3 := a0.Mul(b3).Add(a1.Mul(b2)).Add(a2.Mul(b1)).Add(a3.Mul(b0)).Add(a4.Mul(b4))
	b3 = b3.Mul(wrap)
	s2 := a0.Mul(b2).Add(a1.Mul(b1)).Add(a2.Mul(b0)).Add(a3.Mul(b4)).Add(a4.Mul(b3))
	b2 = b2.Mul(wrap)
	s1 := a0.Mul(b1).Add(a1.Mul(b0)).Add(a2.Mul(b4)).Add(a3.Mul(b3)).Add(a4.Mul(b2))
	b1 = b1.Mul(wrap)
	s0 := a0.Mul(b0).Add(a1.Mul(b4)).Add(a2.Mul(b3)).Add(a3.Mul(b2)).Add(a4.Mul(b1))
	e.reduceColumns(s0, s1, s2, s3, s4)
}

// setSquare sets e to base^2 with magnitude 1. e must not alias base.
func (e *element) setSquare(base *element) {
	a, c := base.getLimbs(), e.getLimbs()
	floatWrap, scale := archsimd.BroadcastFloat64x8(wrapFactor), archsimd.BroadcastFloat64x8(1.0/(1<<limbBits))
	x0, x1, x2, x3, x4 := a[0].ConvertToFloat64(), a[1].ConvertToFloat64(), a[2].ConvertToFloat64(), a[3].ConvertToFloat64(), a[4].ConvertToFloat64()
	twiceX0, twiceX1, twiceX2, wrappedX3, wrappedX4 := x0.Add(x0), x1.Add(x1), x2.Add(x2), x3.Mul(floatWrap), x4.Mul(floatWrap)
	c[4] = x4.MulAdd(twiceX0, x3.MulAdd(twiceX1, x2.Mul(x2))).Mul(scale).ConvertToInt64()
	c[3] = x4.MulAdd(wrappedX4, x3.MulAdd(twiceX0, x2.Mul(twiceX1))).Mul(scale).ConvertToInt64()
	c[2] = x3.Add(x3).MulAdd(wrappedX4, x2.MulAdd(twiceX0, x1.Mul(x1))).Mul(scale).ConvertToInt64()
	c[1] = x3.MulAdd(wrappedX3, twiceX2.MulAdd(wrappedX4, x1.Mul(twiceX0))).Mul(scale).ConvertToInt64()
	c[0] = twiceX2.MulAdd(wrappedX3, twiceX1.MulAdd(wrappedX4, x0.Mul(x0))).Mul(scale).ConvertToInt64()

	wrap := archsimd.BroadcastInt64x8(wrapFactor)
	a0, a1, a2, a3, a4 := a[0], a[1], a[2], a[3], a[4]
	twiceA0, twiceA1, twiceA2, wrappedA3, wrappedA4 := a0.Add(a0), a1.Add(a1), a2.Add(a2), a3.Mul(wrap), a4.Mul(wrap)
	s4 := a2.Mul(a2).Add(a3.Mul(twiceA1)).Add(a4.Mul(twiceA0))
	s3 := a2.Mul(twiceA1).Add(a3.Mul(twiceA0)).Add(a4.Mul(wrappedA4))
	s2 := a1.Mul(a1).Add(a2.Mul(twiceA0)).Add(a3.Add(a3).Mul(wrappedA4))
	s1 := a1.Mul(twiceA0).Add(twiceA2.Mul(wrappedA4)).Add(a3.Mul(wrappedA3))
	s0 := a0.Mul(a0).Add(twiceA1.Mul(wrappedA4)).Add(twiceA2.Mul(wrappedA3))
	e.reduceColumns(s0, s1, s2, s3, s4)
}

// reduceColumns completes a product from its columns modulo 2^64. e has their estimated quotients.
func (e *element) reduceColumns(s0, s1, s2, s3, s4 vector) {
	c := e.getLimbs()
	wrap, mask := archsimd.BroadcastInt64x8(wrapFactor), archsimd.BroadcastInt64x8(limbMask)
	q0, q1, q2, q3, q4 := c[0], c[1], c[2], c[3], c[4]
	s4 = s4.Sub(q4.ShiftAllLeft(limbBits)).Add(q3)
	s3 = s3.Sub(q3.ShiftAllLeft(limbBits)).Add(q2)
	s2 = s2.Sub(q2.ShiftAllLeft(limbBits)).Add(q1)
	s1 = s1.Sub(q1.ShiftAllLeft(limbBits)).Add(q0)
	s0 = s0.Sub(q0.ShiftAllLeft(limbBits)).Add(q4.Mul(wrap))
	c[0] = s0.And(mask).Add(s4.ShiftAllRight(limbBits).Mul(wrap))
	c[1] = s1.And(mask).Add(s0.ShiftAllRight(limbBits))
	c[2] = s2.And(mask).Add(s1.ShiftAllRight(limbBits))
	c[3] = s3.And(mask).Add(s2.ShiftAllRight(limbBits))
	c[4] = s4.And(mask).Add(s3.ShiftAllRight(limbBits))
}
