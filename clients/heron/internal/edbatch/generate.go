//go:build ignore

// This program writes vector_generated.go: the loops of the vector arithmetic, unrolled so that
// the compiler keeps the limbs in registers. Each kernel is written for AVX-512, and for half of the lanes with AVX2.
package main

import (
	"bytes"
	"fmt"
	"go/format"
	"log"
	"math/bits"
	"os"
	"slices"
	"strings"
)

const (
	limbCount = 12
	halfCount = limbCount / 2
	wordCount = 5
)

var output bytes.Buffer

// target is an instruction set. A kernel sees each operand as rows of eight lanes, of which it takes laneCount.
type target struct {
	name      string
	laneCount int
}

var wide, half = target{"Wide", 8}, target{"Half", 4}

// current is the target of the kernel that is being written.
var current target

// formatRow returns the expression for the kernel's lanes of a row.
func formatRow(operand string, row int) string {
	return fmt.Sprintf("%s[%d]", operand, row*8/current.laneCount)
}

func formatType(element string) string {
	return fmt.Sprintf("archsimd.%sx%d", element, current.laneCount)
}

// operand is a kernel's parameter: the rows at the pointer that source gives.
type operand struct {
	name, source, element string
	rowCount              int
}

func newVectorOperand(name, source string) operand {
	return operand{name, source, "Float64", limbCount}
}

func (o operand) formatType() string {
	return fmt.Sprintf("*[%d]%s", (o.rowCount-1)*8/current.laneCount+1, formatType(o.element))
}

// emitKernel writes the function with signature, which calls the kernels that emitBody writes. Those take operands,
// and then extraParameters with the values of extraArguments, in which FIRST is the first lane.
func emitKernel(signature, name string, operands []operand, extraParameters, extraArguments string, emitBody func()) {
	emitCall := func(firstLane int) {
		var arguments []string
		for _, o := range operands {
			arguments = append(arguments, fmt.Sprintf("(%s)(unsafe.Add(unsafe.Pointer(%s), %d))", o.formatType(), o.source, 8*firstLane))
		}
		emit("%s%s(%s, %s)", name, current.name, strings.Join(arguments, ",\n"), strings.ReplaceAll(extraArguments, "FIRST", fmt.Sprint(firstLane)))
	}
	emit("func %s {\nif nativeLaneCount == laneCount {", signature)
	current = wide
	emitCall(0)
	emit("return\n}")
	current = half
	emitCall(0)
	emitCall(half.laneCount)
	emit("}\n")
	for _, current = range []target{wide, half} {
		var parameters []string
		for _, o := range operands {
			parameters = append(parameters, o.name+" "+o.formatType())
		}
		emit("func %s%s(%s, %s) {", name, current.name, strings.Join(parameters, ", "), extraParameters)
		emitBody()
		emit("}\n")
	}
}

// The rows of limbConstants.
const (
	wrapRow        = 0
	rounderRow     = wrapRow + 1
	inverseUnitRow = rounderRow + limbCount
	wordUnitRow    = inverseUnitRow + limbCount
	signRow        = wordUnitRow + wordCount
	integerBiasRow = signRow + 2
)

var constants = operand{"c", "vectorConstants", "Float64", integerBiasRow + 2}

// constantsAlias is a second pointer to them. The compiler merges equal loads, and then spills either the constant or all that
// it has scheduled before the later use. A spilled vector crosses two cache lines.
var constantsAlias = operand{"constantsAlias", constants.source, constants.element, constants.rowCount}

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
		limbs := []int{5, 4, 3, 2, 1, 0}
		if diagonal := slices.Index(limbs, 2*i%limbCount-firstLimb); isSquare && diagonal >= 0 { // Only its double then stays in a register.
			limbs = slices.Concat(limbs[diagonal:diagonal+1], limbs[:diagonal], limbs[diagonal+1:])
		}
		for _, offset := range limbs {
			k := firstLimb + offset
			j := (k - i + limbCount) % limbCount
			if isSquare && i > j {
				continue
			}
			left := declare(fmt.Sprintf("a%d", i), formatRow("a", i))
			if isSquare && i < j {
				left = declare(left+"x2", left+".Add("+left+")")
			}
			name, value := fmt.Sprintf("b%d", j), formatRow("b", j)
			if i > k {
				name, value = fmt.Sprintf("w%d", j), fmt.Sprintf("%s.Mul(%s)", formatRow("wrapped", j), declare("wrap", formatRow("constantsAlias", wrapRow)))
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
	for index, k := range limbs {
		source := constants
		if slices.Contains(limbs[:index], k) {
			source = constantsAlias
		}
		emit("carry = h%[1]d.Add(%[2]s).Sub(%[2]s)", k, formatRow(source.name, rounderRow+k))
		if k+1 < limbCount {
			emit("h%[1]d, h%[2]d = h%[1]d.Sub(carry), h%[2]d.Add(carry)", k, k+1)
		} else {
			emit("h%[1]d, h0 = h%[1]d.Sub(carry), carry.MulAdd(%[2]s, h0)", k, formatRow("c", wrapRow))
		}
	}
}

func emitStores(limbs ...int) {
	for _, k := range limbs {
		emit("%s = h%d", formatRow("v", k), k)
	}
}

func emitLimbDeclaration() {
	emit("var carry, h0, h1, h2, h3, h4, h5, h6, h7, h8, h9, h10, h11 %s", formatType("Float64"))
}

// emitProduct writes v = a*b, or a^2. The stores between the halves make the compiler load the
// operands again instead of spilling them to the stack, where a vector crosses two cache lines.
func emitProduct(isSquare bool) {
	emitLimbDeclaration()
	emit("_, _, _, _, _, _ = v[0], a[0], b[0], wrapped[0], c[0], constantsAlias[0]")
	emitHalfProduct(0, isSquare)
	emitCarries(0, 1, 2, 3, 4)
	emitStores(0, 1, 2, 3, 4, 5)
	emitHalfProduct(halfCount, isSquare)
	emit("h0, h1, h5 = %s, %s, %s", formatRow("v", 0), formatRow("v", 1), formatRow("v", 5))
	emitCarries(8, 5, 9, 6, 10, 7, 11, 8, 0)
	emitStores(0, 1, 5, 6, 7, 8, 9, 10, 11)
}

// emitLoadWords puts each word into the last limb whose unit divides its own. The first carries run
// downward, so that none is added to a whole word, which would round. AVX2 cannot convert an integer,
// so the word becomes the mantissa of 2^52.
func emitLoadWords() {
	emitLimbDeclaration()
	for word, limb := range []int{0, 2, 4, 7, 9} {
		emit("h%[1]d = %[2]s.Or(%[3]s.AsUint64x%[4]d()).AsFloat64x%[4]d().Sub(%[3]s).Mul(%[5]s)",
			limb, formatRow("words", word), formatRow("c", integerBiasRow), current.laneCount, formatRow("c", wordUnitRow+word))
	}
	emitCarries(9, 7, 4, 2, 0, 10, 8, 5, 3, 1, 11, 9, 6, 4, 2, 0)
	emitStores(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
}

// emitStoreLimbs reads each limb, in its own unit, from the mantissa of its sum with 3 * 2^51.
func emitStoreLimbs() {
	for k := range limbCount {
		emit("%[1]s = %[2]s.MulAdd(%[3]s, %[4]s).AsInt64x%[5]d().Sub(%[4]s.AsInt64x%[5]d())",
			formatRow("limbs", k), formatRow("v", k), formatRow("c", inverseUnitRow+k), formatRow("c", integerBiasRow+1), current.laneCount)
	}
}

// emitTranspose transposes the square of r0, r1 and so on, in rounds of two-source permutations.
func emitTranspose() {
	for distance := 1; distance < current.laneCount; distance *= 2 {
		if index := 2 * bits.TrailingZeros(uint(distance)); current == wide {
			emit("low, high = archsimd.LoadUint64x8(&transposeIndices[%d]), archsimd.LoadUint64x8(&transposeIndices[%d])", index, index+1)
		}
		for row := range current.laneCount {
			switch other := row + distance; {
			case row&distance != 0:
			case current == wide:
				emit("r%[1]d, r%[2]d = r%[1]d.ConcatPermute(r%[2]d, low), r%[1]d.ConcatPermute(r%[2]d, high)", row, other)
			case distance == 1:
				emit("r%[1]d, r%[2]d = r%[1]d.SelectFromPairGrouped(0, 2, r%[2]d), r%[1]d.SelectFromPairGrouped(1, 3, r%[2]d)", row, other)
			default:
				emit("r%[1]d, r%[2]d = r%[1]d.Select128FromPair(0, 2, r%[2]d), r%[1]d.Select128FromPair(1, 3, r%[2]d)", row, other)
			}
		}
	}
}

// emitMove writes gatherBuckets or scatterBuckets. A bucket's 24 doubles move in blocks of one register.
func emitMove(isGather bool) {
	count := current.laneCount
	emit("_ = buckets[%d]", count-1)
	for row := range count {
		emit("var r%d %s", row, formatType("Float64"))
	}
	if current == wide {
		emit("var low, high archsimd.Uint64x8")
	}
	if isGather {
		emit("var upper %s", formatType("Float64"))
	}
	for first := 0; first < 4*halfCount; first += count {
		formatBlock := func(row int) string { return fmt.Sprintf("(*[%d]float64)(buckets[%d][%d:])", count, row, first) }
		for row := range count {
			if limb := 2 * (first + row); isGather {
				emit("r%d = archsimd.LoadFloat64x%d(%s)", row, count, formatBlock(row))
			} else {
				emit("r%d = %s.Add(%s)", row, formatRow("p", limb), formatRow("p", limb+1))
			}
		}
		emitTranspose()
		for row := range count {
			if limb := 2 * (first + row); isGather {
				emit("upper = r%d.Add(%[2]s).Sub(%[2]s)", row, formatRow("c", rounderRow+limb%limbCount))
				emit("%s, %s = r%d.Sub(upper), upper", formatRow("p", limb), formatRow("p", limb+1), row)
			} else {
				emit("r%d.Store(%s)", row, formatBlock(row))
			}
		}
	}
}

// emitSelectSigned writes selectSigned. Negating a point swaps y+x with y-x and negates 2dxy.
func emitSelectSigned() {
	if current == wide {
		emit("indices := selectors[0]\nsigns := c[%d].ConcatPermute(c[%d], indices)", signRow, signRow+1)
		emit("minus, plus, xy2d := (*[limbCount]archsimd.Float64x8)(unsafe.Pointer(&s.yMinusX)),")
		emit("(*[limbCount]archsimd.Float64x8)(unsafe.Pointer(&s.yPlusX)), (*[limbCount]archsimd.Float64x8)(unsafe.Pointer(&s.xy2d))")
		for k := range limbCount {
			emit("e[%[1]d], f[%[1]d] = minus[%[1]d].ConcatPermute(plus[%[1]d], indices), plus[%[1]d].ConcatPermute(minus[%[1]d], indices)", k)
			emit("g[%[1]d] = xy2d[%[1]d].Permute(indices).Mul(signs)", k)
		}
		return
	}
	emit("first, indices := lane&4, archsimd.LoadUint32x8(&broadcastIndices[lane&3])")
	emit("negated := archsimd.LoadUint64x4(&signSelectors).And(selectors[0]).Equal(archsimd.LoadUint64x4(&signSelectors)).ToInt64x4().AsUint32x8()")
	emit("signs := %s.AsUint32x8().Xor(%s.AsUint32x8()).And(negated)\nvar minus, plus, swap archsimd.Uint32x8", formatRow("c", signRow), formatRow("c", signRow+1))
	formatBroadcast := func(field string, k int) string {
		return fmt.Sprintf("archsimd.LoadFloat64x4((*[4]float64)(s.%s[%d][first:])).AsUint32x8().Permute(indices)", field, k)
	}
	for k := range limbCount {
		emit("minus = %s\nplus = %s\nswap = minus.Xor(plus).And(negated)", formatBroadcast("yMinusX", k), formatBroadcast("yPlusX", k))
		emit("%s, %s = minus.Xor(swap).AsFloat64x4(), plus.Xor(swap).AsFloat64x4()", formatRow("e", k), formatRow("f", k))
		emit("%s = %s.Xor(signs).AsFloat64x4()", formatRow("g", k), formatBroadcast("xy2d", k))
	}
}

// emitForEachLimb returns a body in which each of names in statement is that operand's limb.
func emitForEachLimb(statement string, names ...string) func() {
	return func() {
		for k := range limbCount {
			var rows []any
			for _, name := range names {
				rows = append(rows, formatRow(name, k))
			}
			emit(statement, rows...)
		}
	}
}

func main() {
	emit("// Code generated by generate.go. DO NOT EDIT.\n\n//go:build goexperiment.simd && amd64 && !go1.27\n\npackage edbatch\n")
	emit("import (\n\"simd/archsimd\"\n\"unsafe\"\n)\n")
	emit("var transposeIndices = [6][8]uint64{")
	emit("{0, 8, 2, 10, 4, 12, 6, 14}, {1, 9, 3, 11, 5, 13, 7, 15},\n{0, 1, 8, 9, 4, 5, 12, 13}, {2, 3, 10, 11, 6, 7, 14, 15},")
	emit("{0, 1, 2, 3, 8, 9, 10, 11}, {4, 5, 6, 7, 12, 13, 14, 15},\n}\n")
	emit("var broadcastIndices = [4][8]uint32{{0, 1, 0, 1, 0, 1, 0, 1}, {2, 3, 2, 3, 2, 3, 2, 3}, {4, 5, 4, 5, 4, 5, 4, 5}, {6, 7, 6, 7, 6, 7, 6, 7}}\n")
	emit("var signSelectors = [4]uint64{laneCount, laneCount, laneCount, laneCount}\n")
	v, a, b := newVectorOperand("v", "v"), newVectorOperand("a", "a"), newVectorOperand("b", "b")

	emit("// multiply passes b twice, so that the compiler loads a limb again instead of keeping it in a register.")
	emitKernel("(v *vector) multiply(a, b *vector)", "multiply", []operand{v, a, b, newVectorOperand("wrapped", "b"), constants, constantsAlias}, "", "",
		func() { emitProduct(false) })
	emit("// square passes its operand three times, for the same reason.")
	emitKernel("(v *vector) square(a *vector)", "square",
		[]operand{v, a, newVectorOperand("b", "a"), newVectorOperand("wrapped", "a"), constants, constantsAlias}, "", "",
		func() { emitProduct(true) })
	emit("// loadWords converts words of up to 52 bits.")
	emitKernel("(v *vector) loadWords(words *wordLanes)", "loadWords", []operand{v, {"words", "words", "Uint64", wordCount}, constants, constantsAlias},
		"", "", emitLoadWords)
	emit("// storeLimbs converts each limb to an integer in its own unit.")
	emitKernel("(v *vector) storeLimbs(limbs *[limbCount][laneCount]int64)", "storeLimbs",
		[]operand{v, {"limbs", "limbs", "Int64", limbCount}, constants}, "", "", emitStoreLimbs)
	emit("// addAndSubtract sets sum = a+b and difference = a-b. No output is an input.")
	emitKernel("addAndSubtract(sum, difference, a, b *vector)", "addAndSubtract",
		[]operand{newVectorOperand("sum", "sum"), newVectorOperand("difference", "difference"), a, b}, "", "",
		emitForEachLimb("%[1]s, %[2]s = %[3]s.Add(%[4]s), %[3]s.Sub(%[4]s)", "sum", "difference", "a", "b"))
	emitKernel("(v *vector) double(a *vector)", "double", []operand{v, a}, "", "", emitForEachLimb("%[1]s = %[2]s.Add(%[2]s)", "v", "a"))
	emit("// set is an assignment without SSE instructions, which are slow between AVX ones.")
	emitKernel("(v *vector) set(a *vector)", "set", []operand{v, a}, "", "", emitForEachLimb("%s = %s", "v", "a"))
	emit("// selectSigned sets s.e, s.f and s.g to y-x, y+x and 2dxy of the point that addAffine adds.")
	emitKernel("(s *vectorScratch) selectSigned(selectors *[laneCount]uint64)", "selectSigned", []operand{
		newVectorOperand("e", "&s.e"), newVectorOperand("f", "&s.f"), newVectorOperand("g", "&s.g"), {"selectors", "selectors", "Uint64", 1}, constants,
	}, "s *vectorScratch, lane uint64", "s, selectors[0]", emitSelectSigned)
	point := operand{"p", "p", "Float64", 4 * limbCount}
	for _, name := range []string{"gatherBuckets", "scatterBuckets"} {
		emitKernel("(p *vectorPoint) "+name+"(buckets *[laneCount]*bucket)", name, []operand{point, constants}, "buckets []*bucket", "buckets[FIRST:]",
			func() { emitMove(name == "gatherBuckets") })
	}
	source, err := format.Source(output.Bytes())
	if err == nil {
		err = os.WriteFile("vector_generated.go", source, 0o644)
	}
	if err != nil {
		log.Fatal(err)
	}
}
