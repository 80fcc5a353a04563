package keys

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
)

// WriteEd25519File creates path, with mode 0600, holding the key's seed as 64 hex digits and a
// newline. It fails with fs.ErrExist instead of replacing a file.
func WriteEd25519File(path string, key ed25519.PrivateKey, durability Durability) error {
	if err := createSecretFile(path, []byte(hex.EncodeToString(key.Seed())+"\n"), durability); err != nil {
		return fmt.Errorf("write Ed25519 key: %w", err)
	}
	return nil
}

// ReadEd25519File reads a file in the format of WriteEd25519File. It refuses a file that its group
// or others can read.
func ReadEd25519File(path string) (ed25519.PrivateKey, error) {
	content, err := ReadSecretFile(path)
	if err != nil {
		return nil, fmt.Errorf("read Ed25519 key: %w", err)
	}
	key, err := ParseEd25519Seed(content)
	if err != nil {
		return nil, fmt.Errorf("read Ed25519 key %s: %w", path, err)
	}
	return key, nil
}

// ParseEd25519Seed parses the content of a file in the format of WriteEd25519File.
func ParseEd25519Seed(content []byte) (ed25519.PrivateKey, error) {
	seed, err := decodeHexFile(content)
	if err != nil {
		return nil, err
	}
	if len(seed) != ed25519.SeedSize {
		return nil, fmt.Errorf("length=%d hex digits, expected %d", 2*len(seed), 2*ed25519.SeedSize)
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
