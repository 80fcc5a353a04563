//go:build goexperiment.simd && amd64 && !go1.27

package edbatch

import (
	"simd/archsimd"
	"slices"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// The vector method overtakes the library's Straus method at these counts, with AVX-512 and with AVX2.
const (
	minWideTerms = 8
	minHalfTerms = 32
)

// bucket is one lane of a vectorPoint in three cache lines. Each double is the sum of two adjacent limbs.
type bucket [4 * limbCount / 2]float64

// identityBucket has y = z = 1.
var identityBucket = bucket{limbCount / 2: 1, limbCount: 1}

// vectorPoint is eight extendedPoints.
type vectorPoint struct{ x, y, z, t vector }

// vectorScratch holds temporaries, so that no addition has to clear them on its stack.
type vectorScratch struct {
	a, b, c, d, e, f, g, h vector
	twoD                   vector
	bucket, running, sum   vectorPoint
	// yMinusX, yPlusX and xy2d hold the points of eight terms, one in each lane.
	yMinusX, yPlusX, xy2d vector
	affineWords           [3]wordLanes
}

// multiplier is a shard's working memory for sumTerms.
type multiplier struct {
	// scratch and buckets are allocations without pointers, which the runtime aligns to cache lines at these sizes.
	scratch *vectorScratch
	buckets []bucket
	// windowSums fits the narrowest windows, of 2 bits.
	windowSums [128]extendedPoint
}

// loadAffine converts the points of up to eight terms.
func (s *vectorScratch) loadAffine(terms []term) {
	for lane := range terms {
		point := terms[lane].point
		s.affineWords[0].setLane(lane, &point.yMinusX)
		s.affineWords[1].setLane(lane, &point.yPlusX)
		s.affineWords[2].setLane(lane, &point.xy2d)
	}
	s.yMinusX.loadWords(&s.affineWords[0])
	s.yPlusX.loadWords(&s.affineWords[1])
	s.xy2d.loadWords(&s.affineWords[2])
}

// addAffine adds to each lane of p the loaded point that selectors names. A selector from laneCount on subtracts it.
func (s *vectorScratch) addAffine(p *vectorPoint, selectors *[laneCount]uint64) {
	s.selectSigned(selectors)
	addAndSubtract(&s.h, &s.d, &p.y, &p.x)
	s.a.multiply(&s.d, &s.e)
	s.b.multiply(&s.h, &s.f)
	s.c.multiply(&p.t, &s.g)
	s.d.double(&p.z)
	s.completeAddition(p)
}

func (s *vectorScratch) addPoints(p, q *vectorPoint) {
	addAndSubtract(&s.h, &s.d, &p.y, &p.x)
	addAndSubtract(&s.f, &s.e, &q.y, &q.x)
	s.g.multiply(&p.t, &q.t)
	s.a.multiply(&s.d, &s.e)
	s.b.multiply(&s.h, &s.f)
	s.d.multiply(&p.z, &q.z)
	s.c.multiply(&s.g, &s.twoD)
	s.d.double(&s.d)
	s.completeAddition(p)
}

// completeAddition is extendedPoint.completeAddition. The sizes are 2 for e and h, and 3 for f and g.
func (s *vectorScratch) completeAddition(p *vectorPoint) {
	addAndSubtract(&s.h, &s.e, &s.b, &s.a)
	addAndSubtract(&s.g, &s.f, &s.d, &s.c)
	p.x.multiply(&s.e, &s.f)
	p.y.multiply(&s.g, &s.h)
	p.z.multiply(&s.f, &s.g)
	p.t.multiply(&s.e, &s.h)
}

func countGroups(scalarBits int, windowBits uint) int {
	groupBits := laneCount * int(windowBits)
	return (scalarBits + groupBits - 1) / groupBits
}

// chooseVectorWindowBits minimizes the number of vector additions.
func chooseVectorWindowBits(shortCount, longCount int) uint {
	countAdditions := func(bits uint) int {
		return shortCount*countGroups(shortScalarBits, bits) + (longCount+5<<bits/4)*countGroups(253, bits)
	}
	return slices.MinFunc([]uint{2, 4, 6, 8}, func(a, b uint) int { return countAdditions(a) - countAdditions(b) })
}

// sumTerms is Pippenger's method with signed digits and one window in each lane. The lanes add the
// same point to buckets of different windows, so they never conflict. Digit 0 has a bucket that is not summed.
func (s *multiplier) sumTerms(allTerms []term, shortCount int) *edwards25519.Point {
	if nativeLaneCount == 0 || len(allTerms) < minWideTerms || nativeLaneCount < laneCount && len(allTerms) < minHalfTerms {
		return sumTermsPortable(allTerms, shortCount)
	}
	if s.scratch == nil {
		s.scratch = new(vectorScratch)
		s.scratch.twoD.loadElements(slices.Repeat([]field.Element{*curveTwoD}, laneCount))
	}
	windowBits := chooseVectorWindowBits(shortCount, len(allTerms)-shortCount)
	bucketCount := laneCount * (1<<(windowBits-1) + 1)
	s.buckets = slices.Grow(s.buckets[:0], bucketCount)[:bucketCount]
	windowSums := s.windowSums[:laneCount*countGroups(253, windowBits)]
	for firstWindow := 0; firstWindow < len(windowSums); firstWindow += laneCount {
		offset, terms := uint(firstWindow)*windowBits, allTerms
		if offset >= shortScalarBits {
			terms = terms[shortCount:]
		}
		archsimd.ClearAVXUpperBits()
		for i := range s.buckets {
			s.buckets[i] = identityBucket
		}
		for start := 0; start < len(terms); start += laneCount {
			yieldPeriodically(start)
			s.addToBuckets(terms[start:min(start+laneCount, len(terms))], offset, windowBits)
		}
		s.scratch.sumBuckets(windowSums[firstWindow:], s.buckets)
	}
	return combineWindows(windowSums, windowBits)
}

// addToBuckets adds up to eight terms to the buckets of their eight digits from offset on.
func (s *multiplier) addToBuckets(terms []term, offset, windowBits uint) {
	var targets [laneCount]*bucket
	var selectors [laneCount]uint64
	scratch := s.scratch
	scratch.loadAffine(terms)
	for i := range terms {
		bits := terms[i].getBits(offset)
		for lane := range targets {
			digit := terms[i].takeDigit(bits, windowBits)
			sign := digit >> 63 // A branch on the sign would be mispredicted half of the time.
			targets[lane], selectors[lane] = &s.buckets[(digit^sign-sign)*laneCount+lane], uint64(i+sign&laneCount)
			bits >>= windowBits
		}
		scratch.bucket.gatherBuckets(&targets)
		scratch.addAffine(&scratch.bucket, &selectors)
		scratch.bucket.scatterBuckets(&targets)
	}
}

func (p *vectorPoint) gatherAdjacent(buckets []bucket) {
	var lanes [laneCount]*bucket
	for lane := range lanes {
		lanes[lane] = &buckets[lane]
	}
	p.gatherBuckets(&lanes)
}

// sumBuckets sets sums[lane] to the sum of digit*buckets[digit*laneCount+lane], and leaves the vector registers clean.
func (s *vectorScratch) sumBuckets(sums []extendedPoint, buckets []bucket) {
	s.running.gatherAdjacent(buckets[len(buckets)-laneCount:])
	s.sum.gatherAdjacent(buckets[len(buckets)-laneCount:])
	for start := len(buckets) - 2*laneCount; start > 0; start -= laneCount {
		s.bucket.gatherAdjacent(buckets[start:])
		s.addPoints(&s.running, &s.bucket)
		s.addPoints(&s.sum, &s.running)
	}
	var x, y, z, t [laneCount]field.Element
	s.sum.x.storeElements(x[:])
	s.sum.y.storeElements(y[:])
	s.sum.z.storeElements(z[:])
	s.sum.t.storeElements(t[:])
	archsimd.ClearAVXUpperBits()
	for lane := range laneCount {
		sums[lane] = extendedPoint{x[lane], y[lane], z[lane], t[lane]}
	}
}
