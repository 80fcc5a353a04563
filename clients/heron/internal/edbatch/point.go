package edbatch

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

var (
	fieldOne = new(field.Element).One()
	// curveD is -121665/121666.
	curveD = func() *field.Element {
		d := new(field.Element).Mult32(fieldOne, 121666)
		d.Invert(d).Mult32(d, 121665)
		return d.Negate(d)
	}()
	curveTwoD = new(field.Element).Add(curveD, curveD)
	// sqrtMinusOne is 2^((p-1)/4) = 2 * (2^((p-5)/8))^2.
	sqrtMinusOne = func() *field.Element {
		two := new(field.Element).Add(fieldOne, fieldOne)
		root := new(field.Element).Pow22523(two)
		return root.Square(root).Multiply(root, two)
	}()
	basePoint = func() (point affinePoint) {
		encoding := [32]byte(edwards25519.NewGeneratorPoint().Bytes())
		x, y, _ := decompressLanes(&[laneCount]*[32]byte{&encoding, &encoding, &encoding, &encoding})
		point.set(&x[0], &y[0])
		return point
	}()
)

// affinePoint is (y+x, y-x, 2dxy), the form that makes an addition cost 7 multiplications.
type affinePoint struct{ yPlusX, yMinusX, xy2d field.Element }

func (p *affinePoint) set(x, y *field.Element) {
	p.yPlusX.Add(y, x)
	p.yMinusX.Subtract(y, x)
	p.xy2d.Multiply(x, y).Multiply(&p.xy2d, curveTwoD)
}

// extendedPoint is (X:Y:Z:T) with x = X/Z, y = Y/Z and xy = T/Z. The addition formulas are
// complete, so points of small order need no special case.
type extendedPoint struct{ x, y, z, t field.Element }

func (p *extendedPoint) setIdentity() {
	*p = extendedPoint{y: *fieldOne, z: *fieldOne}
}

func (p *extendedPoint) setAffine(q *affinePoint, isNegated bool) {
	p.x.Subtract(&q.yPlusX, &q.yMinusX)
	if isNegated {
		p.x.Negate(&p.x)
	}
	p.y.Add(&q.yPlusX, &q.yMinusX)
	p.t.Multiply(&p.x, &p.y)
	p.x.Add(&p.x, &p.x)
	p.y.Add(&p.y, &p.y)
	p.z.Mult32(fieldOne, 4)
}

func (p *extendedPoint) addAffine(q *affinePoint, isNegated bool) {
	plus, minus := &q.yPlusX, &q.yMinusX
	if isNegated {
		plus, minus = minus, plus
	}
	var a, b, c, d field.Element
	a.Subtract(&p.y, &p.x)
	b.Add(&p.y, &p.x)
	d.Add(&p.z, &p.z)
	c.Multiply(&p.t, &q.xy2d)
	a.Multiply(&a, minus)
	b.Multiply(&b, plus)
	p.completeAddition(&a, &b, &c, &d, isNegated)
}

func (p *extendedPoint) add(q *extendedPoint) {
	var a, b, c, d, u, v field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), u.Subtract(&q.y, &q.x))
	b.Multiply(b.Add(&p.y, &p.x), v.Add(&q.y, &q.x))
	c.Multiply(&p.t, &q.t)
	d.Multiply(&p.z, &q.z)
	c.Multiply(&c, curveTwoD)
	d.Add(&d, &d)
	p.completeAddition(&a, &b, &c, &d, false)
}

// completeAddition is the second half of the add-2008-hwcd-3 formulas.
func (p *extendedPoint) completeAddition(a, b, c, d *field.Element, isCNegated bool) {
	var e, difference, sum, h field.Element
	difference.Subtract(d, c)
	sum.Add(d, c)
	e.Subtract(b, a)
	h.Add(b, a)
	f, g := &difference, &sum
	if isCNegated {
		f, g = g, f
	}
	p.z.Multiply(f, g)
	p.x.Multiply(&e, f)
	p.y.Multiply(g, &h)
	p.t.Multiply(&e, &h)
}

func (p *extendedPoint) toLibraryPoint() *edwards25519.Point {
	point, err := new(edwards25519.Point).SetExtendedCoordinates(&p.x, &p.y, &p.z, &p.t)
	if err != nil {
		panic("edbatch: a sum of curve points is not on the curve: " + err.Error())
	}
	return point
}

// laneCount independent exponentiations are interleaved, because one chain of squarings is
// bound by the multiplier's latency and not by its throughput.
const laneCount = 4

type lanes [laneCount]field.Element

func (v *lanes) multiply(a, b *lanes) {
	for i := range v {
		v[i].Multiply(&a[i], &b[i])
	}
}

// squareMultiply sets v = a^(2^squaringCount) * b.
func (v *lanes) squareMultiply(a *lanes, squaringCount int, b *lanes) {
	t := *a
	for range squaringCount {
		t[0].Square(&t[0])
		t[1].Square(&t[1])
		t[2].Square(&t[2])
		t[3].Square(&t[3])
	}
	v.multiply(&t, b)
}

// pow22523 sets v = x^(2^252-3). Variable tN holds x^(2^N-1).
func (v *lanes) pow22523(x *lanes) {
	var t2, t5, t10, t50, t, u lanes
	t2.squareMultiply(x, 1, x)
	t.squareMultiply(&t2, 2, &t2)
	t5.squareMultiply(&t, 1, x)
	t10.squareMultiply(&t5, 5, &t5)
	t.squareMultiply(&t10, 10, &t10)
	u.squareMultiply(&t, 20, &t)
	t50.squareMultiply(&u, 10, &t10)
	t.squareMultiply(&t50, 50, &t50)
	u.squareMultiply(&t, 100, &t)
	t.squareMultiply(&u, 50, &t50)
	v.squareMultiply(&t, 2, x)
}

// decodeY ignores the sign bit and reduces a non-canonical value, as ZIP-215 requires.
func decodeY(y *field.Element, encoding *[32]byte) {
	_, _ = y.SetBytes(encoding[:]) // The only error is a length other than 32.
}

// decompressLanes decodes points under ZIP-215: y may be non-canonical, and x = 0 may have
// either sign.
func decompressLanes(encodings *[laneCount]*[32]byte) (x, y lanes, isValid [laneCount]bool) {
	var u, v, uv lanes
	for i := range y {
		decodeY(&y[i], encodings[i])
		u[i].Square(&y[i])
		v[i].Multiply(&u[i], curveD).Add(&v[i], fieldOne)
		u[i].Subtract(&u[i], fieldOne)
	}
	// x = u * (uv)^((p-5)/8) satisfies v*x^2 = ±u exactly when u/v is a square.
	uv.multiply(&u, &v)
	x.pow22523(&uv)
	x.multiply(&x, &u)
	for i := range x {
		var check field.Element
		check.Square(&x[i]).Multiply(&check, &v[i])
		if check.Equal(&u[i]) != 1 {
			if check.Negate(&check).Equal(&u[i]) != 1 {
				continue
			}
			x[i].Multiply(&x[i], sqrtMinusOne)
		}
		if x[i].IsNegative() != int(encodings[i][31]>>7) {
			x[i].Negate(&x[i])
		}
		isValid[i] = true
	}
	return x, y, isValid
}

// decompressAll decodes count points and calls accept for each valid one.
func decompressAll(count int, getEncoding func(int) *[32]byte, accept func(index int, x, y *field.Element)) {
	var x, y lanes
	var isValid [laneCount]bool
	for start := 0; start < count; start += laneCount {
		var encodings [laneCount]*[32]byte
		for lane := range encodings {
			encodings[lane] = getEncoding(min(start+lane, count-1))
		}
		x, y, isValid = decompressLanes(&encodings)
		for lane := range min(laneCount, count-start) {
			if isValid[lane] {
				accept(start+lane, &x[lane], &y[lane])
			}
		}
	}
}
