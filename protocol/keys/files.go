// Package keys derives and stores key material: EIP-2333 derivation of a
// group's BLS keys, EIP-2335 keystores, Ed25519 seed files and credential files.
package keys

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// maxFileBytes bounds every key, keystore and password file. A keystore is about 800 bytes.
const maxFileBytes = 64 << 10

// Durability selects whether a new key file is fsynced.
type Durability bool

const (
	// Durable fsyncs the file and its directory before returning.
	Durable Durability = false
	// Unsynced skips both fsyncs. Use it only for keys that can be derived again, such as a
	// development network's, which has thousands of files (journal/group-keys.md).
	Unsynced Durability = true
)

// createSecretFile creates path with mode 0600. It never replaces an existing file.
func createSecretFile(path string, content []byte, durability Durability) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err == nil && durability == Durable {
		err = errors.Join(file.Sync(), SyncDirectory(filepath.Dir(path)))
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// ReplaceFile atomically and durably creates or replaces path, whose existing mode it keeps. setOwner gets the new file while it is empty.
func ReplaceFile(path string, content []byte, mode os.FileMode, setOwner func(*os.File) error) error {
	// By default renameio writes the content in $TMPDIR first, and it never fsyncs the rename.
	directory := filepath.Dir(path)
	pending, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory), renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer pending.Cleanup() //nolint:errcheck // At worst a temporary file remains.
	if err := setOwner(pending.File); err != nil {
		return err
	}
	if _, err := pending.Write(content); err != nil {
		return err
	}
	if err := pending.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDirectory(directory)
}

// SyncDirectory fsyncs a directory, which makes the creation or renaming of its entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CheckSecretMode refuses a file that a group or others can read or write. Its ACL may let one more user read it.
func CheckSecretMode(path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	excessMode := info.Mode().Perm() & 0o066
	if excessMode == 0 || excessMode == 0o040 && hasSingleUserACL(path) { // With an ACL, the group's bits show its mask.
		return nil
	}
	return fmt.Errorf("%s: mode=%04o, expected no read or write permission for group or others (chmod 600)", path, info.Mode().Perm())
}

// ReadSecretFile reads a file of at most 64 KiB that passes CheckSecretMode.
func ReadSecretFile(path string) ([]byte, error) {
	if err := CheckSecretMode(path); err != nil {
		return nil, err
	}
	return readSmallFile(path)
}

// readSmallFile reads a file of at most maxFileBytes.
func readSmallFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(content) > maxFileBytes {
		return nil, fmt.Errorf("%s: size exceeds the limit of %d bytes", path, maxFileBytes)
	}
	return content, nil
}

// decodeHexFile accepts a 0x prefix, upper case and surrounding white space. Its error never quotes the content.
func decodeHexFile(content []byte) ([]byte, error) {
	decoded, err := hex.AppendDecode(nil, bytes.TrimPrefix(bytes.ToLower(bytes.TrimSpace(content)), []byte("0x")))
	if err != nil {
		return nil, errors.New("the content is not an even number of hex digits")
	}
	return decoded, nil
}
