package sample

import (
	"crypto/sha512"
	"math/big"
	"slices"

	"filippo.io/edwards25519"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// ListSmallOrderEncodings returns the 8 canonical and the 6 non-canonical encodings of the points whose order divides 8.
func ListSmallOrderEncodings() (encodings [][32]byte) {
	generator := must(new(edwards25519.Point).SetBytes(must(ssz.ParseHex("0xc7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"))))
	point := edwards25519.NewIdentityPoint()
	for range 8 {
		encodings = append(encodings, [32]byte(point.Bytes()))
		point.Add(point, generator)
	}
	// With x = 0 the sign bit is redundant, and y = 0 and y = 1 can be written as y + p.
	encodeNearModulus := func(lowByte, highByte byte) [32]byte {
		return [32]byte(slices.Concat([]byte{lowByte}, slices.Repeat([]byte{0xff}, 30), []byte{highByte}))
	}
	return append(encodings, [32]byte{0: 1, 31: 0x80}, encodeNearModulus(0xec, 0xff),
		encodeNearModulus(0xed, 0x7f), encodeNearModulus(0xed, 0xff), encodeNearModulus(0xee, 0x7f), encodeNearModulus(0xee, 0xff))
}

// GetOffCurveEncoding returns 32 bytes that decode to no curve point.
func GetOffCurveEncoding() [32]byte { return [32]byte{2} }

// EdSigner signs with a raw scalar, so that its key and its R may have a small-order component.
type EdSigner struct {
	PublicKey types.EdKey
	secret    *edwards25519.Scalar
}

func (r Random) newScalar() *edwards25519.Scalar {
	var wide [64]byte
	r.FillBytes(wide[:])
	return must(edwards25519.NewScalar().SetUniformBytes(wide[:]))
}

// encodePoint returns scalar * B + torsion. For a zero scalar it keeps the given, possibly non-canonical, encoding.
func encodePoint(scalar *edwards25519.Scalar, torsion [32]byte) [32]byte {
	if scalar.Equal(edwards25519.NewScalar()) == 1 {
		return torsion
	}
	point := new(edwards25519.Point).ScalarBaseMult(scalar)
	return [32]byte(point.Add(point, must(new(edwards25519.Point).SetBytes(torsion[:]))).Bytes())
}

// PointShape describes a key or an R: a small-order point, to which a random multiple of the base point may be added.
type PointShape struct {
	Torsion      [32]byte
	IsSmallOrder bool
}

// GetPrimeOrderShape returns the shape of an honestly generated point.
func GetPrimeOrderShape() PointShape { return PointShape{Torsion: [32]byte{1}} }

func (r Random) newPoint(shape PointShape) (*edwards25519.Scalar, [32]byte) {
	scalar := edwards25519.NewScalar()
	if !shape.IsSmallOrder {
		scalar = r.newScalar()
	}
	return scalar, encodePoint(scalar, shape.Torsion)
}

// NewEdSigner returns a signer whose key has the given shape.
func (r Random) NewEdSigner(shape PointShape) EdSigner {
	secret, key := r.newPoint(shape)
	return EdSigner{PublicKey: key, secret: secret}
}

// Negate returns the signer whose key is the inverse of the key of s.
func (s EdSigner) Negate() EdSigner {
	s.PublicKey[31] ^= 0x80
	return EdSigner{PublicKey: s.PublicKey, secret: edwards25519.NewScalar().Negate(s.secret)}
}

// WithTorsion returns the signer with the secret of s and another small-order component.
func (s EdSigner) WithTorsion(torsion [32]byte) EdSigner {
	return EdSigner{PublicKey: encodePoint(s.secret, torsion), secret: s.secret}
}

// Add returns the signer whose secret is the sum of two secrets.
func (s EdSigner) Add(other EdSigner) EdSigner {
	return EdSigner{secret: edwards25519.NewScalar().Add(s.secret, other.secret)}.WithTorsion(GetPrimeOrderShape().Torsion)
}

// LargeBatchSize is above the size from which any known verifier changes to a multi-scalar or SIMD algorithm.
const LargeBatchSize = 384

// Sign returns a signature that is valid under ZIP-215 and whose R has the given shape.
func (s EdSigner) Sign(r Random, message types.Root, shape PointShape) types.EdSignature {
	nonce, commitment := r.newPoint(shape)
	digest := sha512.Sum512(slices.Concat(commitment[:], s.PublicKey[:], message[:]))
	challenge := must(edwards25519.NewScalar().SetUniformBytes(digest[:]))
	return types.EdSignature(slices.Concat(commitment[:], nonce.MultiplyAdd(challenge, s.secret, nonce).Bytes()))
}

// GetEdGroupOrder returns the order of the prime-order subgroup.
func GetEdGroupOrder() *big.Int {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	return order
}

// AddToScalar returns signature with delta added to S modulo 2^256.
func AddToScalar(signature types.EdSignature, delta *big.Int) types.EdSignature {
	scalar := signature[32:]
	slices.Reverse(scalar)
	sum := new(big.Int).Add(new(big.Int).SetBytes(scalar), delta)
	sum.Mod(sum, new(big.Int).Lsh(big.NewInt(1), 256)).FillBytes(scalar)
	slices.Reverse(scalar)
	return signature
}
