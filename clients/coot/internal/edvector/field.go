package edvector

import "encoding/binary"

//go:generate go run generate.go

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	// wrapFactor is 2^255 modulo p.
	wrapFactor = 19
	// blockVectors independent vectors hide the latency of a chain of multiplications.
	blockVectors = 4
	blockLanes   = blockVectors * laneCount
)

type (
	// element is an integer modulo p = 2^255 - 19: the sum of limb i times 2^(51 i).
	// It has the magnitude m if each |limb| <= 1.01 * m * 2^51, and is reduced if m = 1.
	// A multiplication is exact if the product of its inputs' magnitudes is at most 9.
	element [limbCount]int64
	// elementVector has one element in each lane.
	elementVector [limbCount][laneCount]int64
	elementBlock  [blockVectors]elementVector
)

// These constants are reduced.
var (
	zero         = elementVector{}
	one          = broadcastElement(element{1})
	curveD       = broadcastElement(element{0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff})
	doubleCurveD = broadcastElement(element{0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff})
	sqrtMinusOne = broadcastElement(element{0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d})
)

func broadcastElement(value element) (vector elementVector) {
	for lane := range laneCount {
		vector.setLane(lane, &value)
	}
	return vector
}

// decodeElement reads the low 255 bits, which may exceed p.
func decodeElement(encoded *[32]byte) (value element) {
	for limb := range value {
		byteIndex := min(limb*limbBits/8, len(encoded)-8)
		value[limb] = int64(binary.LittleEndian.Uint64(encoded[byteIndex:]) >> (limb*limbBits - 8*byteIndex) & limbMask)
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

// classifyLane describes the canonical value of a lane.
func (v *elementVector) classifyLane(lane int) (isZero, isOdd bool) {
	// The value plus 19 is folded into 19..2^255-1, which is the canonical value plus 19.
	value := element{v[0][lane], v[1][lane], v[2][lane], v[3][lane], v[4][lane]}
	for carry := int64(1); carry != 0; {
		carry *= wrapFactor
		for limb := range value {
			carry += value[limb]
			value[limb], carry = carry&limbMask, carry>>limbBits
		}
	}
	isSmall := value[1]|value[2]|value[3]|value[4] == 0
	// A result below 19 lacks one more p, which inverts its parity.
	return isSmall && value[0] == wrapFactor, (value[0]&1 == 0) != (isSmall && value[0] < wrapFactor)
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
