//go:build ignore

// This program writes vector_generated.go: the loops of the vector arithmetic, unrolled so that
// the compiler keeps the limbs in registers.
package main

import (
	"bytes"
	"fmt"
	"go/format"
	"log"
	"os"
)

const (
	limbCount = 12
	halfCount = limbCount / 2
)

var output bytes.Buffer

func emit(format string, arguments ...any) { fmt.Fprintf(&output, format+"\n", arguments...) }

// emitHalfProduct sums the six limbs from firstLimb on of a*b, or of a^2. Limbs carry their own scale, so
// only a product that reaches 2^255 needs a factor.
//
// The compiler uses only 15 vector registers. They hold six sums and a sliding window of operands. It
// schedules by source line, so each load has a line of its own directly before its first use.
func emitHalfProduct(firstLimb int, isSquare bool) {
	isDeclared := map[string]bool{}
	declare := func(name, value string) string {
		if !isDeclared[name] {
			isDeclared[name] = true
			emit("%s := %s", name, value)
		}
		return name
	}
	var hasTerm [limbCount]bool
	emit("{")
	for i := range limbCount {
		for k := firstLimb + halfCount - 1; k >= firstLimb; k-- {
			j := (k - i + limbCount) % limbCount
			if isSquare && i > j {
				continue
			}
			left := declare(fmt.Sprintf("a%d", i), fmt.Sprintf("a[%d]", i))
			if isSquare && i < j {
				left = declare(left+"x2", left+".Add("+left+")")
			}
			name, value := fmt.Sprintf("b%d", j), fmt.Sprintf("b[%d]", j)
			if i > k {
				name, value = fmt.Sprintf("w%d", j), fmt.Sprintf("wrapped[%d].Mul(c.wrap)", j)
			}
			if right := declare(name, value); hasTerm[k] {
				emit("h%[1]d = %[2]s.MulAdd(%[3]s, h%[1]d)", k, right, left)
			} else {
				emit("h%d = %s.Mul(%s)", k, right, left)
			}
			hasTerm[k] = true
		}
	}
	emit("}")
}

// emitCarries moves the excess of each of limbs to the next limb, in order.
func emitCarries(limbs ...int) {
	for _, k := range limbs {
		emit("carry = h%[1]d.Add(c.rounders[%[1]d]).Sub(c.rounders[%[1]d])", k)
		if k+1 < limbCount {
			emit("h%[1]d, h%[2]d = h%[1]d.Sub(carry), h%[2]d.Add(carry)", k, k+1)
		} else {
			emit("h%[1]d, h0 = h%[1]d.Sub(carry), carry.MulAdd(c.wrap, h0)", k)
		}
	}
}

func emitStores(limbs ...int) {
	for _, k := range limbs {
		emit("v[%[1]d] = h%[1]d", k)
	}
}

const limbDeclaration = "c := vectorConstants\nvar carry, h0, h1, h2, h3, h4, h5, h6, h7, h8, h9, h10, h11 archsimd.Float64x8"

// emitProduct writes v = a*b, or a^2. The stores between the halves make the compiler load the
// operands again instead of spilling them to the stack, where a vector crosses two cache lines.
func emitProduct(isSquare bool) {
	emit(limbDeclaration + "\n_, _, _, _, _ = v[0], a[0], b[0], wrapped[0], c.wrap")
	emitHalfProduct(0, isSquare)
	emitCarries(0, 1, 2, 3, 4)
	emitStores(0, 1, 2, 3, 4, 5)
	emitHalfProduct(halfCount, isSquare)
	emit("h0, h1, h5 = v[0], v[1], v[5]")
	emitCarries(8, 5, 9, 6, 10, 7, 11, 8, 0)
	emitStores(0, 1, 5, 6, 7, 8, 9, 10, 11)
	emit("}\n")
}

// emitLoadWords puts each word into the last limb whose unit divides its own. The first carries run
// downward, so that none is added to a whole word, which would round.
func emitLoadWords() {
	emit("// loadWords converts words of up to 52 bits.\nfunc (v *vector) loadWords(lanes *wordLanes) {\n" + limbDeclaration)
	for word, limb := range []int{0, 2, 4, 7, 9} {
		emit("h%d = archsimd.LoadUint64x8(&lanes[%[2]d]).AsInt64x8().ConvertToFloat64().Mul(c.wordUnits[%[2]d])", limb, word)
	}
	emitCarries(9, 7, 4, 2, 0, 10, 8, 5, 3, 1, 11, 9, 6, 4, 2, 0)
	emitStores(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
	emit("}\n")
}

// emitTranspose transposes r0..r7 in three rounds of two-source permutations.
func emitTranspose() {
	for _, distance := range []int{1, 2, 4} {
		for row := range 8 {
			if row&distance == 0 {
				emit("r%[1]d, r%[2]d = r%[1]d.ConcatPermute(r%[2]d, low%[3]d), r%[1]d.ConcatPermute(r%[2]d, high%[3]d)", row, row+distance, distance)
			}
		}
	}
}

// emitMove writes gatherBuckets or scatterBuckets. A bucket's doubles move in three blocks of 8.
func emitMove(isGather bool) {
	for index, distance := range []int{1, 2, 4} {
		emit("low%d := archsimd.LoadUint64x8(&transposeIndices[%d])", distance, 2*index)
		emit("high%d := archsimd.LoadUint64x8(&transposeIndices[%d])", distance, 2*index+1)
	}
	emit("var r0, r1, r2, r3, r4, r5, r6, r7 archsimd.Float64x8")
	if isGather {
		emit("var upper archsimd.Float64x8\nc := vectorConstants")
	}
	for block := range 3 {
		getLimbs := func(row int) (lower, upper string, lowerIndex int) {
			coordinate, index := "xyzt"[(8*block+row)/halfCount], (8*block+row)%halfCount*2
			return fmt.Sprintf("p.%c[%d]", coordinate, index), fmt.Sprintf("p.%c[%d]", coordinate, index+1), index
		}
		for row := range 8 {
			if lower, upper, _ := getLimbs(row); isGather {
				emit("r%[1]d = archsimd.LoadFloat64x8(&buckets[%[1]d][%[2]d])", row, block)
			} else {
				emit("r%d = %s.Add(%s)", row, lower, upper)
			}
		}
		emitTranspose()
		for row := range 8 {
			if lower, upper, index := getLimbs(row); isGather {
				emit("upper = r%d.Add(c.rounders[%[2]d]).Sub(c.rounders[%[2]d])", row, index)
				emit("%s, %s = r%d.Sub(upper), upper", lower, upper, row)
			} else {
				emit("r%[1]d.Store(&buckets[%[1]d][%[2]d])", row, block)
			}
		}
	}
	emit("}\n")
}

func emitLinearOperations() {
	emit("// addAndSubtract sets sum = a+b and difference = a-b. No output is an input.")
	emit("func addAndSubtract(sum, difference, a, b *vector) {")
	for k := range limbCount {
		emit("sum[%[1]d], difference[%[1]d] = a[%[1]d].Add(b[%[1]d]), a[%[1]d].Sub(b[%[1]d])", k)
	}
	emit("}\n\nfunc (v *vector) double(a *vector) {")
	for k := range limbCount {
		emit("v[%[1]d] = a[%[1]d].Add(a[%[1]d])", k)
	}
	emit("}\n")
}

// emitSelectSigned writes selectSigned. Negating a point swaps y+x with y-x and negates 2dxy.
func emitSelectSigned() {
	emit("// selectSigned sets s.e, s.f and s.g to y-x, y+x and 2dxy of the points that addAffine adds.")
	emit("func (s *vectorScratch) selectSigned(selectors *[laneCount]uint64) {")
	emit("indices := archsimd.LoadUint64x8(selectors)\nsigns := vectorConstants.signs[0].ConcatPermute(vectorConstants.signs[1], indices)")
	for k := range limbCount {
		emit("s.e[%[1]d], s.f[%[1]d] = s.yMinusX[%[1]d].ConcatPermute(s.yPlusX[%[1]d], indices), s.yPlusX[%[1]d].ConcatPermute(s.yMinusX[%[1]d], indices)", k)
		emit("s.g[%[1]d] = s.xy2d[%[1]d].Permute(indices).Mul(signs)", k)
	}
	emit("}\n")
}

func main() {
	emit("// Code generated by generate.go. DO NOT EDIT.\n\n//go:build goexperiment.simd && amd64 && !go1.27\n\npackage edbatch\n")
	emit("import \"simd/archsimd\"\n")
	emit("var transposeIndices = [6][8]uint64{")
	emit("{0, 8, 2, 10, 4, 12, 6, 14}, {1, 9, 3, 11, 5, 13, 7, 15},\n{0, 1, 8, 9, 4, 5, 12, 13}, {2, 3, 10, 11, 6, 7, 14, 15},")
	emit("{0, 1, 2, 3, 8, 9, 10, 11}, {4, 5, 6, 7, 12, 13, 14, 15},\n}\n")
	emit("func (v *vector) multiply(a, b *vector) { v.multiplyLimbs(a, b, b) }\n")
	emit("func (v *vector) square(a *vector) { v.squareLimbs(a, a, a) }\n")
	emit("// multiplyLimbs takes b twice, so that the compiler loads a limb again instead of keeping it in a register.")
	emit("func (v *vector) multiplyLimbs(a, b, wrapped *vector) {")
	emitProduct(false)
	emit("// squareLimbs takes its operand three times, for the same reason.\nfunc (v *vector) squareLimbs(a, b, wrapped *vector) {")
	emitProduct(true)
	emitLoadWords()
	emitLinearOperations()
	emitSelectSigned()
	emit("func (p *vectorPoint) gatherBuckets(buckets *[laneCount]*bucket) {")
	emitMove(true)
	emit("func (p *vectorPoint) scatterBuckets(buckets *[laneCount]*bucket) {")
	emitMove(false)
	source, err := format.Source(output.Bytes())
	if err == nil {
		err = os.WriteFile("vector_generated.go", source, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}
