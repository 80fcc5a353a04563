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
type vector [limbCount][laneCount]float64

// nativeLaneCount is the number of doubles in a register. With 4, each kernel runs twice. With 0, none is called.
var nativeLaneCount = func() int {
	switch {
	case archsimd.X86.AVX512():
		return laneCount
	case archsimd.X86.AVX2() && archsimd.X86.FMA():
		return laneCount / 2
	}
	return 0
}()

// limbOffsets is ceil(21.25 * i).
var limbOffsets = [limbCount + 1]int{0, 22, 43, 64, 85, 107, 128, 149, 170, 192, 213, 234, 255}

// limbConstants has each value in all lanes. generate.go has the index of each row.
type limbConstants struct {
	// wrap is 19 * 2^-255, which is 1 modulo p.
	wrap [laneCount]float64
	// Adding and subtracting rounders[i] rounds limb i to the next limb's unit.
	rounders     vector
	inverseUnits vector
	wordUnits    [len(words{})][laneCount]float64
	// signs has 1 and then -1. integerBiases has 2^52 and 3 * 2^51, whose mantissas take an unsigned and a signed integer.
	signs, integerBiases [2][laneCount]float64
}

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
	values = append(values, 1, -1, 1<<52, 3<<51)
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
	v.storeLimbs(&limbs)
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
	if len(values)*nativeLaneCount < 2*laneCount {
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
		for half := range (len(values) + laneCount - 1) / laneCount {
			output[half].multiply(&input[half], &registers[step.factor][half])
			registers[step.output][half].set(&output[half])
		}
	}
	registers[1][0].storeElements(low)
	registers[1][1].storeElements(high)
}
