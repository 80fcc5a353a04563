package keys

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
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

// ReadEd25519File reads a file in the format of WriteEd25519File.
func ReadEd25519File(path string) (ed25519.PrivateKey, error) {
	content, err := readSmallFile(path)
	if err != nil {
		return nil, fmt.Errorf("read Ed25519 key: %w", err)
	}
	key, err := parseEd25519Seed(content)
	if err != nil {
		return nil, fmt.Errorf("read Ed25519 key %s: %w", path, err)
	}
	return key, nil
}

// parseEd25519Seed accepts surrounding white space and either letter case. Its errors never quote the content.
func parseEd25519Seed(content []byte) (ed25519.PrivateKey, error) {
	digits := bytes.TrimSpace(content)
	if len(digits) != 2*ed25519.SeedSize {
		return nil, fmt.Errorf("length=%d characters, expected %d hex digits", len(digits), 2*ed25519.SeedSize)
	}
	seed, err := hex.AppendDecode(nil, digits)
	if err != nil {
		return nil, errors.New("the seed contains a character that is not a hex digit")
	}
	return ed25519.NewKeyFromSeed(seed), nil
}
