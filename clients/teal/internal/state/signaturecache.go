package state

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const signatureCacheBytes = 1 << 20

// fingerprint is a truncated SHA-256 of a secret salt, a key and a signed transfer. Without the salt
// nobody can search for a collision.
type fingerprint [16]byte

// SignatureCache is a direct-mapped set of the transfers whose signatures verified in recent blocks.
// Competing blocks have mostly the same transfers. It is not safe for concurrent use.
type SignatureCache struct {
	salt    [16]byte
	entries [signatureCacheBytes / len(fingerprint{})]fingerprint
}

// NewSignatureCache returns an empty cache.
func NewSignatureCache() *SignatureCache {
	cache := new(SignatureCache)
	rand.Read(cache.salt[:])
	return cache
}

// computeFingerprints returns the fingerprint of each transfer under its sender's key in current, or
// nil for a nil cache.
func (c *SignatureCache) computeFingerprints(current *State, transfers types.Transfers) []fingerprint {
	if c == nil {
		return nil
	}
	fingerprints, input := make([]fingerprint, transfers.Len()), []byte(nil)
	for index := range fingerprints {
		transfer := transfers.Get(index)
		input = append(append(append(input[:0], c.salt[:]...), current.GetAccount(transfer.GetSender()).GetKey()[:]...), transfer[:]...)
		digest := sha256.Sum256(input)
		fingerprints[index] = fingerprint(digest[:])
	}
	return fingerprints
}

func (c *SignatureCache) getEntry(value fingerprint) *fingerprint {
	return &c.entries[binary.LittleEndian.Uint32(value[:])%uint32(len(c.entries))]
}
