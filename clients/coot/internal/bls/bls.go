// Package bls implements BLS12-381 signature verification with public keys in G1 and the
// proof-of-possession ciphersuite, on the curve arithmetic of gnark-crypto.
package bls

import (
	"errors"
	"fmt"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	signatureTag  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	possessionTag = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
)

// PublicKey is a point of G1.
type PublicKey struct{ point curve.G1Affine }

// Signature is a point of G2. The zero value is the empty aggregate.
type Signature struct{ point curve.G2Affine }

// Message is a message hashed to G2. Hashing costs a fifth of a verification, so callers keep it.
type Message struct{ point curve.G2Affine }

// ParsePublicKey decodes a compressed key and rejects points outside the subgroup and the point at infinity.
func ParsePublicKey(encoded [48]byte) (PublicKey, error) {
	var key PublicKey
	if _, err := key.point.SetBytes(encoded[:]); err != nil {
		return PublicKey{}, fmt.Errorf("decode BLS public key: %w", err)
	}
	if key.point.IsInfinity() {
		return PublicKey{}, errors.New("decode BLS public key: point at infinity")
	}
	return key, nil
}

// ParseSignature decodes a compressed signature and rejects points outside the subgroup.
func ParseSignature(encoded [96]byte) (Signature, error) {
	var signature Signature
	if _, err := signature.point.SetBytes(encoded[:]); err != nil {
		return Signature{}, fmt.Errorf("decode BLS signature: %w", err)
	}
	return signature, nil
}

// Bytes returns the compressed encoding.
func (k *PublicKey) Bytes() [48]byte { return k.point.Bytes() }

// IsInfinity reports whether the key is the point at infinity, which only a sum can be.
func (k *PublicKey) IsInfinity() bool { return k.point.IsInfinity() }

// Bytes returns the compressed encoding.
func (s *Signature) Bytes() [96]byte { return s.point.Bytes() }

// Add aggregates other into s.
func (s *Signature) Add(other *Signature) { s.point.Add(&s.point, &other.point) }

// SignatureSum accumulates signatures without the inversion that each Signature.Add costs. The zero value is the empty sum.
type SignatureSum struct{ point curve.G2Jac }

// Add adds signature to the sum.
func (s *SignatureSum) Add(signature *Signature) { s.point.AddMixed(&signature.point) }

// GetSignature returns the sum as a signature.
func (s *SignatureSum) GetSignature() (signature Signature) {
	signature.point.FromJacobian(&s.point)
	return signature
}

// KeySum accumulates public keys. The zero value is the empty sum.
type KeySum struct{ point curve.G1Jac }

// Add adds key to the sum.
func (s *KeySum) Add(key *PublicKey) { s.point.AddMixed(&key.point) }

// Subtract subtracts key from the sum.
func (s *KeySum) Subtract(key *PublicKey) { s.point.AddMixed(new(curve.G1Affine).Neg(&key.point)) }

// GetKey returns the sum as a public key.
func (s *KeySum) GetKey() (key PublicKey) {
	key.point.FromJacobian(&s.point)
	return key
}

// HashMessage hashes a message under the signature tag.
func HashMessage(message []byte) *Message { return hashToCurve(message, signatureTag) }

// HashPossession returns the message that a key's proof of possession signs.
func HashPossession(encodedKey [48]byte) *Message { return hashToCurve(encodedKey[:], possessionTag) }

// Verify checks one signature. The key at infinity never verifies.
func Verify(key *PublicKey, message *Message, signature *Signature) bool {
	_, _, generator, _ := curve.Generators()
	isValid, err := curve.PairingCheck([]curve.G1Affine{key.point, *generator.Neg(&generator)}, []curve.G2Affine{message.point, signature.point})
	return err == nil && isValid && !key.IsInfinity()
}

// ParsePoint decodes an uncompressed signature (CRYPTO-BLS-3). It does not check the subgroup, so that a sum can be checked once.
func ParsePoint(encoded *[192]byte) (signature Signature, isOnCurve bool) {
	if *encoded == [192]byte{0x40} {
		return signature, true
	}
	point := &signature.point
	for index, coordinate := range []*fp.Element{&point.X.A1, &point.X.A0, &point.Y.A1, &point.Y.A0} {
		if coordinate.SetBytesCanonical(encoded[index*fp.Bytes:][:fp.Bytes]) != nil {
			return Signature{}, false
		}
	}
	// The library takes (0, 0) for infinity.
	return signature, !point.IsInfinity() && point.IsOnCurve()
}

// EncodePoint returns the uncompressed encoding.
func (s *Signature) EncodePoint() [192]byte { return s.point.RawBytes() }

// VerifyAggregate is Verify for a sum of keys and a signature that may be outside the subgroup.
// Keys that cancel verify exactly the signature at infinity, so that a sum of valid aggregates is valid (SET-4).
func VerifyAggregate(key *PublicKey, getMessage func() *Message, signature *Signature) bool {
	if key.IsInfinity() {
		return signature.point.IsInfinity()
	}
	return signature.point.IsInSubGroup() && Verify(key, getMessage(), signature)
}
