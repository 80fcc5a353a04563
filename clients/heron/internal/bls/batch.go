package bls

import (
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// keyTerms holds the hashed messages of one key in a batch, and their coefficients.
type keyTerms struct {
	key          *PublicKey
	messages     blst.P2Affines
	coefficients []byte
}

// verifyBatch is true only if each check is valid (CRYPTO-BATCH-1). Checks under one key share a Miller
// loop, so a proposer's further segments cost little more than their hashes to the curve.
func verifyBatch(checks []Check) bool {
	var termLists []*keyTerms
	var signatures blst.P2Affines
	var coefficients []byte
	termsByKey := map[PublicKey]*keyTerms{}
	for _, check := range checks {
		if !arePointsUsable(check.Key, check.Signature) {
			return false
		}
		terms, coefficient := termsByKey[*check.Key], newCoefficient()
		if terms == nil {
			terms = &keyTerms{key: check.Key}
			termsByKey[*check.Key], termLists = terms, append(termLists, terms)
		}
		terms.messages = append(terms.messages, *HashMessage(check.SigningRoot[:], SignatureTag).point)
		terms.coefficients = append(terms.coefficients, coefficient...)
		signatures, coefficients = append(signatures, *check.Signature), append(coefficients, coefficient...)
	}
	g2Points, g1Points := []Signature{*signatures.Mult(coefficients, 8*coefficientBytes).ToAffine()}, []PublicKey{negatedGenerator}
	for _, terms := range termLists {
		if len(terms.messages) == 1 { // A multiplication in G1 takes a third of the time.
			g2Points, g1Points = append(g2Points, terms.messages[0]), append(g1Points, *multiplyKey(terms.key, terms.coefficients))
		} else {
			g2Points, g1Points = append(g2Points, *terms.messages.Mult(terms.coefficients, 8*coefficientBytes).ToAffine()), append(g1Points, *terms.key)
		}
	}
	return !slices.Contains(g2Points, Signature{}) && isProductOne(g2Points, g1Points)
}

func multiplyKey(key *PublicKey, coefficient []byte) *PublicKey {
	var point blst.P1
	point.FromAffine(key)
	return point.MultAssign(coefficient, 8*coefficientBytes).ToAffine()
}

// VerifyBatch reports whether all of at least one check are valid, and then records their claims.
func (v *Verifier) VerifyBatch(checks []Check) bool {
	if !verifyBatch(checks) {
		return false
	}
	for _, check := range checks {
		v.MarkValid(check.Claim)
	}
	return true
}
