package devnetdir

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"puddlewick.example/puddlewick/protocol/ed25519"
	"puddlewick.example/puddlewick/protocol/keys"
)

// Seed is the text from which every key of a development network is derived.
type Seed string

// DefaultSeed is public, and so is every key derived from it.
const DefaultSeed Seed = "puddlewick-development"

// keyFileMarker starts every Ed25519 secret that a devnet writes to a file, so that a copy is
// recognized without the seed. A random key has it with a probability of 2^-64.
const keyFileMarker = "devnet!!"

func (s Seed) deriveBytes(purpose string, index uint64) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "puddlewick/devnet/%s/%d/%s", purpose, index, s))
}

// DeriveAccountKey returns the key of a genesis account. It takes about 15 µs.
func (s Seed) DeriveAccountKey(account uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s.deriveBytes("account", account))
}

// DeriveMemberKey returns the key of a genesis member.
func (s Seed) DeriveMemberKey(member uint64) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s.deriveBytes("member", member))
}

// DeriveProcessKey returns the transport key of a node or of its signer.
func (s Seed) DeriveProcessKey(index int, process Process) ed25519.PrivateKey {
	seed := s.deriveBytes(string(process), uint64(index))
	copy(seed[:], keyFileMarker)
	return ed25519.NewKeyFromSeed(seed)
}

// IsProcessKey reports whether DeriveProcessKey returned key, for any seed and index.
func IsProcessKey(key ed25519.PrivateKey) bool {
	return bytes.HasPrefix(key.Seed(), []byte(keyFileMarker))
}

// DeriveGroup returns the keys of the group whose signer runs beside node index.
func (s Seed) DeriveGroup(index, validatorCount int) (*keys.Group, error) {
	groupSeed := s.deriveBytes("groups", 0)
	return keys.DeriveGroup(groupSeed[:], uint32(index), validatorCount)
}
