package edbatch

import (
	"hash/maphash"
	"sync"

	"filippo.io/edwards25519/field"
)

const keyCacheEntryBytes = 64

// keyCache maps a public key to its x coordinate, which saves the square root. It is a
// two-way set-associative table without pointers; a hit moves the entry to the first way.
type keyCache struct {
	seed  maphash.Seed
	mutex sync.Mutex
	sets  [][2]keyCacheEntry
}

// keyCacheEntry is empty while x is zero, so the two points with x = 0 are never cached.
type keyCacheEntry struct{ key, x [32]byte }

func (c *keyCache) getSet(key *[32]byte) *[2]keyCacheEntry {
	return &c.sets[maphash.Bytes(c.seed, key[:])%uint64(len(c.sets))]
}

func (c *keyCache) loadPoint(key *[32]byte, point *affinePoint) bool {
	set := c.getSet(key)
	c.mutex.Lock()
	if set[1].key == *key {
		set[0], set[1] = set[1], set[0]
	}
	entry := set[0]
	c.mutex.Unlock()
	if entry.key != *key || entry.x == [32]byte{} {
		return false
	}
	var x, y field.Element
	decodeY(&x, &entry.x)
	decodeY(&y, key)
	point.setCoordinates(&x, &y)
	return true
}

func (c *keyCache) storePoint(key *[32]byte, x *field.Element) {
	set, entry := c.getSet(key), keyCacheEntry{key: *key, x: [32]byte(x.Bytes())}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if set[0].x == [32]byte{} {
		set[0] = entry
	} else {
		set[1] = entry
	}
}
