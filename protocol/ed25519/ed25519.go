// Package ed25519 signs as in RFC 8032 and verifies as in ZIP-215.
package ed25519

import (
	"crypto/ed25519"
	"encoding/hex"
	"slices"

	"filippo.io/edwards25519"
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

// IsStrongKey reports whether key is not weak (CRYPTO-ED-2): it decodes to a curve point that is not
// of small order. Under a small-order key, ZIP-215 accepts a signature that anyone can compute.
func IsStrongKey(key PublicKey) bool {
	_, err := new(edwards25519.Point).SetBytes(key[:])
	return err == nil && !HasSmallOrder(key)
}

// smallOrderCoordinates holds each encoding of the y of a point whose order divides 8: 0, 1, p - 1, p, p + 1 and two more.
var smallOrderCoordinates = func() (keys [7]PublicKey) {
	for index, text := range []string{
		"00", "01",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
		"c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
	} {
		_, _ = hex.Decode(keys[index][:], []byte(text)) // The constants are valid.
	}
	return keys
}()

// HasSmallOrder reports whether key decodes to a point whose order divides 8. It only compares bytes.
func HasSmallOrder(key PublicKey) bool {
	key[31] &= 0x7f
	return slices.Contains(smallOrderCoordinates[:], key)
}
