package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
)

// formatVersion covers every file in the data directory (NODE-STORE-1).
// Version 2 adds states of the extended shape, the highest certificate and holes in block files.
// Version 3 adds the manifest of held/ and the watermark of chain/. Open creates both for an earlier store, and changes nothing else.
// Version 4 adds the journal of the table, which starts empty, and what protocol version 3 stores.
const formatVersion = 4

// manifestFormatVersion is the first in which held/ must have its manifest.
const manifestFormatVersion = 3

const (
	clientName       = "coot"
	lostAndFoundName = "lost+found"
)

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
	err := checkClient(directory)
	if err == nil {
		err = syncDataDirectory(directory)
	}
	if err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return lock, nil
}

// isStoreContent reports whether an entry of a data directory shows that it is not new.
func isStoreContent(entry fs.DirEntry) bool {
	name := entry.Name()
	return name != "lock" && name != lostAndFoundName && !strings.HasPrefix(name, ".client") && !strings.HasPrefix(name, "client.")
}

// checkClient claims a new directory for this client, and refuses any other unless its file client names this client.
func checkClient(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, "client")
	if !slices.ContainsFunc(entries, isStoreContent) {
		return renameio.WriteFile(path, []byte(clientName+"\n"), 0o600, renameio.WithTempDir(directory))
	}
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	name := strings.Trim(string(content), " \t\r\n\x00")
	if name == "" {
		return fmt.Errorf("NODE-STORE-1: %s is missing or empty, so datadir is damaged or not a store; "+
			"if it is a store, write the name of the client that created it to that file", path)
	}
	if name != clientName {
		return fmt.Errorf("NODE-STORE-1: %s names the client %.64q, expected %q", path, name, clientName)
	}
	return nil
}

// syncDataDirectory fsyncs every file and directory, because a restore or a crash may have left them in the page cache only.
func syncDataDirectory(directory string) error {
	// The node has not created a data directory whose parent it may not read.
	if err := pagefile.SyncDirectory(filepath.Join(directory, "..")); err != nil && !errors.Is(err, os.ErrPermission) {
		return err
	}
	return syncTree(directory)
}

// syncTree follows symbolic links, which may put a part of the store on another disk.
func syncTree(path string) error {
	info, err := os.Stat(path)
	if err != nil || !info.IsDir() && !info.Mode().IsRegular() || info.Name() == lostAndFoundName {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if info.IsDir() {
		names, err := file.Readdirnames(0)
		if err != nil {
			return err
		}
		for _, name := range names {
			if err := syncTree(filepath.Join(path, name)); err != nil {
				return err
			}
		}
	}
	return file.Sync()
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
	return pagefile.Create(path, func(writer io.Writer) error {
		return binary.Write(writer, binary.LittleEndian, uint64(formatVersion))
	})
}
