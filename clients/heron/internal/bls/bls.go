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

// Signature is a point of the curve, whose subgroup Verify checks. A nil *Signature stands for an invalid encoding.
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

// ParseSignature returns nil unless encoding is a compressed point of the curve.
func ParseSignature(encoding *[96]byte) *Signature {
	local := *encoding
	return new(Signature).Uncompress(local[:])
}

// SumKeys returns nil if keys is empty, holds an invalid key or sums to infinity (CRYPTO-BLS-1).
func SumKeys(keys []*PublicKey) *PublicKey {
	if sum := AddKeys(keys); sum != nil && *sum != (PublicKey{}) {
		return sum
	}
	return nil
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
	return arePointsUsable(key, signature) && isProductOne([]Signature{*m.point, *signature}, []PublicKey{*key, negatedGenerator})
}

func arePointsUsable(key *PublicKey, signature *Signature) bool {
	return key != nil && signature != nil && *key != (PublicKey{}) && *signature != (Signature{}) && signature.InG2()
}

// isProductOne multiplies the pairings of points other than infinity.
func isProductOne(g2Points []Signature, g1Points []PublicKey) bool {
	product := blst.Fp12MillerLoopN(g2Points, g1Points)
	product.FinalExp()
	one := blst.Fp12One()
	return product.Equals(&one)
}

// verifyJointly checks signatures of several messages with one final exponentiation, and is true only if
// each is valid (CRYPTO-BATCH-1). All but the first get a random coefficient, so that no two errors cancel.
func verifyJointly(messages []Message, keys []*PublicKey, signatures []*Signature) bool {
	var signatureSum blst.P2
	var g2Points []Signature
	var g1Points []PublicKey
	for index, key := range keys {
		signature := signatures[index]
		if !arePointsUsable(key, signature) {
			return false
		}
		var signaturePoint blst.P2
		signaturePoint.FromAffine(signature)
		if index > 0 {
			coefficient := newCoefficient()
			key = multiplyKey(key, coefficient)
			signaturePoint.MultAssign(coefficient, 8*coefficientBytes)
		}
		signatureSum.AddAssign(&signaturePoint)
		g2Points, g1Points = append(g2Points, *messages[index].point), append(g1Points, *key)
	}
	sum := signatureSum.ToAffine()
	return *sum != (Signature{}) && isProductOne(append(g2Points, *sum), append(g1Points, negatedGenerator))
}

// newCoefficient returns a random little-endian scalar other than 0.
func newCoefficient() []byte {
	coefficient := make([]byte, coefficientBytes)
	for slices.Max(coefficient) == 0 {
		_, _ = rand.Read(coefficient) // Read never fails.
	}
	return coefficient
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
	return new(Signature).MultipleAggregateVerify(proofs, true, keys, false, messages, []byte(PossessionTag), func(coefficient *blst.Scalar) {
		var random [32]byte
		_, _ = rand.Read(random[:]) // Read never fails.
		coefficient.FromBEndian(random[:])
	}, 8*coefficientBytes)
}

// ParsePoint returns nil unless encoding is an uncompressed point of the curve (CRYPTO-BLS-3).
func ParsePoint(encoding *[192]byte) *Signature {
	const compressionFlag, infinityFlag, signFlag = 0x80, 0x40, 0x20
	local := *encoding
	if local == [192]byte{infinityFlag} {
		return new(Signature)
	}
	if local[0]&(compressionFlag|signFlag) != 0 {
		return nil
	}
	return new(Signature).Deserialize(local[:])
}

// AddKeys returns the sum of keys, which may be infinity, or nil if one of them is invalid.
func AddKeys(keys []*PublicKey) *PublicKey {
	if len(keys) == 0 {
		return new(PublicKey)
	}
	points := make(blst.P1Affines, len(keys))
	for i, key := range keys {
		if key == nil {
			return nil
		}
		points[i] = *key
	}
	return points.Add().ToAffine()
}

// SubtractKey returns minuend - subtrahend. Either, and the result, may be infinity.
func SubtractKey(minuend, subtrahend *PublicKey) *PublicKey {
	return new(blst.P1).AddAssign(minuend).SubAssign(subtrahend).ToAffine()
}

// AddSignatures returns the sum of points of the curve; infinity for none.
func AddSignatures(signatures []*Signature) *Signature {
	var sum blst.P2
	for _, signature := range signatures {
		if *signature != (Signature{}) {
			sum.AddAssign(signature)
		}
	}
	if sum == (blst.P2{}) { // One part of most sums is empty, and ToAffine costs an inversion.
		return new(Signature)
	}
	return sum.ToAffine()
}
