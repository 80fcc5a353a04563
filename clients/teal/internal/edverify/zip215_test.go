package edverify

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// generateMixedOrderPoint returns a random scalar and the encoding of its multiple of the base point plus torsion.
func generateMixedOrderPoint(random *rand.ChaCha8, torsion *curve.EdwardsPoint) (*scalar.Scalar, [32]byte) {
	secret, _ := scalar.New().SetRandom(random)
	point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	return secret, *curve.NewCompressedEdwardsY().SetEdwardsPoint(point.Add(point, torsion))
}

// Most of these signatures satisfy only the cofactored equation.
func TestMixedOrderPointsAreAcceptedAtEveryBatchSize(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var entries signedMessages
	for _, keyTorsion := range curve.EIGHT_TORSION {
		secret, key := generateMixedOrderPoint(random, keyTorsion)
		for _, commitmentTorsion := range curve.EIGHT_TORSION {
			nonce, commitment := generateMixedOrderPoint(random, commitmentTorsion)
			digest := sha512.Sum512(slices.Concat(commitment[:], key[:]))
			response, _ := scalar.NewFromBytesModOrderWide(digest[:])
			encoding, _ := response.Add(response.Mul(response, secret), nonce).MarshalBinary()
			entries = append(entries, signedMessage{key: key, signature: [64]byte(slices.Concat(commitment[:], encoding))})
		}
	}
	for _, batchSize := range []int{2, minLargeBatchSize - 1, minLargeBatchSize, len(entries)} {
		for batch := range slices.Chunk(slices.Clone(entries), batchSize) {
			validCount := checkAgainstOracle(t, batch)
			batch[0].message = []byte{1}
			if laterCount := checkAgainstOracle(t, batch); validCount != len(batch) || laterCount != len(batch)-1 {
				t.Errorf("valid=%d, and %d with one changed message, expected %d and one fewer", validCount, laterCount, len(batch))
			}
		}
	}
}

// Under a key of small order, R = s*B satisfies the equation for every s, so only the range check decides.
func TestResponseMustBeBelowTheGroupOrder(t *testing.T) {
	one := big.NewInt(1)
	for _, bound := range []*big.Int{one, new(big.Int).Lsh(one, 252), groupOrder, new(big.Int).Lsh(one, 253),
		new(big.Int).Lsh(groupOrder, 3), new(big.Int).Lsh(one, 255)} {
		for offset := int64(-1); offset <= 1; offset++ {
			response := new(big.Int).Add(bound, big.NewInt(offset))
			encoding := response.FillBytes(make([]byte, 32))
			slices.Reverse(encoding)
			reduced, _ := scalar.NewFromBytesModOrder(encoding)
			commitment := curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, reduced))
			entries := signedMessages{{key: [32]byte{1}, signature: [64]byte(slices.Concat(commitment[:], encoding))}}
			for _, batchSize := range []int{1, minLargeBatchSize - 1, 3 * minLargeBatchSize} {
				isValid := checkAgainstOracle(t, slices.Repeat(entries, batchSize)) == batchSize
				if expected := response.Cmp(groupOrder) < 0; isValid != expected {
					t.Errorf("s=%x, batchSize=%d: isValid=%t, expected %t", response, batchSize, isValid, expected)
				}
			}
		}
	}
}
