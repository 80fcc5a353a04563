package credential

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"puddlewick.example/puddlewick/protocol/types"
)

// A serial has 53 bits, which any JSON reader keeps exact. The random ones spare the issuer a
// counter. The checksum exists because the chain revokes any number, issued or not.
const (
	serialRandomBits   = 37
	serialChecksumBits = 16
	// keySerialMask alters the checksum of a derived serial, so that no random one equals it.
	keySerialMask = 0x5a5a
)

func (i Issuer) generateSerial() uint64 {
	return appendChecksum(rand.Uint64N(1<<serialRandomBits), i.Member, i.GenesisRoot)
}

// deriveSerial gives all credentials for one node or signer key the same serial. One revocation then
// covers its renewals and those by the member's next key, and the chain shows that the key is revoked.
func (i Issuer) deriveSerial(subject [32]byte) uint64 {
	digest := sha256.Sum256(subject[:])
	return appendChecksum(binary.BigEndian.Uint64(digest[:])>>(64-serialRandomBits), i.Member, i.GenesisRoot) ^ keySerialMask
}

// IsKeySerial reports whether serial has the checksum of one that is derived from a node or signer key of member.
func IsKeySerial(serial, member uint64, genesisRoot types.Root) bool {
	return HasValidChecksum(serial^keySerialMask, member, genesisRoot)
}

// HasValidChecksum reports whether serial can have been generated for member on this chain. A
// mistyped serial, or another member's, passes with a probability of 2^-16.
func HasValidChecksum(serial, member uint64, genesisRoot types.Root) bool {
	return serial == appendChecksum(serial>>serialChecksumBits, member, genesisRoot)
}

func appendChecksum(randomBits, member uint64, genesisRoot types.Root) uint64 {
	digest := sha256.Sum256(fmt.Appendf(nil, "%s/%d/%d", genesisRoot, member, randomBits))
	return randomBits<<serialChecksumBits | uint64(binary.BigEndian.Uint16(digest[:]))
}
