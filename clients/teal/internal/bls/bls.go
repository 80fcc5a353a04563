// Package bls verifies BLS12-381 signatures of the proof-of-possession ciphersuite, with public
// keys in G1.
package bls

import (
	"crypto/rand"
	"errors"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// Domain separation tags of the ciphersuite.
const (
	SignatureTag  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	PossessionTag = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
)

type (
	// PublicKey is a point of G1.
	PublicKey = blst.P1Affine
	// Signature is a point of G2.
	Signature = blst.P2Affine
	// Message is a message hashed to G2, for reuse among verifications.
	Message struct{ point blst.P2Affine }
)

var negatedGenerator = *new(blst.P1).Sub(blst.P1Generator()).ToAffine()

// ParsePublicKey decompresses a key and rejects infinity and points outside G1.
func ParsePublicKey(data []byte) (*PublicKey, error) {
	key := new(PublicKey).Uncompress(data)
	if key == nil || !key.KeyValidate() {
		return nil, errors.New("BLS public key is not a compressed point of G1 other than infinity")
	}
	return key, nil
}

// ParseSignature decompresses a signature and rejects points outside G2.
func ParseSignature(data []byte) (*Signature, error) {
	signature := new(Signature).Uncompress(data)
	if signature == nil || !signature.SigValidate(false) {
		return nil, errors.New("BLS signature is not a compressed point of G2")
	}
	return signature, nil
}

// HashMessage hashes data to G2 under SignatureTag.
func HashMessage(data []byte) *Message {
	return &Message{*blst.HashToG2(data, []byte(SignatureTag)).ToAffine()}
}

// SumPublicKeys adds keys, which must not be empty.
func SumPublicKeys(keys []PublicKey) *PublicKey { return blst.P1Affines(keys).Add().ToAffine() }

// CombinePublicKeys returns the sum of added, which must not be empty, less that of subtracted.
func CombinePublicKeys(added, subtracted []*PublicKey) *PublicKey {
	computeSum := func(keys []*PublicKey) *blst.P1 {
		points := make(blst.P1Affines, len(keys))
		for index, key := range keys {
			points[index] = *key
		}
		return points.Add()
	}
	sum := computeSum(added)
	if len(subtracted) > 0 {
		sum.SubAssign(computeSum(subtracted))
	}
	return sum.ToAffine()
}

// SumSignatures adds signatures, which must not be empty.
func SumSignatures(signatures []Signature) *Signature {
	return blst.P2Affines(signatures).Add().ToAffine()
}

// IsInfinity reports whether key is the identity of G1.
func IsInfinity(key *PublicKey) bool { return *key == PublicKey{} }

// Verify checks one signature. It is false for the infinity key.
func Verify(key *PublicKey, message *Message, signature *Signature) bool {
	if IsInfinity(key) || *signature == (Signature{}) {
		return false
	}
	return isProductOne([]blst.P2Affine{message.point, *signature}, []blst.P1Affine{*key, negatedGenerator})
}

// Term is one signature of a batch.
type Term struct {
	Key       *PublicKey
	Message   *Message
	Signature *Signature
}

// VerifyBatch reports whether Verify is true for all of one or more terms, with one multi-pairing that has a pair for each
// different key. Each term but the first gets a secret random coefficient (CRYPTO-BATCH-1).
func VerifyBatch(terms []Term) bool {
	termsByKey := map[PublicKey][]Term{}
	for _, term := range terms {
		if IsInfinity(term.Key) || *term.Signature == (Signature{}) {
			return false
		}
		termsByKey[*term.Key] = append(termsByKey[*term.Key], term)
	}
	var messages []blst.P2Affine
	var keys []blst.P1Affine
	var signatureSum blst.P2
	isFirst := true
	for affineKey, keyTerms := range termsByKey {
		var key blst.P1
		var messageSum blst.P2
		key.FromAffine(&affineKey)
		for _, term := range keyTerms {
			var message, signature blst.P2
			message.FromAffine(&term.Message.point)
			signature.FromAffine(term.Signature)
			if !isFirst {
				coefficient := drawCoefficient()
				signature.MultAssign(coefficient, coefficientBits)
				if len(keyTerms) == 1 { // A multiplication in G1 costs half as much.
					key.MultAssign(coefficient, coefficientBits)
				} else {
					message.MultAssign(coefficient, coefficientBits)
				}
			}
			isFirst = false
			messageSum.AddAssign(&message)
			signatureSum.AddAssign(&signature)
		}
		messages, keys = append(messages, *messageSum.ToAffine()), append(keys, *key.ToAffine())
	}
	messages, keys = append(messages, *signatureSum.ToAffine()), append(keys, negatedGenerator)
	return !slices.Contains(messages, blst.P2Affine{}) && isProductOne(messages, keys)
}

// coefficientBits has 64 random bits, and a set bit above them so that a coefficient is not 0.
const coefficientBits = 65

func drawCoefficient() []byte {
	coefficient := []byte{coefficientBits / 8: 1}
	_, _ = rand.Read(coefficient[:coefficientBits/8]) // It never fails.
	return coefficient
}

func isProductOne(g2Points []blst.P2Affine, g1Points []blst.P1Affine) bool {
	// Fp12MillerLoopN would give each pair a goroutine, and with it squarings of its own.
	pairing := blst.PairingCtx(true, nil)
	for index := range g2Points {
		blst.PairingRawAggregate(pairing, &g2Points[index], &g1Points[index])
	}
	product := blst.PairingAsFp12(pairing)
	product.FinalExp()
	one := blst.Fp12One()
	return product.Equals(&one)
}

// VerifyEncoded is Verify for a compressed signature.
func VerifyEncoded(key *PublicKey, message *Message, encoded []byte) bool {
	signature, err := ParseSignature(encoded)
	return err == nil && Verify(key, message, signature)
}

// VerifyPossession checks the proof of possession of key.
func VerifyPossession(key *PublicKey, encoded []byte) bool {
	proof, err := ParseSignature(encoded)
	return err == nil && Verify(key, &Message{*blst.HashToG2(key.Compress(), []byte(PossessionTag)).ToAffine()}, proof)
}

// ParsePoint parses an uncompressed point of the curve (CRYPTO-BLS-3). It does not check the subgroup,
// so that a sum pays for one check. It returns nil for any other encoding.
func ParsePoint(data *[192]byte) *Signature {
	const compressionAndSignFlags = 0xa0
	if data[0]&compressionAndSignFlags != 0 {
		return nil
	}
	return new(Signature).Deserialize(data[:])
}
