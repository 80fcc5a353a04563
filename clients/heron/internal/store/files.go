package store

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func (s *Store) syncDirectory(path string) {
	directory, err := s.FS.OpenDir(path)
	s.checkError("open a directory", err)
	s.checkError("fsync "+path, errors.Join(directory.Sync(), directory.Close()))
}

func (s *Store) writeFile(path string, isDurable bool, write func(vfs.File) error) {
	file, err := s.FS.Create(path, vfs.WriteCategoryUnspecified)
	s.checkError("create a file", err)
	err = write(file)
	if err == nil && isDurable {
		err = file.Sync()
	}
	s.checkError("write "+path, errors.Join(err, file.Close()))
}

// writeBytes may modify data, as vfs.File does.
func (s *Store) writeBytes(path string, isDurable bool, data []byte) {
	s.writeFile(path, isDurable, func(file vfs.File) error {
		_, err := file.Write(data)
		return err
	})
}

// readFile returns up to maxBytes of a file; nothing for a missing one.
func (s *Store) readFile(path string, maxBytes int64) ([]byte, error) {
	file, err := s.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxBytes))
}

// IsSystemError reports whether a read failed in the operating system, for example for lack of
// file descriptors. Such an error does not show that the data is damaged.
func IsSystemError(err error) bool {
	_, isErrno := errors.AsType[syscall.Errno](err)
	return isErrno && !errors.Is(err, fs.ErrNotExist)
}

// IsResourceError reports whether a read failed for lack of file descriptors or memory. Unlike
// another system error, such as EIO, that ends without a repair of the data.
func IsResourceError(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

func (s *Store) listDirectory(name string) []string {
	names, err := s.FS.List(s.getPath(name))
	s.checkError("list a directory", err)
	return names
}

// readRange reads length bytes at offset, and checks their checksum.
func readRange(file vfs.File, offset, length uint64, checksum uint32) ([]byte, error) {
	data := make([]byte, length)
	return data, readInto(data, file, offset, checksum)
}

// listNumberedFiles returns the file names in a directory that are decimal numbers, in no order.
func (s *Store) listNumberedFiles(directory string) (numbers []uint64) {
	for _, name := range s.listDirectory(directory) {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func readInto(data []byte, file vfs.File, offset uint64, checksum uint32) error {
	if count, err := file.ReadAt(data, int64(offset)); count < len(data) {
		return fmt.Errorf("read %d bytes at offset=%d: %w", len(data), offset, errors.Join(io.ErrUnexpectedEOF, err))
	}
	if actual := computeChecksum(data); actual != checksum {
		return fmt.Errorf("%d bytes at offset=%d have checksum=%#x, expected %#x", len(data), offset, actual, checksum)
	}
	return nil
}
