// Package durable creates files and directories that survive a power loss once the call has returned.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"puddlewick.example/puddlewick/protocol/keys"
)

// WriteFile atomically creates or replaces path. An existing file keeps its mode.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	return keys.ReplaceFile(path, content, mode, func(*os.File) error { return nil })
}

// UpdateFile is WriteFile for an operator's file that a service reads. It writes the target of a
// symbolic link, so the caller must have validated the existing content. Run as root, it gives the
// file its previous owner, or a new file that of its directory.
func UpdateFile(path string, content []byte, mode fs.FileMode) error {
	ownerPath := filepath.Dir(path)
	if targetPath, err := filepath.EvalSymlinks(path); err == nil {
		path, ownerPath = targetPath, targetPath
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return keys.ReplaceFile(path, content, mode, func(file *os.File) error {
		if os.Geteuid() != 0 {
			return nil
		}
		return copyOwner(ownerPath, file)
	})
}

// InheritOwner calls create, which may add directory, its ancestors and its entries. Run as root, it then
// gives each added one the owner of its parent directory, also if create has failed.
func InheritOwner(directory string, create func() error) error {
	if os.Geteuid() != 0 {
		return create()
	}
	oldPaths, err := listExistingPaths(directory)
	if err != nil {
		return err
	}
	createErr := create()
	paths, err := listExistingPaths(directory)
	for _, path := range paths {
		if !slices.Contains(oldPaths, path) {
			err = errors.Join(err, copyParentOwner(path))
		}
	}
	return errors.Join(createErr, err)
}

// listExistingPaths returns the ancestors of directory, directory itself and its entries, parents first.
func listExistingPaths(directory string) ([]string, error) {
	var paths []string
	for path := filepath.Clean(directory); path != filepath.Dir(path); path = filepath.Dir(path) {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			paths = slices.Insert(paths, 0, path)
		}
	}
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return paths, nil
	}
	for _, entry := range entries {
		paths = append(paths, filepath.Join(directory, entry.Name()))
	}
	return paths, err
}

func copyParentOwner(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	return errors.Join(copyOwner(filepath.Dir(path), file), file.Sync(), file.Close())
}

func copyOwner(sourcePath string, target *os.File) error {
	var status syscall.Stat_t
	if err := syscall.Stat(sourcePath, &status); err != nil {
		return &fs.PathError{Op: "stat", Path: sourcePath, Err: err}
	}
	return target.Chown(int(status.Uid), int(status.Gid))
}

// CreateDirectory creates a directory with mode 0700. It fails with fs.ErrExist if path exists.
func CreateDirectory(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	return keys.SyncDirectory(filepath.Dir(filepath.Clean(path)))
}

// EnsureDirectory applies CreateDirectory to path and to its ancestors, where they are missing.
func EnsureDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(path))
	if err := EnsureDirectory(parent); err != nil {
		return err
	}
	err := CreateDirectory(path)
	if errors.Is(err, fs.ErrExist) { // Another process has created it, and may not have fsynced it yet.
		return keys.SyncDirectory(parent)
	}
	return err
}
