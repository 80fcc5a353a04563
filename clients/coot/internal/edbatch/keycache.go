package edbatch

import (
	"hash/maphash"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
)

// KeyCacheBytes is the fixed size of the key cache.
const KeyCacheBytes = keyCacheLength * 200

const keyCacheLength = 8192

// maxKeyHits is the number of misses that a frequently used entry survives.
const maxKeyHits = 3

// keyCache is a direct-mapped cache of decompressed public keys.
type keyCache struct {
	seed    maphash.Seed
	mutex   sync.Mutex
	entries []keyEntry
}

type keyEntry struct {
	encoded [32]byte
	point   curve.EdwardsPoint
	hits    uint8 // Zero marks an empty entry.
}

func newKeyCache() keyCache {
	return keyCache{seed: maphash.MakeSeed(), entries: make([]keyEntry, keyCacheLength)}
}

// decompress sets point and reports whether encoded is a point on the curve.
func (c *keyCache) decompress(point *curve.EdwardsPoint, encoded *[32]byte) bool {
	entry := &c.entries[maphash.Bytes(c.seed, encoded[:])%keyCacheLength]
	c.mutex.Lock()
	if entry.hits > 0 && entry.encoded == *encoded {
		entry.hits = min(entry.hits+1, maxKeyHits)
		*point = entry.point
		c.mutex.Unlock()
		return true
	}
	c.mutex.Unlock()
	if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(encoded)); err != nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry.hits > 1 {
		entry.hits--
	} else {
		*entry = keyEntry{encoded: *encoded, point: *point, hits: 1}
	}
	return true
}
