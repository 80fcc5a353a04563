package sdk

import (
	"cmp"
	"crypto"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/singleflight"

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

// KeyReloader is an optional interface of a KeyLister whose list can lack keys that were added to its store.
type KeyReloader interface {
	// ReloadKeys adds those keys to the list. It returns an error if it cannot read one of them.
	ReloadKeys() error
}

// KeyFiles finds keys by their public half, so an old and a new key may coexist during a rotation.
type KeyFiles struct {
	paths []string

	reads singleflight.Group // By file path.

	mutex     sync.Mutex // It is never held while a file or a device is read.
	keys      map[types.EdKey]crypto.Signer
	readFiles map[string]os.FileInfo
}

// OpenKeyFiles reads key files, and every *.key file of the paths that are directories. A
// file has a seed, an encrypted keystore or a PKCS#11 URI (package keyloader). A key that
// is not found later makes it read the files that are new or have changed.
func OpenKeyFiles(paths ...string) (*KeyFiles, error) {
	files := &KeyFiles{paths: paths, keys: map[types.EdKey]crypto.Signer{}, readFiles: map[string]os.FileInfo{}}
	filePaths, err := files.listUnreadFiles()
	for index := 0; err == nil && index < len(filePaths); index++ {
		err = files.readFile(filePaths[index])
	}
	return files, err
}

// listUnreadFiles also returns, with an error, the files of the other paths.
func (f *KeyFiles) listUnreadFiles() (unread []string, failure error) {
	for _, path := range f.paths {
		filePaths, err := listKeyFiles(path)
		if err != nil {
			failure = cmp.Or(failure, fmt.Errorf("read keys: %w", err))
			continue
		}
		unread = append(unread, slices.DeleteFunc(filePaths, f.isFileRead)...)
	}
	return unread, failure
}

func (f *KeyFiles) isFileRead(path string) bool {
	info, err := os.Stat(path)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous := f.readFiles[path]
	return err == nil && os.SameFile(info, previous) && info.ModTime().Equal(previous.ModTime())
}

func (f *KeyFiles) readFile(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return fmt.Errorf("read key: %w", err)
	}
	key, err := keyloader.Open(path)
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keys[keys.GetPublicKey(key)], f.readFiles[path] = key, info
	return nil
}

// searchFiles reads concurrently until isFound returns true, so that a device that does not answer hides no other key.
func (f *KeyFiles) searchFiles(isFound func() bool) error {
	filePaths, err := f.listUnreadFiles()
	readErrors := make(chan error, len(filePaths))
	for _, path := range filePaths {
		go func() {
			_, err, _ := f.reads.Do(path, func() (any, error) { return nil, f.readFile(path) })
			readErrors <- err
		}()
	}
	for index := 0; index < len(filePaths) && !isFound(); index++ {
		err = cmp.Or(err, <-readErrors)
	}
	return err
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

// ReloadKeys implements KeyReloader. It reads the files that are new or have changed.
func (f *KeyFiles) ReloadKeys() error { return f.searchFiles(func() bool { return false }) }

// ListKeys implements KeyLister with the files read so far.
func (f *KeyFiles) ListKeys() []crypto.Signer {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Collect(maps.Values(f.keys))
}

// GetKey implements Keys.
func (f *KeyFiles) GetKey(account uint64, publicKey types.EdKey) (crypto.Signer, error) {
	var err error
	if !f.HasKey(publicKey) {
		err = f.searchFiles(func() bool { return f.HasKey(publicKey) })
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if key := f.keys[publicKey]; key != nil {
		return key, nil
	}
	if err != nil {
		return nil, fmt.Errorf("no readable file has the key of account=%d: %w", account, err)
	}
	return nil, fmt.Errorf("%w for account=%d with public_key=%s in the key paths %q", ErrKeyNotFound, account, publicKey, f.paths)
}
