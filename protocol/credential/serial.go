package credential

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// A serial has 53 bits, which any JSON reader keeps exact. The random ones spare the issuer a
// counter. The checksum exists because the chain revokes any number, issued or not.
const (
	serialRandomBits   = 37
	serialChecksumBits = 16
	// keySerialMask alters the checksum of a key serial, so that no random one equals it.
	keySerialMask = 0x5a5a
)

// GenerateSerial returns a random serial with the checksum of member on this chain.
func GenerateSerial(member uint64, genesisRoot types.Root) uint64 {
	return appendChecksum(rand.Uint64N(1<<serialRandomBits), member, genesisRoot)
}

// GetKeySerial returns the serial whose revocation covers every credential of member for subject (CRED-5).
func GetKeySerial(member uint64, subject [32]byte, genesisRoot types.Root) uint64 {
	digest := sha256.Sum256(subject[:])
	return appendChecksum(binary.BigEndian.Uint64(digest[:])>>(64-serialRandomBits), member, genesisRoot) ^ keySerialMask
}

// IsKeySerial reports whether serial has the checksum of a key serial of member.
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

// IsSerialRevoked reports whether core has a revocation of exactly that serial of member.
func IsSerialRevoked(member, serial uint64, core *types.StateCore) bool {
	return slices.Contains(core.Revocations, types.Revocation{Member: member, Serial: serial})
}

// IsRevoked reports whether core has revoked the credential's own serial or its subject's key serial (CRED-5).
func IsRevoked(credential types.Credential, core *types.StateCore, genesisRoot types.Root) bool {
	keySerial := GetKeySerial(credential.Member, credential.Subject, genesisRoot)
	return IsSerialRevoked(credential.Member, credential.Serial, core) || IsSerialRevoked(credential.Member, keySerial, core)
}
