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

// drawCoefficient returns one of 2^64 secret values, none of which is zero.
func drawCoefficient() *big.Int {
	var random [8]byte
	_, _ = rand.Read(random[:]) // Documented never to fail.
	coefficient := new(big.Int).SetBytes(random[:])
	return coefficient.Add(coefficient, big.NewInt(1))
}
