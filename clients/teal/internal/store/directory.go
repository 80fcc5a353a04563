package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
)

const (
	lockName       = "lock"
	clientFileName = "client"
	// recoveryDirectoryName is in the root of an ext4 file system, and only the superuser can open it.
	recoveryDirectoryName = "lost+found"
)

// claimDirectory marks a new directory as teal's, and refuses any other that is not marked so (NODE-STORE-1).
// It requires the directory's lock.
func claimDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	path := filepath.Join(directory, clientFileName)
	if !slices.ContainsFunc(entries, isStoreContent) {
		return durable.ReplaceFile(path, []byte(clientName+"\n"))
	}
	data, err := os.ReadFile(path)
	switch owner := strings.Trim(string(data), "\x00 \t\r\n"); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return err
	case owner == "":
		return fmt.Errorf("the directory is damaged or not a store: it is not empty, but its file client is missing or empty; "+
			"if it is a store of %s, restore the file with `echo %[1]s > %s` (NODE-STORE-1)", clientName, path)
	case owner != clientName:
		return fmt.Errorf("the directory belongs to client=%q, expected %q (NODE-STORE-1)", owner, clientName)
	}
	return nil
}

// isStoreContent is false for the entries that a new directory may have.
func isStoreContent(entry fs.DirEntry) bool {
	name := entry.Name()
	return name != lockName && name != recoveryDirectoryName && !strings.HasPrefix(name, "."+clientFileName) && !strings.HasPrefix(name, clientFileName+".")
}

// syncDirectory makes durable what a restore, a copy or a crash has left in the page cache (NODE-STORE-1).
func syncDirectory(directory string) error {
	paths, err := listSyncPaths(directory)
	if err := cmp.Or(err, durable.SyncPaths(paths...)); err != nil {
		return err
	}
	if err := durable.SyncPaths(filepath.Dir(directory)); !errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// listSyncPaths returns the regular files and directories at and below path, children first. It follows symbolic links.
func listSyncPaths(path string) (paths []string, err error) {
	information, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, err
	case information.Mode().IsRegular():
		return []string{path}, nil
	case !information.IsDir() || information.Name() == recoveryDirectoryName:
		return nil, nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		children, err := listSyncPaths(filepath.Join(path, entry.Name()))
		if err != nil {
			return nil, err
		}
		paths = append(paths, children...)
	}
	return append(paths, path), nil
}
