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
		decompressAll(1, func(int) *[32]byte { return &encoding }, func(_ int, x, y *field.Element) { point.setCoordinates(x, y) })
		return point
	}()
)

// affinePoint is (y+x, y-x, 2dxy), the form that makes an addition cost 7 multiplications.
type affinePoint struct{ yPlusX, yMinusX, xy2d field.Element }

func (p *affinePoint) setCoordinates(x, y *field.Element) {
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

func (p *extendedPoint) addPoint(q *extendedPoint) {
	var a, b, c, d, u, v field.Element
	a.Multiply(a.Subtract(&p.y, &p.x), u.Subtract(&q.y, &q.x))
	b.Multiply(b.Add(&p.y, &p.x), v.Add(&q.y, &q.x))
	c.Multiply(&p.t, &q.t)
	d.Multiply(&p.z, &q.z)
	c.Multiply(&c, curveTwoD)
	d.Add(&d, &d)
	p.completeAddition(&a, &b, &c, &d, false)
}

// doubleRepeatedly multiplies p by 2^count with the dbl-2008-hwcd formulas, in which only the last doubling needs T.
func (p *extendedPoint) doubleRepeatedly(count uint) {
	var xx, yy, e, f, g, h field.Element
	for range count {
		xx.Square(&p.x)
		yy.Square(&p.y)
		f.Square(&p.z)
		e.Square(e.Add(&p.x, &p.y))
		h.Add(&xx, &yy)
		g.Subtract(&xx, &yy)
		e.Subtract(&h, &e)
		f.Add(f.Add(&f, &f), &g)
		p.x.Multiply(&e, &f)
		p.y.Multiply(&g, &h)
		p.z.Multiply(&f, &g)
	}
	p.t.Multiply(&e, &h)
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

// toLibraryPoint sets point to p and returns it.
func (p *extendedPoint) toLibraryPoint(point *edwards25519.Point) *edwards25519.Point {
	if _, err := point.SetExtendedCoordinates(&p.x, &p.y, &p.z, &p.t); err != nil {
		panic("edbatch: a sum of curve points is not on the curve: " + err.Error())
	}
	return point
}
