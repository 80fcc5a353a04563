//go:build goexperiment.simd && amd64 && !go1.27

package edbatch

//go:generate go run generate.go

import (
	"math"
	"simd/archsimd"
	"sync"
	"unsafe"

	"filippo.io/edwards25519/field"
)

const (
	laneCount = 8
	limbCount = 12
	wordBits  = 51
)

// vector is eight field elements, each the sum of twelve doubles. Limb i is a multiple of 2^limbOffsets[i],
// and has "size" n if its magnitude is at most n times half of the next limb's unit. load, multiply and square
// return size 1. The last two accept operands whose sizes multiply to at most 9, for which every intermediate
// value fits 53 bits, so nothing is ever rounded (TestNoSumOfProductsIsRounded). Their output must not be an operand.
//
// Go has no 512-bit widening multiplication, and Intel runs the 64-bit one at a third of the rate of a fused multiply-add.
type vector [limbCount]archsimd.Float64x8

// limbOffsets is ceil(21.25 * i).
var limbOffsets = [limbCount + 1]int{0, 22, 43, 64, 85, 107, 128, 149, 170, 192, 213, 234, 255}

// limbConstants has each value in all lanes.
type limbConstants struct {
	// wrap is 19 * 2^-255, which is 1 modulo p.
	wrap archsimd.Float64x8
	// Adding and subtracting rounders[i] rounds limb i to the next limb's unit.
	rounders     vector
	inverseUnits vector
	wordUnits    [len(words{})]archsimd.Float64x8
	// signs has 1 and then -1 in separate vectors.
	signs [2]archsimd.Float64x8
}

// vectorConstants is built without a vector instruction, since that happens on every processor.
var vectorConstants = func() *limbConstants {
	values := []float64{math.Ldexp(19, -255)}
	for _, offset := range limbOffsets[1:] {
		values = append(values, math.Ldexp(3, 51+offset))
	}
	for _, offset := range limbOffsets[:limbCount] {
		values = append(values, math.Ldexp(1, -offset))
	}
	for index := range len(words{}) {
		values = append(values, math.Ldexp(1, wordBits*index))
	}
	values = append(values, 1, -1)
	lanes := new([unsafe.Sizeof(limbConstants{}) / 8]float64)
	for index := range lanes {
		lanes[index] = values[index/laneCount]
	}
	return (*limbConstants)(unsafe.Pointer(lanes))
}()

// words is the memory of a field.Element: five integers of up to 52 bits. The library keeps this
// layout private; TestVectorArithmetic fails if it changes.
type words = [5]uint64

var _ = [1]struct{}{}[unsafe.Sizeof(field.Element{})-unsafe.Sizeof(words{})]

func asWords(element *field.Element) *words { return (*words)(unsafe.Pointer(element)) }

// wordLanes is eight field.Elements, transposed.
type wordLanes [len(words{})][laneCount]uint64

func (w *wordLanes) setLane(lane int, element *field.Element) {
	source := asWords(element)
	w[0][lane], w[1][lane], w[2][lane], w[3][lane], w[4][lane] = source[0], source[1], source[2], source[3], source[4]
}

// loadElements sets the first len(elements) lanes, and the others to zero.
func (v *vector) loadElements(elements []field.Element) {
	var lanes wordLanes
	for lane := range min(len(elements), laneCount) {
		lanes.setLane(lane, &elements[lane])
	}
	v.loadWords(&lanes)
}

// storeElements sets up to eight elements from a vector of at most size 2.
func (v *vector) storeElements(elements []field.Element) {
	const mask = 1<<wordBits - 1
	var limbs [limbCount][laneCount]int64
	for index := range limbs {
		v[index].Mul(vectorConstants.inverseUnits[index]).ConvertToInt64().Store(&limbs[index])
	}
	for lane := range min(len(elements), laneCount) {
		// Starting from 2p keeps the value positive. sums[5] has the unit 2^255.
		sums := [len(words{}) + 1]int64{-38, 0, 0, 0, 0, 2}
		for index, offset := range limbOffsets[:limbCount] {
			limb, shift := limbs[index][lane], uint(offset%wordBits)
			sums[offset/wordBits] += limb << shift & mask
			sums[offset/wordBits+1] += limb >> (wordBits - shift)
		}
		output := asWords(&elements[lane])
		for index := range output {
			output[index] = uint64(sums[index] & mask)
			sums[index+1] += sums[index] >> wordBits
		}
		output[0] += 19 * uint64(sums[len(output)])
	}
}

// powerRegisters holds the registers of powerChain and two temporaries, for two interleaved chains.
type powerRegisters [5][2]vector

// powerRegisterPool keeps the registers off the stack, where a vector would cross two cache lines.
var powerRegisterPool = sync.Pool{New: func() any { return new(powerRegisters) }}

// raiseElements raises at most 16 values to the power (p-5)/8, in two interleaved chains.
func raiseElements(values []field.Element) {
	if len(values) < 2 || !archsimd.X86.AVX512() {
		raisePortable(values)
		return
	}
	registers := powerRegisterPool.Get().(*powerRegisters)
	defer powerRegisterPool.Put(registers)
	defer archsimd.ClearAVXUpperBits()
	low, high := values[:min(len(values), laneCount)], values[min(len(values), laneCount):]
	registers[0][0].loadElements(low)
	registers[0][1].loadElements(high)
	for _, step := range powerChain {
		input, output, spare := &registers[step.input], &registers[3], &registers[4]
		for range step.squaringCount {
			output[0].square(&input[0])
			if len(high) > 0 {
				output[1].square(&input[1])
			}
			input, output, spare = output, spare, output
		}
		for half := range output {
			output[half].multiply(&input[half], &registers[step.factor][half])
			registers[step.output][half].set(&output[half])
		}
	}
	registers[1][0].storeElements(low)
	registers[1][1].storeElements(high)
}

// set is an assignment without SSE instructions, which are slow between AVX ones.
func (v *vector) set(a *vector) {
	for index := range v {
		v[index] = a[index]
	}
}
