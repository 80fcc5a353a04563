package edvector

import (
	"encoding/binary"
	"math"
)

//go:generate go run generate.go

const (
	laneCount = 8
	limbCount = 6
	// blockVectors independent vectors hide the latency of a chain of multiplications.
	blockVectors = 4
	blockLanes   = blockVectors * laneCount
)

// limbOffsets[i] is 42.5 * i, rounded up.
var limbOffsets = [limbCount + 1]int{0, 43, 85, 128, 170, 213, 255}

type (
	// element is an integer modulo p = 2^255 - 19: the sum of its limbs, of which limb i is a multiple of 2^limbOffsets[i].
	// It has the magnitude m if each |limb i| <= 0.51 * m * 2^limbOffsets[i+1], and is reduced if m = 1.
	// A multiplication is exact, because no column leaves the range of its rounder, if the product of its inputs' magnitudes is at most 9.
	element [limbCount]float64
	// elementVector has one element in each lane.
	elementVector [limbCount][laneCount]float64
	elementBlock  [blockVectors]elementVector
)

// These constants have a magnitude of at most 2.
var (
	zero         = elementVector{}
	one          = broadcastElement(element{1})
	curveD       = broadcastElement(element{0x5ca135978a3p0, 0x3b156ebd69p43, 0x380526a0ap85, 0x797779e898p128, 0x3ff9ce331d0p170, 0x2901b67715bp213})
	doubleCurveD = broadcastElement(element{0x39426b2f159p0, 0x762add7ad3p43, 0x700a4d414p85, 0xf2eef3d130p128, 0x7ff39c663a0p170, 0x12036cee2b6p213})
	sqrtMinusOne = broadcastElement(element{0x3274a0ea0b0p0, 0x1fc8f189dc3p43, 0x17a18c03569p85, 0x993dfbd7a7p128, 0x77c2cad340p170, 0x15c1924027ep213})
)

func getPowerOfTwo(exponent int) float64 {
	const exponentBias, fractionBits = 1023, 52
	return math.Float64frombits(uint64(exponent+exponentBias) << fractionBits)
}

func broadcastElement(value element) (vector elementVector) {
	for lane := range laneCount {
		vector.setLane(lane, &value)
	}
	return vector
}

// decodeElement reads the low 255 bits, which may exceed p. The result has the magnitude 2.
func decodeElement(encoded *[32]byte) (value element) {
	for limb := range value {
		start, end := limbOffsets[limb], limbOffsets[limb+1]
		byteIndex := min(start/8, len(encoded)-8)
		digit := binary.LittleEndian.Uint64(encoded[byteIndex:]) >> (start - 8*byteIndex) & (1<<(end-start) - 1)
		value[limb] = float64(digit) * getPowerOfTwo(start)
	}
	return value
}

func (v *elementVector) setLane(lane int, value *element) {
	for limb := range v {
		v[limb][lane] = value[limb]
	}
}

func (v *elementVector) copyLane(lane int, source *elementVector) {
	for limb := range v {
		v[limb][lane] = source[limb][lane]
	}
}

func (v *elementVector) reduceLimbs() { multiplyElements(v, v, &one) }

// classifyLane describes the canonical value of a lane, which must be reduced.
func (v *elementVector) classifyLane(lane int) (isZero, isOdd bool) {
	// The highest non-zero limb outweighs all others, so rounding cannot change the sign of the sum or make it zero.
	var sum float64
	for limb := range v {
		sum += v[limb][lane]
	}
	// The value is between -p and p. Adding p to a negative one inverts its parity.
	return sum == 0, (int64(v[0][lane])&1 == 1) != (sum < 0)
}

func (v *elementVector) isLaneZero(lane int) bool {
	isZero, _ := v.classifyLane(lane)
	return isZero
}

// squareAndMultiply sets b to base^(2^squaringCount) * factor. b may alias base, but not factor.
func (b *elementBlock) squareAndMultiply(base *elementBlock, squaringCount int, factor *elementBlock) {
	for range squaringCount {
		for index := range b {
			squareElements(&b[index], &base[index])
		}
		base = b
	}
	for index := range b {
		multiplyElements(&b[index], &base[index], &factor[index])
	}
}

// raiseToRootExponent sets b to base^((p-5)/8), which is base^(2^252 - 3). The comments give the exponents.
func (b *elementBlock) raiseToRootExponent(base *elementBlock, scratch *[2]elementBlock) {
	first, second := &scratch[0], &scratch[1]
	first.squareAndMultiply(base, 1, base)      // 2^2 - 1
	b.squareAndMultiply(first, 2, first)        // 2^4 - 1
	b.squareAndMultiply(b, 1, base)             // 2^5 - 1
	first.squareAndMultiply(b, 5, b)            // 2^10 - 1
	second.squareAndMultiply(first, 10, first)  // 2^20 - 1
	b.squareAndMultiply(second, 20, second)     // 2^40 - 1
	second.squareAndMultiply(b, 10, first)      // 2^50 - 1
	first.squareAndMultiply(second, 50, second) // 2^100 - 1
	b.squareAndMultiply(first, 100, first)      // 2^200 - 1
	b.squareAndMultiply(b, 50, second)          // 2^250 - 1
	b.squareAndMultiply(b, 2, base)
}
