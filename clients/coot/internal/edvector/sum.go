// Package edvector evaluates a multi-scalar multiplication on edwards25519 with AVX-512, in variable time.
// It decompresses eight points in each instruction, and runs Pippenger's bucket method with one 8-bit window in each lane.
package edvector

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	windowBits = 8
	// DigitBias is added to a signed base-256 digit, which is in -128..127, to store it in a byte.
	DigitBias = 1 << (windowBits - 1)
	// ShortDigitCount is the number of digits of a 128-bit scalar.
	ShortDigitCount = 16
	fullDigitCount  = 32
	cofactorBits    = 3
	// A sum with fewer than maxSplitAdditions bucket additions splits each digit into two of halfBits. That doubles those additions,
	// but leaves an eighth of the ones that add the buckets up.
	maxSplitAdditions = 1100
	halfBits          = windowBits / 2
	halfBias          = 1 << (halfBits - 1)
)

// digitTable maps a biased digit to the signed one of a pass.
type digitTable [1 << windowBits]int8

// A whole digit is 16 times its high half, which is in -8..8, plus its low half, which is in -8..7.
var wholeDigits, highHalves, lowHalves = func() (whole, high, low digitTable) {
	for biased := range whole {
		digit := biased - DigitBias
		highHalf := (digit + halfBias) >> halfBits
		whole[biased], high[biased], low[biased] = int8(digit), int8(highHalf), int8(digit-highHalf<<halfBits)
	}
	return whole, high, low
}()

type term struct {
	point        [32]byte
	biasedDigits [fullDigitCount]byte
}

// termList has terms and, after decompression, their points.
type termList struct {
	terms  []term
	points [][blockVectors]affineVector
}

// workspace is the memory that the kernels use most. It is allocated by itself and above 32 KiB, so it starts on a cache line.
type workspace struct {
	adder
	decompressor
	addend                          affineVector
	gathered, runningSum, windowSum pointVector
	// buckets[m][lane] is the sum of the points whose digit in the lane's window has the magnitude m.
	buckets [DigitBias + 1][laneCount]pointRow
}

// Sum is a sum of multiples of points. The zero value is empty. It may be used only if IsSupported, and by one goroutine.
type Sum struct {
	short, full termList
	work        *workspace
}

// Reset empties the sum and makes room for shortTermCount short terms.
func (s *Sum) Reset(shortTermCount int) {
	s.short.terms, s.full.terms = slices.Grow(s.short.terms[:0], shortTermCount), s.full.terms[:0]
}

// AddTerm adds a compressed point times a little-endian scalar below 2^254.
func (s *Sum) AddTerm(point, scalar *[32]byte) {
	const biasWord = DigitBias * 0x0101010101010101
	added := term{point: *point}
	var word, carry uint64
	for offset := 0; offset < fullDigitCount; offset += 8 {
		word, carry = bits.Add64(binary.LittleEndian.Uint64(scalar[offset:]), biasWord, carry)
		binary.LittleEndian.PutUint64(added.biasedDigits[offset:], word)
	}
	s.full.terms = append(s.full.terms, added)
}

// AddShortTerm adds a compressed point times the sum of (biasedDigits[i] - DigitBias) * 256^i.
func (s *Sum) AddShortTerm(point *[32]byte, biasedDigits *[ShortDigitCount]byte) {
	added := term{point: *point}
	copy(added.biasedDigits[:], biasedDigits[:])
	s.short.terms = append(s.short.terms, added)
}

// IsSmallOrder reports whether every point is on the curve and eight times the sum is the identity.
func (s *Sum) IsSmallOrder() bool {
	if s.work == nil {
		s.work = new(workspace)
	}
	w := s.work
	if !w.decompressList(&s.short) || !w.decompressList(&s.full) {
		return false
	}
	// Horner's rule: lane i collects the windows i, i + 8, i + 16 and i + 24.
	w.windowSum = identityVector
	passes, maxMagnitude := []*digitTable{&wholeDigits}, DigitBias
	if (len(s.full.terms)*fullDigitCount+len(s.short.terms)*ShortDigitCount)/laneCount < maxSplitAdditions {
		passes, maxMagnitude = []*digitTable{&highHalves, &lowHalves}, halfBias
	}
	for firstDigit := fullDigitCount - laneCount; firstDigit >= 0; firstDigit -= laneCount {
		for index, digits := range passes {
			if index > 0 {
				w.doublePoint(&w.windowSum, halfBits)
			}
			w.clearBuckets(maxMagnitude)
			w.fillBuckets(&s.full, firstDigit, digits)
			if firstDigit < ShortDigitCount {
				w.fillBuckets(&s.short, firstDigit, digits)
			}
			w.addBuckets(&w.windowSum, maxMagnitude)
		}
		if firstDigit > 0 {
			w.doublePoint(&w.windowSum, laneCount*windowBits-(len(passes)-1)*halfBits)
		}
	}
	total := w.combineLanes(&w.windowSum)
	w.doublePoint(total, cofactorBits)
	addAndSubtractElements(&w.sum, &w.difference, &total.y, &total.z)
	return total.x.isLaneZero(0) && w.difference.isLaneZero(0) && !total.z.isLaneZero(0)
}

func (w *workspace) decompressList(list *termList) bool {
	blockCount := (len(list.terms) + blockLanes - 1) / blockLanes
	list.points = slices.Grow(list.points[:0], blockCount)[:blockCount]
	for index := range list.points {
		if !w.decompressBlock(&list.points[index], list.terms[index*blockLanes:min(len(list.terms), (index+1)*blockLanes)]) {
			return false
		}
	}
	return true
}

func (w *workspace) clearBuckets(maxMagnitude int) {
	for magnitude := range maxMagnitude + 1 {
		for lane := range laneCount {
			w.buckets[magnitude][lane] = identityRow
		}
	}
}

// fillBuckets adds each point to one bucket in each of the eight windows from firstDigit on.
func (w *workspace) fillBuckets(list *termList, firstDigit int, digits *digitTable) {
	var rows [laneCount]*pointRow
	for index := range list.terms {
		var negationMask uint8
		for lane, biased := range (*[laneCount]byte)(list.terms[index].biasedDigits[firstDigit:]) {
			digit := int(digits[biased])
			sign := digit >> windowBits // -1 or 0; a branch would be mispredicted for half the digits.
			rows[lane] = &w.buckets[(digit^sign)-sign][lane]
			negationMask |= uint8(sign&1) << lane
		}
		gatherPoints(&w.gathered, &rows)
		broadcastLane(&w.addend, &list.points[index/blockLanes][index%blockLanes/laneCount], index%laneCount, negationMask)
		w.addAffine(&w.gathered, &w.addend)
		scatterPoints(&rows, &w.gathered)
	}
}

func (w *workspace) getRows(magnitude int) (rows [laneCount]*pointRow) {
	for lane := range rows {
		rows[lane] = &w.buckets[magnitude][lane]
	}
	return rows
}

// addBuckets adds each bucket times its magnitude to sum.
func (w *workspace) addBuckets(sum *pointVector, maxMagnitude int) {
	w.runningSum = identityVector
	for magnitude := maxMagnitude; magnitude > 0; magnitude-- {
		rows := w.getRows(magnitude)
		gatherPoints(&w.gathered, &rows)
		w.addPoint(&w.runningSum, &w.gathered)
		w.addPoint(sum, &w.runningSum)
	}
}

// combineLanes returns a vector with the sum of 256^i times lane i of windows in every lane. It overwrites the buckets.
func (w *workspace) combineLanes(windows *pointVector) *pointVector {
	rows, total := w.getRows(0), &w.runningSum
	scatterPoints(&rows, windows)
	*total = identityVector
	for _, row := range slices.Backward(rows[:]) {
		w.doublePoint(total, windowBits)
		gatherPoints(&w.gathered, &[laneCount]*pointRow{row, row, row, row, row, row, row, row})
		w.addPoint(total, &w.gathered)
	}
	return total
}
