//go:build goexperiment.simd

package edverify

// elementPair is two independent elements, whose operations overlap in the processor's pipeline.
type elementPair [2]element

// exponentiator holds the temporaries of addition chains.
type exponentiator struct {
	squares [2]elementPair
	a, b    elementPair
}

// computeStep sets result to base^(2^squareCount) * factor, for squareCount >= 1. result must not
// alias factor.
func (x *exponentiator) computeStep(result, base *elementPair, squareCount int, factor *elementPair) {
	for step := range squareCount {
		square := &x.squares[step&1]
		for index := range square {
			square[index].setSquare(&base[index])
		}
		base = square
	}
	for index := range result {
		result[index].setProduct(&base[index], &factor[index])
	}
}

// computeRootPower sets result to base^(2^252-3), the power from which square roots and inverses
// follow. result must not alias base.
func (x *exponentiator) computeRootPower(result, base *elementPair) {
	a, b := &x.a, &x.b
	x.computeStep(a, base, 1, base)      // 2^2-1
	x.computeStep(b, a, 2, a)            // 2^4-1
	x.computeStep(b, b, 1, base)         // 2^5-1
	x.computeStep(a, b, 5, b)            // 2^10-1
	x.computeStep(b, a, 10, a)           // 2^20-1
	x.computeStep(result, b, 20, b)      // 2^40-1
	x.computeStep(b, result, 10, a)      // 2^50-1
	x.computeStep(a, b, 50, b)           // 2^100-1
	x.computeStep(result, a, 100, a)     // 2^200-1
	x.computeStep(result, result, 50, b) // 2^250-1
	x.computeStep(result, result, 2, base)
}
