package state

import (
	"crypto/rand"
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	signatureCacheBytes = 1 << 20
	verifiedPartEntries = 2 * types.MaxParts
)

// fingerprint is a truncated SHA-256 of a secret salt, a key and a signed transfer. Without the salt
// nobody can search for a collision.
type fingerprint [16]byte

// SignatureCache is a direct-mapped set of the transfers whose signatures verified in recent blocks.
// Competing blocks have mostly the same transfers. Only AddVerifiedPart is safe for concurrent use.
type SignatureCache struct {
	salt    [16]byte
	entries [signatureCacheBytes / len(fingerprint{})]fingerprint
	// parts maps the root of a previewed part to the digest of the keys under which it verified.
	parts *lru.Cache[types.Root, types.Root]
}

// NewSignatureCache returns an empty cache.
func NewSignatureCache() *SignatureCache {
	cache := &SignatureCache{parts: lru.New[types.Root, types.Root](verifiedPartEntries)}
	rand.Read(cache.salt[:])
	return cache
}

// AddVerifiedPart notes that every signature of a part verifies under keys, a result of
// AppendSenderKeys without a key of small order (PART-PREVIEW-4).
func (c *SignatureCache) AddVerifiedPart(partRoot types.Root, keys []byte) {
	c.parts.Add(partRoot, merkle.HashBytes(keys))
}

// The next four methods accept a nil cache.

func (c *SignatureCache) hasPart(partRoot types.Root, keys []byte) bool {
	if c == nil {
		return false
	}
	digest, found := c.parts.Peek(partRoot)
	return found && digest == merkle.HashBytes(keys)
}

func (c *SignatureCache) computeFingerprint(key *types.EdKey, transfer *types.TransferRecord) fingerprint {
	if c == nil {
		return fingerprint{}
	}
	var input [len(c.salt) + len(key) + len(transfer)]byte
	digest := merkle.HashBytes(append(append(append(input[:0], c.salt[:]...), key[:]...), transfer[:]...))
	return fingerprint(digest[:])
}

func (c *SignatureCache) hasFingerprint(value fingerprint) bool {
	return c != nil && *c.getEntry(value) == value
}

func (c *SignatureCache) addFingerprint(value fingerprint) {
	if c != nil {
		*c.getEntry(value) = value
	}
}

func (c *SignatureCache) getEntry(value fingerprint) *fingerprint {
	return &c.entries[binary.LittleEndian.Uint32(value[:])%uint32(len(c.entries))]
}
