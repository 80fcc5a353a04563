package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

// formatVersion covers every file in the data directory (NODE-STORE-1).
// Version 2 adds states of the extended shape, the highest certificate and holes in block files.
// Version 3 adds the manifest of held/ and the watermark of chain/. Open creates both for an earlier store, and changes nothing else.
const formatVersion = 3

const clientName = "coot"

// claimDirectory locks a data directory, refuses one that is not this client's, and makes its content durable (NODE-STORE-1).
func claimDirectory(directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "lock"))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, fmt.Errorf("lock datadir=%s: %w", directory, err)
	} else if !isLocked {
		return nil, fmt.Errorf("datadir=%s is locked by another process", directory)
	}
	if err := checkClient(filepath.Join(directory, "client")); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return lock, nil
}

// checkClient claims a directory for this client, or refuses another client's (NODE-STORE-1).
func checkClient(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return renameio.WriteFile(path, []byte(clientName+"\n"), 0o600)
	}
	if name := strings.TrimSpace(string(content)); err == nil && name != clientName {
		return fmt.Errorf("NODE-STORE-1: %s names the client %.64q, expected %q", path, name, clientName)
	}
	return err
}

// readFormat returns zero for a new store, and refuses a newer one.
func readFormat(path string) (uint64, error) {
	var encoded [8]byte
	err := pagefile.ReadPath(path, encoded[:], 0)
	if errors.Is(err, os.ErrNotExist) {
		// The file is created before chain/.
		if _, err := os.Stat(filepath.Join(filepath.Dir(path), "chain")); !errors.Is(err, os.ErrNotExist) {
			return 0, fmt.Errorf("NODE-STORE-3: %s is missing: %w; restore the data directory, or move it away to sync again", path, pagefile.ErrDamaged)
		}
		return 0, nil
	}
	stored := binary.LittleEndian.Uint64(encoded[:])
	if stored > formatVersion {
		return 0, fmt.Errorf("NODE-STORE-1: %s has format_version=%d, expected at most %d", path, stored, formatVersion)
	}
	return stored, err
}

// writeFormat marks a store, so that the program which wrote an earlier format no longer opens it.
func writeFormat(path string) error {
	// The node has not created a data directory whose parent it may not read.
	if err := pagefile.SyncDirectory(filepath.Dir(filepath.Dir(path))); err != nil && !errors.Is(err, os.ErrPermission) {
		return err
	}
	return pagefile.Create(path, func(writer io.Writer) error {
		return binary.Write(writer, binary.LittleEndian, uint64(formatVersion))
	})
}
