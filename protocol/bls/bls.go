// Package bls wraps BLS12-381 signatures with the proof-of-possession
// ciphersuite: public keys in G1 and signatures in G2, both compressed.
package bls

import (
	"errors"
	"fmt"

	blst "github.com/supranational/blst/bindings/go"

	"puddlewick.example/puddlewick/protocol/ssz"
)

const (
	signatureTag  = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	possessionTag = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
)

// PublicKey is a compressed G1 point. It may be invalid.
type PublicKey [48]byte

// Signature is a compressed G2 point. It may be invalid.
type Signature [96]byte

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

// GetInfinitySignature returns the encoding of the identity of G2.
func GetInfinitySignature() Signature { return Signature{0xc0} }

// SecretKey is a non-zero scalar below the group order.
type SecretKey struct{ scalar blst.SecretKey }

// ParseSecretKey decodes a 32-byte big-endian scalar.
func ParseSecretKey(data []byte) (*SecretKey, error) {
	var key SecretKey
	if key.scalar.Deserialize(data) == nil {
		return nil, fmt.Errorf("BLS secret key of %d bytes is invalid, expected 32 bytes holding a non-zero scalar below the group order", len(data))
	}
	return &key, nil
}

// DeriveMasterKey implements derive_master_SK of EIP-2333.
func DeriveMasterKey(seed []byte) (*SecretKey, error) {
	scalar := blst.DeriveMasterEip2333(seed)
	if scalar == nil {
		return nil, fmt.Errorf("seed size=%d bytes, expected at least 32", len(seed))
	}
	return &SecretKey{*scalar}, nil
}

// DeriveChildKey implements derive_child_SK of EIP-2333.
func (k *SecretKey) DeriveChildKey(index uint32) *SecretKey {
	return &SecretKey{*k.scalar.DeriveChildEip2333(index)}
}

// SumSecretKeys returns the key whose signatures equal the aggregate of the signatures of keys.
func SumSecretKeys(keys []*SecretKey) (*SecretKey, error) {
	var sum SecretKey
	for _, key := range keys {
		sum.scalar.AddAssign(&key.scalar)
	}
	if !sum.scalar.Valid() {
		return nil, fmt.Errorf("the sum of %d BLS secret keys is zero", len(keys))
	}
	return &sum, nil
}

// Bytes returns the 32-byte big-endian scalar.
func (k *SecretKey) Bytes() []byte { return k.scalar.Serialize() }

// PublicKey computes the public key.
func (k *SecretKey) PublicKey() PublicKey {
	return PublicKey(new(blst.P1Affine).From(&k.scalar).Compress())
}

// Sign signs message.
func (k *SecretKey) Sign(message []byte) Signature { return k.signWithTag(message, signatureTag) }

// SignUncompressed is Sign followed by Decompress, without the square root of the second.
func (k *SecretKey) SignUncompressed(message []byte) Point {
	return Point(new(blst.P2Affine).Sign(&k.scalar, message, []byte(signatureTag)).Serialize())
}

// ProvePossession implements PopProve of the ciphersuite.
func (k *SecretKey) ProvePossession() Signature {
	publicKey := k.PublicKey()
	return k.signWithTag(publicKey[:], possessionTag)
}

func (k *SecretKey) signWithTag(message []byte, tag string) Signature {
	return Signature(new(blst.P2Affine).Sign(&k.scalar, message, []byte(tag)).Compress())
}

// IsValidPublicKey implements KeyValidate: key is a point of G1 other than the identity.
func IsValidPublicKey(key PublicKey) bool { return parseValidKey(key) != nil }

// SumPublicKeys adds valid keys. The sum may be the identity, which Verify refuses.
func SumPublicKeys(keys []PublicKey) (PublicKey, error) { return (*KeyCache)(nil).SumPublicKeys(keys) }

// AggregateSignatures adds points of G2.
func AggregateSignatures(signatures []Signature) (Signature, error) {
	if len(signatures) == 0 {
		return Signature{}, errors.New("signature count=0, expected at least 1")
	}
	var sum blst.P2Aggregate
	for index, signature := range signatures {
		point := new(blst.P2Affine).Uncompress(signature[:])
		if point == nil || !sum.Add(point, true) {
			return Signature{}, fmt.Errorf("signature %d=%s, expected a compressed point of G2", index, signature)
		}
	}
	return Signature(sum.ToAffine().Compress()), nil
}

// Verify reports whether key passes KeyValidate and signature, a point of G2, is its signature of message.
func Verify(key PublicKey, message []byte, signature Signature) bool {
	return verifyWithTag(key, message, signature, signatureTag)
}

// VerifyAggregate is Verify under the sum of keys, each of which must have a
// verified proof of possession. It is false for no keys and for an invalid key.
func VerifyAggregate(keys []PublicKey, message []byte, signature Signature) bool {
	sum, err := SumPublicKeys(keys)
	return err == nil && Verify(sum, message, signature)
}

// VerifyPossession implements PopVerify of the ciphersuite.
func VerifyPossession(key PublicKey, proof Signature) bool {
	return verifyWithTag(key, key[:], proof, possessionTag)
}

func verifyWithTag(key PublicKey, message []byte, signature Signature, tag string) bool {
	keyPoint := new(blst.P1Affine).Uncompress(key[:])
	signaturePoint := new(blst.P2Affine).Uncompress(signature[:])
	return keyPoint != nil && signaturePoint != nil &&
		signaturePoint.Verify(true, keyPoint, true, message, []byte(tag))
}

// Point is an uncompressed G2 point (CRYPTO-BLS-3). It may be invalid.
type Point [192]byte

// String returns the point as 0x hex.
func (p Point) String() string { return ssz.FormatHex(p[:]) }

// Compress returns the compressed form of p. It checks the encoding and the curve equation, but not the subgroup.
func (p Point) Compress() (Signature, error) {
	point := new(blst.P2Affine).Deserialize(p[:])
	if point == nil || Point(point.Serialize()) != p {
		return Signature{}, fmt.Errorf("point=%.20s..., expected the canonical uncompressed encoding of a curve point", p)
	}
	return Signature(point.Compress()), nil
}

// Decompress returns the uncompressed form of s. It checks the encoding and the curve equation, but not the subgroup.
func (s Signature) Decompress() (Point, error) {
	point := new(blst.P2Affine).Uncompress(s[:])
	if point == nil {
		return Point{}, fmt.Errorf("signature=%s, expected a compressed curve point", s)
	}
	return Point(point.Serialize()), nil
}

// AddPoints adds curve points without checking their subgroups. It fails for an encoding that Compress refuses.
func AddPoints(points []Point) (Point, error) {
	var sum blst.P2
	for _, point := range points {
		if _, err := point.Compress(); err != nil {
			return Point{}, err
		}
		sum.AddAssign(new(blst.P2Affine).Deserialize(point[:]))
	}
	return Point(sum.Serialize()), nil
}
