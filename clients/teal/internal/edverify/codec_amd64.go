//go:build goexperiment.simd

package edverify

import "slices"

// decompressionWidth is the number of points that pointCodec decompresses at once.
const decompressionWidth = len(elementPair{}) * laneCount

// pointCodec holds the temporaries of point compression and decompression.
type pointCodec struct {
	exponentiator
	y, u, v, base, power        elementPair
	x, scratch, sum, difference element
	point                       affinePoint
}

// decompressPoints decodes at most decompressionWidth encodings into consecutive lanes of points. As
// ZIP-215 requires, it accepts y >= p, and x = 0 with the sign bit set.
func (c *pointCodec) decompressPoints(points []packedPoint, encodings [][32]byte, isValid []bool) {
	c.loadEncodings(encodings)
	c.computeRootPower(&c.power, &c.base)
	c.storePoints(points, encodings, isValid)
}

// decompressWithHints has the result of decompressPoints, and omits the exponentiation if every hint gives a root.
func (c *pointCodec) decompressWithHints(points []packedPoint, encodings [][32]byte, hints []rootHint, isValid []bool) {
	c.loadEncodings(encodings)
	for index := range encodings {
		for limb, value := range &hints[index] {
			c.power[index/laneCount][limb][index%laneCount] = value
		}
	}
	c.storePoints(points, encodings, isValid)
	if slices.Contains(isValid, false) {
		c.decompressPoints(points, encodings, isValid)
	}
}

// computeHints sets hints[i] for keys[i], for at most decompressionWidth indices.
func (c *pointCodec) computeHints(keys [][32]byte, hints []rootHint, indices []int) {
	var encodings [decompressionWidth][32]byte
	for position, index := range indices {
		encodings[position] = keys[index]
	}
	c.loadEncodings(encodings[:])
	c.computeRootPower(&c.power, &c.base)
	for position, index := range indices {
		for limb := range limbCount {
			hints[index][limb] = c.power[position/laneCount][limb][position%laneCount]
		}
	}
}

func (c *pointCodec) loadEncodings(encodings [][32]byte) {
	for index := range encodings {
		c.y[index/laneCount].decodeLane(index%laneCount, &encodings[index])
	}
	// x^2 = u/v, where u = y^2-1 and v = d*y^2+1.
	for group := range c.y {
		u, v := &c.u[group], &c.v[group]
		u.setSquare(&c.y[group])
		v.setProduct(u, curveD)
		u.setDifference(u, fieldOne)
		v.setSum(v, fieldOne)
		c.base[group].setProduct(u, v)
	}
}

// storePoints completes the decompression of the loaded encodings from c.power.
func (c *pointCodec) storePoints(points []packedPoint, encodings [][32]byte, isValid []bool) {
	var signs [decompressionWidth]byte
	var isSquare [decompressionWidth]bool
	for index := range encodings {
		signs[index] = encodings[index][31] >> 7
	}
	for group := range c.y {
		c.recoverX(group, signs[group*laneCount:], isSquare[group*laneCount:])
		setSumAndDifference(&c.point.sum, &c.point.difference, &c.y[group], &c.x)
		c.scratch.setProduct(&c.x, &c.y[group])
		c.point.product.setProduct(&c.scratch, twiceCurveD)
		c.point.packLanes(points[group*laneCount:])
	}
	copy(isValid, isSquare[:len(encodings)])
}

// recoverX sets each lane of c.x to the square root of u/v with the parity in signs, if one exists.
// The candidate x = u*power is a root if v*x^2 = u, and x*sqrt(-1) is a root if v*x^2 = -u.
func (c *pointCodec) recoverX(group int, signs []byte, isSquare []bool) {
	c.x.setProduct(&c.u[group], &c.power[group])
	c.scratch.setSquare(&c.x)
	c.sum.setProduct(&c.scratch, &c.v[group])
	setSumAndDifference(&c.sum, &c.difference, &c.sum, &c.u[group])
	c.sum.canonicalizeDigits()
	c.difference.canonicalizeDigits()
	var rotationMask, negationMask uint8
	for lane := range laneCount {
		isSquare[lane] = c.difference.isZero(lane)
		if c.sum.isZero(lane) {
			isSquare[lane] = true
			rotationMask |= 1 << lane
		}
	}
	c.scratch.setProduct(&c.x, sqrtMinusOne)
	c.x.copyLanes(&c.scratch, rotationMask)
	c.x.canonicalizeDigits()
	for lane := range laneCount {
		negationMask |= (c.x.getParity(lane) ^ signs[lane]) << lane
	}
	c.scratch.setDifference(fieldZero, &c.x)
	c.x.copyLanes(&c.scratch, negationMask)
}

// compressPoint returns the canonical encoding of lane 0 of point.
func (c *pointCodec) compressPoint(point *extendedPoint) [32]byte {
	// 1/z = z^(p-2) = (z^(2^252-3))^8 * z^3.
	cube, inverse := &c.u, &c.v
	c.base[0] = point.z
	c.computeRootPower(&c.power, &c.base)
	c.computeStep(cube, &c.base, 1, &c.base)
	c.computeStep(inverse, &c.power, 3, cube)
	c.x.setProduct(&point.x, &inverse[0])
	c.y[0].setProduct(&point.y, &inverse[0])
	c.x.canonicalizeDigits()
	c.y[0].canonicalizeDigits()
	encoding := c.y[0].encodeLane(0)
	encoding[31] |= c.x.getParity(0) << 7
	return encoding
}
