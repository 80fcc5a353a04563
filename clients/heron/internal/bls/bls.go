// Package bls verifies and aggregates BLS12-381 signatures (CRYPTO-BLS-1, CRYPTO-BLS-2).
package bls

import (
	"crypto/rand"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	blst "github.com/supranational/blst/bindings/go"
)

const (
	// SignatureTag is the ciphersuite of every signature but a proof of possession.
	SignatureTag = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	// PossessionTag is the ciphersuite of proofs of possession.
	PossessionTag = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	// coefficientBytes is the size of a batch's random coefficients (CRYPTO-BATCH-1).
	coefficientBytes = 8
	// minPossessionShardLength proofs amortize the final exponentiation of a batch.
	minPossessionShardLength = 16
)

// With several threads, blst splits a Miller loop or a multi-scalar multiplication into terms that
// share no doublings, which costs up to half as much again (journal/heron-network.md).
func init() { blst.SetMaxProcs(1) }

// PublicKey is a valid key. A nil *PublicKey stands for an invalid one, under which nothing verifies.
type PublicKey = blst.P1Affine

// Signature is a point of the subgroup. A nil *Signature stands for an invalid encoding.
type Signature = blst.P2Affine

// InfinitySignature returns the signature of an aggregate without signers (SET-4).
func InfinitySignature() [96]byte { return [96]byte{0xc0} }

// ParsePublicKey returns nil unless encoding is a subgroup point other than infinity.
func ParsePublicKey(encoding *[48]byte) *PublicKey {
	local := *encoding // cgo rejects a pointer into an object that holds Go pointers.
	key := new(PublicKey).Uncompress(local[:])
	if key == nil || !key.KeyValidate() {
		return nil
	}
	return key
}

// ParseSignature returns nil unless encoding is a subgroup point.
func ParseSignature(encoding *[96]byte) *Signature {
	local := *encoding
	signature := new(Signature).Uncompress(local[:])
	if signature == nil || !signature.SigValidate(false) {
		return nil
	}
	return signature
}

// SumKeys returns nil if keys is empty, holds an invalid key or sums to infinity.
func SumKeys(keys []*PublicKey) *PublicKey {
	points := make(blst.P1Affines, len(keys))
	for i, key := range keys {
		if key == nil {
			return nil
		}
		points[i] = *key
	}
	if len(points) == 0 {
		return nil
	}
	if sum := points.Add().ToAffine(); *sum != (PublicKey{}) {
		return sum
	}
	return nil
}

// SumSignatures returns the encoding of the aggregate of valid signatures.
func SumSignatures(signatures []*Signature) [96]byte {
	var sum blst.P2
	for _, signature := range signatures {
		sum.AddAssign(signature)
	}
	return [96]byte(sum.Compress())
}

// Message is a message hashed to the curve, which takes a fifth of a verification.
type Message struct{ point *blst.P2Affine }

// HashMessage hashes message under tag.
func HashMessage(message []byte, tag string) Message {
	return Message{blst.HashToG2(append([]byte(nil), message...), []byte(tag)).ToAffine()}
}

var negatedGenerator = *new(blst.P1).SubAssign(blst.P1Generator()).ToAffine()

// Verify checks one signature.
func (m Message) Verify(key *PublicKey, signature *Signature) bool {
	if key == nil || signature == nil || *key == (PublicKey{}) || *signature == (Signature{}) {
		return false
	}
	product := blst.Fp12MillerLoopN([]Signature{*m.point, *signature}, []PublicKey{*key, negatedGenerator})
	product.FinalExp()
	one := blst.Fp12One()
	return product.Equals(&one)
}

// VerifyEach reports for each i whether signatures[i] verifies under keys[i]. It takes one
// pairing check if all do, and bisects otherwise.
func (m Message) VerifyEach(keys []*PublicKey, signatures []*Signature) []bool {
	results := make([]bool, len(keys))
	var indices []int
	for i := range keys {
		if keys[i] != nil && signatures[i] != nil {
			indices = append(indices, i)
		}
	}
	var verifyRange func(indices []int)
	verifyRange = func(indices []int) {
		if m.verifyBatch(keys, signatures, indices) {
			for _, index := range indices {
				results[index] = true
			}
		} else if len(indices) > 1 {
			verifyRange(indices[:len(indices)/2])
			verifyRange(indices[len(indices)/2:])
		}
	}
	if len(indices) > 0 {
		verifyRange(indices)
	}
	return results
}

func (m Message) verifyBatch(keys []*PublicKey, signatures []*Signature, indices []int) bool {
	if len(indices) == 1 {
		return m.Verify(keys[indices[0]], signatures[indices[0]])
	}
	coefficients := make([]byte, coefficientBytes*len(indices))
	_, _ = rand.Read(coefficients) // Read never fails.
	keyPoints, signaturePoints := make(blst.P1Affines, len(indices)), make(blst.P2Affines, len(indices))
	for i, index := range indices {
		keyPoints[i], signaturePoints[i] = *keys[index], *signatures[index]
	}
	return m.Verify(keyPoints.Mult(coefficients, 8*coefficientBytes).ToAffine(),
		signaturePoints.Mult(coefficients, 8*coefficientBytes).ToAffine())
}

// VerifyPossessions checks in batches that each of at least one valid key has its proof of
// possession. It uses all cores.
func VerifyPossessions(keys []*PublicKey, proofs []*Signature) bool {
	if len(keys) == 0 || len(proofs) != len(keys) || slices.Contains(keys, nil) || slices.Contains(proofs, nil) {
		return false
	}
	var shards sync.WaitGroup
	var hasFailed atomic.Bool
	shardLength := max(minPossessionShardLength, len(keys)/runtime.GOMAXPROCS(0)+1)
	for start := 0; start < len(keys); start += shardLength {
		shards.Go(func() {
			if end := min(start+shardLength, len(keys)); !verifyPossessionShard(keys[start:end], proofs[start:end]) {
				hasFailed.Store(true)
			}
		})
	}
	shards.Wait()
	return !hasFailed.Load()
}

func verifyPossessionShard(keys []*PublicKey, proofs []*Signature) bool {
	messages := make([]blst.Message, len(keys))
	for i, key := range keys {
		messages[i] = key.Compress()
	}
	return new(Signature).MultipleAggregateVerify(proofs, false, keys, false, messages, []byte(PossessionTag), func(coefficient *blst.Scalar) {
		var random [32]byte
		_, _ = rand.Read(random[:]) // Read never fails.
		coefficient.FromBEndian(random[:])
	}, 8*coefficientBytes)
}
