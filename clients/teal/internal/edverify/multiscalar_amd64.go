//go:build goexperiment.simd

package edverify

import "slices"

const (
	maxWindowWidth = 8
	maxDigit       = 1 << (maxWindowWidth - 1)
	halfScalarSize = 16
)

// multiplier computes multi-scalar products by Pippenger's method with one window in each lane. A pass
// over laneCount windows of width bits consumes width bytes of every scalar.
//
// Each lane adds its points to one running sum, in descending order of their digits' absolute values.
// A point with the digit d is thus in d of the prefix sums, whose total is the window's sum.
type multiplier struct {
	pointAdder
	total, current, runningSum, windowSums extendedPoint
	addend                                 affinePoint
	// prefixSums[d] is the sum of the points whose digit is at least d, for d >= 1.
	prefixSums [maxDigit + 1]extendedPoint
}

// digitOrder is the order in which the lanes add the points of one pass.
type digitOrder struct {
	unsorted []termDigits
	steps    [][laneCount]pointReference
	// prefixLengths[lane][d] is the number of steps whose digit is at least d.
	prefixLengths [laneCount][maxDigit + 1]int32
}

// termDigits has a term's signed (Booth) digits in one pass.
type termDigits struct {
	absoluteValues [laneCount]uint8
	negationMask   uint8
	pointIndex     uint32
}

// chooseWindowWidths splits halfScalarSize bytes into the passes that minimize the cost, which is about
// that of termCount + 0.8 * 2^width additions for each pass.
func chooseWindowWidths(termCount int) []int {
	switch {
	case termCount > 300:
		return []int{maxWindowWidth, maxWindowWidth}
	case termCount > 52:
		return []int{6, 5, 5}
	default:
		return []int{4, 4, 4, 4}
	}
}

// sumTerms returns the sum of terms in every lane. Scalars below 2^127 cost half as much.
func (m *multiplier) sumTerms(terms []term, points []packedPoint, order *digitOrder) *extendedPoint {
	longCount := 0
	for index := range terms {
		if [halfScalarSize]byte(terms[index].scalar[halfScalarSize:]) != [halfScalarSize]byte{} {
			longCount++
		}
	}
	m.total.setIdentity()
	byteOffset := 2 * halfScalarSize
	for _, termCount := range []int{longCount, len(terms)} {
		for _, width := range chooseWindowWidths(termCount) {
			byteOffset -= width
			order.extractDigits(terms, byteOffset, width)
			order.sortDigits()
			m.computePrefixSums(order, points, 1<<(width-1))
			m.sumPrefixes(1 << (width - 1))
			m.accumulateWindows(width)
		}
	}
	return &m.total
}

// extractDigits recodes the windows at byteOffset. It omits the terms that have only zeros there.
func (o *digitOrder) extractDigits(terms []term, byteOffset, width int) {
	o.unsorted = slices.Grow(o.unsorted[:0], len(terms))
	for index := range terms {
		current := &terms[index]
		var carry uint64
		if byteOffset > 0 {
			carry = uint64(current.scalar[byteOffset-1] >> 7)
		}
		windows := readBits(&current.scalar, 8*byteOffset, laneCount*width)
		if windows|carry == 0 {
			continue
		}
		o.unsorted = append(o.unsorted, termDigits{pointIndex: uint32(current.pointIndex)})
		digits := &o.unsorted[len(o.unsorted)-1]
		for lane := range laneCount {
			window := windows & (1<<width - 1)
			digit := window + carry
			carry, windows = window>>(width-1), windows>>width
			digits.negationMask |= uint8(carry) << lane
			digits.absoluteValues[lane] = uint8(min(digit, 1<<width-digit))
		}
	}
}

// sortDigits sets steps and prefixLengths by a counting sort in each lane.
func (o *digitOrder) sortDigits() {
	positions := &o.prefixLengths
	clear(positions[:])
	for index := range o.unsorted {
		for lane, digit := range &o.unsorted[index].absoluteValues {
			positions[lane][digit]++
		}
	}
	for lane := range positions {
		var start int32
		for digit := maxDigit; digit >= 0; digit-- {
			positions[lane][digit], start = start, start+positions[lane][digit]
		}
	}
	o.steps = slices.Grow(o.steps[:0], len(o.unsorted))[:len(o.unsorted)]
	for index := range o.unsorted {
		digits := &o.unsorted[index]
		for lane, digit := range &digits.absoluteValues {
			o.steps[positions[lane][digit]][lane] = pointReference(2*digits.pointIndex + uint32(digits.negationMask>>lane&1))
			positions[lane][digit]++
		}
	}
}

// computePrefixSums sets prefixSums for the digits from 1 to topDigit.
func (m *multiplier) computePrefixSums(order *digitOrder, points []packedPoint, topDigit int) {
	var nextDigits [laneCount]int
	var stepCount int32
	for lane := range laneCount {
		nextDigits[lane], stepCount = topDigit, max(stepCount, order.prefixLengths[lane][1])
	}
	m.runningSum.setIdentity()
	for step := int32(0); ; step++ {
		for lane := range laneCount {
			for ; nextDigits[lane] > 0 && order.prefixLengths[lane][nextDigits[lane]] == step; nextDigits[lane]-- {
				m.prefixSums[nextDigits[lane]].copyLane(&m.runningSum, lane)
			}
		}
		if step == stepCount {
			return
		}
		m.addend.gatherLanes(points, &order.steps[step])
		m.addAffine(&m.runningSum, &m.addend)
	}
}

func (m *multiplier) sumPrefixes(topDigit int) {
	m.windowSums = m.prefixSums[topDigit]
	for digit := 1; digit < topDigit; digit++ {
		m.addExtended(&m.windowSums, &m.prefixSums[digit])
	}
}

// accumulateWindows appends the lanes of windowSums to total by Horner's rule.
func (m *multiplier) accumulateWindows(width int) {
	for lane := laneCount - 1; lane >= 0; lane-- {
		m.doubleRepeatedly(&m.total, width)
		m.current.broadcastLane(&m.windowSums, lane)
		m.addExtended(&m.total, &m.current)
	}
}
