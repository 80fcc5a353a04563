package edvector

// paddingLimbs round a point's limbs up to a multiple of laneCount.
const paddingLimbs = 4

type (
	// pointVector has one point in reduced extended coordinates in each lane.
	pointVector struct {
		x, y, z, t elementVector
		_          [paddingLimbs][laneCount]int64
	}
	// affineVector has one point with z = 1 in each lane, in the form that an addition needs. Its magnitudes are 2, 2 and 1.
	affineVector struct{ yPlusX, yMinusX, doubleDXY elementVector }
	// pointRow is one lane of a pointVector. It fills three cache lines.
	pointRow struct {
		x, y, z, t element
		_          [paddingLimbs]int64
	}
)

var (
	identityVector = pointVector{y: one, z: one}
	identityRow    = pointRow{x: element{}, y: element{1}, z: element{1}, t: element{}}
)

// adder has the intermediate values of the complete addition formula of Hisil, Wong, Carter and Dawson
// ("Twisted Edwards Curves Revisited", section 3.1), under that paper's names. The largest magnitude is 3, in f and g.
type adder struct{ a, b, c, d, e, f, g, h elementVector }

// addAffine adds addend to sum.
func (w *adder) addAffine(sum *pointVector, addend *affineVector) {
	addAndSubtractElements(&w.b, &w.a, &sum.y, &sum.x)
	addAndSubtractElements(&w.d, &w.e, &sum.z, &sum.z)
	multiplyElements(&w.c, &sum.t, &addend.doubleDXY)
	multiplyElements(&w.a, &w.a, &addend.yMinusX)
	multiplyElements(&w.b, &w.b, &addend.yPlusX)
	w.finishAddition(sum)
}

// addPoint adds addend to sum. They may be the same vector.
func (w *adder) addPoint(sum, addend *pointVector) {
	addAndSubtractElements(&w.b, &w.a, &sum.y, &sum.x)
	addAndSubtractElements(&w.h, &w.g, &addend.y, &addend.x)
	addAndSubtractElements(&w.d, &w.e, &sum.z, &sum.z)
	multiplyElements(&w.c, &sum.t, &addend.t)
	multiplyElements(&w.d, &w.d, &addend.z)
	multiplyElements(&w.c, &w.c, &doubleCurveD)
	multiplyElements(&w.a, &w.a, &w.g)
	multiplyElements(&w.b, &w.b, &w.h)
	w.finishAddition(sum)
}

func (w *adder) finishAddition(sum *pointVector) {
	addAndSubtractElements(&w.g, &w.f, &w.d, &w.c)
	addAndSubtractElements(&w.h, &w.e, &w.b, &w.a)
	multiplyElements(&sum.z, &w.f, &w.g)
	multiplyElements(&sum.x, &w.e, &w.f)
	multiplyElements(&sum.y, &w.g, &w.h)
	multiplyElements(&sum.t, &w.e, &w.h)
}

// doublePoint multiplies point by 2^doublingCount.
func (w *adder) doublePoint(point *pointVector, doublingCount int) {
	for range doublingCount {
		w.addPoint(point, point)
	}
}
