package bls

import (
	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	isogeny "github.com/consensys/gnark-crypto/ecc/bls12-381/hash_to_curve"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
)

// hashToCurve is RFC 9380's hash_to_curve for G2. It differs from the library's only in mapToIsogenousCurve, which need not take constant time.
func hashToCurve(message []byte, tag string) *Message { return clearCofactor(mapMessage(message, tag)) }

func clearCofactor(point *curve.G2Jac) *Message {
	hashed := new(Message)
	hashed.point.FromJacobian(point.ClearCofactor(point))
	return hashed
}

// mapMessage is hash_to_curve without its last step, clearCofactor.
func mapMessage(message []byte, tag string) *curve.G2Jac {
	merkle.PrepareHashing()
	elements, err := fp.Hash(message, []byte(tag), 4)
	if err != nil {
		panic(err) // Only a tag longer than 255 bytes fails.
	}
	var sum curve.G2Jac
	for index := 0; index < len(elements); index += 2 {
		point := mapToIsogenousCurve(&curve.E2{A0: elements[index], A1: elements[index+1]})
		isogeny.G2Isogeny(&point.X, &point.Y)
		sum.AddMixed(&point)
	}
	return &sum
}

// mapToIsogenousCurve is the simplified SWU map of RFC 9380, section 6.6.2. Its square root takes two powers in Fp,
// where the library's takes a long one in Fp2.
func mapToIsogenousCurve(u *curve.E2) (point curve.G2Affine) {
	a, b := isogeny.G2SSWUIsogenyCurveCoefficients()
	var ratio, denominator, one, ySquared curve.E2
	isogeny.G2MulByZ(&ratio, ratio.Square(u))
	denominator.Square(&ratio).Add(&denominator, &ratio)
	if denominator.IsZero() {
		return curve.MapToCurve2(u)
	}
	point.X.Add(&denominator, one.SetOne()).Mul(&point.X, &b).Neg(&point.X).Div(&point.X, denominator.Mul(&denominator, &a))
	evaluateCurve := func() { ySquared.Square(&point.X).Add(&ySquared, &a).Mul(&ySquared, &point.X).Add(&ySquared, &b) }
	evaluateCurve()
	if ySquared.Legendre() < 0 {
		point.X.Mul(&point.X, &ratio)
		evaluateCurve()
	}
	point.Y.Sqrt(&ySquared)
	if isogeny.G2Sgn0(u) != isogeny.G2Sgn0(&point.Y) {
		point.Y.Neg(&point.Y)
	}
	return point
}
