package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const clientName = "heron"

// claimDirectory locks the directory, checks or writes its owner, and makes its content durable (NODE-STORE-1).
func (s *Store) claimDirectory() error {
	if err := s.lockDirectory(); err != nil {
		return err
	}
	path := s.getPath("client")
	if !slices.ContainsFunc(s.listDirectory(""), isStoreEntry) {
		s.writeBytes(path+".new", true, []byte(clientName+"\n"))
		s.checkError("rename the client file", s.FS.Rename(path+".new", path))
	}
	content, err := s.readFile(path, 256)
	if err != nil {
		return err
	}
	switch owner := strings.TrimSpace(strings.Trim(string(content), "\x00")); owner {
	case clientName:
	case "":
		return fmt.Errorf("NODE-STORE-1: %s is missing or empty, so the directory is damaged or not a store; "+
			"if it is a store, write the name of the client that made it, such as %s, to that file", path, clientName)
	default:
		return fmt.Errorf("NODE-STORE-1: the store in %s belongs to client=%q, expected %q", s.Directory, owner, clientName)
	}
	s.syncTree(s.Directory)
	if parent, err := s.FS.OpenDir(s.getPath("..")); err == nil { // The node may have no permission to read it.
		s.checkError("fsync the parent directory", errors.Join(parent.Sync(), parent.Close()))
	}
	return nil
}

// isStoreEntry is false for the entries that a new directory may have.
func isStoreEntry(name string) bool {
	return name != "lock" && name != "lost+found" && !strings.HasPrefix(name, ".client") && !strings.HasPrefix(name, "client.")
}

// lockDirectory takes the lock that all clients share. Pebble's own lock excludes only heron.
func (s *Store) lockDirectory() error {
	if err := s.FS.MkdirAll(s.Directory, 0o700); err != nil {
		return err
	}
	file, err := s.FS.OpenReadWrite(s.getPath("lock"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, file)
	if file.Fd() == vfs.InvalidFd { // No other process sees a file system in memory.
		return nil
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("NODE-STORE-1: lock %s (is it in use by another node?): %w", s.Directory, err)
	}
	return nil
}

// syncTree fsyncs path and everything below it. After a restore, that may be only in the page cache.
func (s *Store) syncTree(path string) {
	info, err := s.FS.Stat(path)
	s.checkError("stat a file", err)
	if info.IsDir() {
		names, err := s.FS.List(path)
		s.checkError("list a directory", err)
		for _, name := range names {
			if name != "lost+found" {
				s.syncTree(s.FS.PathJoin(path, name))
			}
		}
		s.syncDirectory(path)
	} else if info.Mode().IsRegular() {
		file, err := s.FS.Open(path)
		s.checkError("open a file", err)
		s.checkError("fsync "+path, errors.Join(file.Sync(), file.Close()))
	}
}
