//go:build goexperiment.simd

package edverify

const (
	maxWindowWidth = 8
	halfScalarSize = 16
)

// multiplier computes multi-scalar products by Pippenger's method with one window in each lane. The
// lanes have separate buckets, so their additions never conflict. A pass over laneCount windows of
// width bits consumes width bytes of every scalar.
type multiplier struct {
	pointAdder
	total, current, runningSum, windowSums extendedPoint
	addend                                 affinePoint
	// buckets is indexed by a digit's absolute value and the lane. Index 0 does not enter the result.
	buckets [1<<(maxWindowWidth-1) + 1][laneCount]bucket
}

// chooseWindowWidths splits halfScalarSize bytes into the passes that minimize the number of
// additions, which is termCount + 2^width for each pass.
func chooseWindowWidths(termCount int) []int {
	switch {
	case termCount > 460:
		return []int{maxWindowWidth, maxWindowWidth}
	case termCount > 64:
		return []int{6, 5, 5}
	default:
		return []int{4, 4, 4, 4}
	}
}

// sumTerms returns the sum of terms in every lane. Scalars below 2^127 cost half as much.
func (m *multiplier) sumTerms(terms []term, points []affinePoint) *extendedPoint {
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
			m.clearBuckets(width)
			m.fillBuckets(terms, points, byteOffset, width)
			m.sumBuckets(width)
			m.accumulateWindows(width)
		}
	}
	return &m.total
}

func (m *multiplier) selectBuckets(digit int) (selection bucketSelection) {
	for lane := range selection {
		selection[lane] = &m.buckets[digit][lane]
	}
	return selection
}

func (m *multiplier) clearBuckets(width int) {
	m.current.setIdentity()
	blocks, selection := m.current.getBlocks(), m.selectBuckets(0)
	transposeBuckets(&selection, &blocks)
	for digit := 1 << (width - 1); digit > 0; digit-- {
		m.buckets[digit] = m.buckets[0]
	}
}

// fillBuckets adds each term's point to the buckets of its signed (Booth) digits at byteOffset.
func (m *multiplier) fillBuckets(terms []term, points []affinePoint, byteOffset, width int) {
	blocks := m.current.getBlocks()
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
		var selection bucketSelection
		var negationMask uint8
		for lane := range selection {
			window := windows & (1<<width - 1)
			digit := window + carry
			carry, windows = window>>(width-1), windows>>width
			negationMask |= uint8(carry) << lane
			selection[lane] = &m.buckets[min(digit, 1<<width-digit)][lane]
		}
		transposeBuckets(&blocks, &selection)
		m.addend.broadcastLane(&points[current.pointIndex/laneCount], current.pointIndex%laneCount, negationMask)
		m.addAffine(&m.current, &m.addend)
		transposeBuckets(&selection, &blocks)
	}
}

// sumBuckets sets windowSums to the sum of each bucket times its digit.
func (m *multiplier) sumBuckets(width int) {
	m.runningSum.setIdentity()
	m.windowSums.setIdentity()
	blocks := m.current.getBlocks()
	for digit := 1 << (width - 1); digit > 0; digit-- {
		selection := m.selectBuckets(digit)
		transposeBuckets(&blocks, &selection)
		m.addExtended(&m.runningSum, &m.current)
		m.addExtended(&m.windowSums, &m.runningSum)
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
