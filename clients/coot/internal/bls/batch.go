package bls

import (
	"crypto/rand"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// Check is one signature to verify. Its signature must be in the subgroup, as those of ParseSignature are.
type Check struct {
	Key       *PublicKey
	Message   *Message
	Signature *Signature
}

// VerifyBatch reports whether Verify would accept every check, with one multi-pairing (CRYPTO-BATCH-1).
func VerifyBatch(checks []Check) bool {
	var keys []curve.G1Affine
	var messages []curve.G2Affine
	var signatureSum curve.G2Jac
	for index, check := range checks {
		if check.Key.IsInfinity() {
			return false
		}
		var signature curve.G2Jac
		key := check.Key.point
		signature.FromAffine(&check.Signature.point)
		// An error in the first check alone cannot cancel, so it needs no coefficient.
		if index > 0 {
			coefficient := drawCoefficient()
			key.ScalarMultiplication(&key, coefficient)
			signature.ScalarMultiplication(&signature, coefficient)
		}
		keys, messages = append(keys, key), append(messages, check.Message.point)
		signatureSum.AddAssign(&signature)
	}
	_, _, generator, _ := curve.Generators()
	isValid, err := curve.PairingCheck(append(keys, *generator.Neg(&generator)), append(messages, *new(curve.G2Affine).FromJacobian(&signatureSum)))
	return err == nil && isValid
}

// CombineChecks returns one check that passes exactly if each signature verifies for its message under key (CRYPTO-BATCH-1).
// The messages share one Miller loop and one multiplication by the cofactor, which is linear.
func CombineChecks(key *PublicKey, messages [][]byte, signatures []Signature) Check {
	coefficients, mapped, points := make([]*big.Int, len(messages)), make([]curve.G2Jac, len(messages)), make([]curve.G2Jac, len(messages))
	for index, message := range messages {
		coefficients[index], mapped[index] = drawCoefficient(), *mapMessage(message, signatureTag)
		points[index].FromAffine(&signatures[index].point)
	}
	combined := Check{key, clearCofactor(sumMultiples(mapped, coefficients)), new(Signature)}
	combined.Signature.point.FromJacobian(sumMultiples(points, coefficients))
	return combined
}

// sumMultiples shares the doublings among all points. Unlike the library's multiplication, it is also correct outside the subgroup.
func sumMultiples(points []curve.G2Jac, coefficients []*big.Int) *curve.G2Jac {
	sum := new(curve.G2Jac)
	for bit := coefficientBits; bit >= 0; bit-- {
		sum.DoubleAssign()
		for index := range points {
			if coefficients[index].Bit(bit) == 1 {
				sum.AddAssign(&points[index])
			}
		}
	}
	return sum
}

const coefficientBits = 64

// drawCoefficient returns one of 2^64 secret values, none of which is zero.
func drawCoefficient() *big.Int {
	var random [coefficientBits / 8]byte
	_, _ = rand.Read(random[:]) // Documented never to fail.
	coefficient := new(big.Int).SetBytes(random[:])
	return coefficient.Add(coefficient, big.NewInt(1))
}
