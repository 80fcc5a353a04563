//go:build goexperiment.simd

package edverify

var (
	fieldZero    = newConstant("0")
	fieldOne     = newConstant("1")
	curveD       = newConstant("37095705934669439343138083508754565189542113879843219016388785533085940283555")
	twiceCurveD  = newConstant("16295367250680780974490674513165176452449235426866156013048779062215315747161")
	sqrtMinusOne = newConstant("19681161376707505956807079304988542015446066515923890162744021073123829784752")
)

// extendedPoint holds one curve point in each lane, in extended coordinates of magnitude 1.
type extendedPoint struct{ x, y, z, t element }

// affinePoint holds one curve point in each lane as y+x, y-x (magnitude 2) and 2dxy (magnitude 1).
type affinePoint struct {
	sum, difference, product element
	_                        [laneCount]int64 // Pads the limbs to two square matrices.
}

func (p *extendedPoint) getCoordinates() [4]*element { return [4]*element{&p.x, &p.y, &p.z, &p.t} }

func (p *extendedPoint) setIdentity() { *p = extendedPoint{y: *fieldOne, z: *fieldOne} }

// broadcastLane sets every lane to one lane of source.
func (p *extendedPoint) broadcastLane(source *extendedPoint, lane int) {
	for index, coordinate := range p.getCoordinates() {
		coordinate.broadcastLane(source.getCoordinates()[index], lane)
	}
}

// copyLane copies one lane of source.
func (p *extendedPoint) copyLane(source *extendedPoint, lane int) {
	for index := range limbCount {
		p.x[index][lane], p.y[index][lane] = source.x[index][lane], source.y[index][lane]
		p.z[index][lane], p.t[index][lane] = source.z[index][lane], source.t[index][lane]
	}
}

// pointAdder holds the temporaries of the complete formulas of Hisil, Wong, Carter and Dawson, named
// as in RFC 8032, section 5.1.4. They are not local variables because the stack is not aligned to
// cache lines. No product has factors whose magnitudes multiply to more than 9.
type pointAdder struct{ a, b, c, d, e, f, g, h element }

// addAffine adds addend to target.
func (s *pointAdder) addAffine(target *extendedPoint, addend *affinePoint) {
	setSumAndDifference(&s.h, &s.g, &target.y, &target.x)
	s.a.setProduct(&s.g, &addend.difference)
	s.b.setProduct(&s.h, &addend.sum)
	s.c.setProduct(&target.t, &addend.product)
	s.finishAddition(target, &target.z)
}

// addExtended adds addend to target.
func (s *pointAdder) addExtended(target, addend *extendedPoint) {
	setSumAndDifference(&s.h, &s.g, &target.y, &target.x)
	setSumAndDifference(&s.f, &s.e, &addend.y, &addend.x)
	s.d.setProduct(&target.t, &addend.t)
	s.a.setProduct(&s.g, &s.e)
	s.b.setProduct(&s.h, &s.f)
	s.c.setProduct(&s.d, twiceCurveD)
	s.d.setProduct(&target.z, &addend.z)
	s.finishAddition(target, &s.d)
}

func (s *pointAdder) finishAddition(target *extendedPoint, zProduct *element) {
	s.d.setSum(zProduct, zProduct)
	setSumAndDifference(&s.h, &s.e, &s.b, &s.a) // Magnitude 2.
	setSumAndDifference(&s.g, &s.f, &s.d, &s.c) // Magnitude 3.
	target.x.setProduct(&s.e, &s.f)
	target.y.setProduct(&s.g, &s.h)
	target.z.setProduct(&s.f, &s.g)
	target.t.setProduct(&s.e, &s.h)
}

// A doubling is two products of elements that hold four values in their first lanes.
var (
	// These map (X, Y, Z, T) to the factors of (X^2, Y^2, Z^2, XY).
	squaringLeft  = laneMatrix{{1, 0, 0, 1}, {0, 1, 0, 0}, {0, 0, 1, 0}}
	squaringRight = laneMatrix{{1, 0, 0, 0}, {0, 1, 0, 1}, {0, 0, 1, 0}}
	// These map (X^2, Y^2, Z^2, XY) to (E, G, F, E) and (F, H, G, H).
	doublingLeft  = laneMatrix{{0, 1, 1, 0}, {0, -1, -1, 0}, {0, 0, 2, 0}, {-2, 0, 0, -2}}
	doublingRight = laneMatrix{{1, 1, 1, 1}, {-1, 1, -1, 1}, {2, 0, 0, 0}}
)

// doubleRepeatedly multiplies target, which must have the same point in every lane, by 2^count.
func (s *pointAdder) doubleRepeatedly(target *extendedPoint, count int) {
	packed, left, right := &s.a, &s.b, &s.c
	for lane, coordinate := range target.getCoordinates() {
		packed.copyLanes(coordinate, 1<<lane)
	}
	for range count {
		left.combineLanes(packed, &squaringLeft)
		right.combineLanes(packed, &squaringRight)
		packed.setProduct(left, right)
		left.combineLanes(packed, &doublingLeft)
		right.combineLanes(packed, &doublingRight)
		packed.setProduct(left, right)
	}
	for lane, coordinate := range target.getCoordinates() {
		coordinate.broadcastLane(packed, lane)
	}
}
