package sdk

import (
	"crypto"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"puddlewick.example/puddlewick/protocol/keys"
	"puddlewick.example/puddlewick/protocol/keys/keyloader"
	"puddlewick.example/puddlewick/protocol/types"
)

// ErrKeyNotFound reports that the private key for an account's public key is missing.
var ErrKeyNotFound = errors.New("no private key")

// Keys finds private keys. Implementations are safe for concurrent use.
type Keys interface {
	// GetKey returns an Ed25519 signer for publicKey, which is the key of account, or ErrKeyNotFound.
	// The signer is called concurrently. An ed25519.PrivateKey is one.
	GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error)
}

// KeyLister is an optional interface of Keys. With it an outbox can confirm business
// details under a key that an account had between two rotations.
type KeyLister interface {
	// ListKeys returns the signers of all accounts, retired ones included.
	ListKeys() []crypto.Signer
}

// KeyFiles finds keys by their public half, so an old and a new key may coexist during a rotation.
type KeyFiles struct {
	paths []string

	mutex      sync.Mutex
	keys       map[types.EdKey]crypto.Signer
	isFileRead map[string]bool
}

// OpenKeyFiles reads key files, and every *.key file of the paths that are directories. A
// file has a seed, an encrypted keystore or a PKCS#11 URI (package keyloader). A key that
// is not found later makes it read the files that are new in those directories.
func OpenKeyFiles(paths ...string) (*KeyFiles, error) {
	files := &KeyFiles{paths: paths, keys: map[types.EdKey]crypto.Signer{}, isFileRead: map[string]bool{}}
	return files, files.readNewFiles()
}

func (f *KeyFiles) readNewFiles() error {
	for _, path := range f.paths {
		filePaths, err := listKeyFiles(path)
		if err != nil {
			return fmt.Errorf("read keys: %w", err)
		}
		for _, filePath := range filePaths {
			if f.isFileRead[filePath] {
				continue
			}
			key, err := keyloader.Open(filePath)
			if err != nil {
				return err
			}
			f.keys[keys.GetPublicKey(key)], f.isFileRead[filePath] = key, true
		}
	}
	return nil
}

func listKeyFiles(path string) (filePaths []string, err error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return []string{path}, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if strings.HasSuffix(entry.Name(), ".key") {
			filePaths = append(filePaths, filepath.Join(path, entry.Name()))
		}
	}
	return filePaths, err
}

// HasKey reports whether one of the files read so far has the private half of publicKey.
func (f *KeyFiles) HasKey(publicKey types.EdKey) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.keys[publicKey] != nil
}

// ListKeys implements KeyLister with the files read so far.
func (f *KeyFiles) ListKeys() []crypto.Signer {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Values(f.keys))
}

// GetKey implements Keys.
func (f *KeyFiles) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.keys[publicKey] == nil {
		if err := f.readNewFiles(); err != nil {
			return nil, err
		}
	}
	if key := f.keys[publicKey]; key != nil {
		return key, nil
	}
	return nil, fmt.Errorf("%w for account=%d with public_key=%s in the key paths %q", ErrKeyNotFound, account, publicKey, f.paths)
}
