// Package keyloader opens account and member keys. A key file holds a seed in hex, an encrypted
// keystore, or the PKCS#11 URI of a key in a device (docs/bank/keys.md).
//
// It is separate from package keys so that the signer program does not link PKCS#11.
package keyloader

import (
	"bytes"
	"crypto"
	"fmt"
	"os"
	"path/filepath"

	"puddlewick.example/puddlewick/protocol/keys"
)

// PasswordFileVariable is the environment variable with the path of the password of encrypted key files.
const PasswordFileVariable = "PUDDLEWICK_KEY_PASSWORD_FILE"

// Open returns the Ed25519 key of the file at path, which only its owner may be able to read.
// The signer is safe for concurrent use. It is an ed25519.PrivateKey unless the key is in a device.
func Open(path string) (crypto.Signer, error) {
	content, err := keys.ReadSecretFile(path)
	if err != nil {
		return nil, fmt.Errorf("read key: %w", err)
	}
	content = bytes.TrimSpace(content)
	var signer crypto.Signer
	switch {
	case bytes.HasPrefix(content, []byte("pkcs11:")):
		signer, err = openDeviceKey(string(content))
	case bytes.HasPrefix(content, []byte("{")):
		signer, err = decryptKey(content)
	default:
		signer, err = keys.ParseEd25519Seed(content)
	}
	if err != nil {
		return nil, fmt.Errorf("read key %s: %w", path, err)
	}
	return signer, nil
}

// EncryptFile atomically replaces the hex seed at path with an encrypted keystore, and returns the key.
func EncryptFile(path string) (crypto.Signer, error) {
	// Replacing a symbolic link would leave its target unencrypted.
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return nil, err
	}
	key, err := keys.ReadEd25519File(path)
	if err != nil {
		return nil, fmt.Errorf("%w; expected an unencrypted key file", err)
	}
	password, err := readPassword()
	if err != nil {
		return nil, err
	}
	content, err := keys.EncryptEd25519(key, password)
	if err != nil {
		return nil, fmt.Errorf("encrypt %s: %w", path, err)
	}
	if err := keys.ReplaceFile(path, content, 0o600, func(file *os.File) error { return keys.CopyOwner(path, file) }); err != nil {
		return nil, fmt.Errorf("replace %s: %w", path, err)
	}
	return key, nil
}

func decryptKey(content []byte) (crypto.Signer, error) {
	password, err := readPassword()
	if err != nil {
		return nil, err
	}
	return keys.DecryptEd25519(content, password)
}

func readPassword() (string, error) {
	path := os.Getenv(PasswordFileVariable)
	if path == "" {
		return "", fmt.Errorf("%s is unset, expected the path of a file with the key's password", PasswordFileVariable)
	}
	password, err := keys.ReadSecretFile(path)
	if err != nil {
		return "", fmt.Errorf("read %s: %w", PasswordFileVariable, err)
	}
	return string(password), nil
}
