package bls

import (
	"errors"
	"fmt"
	"sync"

	blst "github.com/supranational/blst/bindings/go"
)

// maxCachedKeys is the size of the largest committee. A full cache takes about 6 MiB.
const maxCachedKeys = 1 << 15

// KeyCache remembers valid keys as points, because decompressing and checking the keys of a committee
// costs tens of pairings. It is safe for concurrent use. A nil *KeyCache works and remembers nothing.
type KeyCache struct {
	mutex  sync.Mutex
	points map[PublicKey]*blst.P1Affine
}

// parseKey returns nil for an invalid key.
func (c *KeyCache) parseKey(key PublicKey) *blst.P1Affine {
	if c == nil {
		return parseValidKey(key)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	point, isCached := c.points[key]
	if isCached {
		return point
	}
	if c.points == nil || len(c.points) >= maxCachedKeys {
		c.points = map[PublicKey]*blst.P1Affine{}
	}
	point = parseValidKey(key)
	c.points[key] = point
	return point
}

func parseValidKey(key PublicKey) *blst.P1Affine {
	point := new(blst.P1Affine).Uncompress(key[:])
	if point == nil || !point.KeyValidate() {
		return nil
	}
	return point
}

// SumPublicKeys adds valid keys. The sum may be the identity.
func (c *KeyCache) SumPublicKeys(keys []PublicKey) (PublicKey, error) {
	if len(keys) == 0 {
		return PublicKey{}, errors.New("public key count=0, expected at least 1")
	}
	var sum blst.P1Aggregate
	for index, key := range keys {
		point := c.parseKey(key)
		if point == nil {
			return PublicKey{}, fmt.Errorf("public key %d=%s, expected a compressed point of G1 other than the identity", index, key)
		}
		sum.Add(point, false)
	}
	return PublicKey(sum.ToAffine().Compress()), nil
}

// VerifySum is VerifyAggregate, except that no keys, or valid keys whose sum is the identity, verify
// exactly the infinity signature. The sum of two accepted aggregates is therefore accepted.
func (c *KeyCache) VerifySum(keys []PublicKey, message []byte, signature Signature) bool {
	if len(keys) == 0 {
		return signature == GetInfinitySignature()
	}
	sum, err := c.SumPublicKeys(keys)
	if err != nil {
		return false
	}
	if sum == (PublicKey{0xc0}) {
		return signature == GetInfinitySignature()
	}
	return Verify(sum, message, signature)
}
