package edvector

import "encoding/binary"

const (
	laneCount = 8
	limbCount = 5
	limbBits  = 51
	limbMask  = 1<<limbBits - 1
	// blockVectors independent vectors hide the latency of a chain of multiplications.
	blockVectors = 2
	blockLanes   = blockVectors * laneCount
)

type (
	// element is an integer modulo p = 2^255 - 19 in radix 2^51. Each limb is below 2^51 + 2^15.
	element [limbCount]uint64
	// elementVector has one element in each lane.
	elementVector [limbCount][laneCount]uint64
	elementBlock  [blockVectors]elementVector
)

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
func decodeElement(encoded *[32]byte) element {
	order := binary.LittleEndian
	return element{
		order.Uint64(encoded[:]) & limbMask, order.Uint64(encoded[6:]) >> 3 & limbMask, order.Uint64(encoded[12:]) >> 6 & limbMask,
		order.Uint64(encoded[19:]) >> 1 & limbMask, order.Uint64(encoded[24:]) >> 12 & limbMask,
	}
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
	// The value is below 2p. It is at least p if adding 19 carries into bit 255.
	carry := uint64(19)
	for limb := range v {
		carry = (v[limb][lane] + carry) >> limbBits
	}
	carry *= 19
	isOdd = (v[0][lane]+carry)&1 == 1
	var setBits uint64
	for limb := range v {
		carry += v[limb][lane]
		setBits |= carry & limbMask
		carry >>= limbBits
	}
	return setBits == 0, isOdd
}

func (v *elementVector) isLaneZero(lane int) bool {
	isZero, _ := v.classifyLane(lane)
	return isZero
}

// squareAndMultiply sets b to base^(2^squaringCount) * factor. b may alias base, but not factor.
func (b *elementBlock) squareAndMultiply(base *elementBlock, squaringCount int, factor *elementBlock) {
	for range squaringCount {
		for index := range b {
			multiplyElements(&b[index], &base[index], &base[index])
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
