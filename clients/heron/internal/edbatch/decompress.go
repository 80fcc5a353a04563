package edbatch

import "filippo.io/edwards25519/field"

// decompressionWidth points are decoded together: two vectors, or four scalar lanes four times.
const decompressionWidth = 16

// chainStep computes registers[output] = registers[input]^(2^squaringCount) * registers[factor].
type chainStep struct{ output, input, squaringCount, factor int }

// powerChain raises register 0 to the power 2^252-3 and leaves the result in register 1. The
// comments give N where a step's output is x^(2^N-1).
var powerChain = [...]chainStep{
	{1, 0, 1, 0},   // 2
	{1, 1, 2, 1},   // 4
	{1, 1, 1, 0},   // 5
	{2, 1, 5, 1},   // 10
	{1, 2, 10, 2},  // 20
	{1, 1, 20, 1},  // 40
	{2, 1, 10, 2},  // 50
	{1, 2, 50, 2},  // 100
	{1, 1, 100, 1}, // 200
	{1, 1, 50, 2},  // 250
	{1, 1, 2, 0},
}

// raisePortable raises each value to the power (p-5)/8. It interleaves four chains, because one
// chain of squarings is bound by the multiplier's latency and not by its throughput.
func raisePortable(values []field.Element) {
	for ; len(values) >= 4; values = values[4:] {
		registers := [3][4]field.Element{[4]field.Element(values)}
		for _, step := range powerChain {
			t := registers[step.input]
			for range step.squaringCount {
				t[0].Square(&t[0])
				t[1].Square(&t[1])
				t[2].Square(&t[2])
				t[3].Square(&t[3])
			}
			for lane := range t {
				registers[step.output][lane].Multiply(&t[lane], &registers[step.factor][lane])
			}
		}
		copy(values, registers[1][:])
	}
	for i := range values {
		values[i].Pow22523(&values[i])
	}
}

// decodeY ignores the sign bit and reduces a non-canonical value, as ZIP-215 requires.
func decodeY(y *field.Element, encoding *[32]byte) {
	_, _ = y.SetBytes(encoding[:]) // The only error is a length other than 32.
}

// decompressAll decodes count points under ZIP-215, where y may be non-canonical and x = 0 may
// have either sign. It calls accept for each valid one.
func decompressAll(count int, getEncoding func(int) *[32]byte, accept func(index int, x, y *field.Element)) {
	var x, y, u, v [decompressionWidth]field.Element
	for start := 0; start < count; start += decompressionWidth {
		yieldPeriodically(start)
		width := min(decompressionWidth, count-start)
		for i := range width {
			decodeY(&y[i], getEncoding(start+i))
			u[i].Square(&y[i])
			v[i].Multiply(&u[i], curveD).Add(&v[i], fieldOne)
			u[i].Subtract(&u[i], fieldOne)
			x[i].Multiply(&u[i], &v[i])
		}
		// x = u * (uv)^((p-5)/8) satisfies v*x^2 = ±u exactly when u/v is a square.
		raiseElements(x[:width])
		for i := range width {
			var check, difference field.Element
			x[i].Multiply(&x[i], &u[i])
			check.Square(&x[i]).Multiply(&check, &v[i])
			if !isZero(difference.Subtract(&check, &u[i])) {
				if !isZero(difference.Add(&check, &u[i])) {
					continue
				}
				x[i].Multiply(&x[i], sqrtMinusOne)
			}
			if x[i].IsNegative() != int(getEncoding(start + i)[31]>>7) {
				x[i].Negate(&x[i])
			}
			accept(start+i, &x[i], &y[i])
		}
	}
}

func isZero(value *field.Element) bool { return [32]byte(value.Bytes()) == [32]byte{} }
