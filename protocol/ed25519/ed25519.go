// Package ed25519 signs as in RFC 8032 and verifies as in ZIP-215.
package ed25519

import (
	"crypto/ed25519"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/hdevalence/ed25519consensus"

	"puddlewick.example/puddlewick/protocol/ssz"
)

// PrivateKey is the standard library's private key.
type PrivateKey = ed25519.PrivateKey

// PublicKey is an encoded curve point. It may be invalid.
type PublicKey [32]byte

// Signature is the encoded point R followed by the scalar S.
type Signature [64]byte

// String returns the key as 0x hex.
func (k PublicKey) String() string { return ssz.FormatHex(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return ssz.ParseHexInto(k[:], string(text)) }

// String returns the signature as 0x hex.
func (s Signature) String() string { return ssz.FormatHex(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return ssz.ParseHexInto(s[:], string(text)) }

// NewKeyFromSeed expands an RFC 8032 seed.
func NewKeyFromSeed(seed [32]byte) PrivateKey { return ed25519.NewKeyFromSeed(seed[:]) }

// GetPublicKey returns the public half of key.
func GetPublicKey(key PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

// Sign signs message.
func Sign(key PrivateKey, message []byte) Signature { return Signature(ed25519.Sign(key, message)) }

// Verify applies ZIP-215: the cofactored equation, S below the group order, and
// any encoding of key and R that decodes to a curve point.
func Verify(key PublicKey, message []byte, signature Signature) bool {
	return ed25519consensus.Verify(key[:], message, signature[:])
}

// IsStrongKey reports whether key is the canonical encoding of a curve point that is not of small
// order. Under a small-order key, ZIP-215 accepts a signature that anyone can compute.
func IsStrongKey(key PublicKey) bool {
	point, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil || !hasReducedCoordinate(key) {
		return false
	}
	return point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 0
}

// hasReducedCoordinate reports whether the encoded y is below 2^255 - 19. The only other
// non-canonical encodings have x = 0 with the sign bit set, and those points are of small order.
func hasReducedCoordinate(key PublicKey) bool {
	key[31] &= 0x7f
	y, err := new(field.Element).SetBytes(key[:])
	return err == nil && PublicKey(y.Bytes()) == key
}
