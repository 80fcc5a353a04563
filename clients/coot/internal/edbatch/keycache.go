package edbatch

import (
	"hash/maphash"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"puddlewick.example/puddlewick/clients/coot/internal/edvector"
)

const (
	keyCacheLength = 8192
	// smallKeyCacheLength is enough with edvector, which leaves only short and invalid equations to use the cache.
	smallKeyCacheLength = 1024
	keyEntryBytes       = 200
)

// GetKeyCacheBytes returns the fixed size of the key cache.
func (v *Verifier) GetKeyCacheBytes() int { return len(v.keys.entries) * keyEntryBytes }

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
	length := keyCacheLength
	if edvector.IsSupported() {
		length = smallKeyCacheLength
	}
	return keyCache{seed: maphash.MakeSeed(), entries: make([]keyEntry, length)}
}

// decompressKey sets point and reports whether encoded is a point on the curve.
func (c *keyCache) decompressKey(point *curve.EdwardsPoint, encoded *[32]byte) bool {
	entry := &c.entries[maphash.Bytes(c.seed, encoded[:])%uint64(len(c.entries))]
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
