package bls

import "math/big"

// SecretKey is a scalar. A node holds none: tests and simulations use it, and its arithmetic is not constant-time.
type SecretKey struct{ scalar *big.Int }

// NewSecretKey interprets big-endian bytes as a scalar.
func NewSecretKey(encoded []byte) SecretKey { return SecretKey{new(big.Int).SetBytes(encoded)} }

// GetPublicKey returns the key that verifies this key's signatures.
func (k SecretKey) GetPublicKey() *PublicKey {
	var key PublicKey
	key.point.ScalarMultiplicationBase(k.scalar)
	return &key
}

// Sign signs a hashed message.
func (k SecretKey) Sign(message *Message) *Signature {
	var signature Signature
	signature.point.ScalarMultiplication(&message.point, k.scalar)
	return &signature
}
