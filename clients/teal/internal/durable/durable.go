// Package durable has the checksum and file primitives that the stores share.
package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
)

// ErrDamaged marks stored data that fails its checksum or contradicts other stored data.
var ErrDamaged = errors.New("stored data is damaged")

// IsLost reports whether err shows that stored data is damaged or missing, as opposed to a failure
// to read it, which may pass and is no reason to discard anything.
func IsLost(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, fs.ErrNotExist) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Seal returns the encoding of *pointer followed by its checksum.
func Seal(pointer any) []byte {
	data := ssz.Append(make([]byte, 0, ssz.Measure(pointer)+4), pointer)
	return binary.LittleEndian.AppendUint32(data, ComputeChecksum(data))
}

// Unseal is the inverse of Seal.
func Unseal[T any](sealed []byte) (*T, error) {
	value, size := new(T), len(sealed)-4
	if size < 0 || binary.LittleEndian.Uint32(sealed[size:]) != ComputeChecksum(sealed[:size]) {
		return nil, fmt.Errorf("%w: the checksum of a %T differs", ErrDamaged, *value)
	}
	if err := ssz.Decode(sealed[:size], value); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return value, nil
}

// SyncPaths flushes files or directories to stable storage.
func SyncPaths(paths ...string) error {
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// MakeDirectory creates a private directory and makes its entry durable.
func MakeDirectory(path string) error {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncPaths(filepath.Dir(path))
}

// ReplaceFile sets the contents of path atomically and durably.
func ReplaceFile(path string, data []byte) error {
	if err := renameio.WriteFile(path, data, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncPaths(filepath.Dir(path))
}

// GetVolumePath returns the path of a numbered file of an append-only store.
func GetVolumePath(directory string, number uint32) string {
	return filepath.Join(directory, fmt.Sprintf("%08d.log", number))
}

// ListVolumes returns the ascending numbers of the files that GetVolumePath names.
func ListVolumes(directory string) ([]uint32, error) {
	entries, err := os.ReadDir(directory)
	var numbers []uint32
	for _, entry := range entries {
		var number uint32
		if _, err := fmt.Sscanf(entry.Name(), "%d.log", &number); err == nil && filepath.Base(GetVolumePath(directory, number)) == entry.Name() {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Extent is a range of a file with its checksum.
type Extent struct {
	Offset   uint64
	Size     uint32
	Checksum uint32
}

// NewExtent describes the concatenation of data, written at offset.
func NewExtent(offset int64, data ...[]byte) Extent {
	extent := Extent{Offset: uint64(offset)}
	for _, part := range data {
		extent.Size += uint32(len(part))
		extent.Checksum = crc32.Update(extent.Checksum, castagnoli, part)
	}
	return extent
}

// Read returns the extent's bytes after checking them.
func (e Extent) Read(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return e.ReadInto(nil, file)
}

// ReadInto is Read from an open file, into buffer if that has the capacity.
func (e Extent) ReadInto(buffer []byte, file *os.File) ([]byte, error) {
	data, path := slices.Grow(buffer[:0], int(e.Size))[:e.Size], file.Name()
	if _, err := file.ReadAt(data, int64(e.Offset)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: %s ends before offset=%d", ErrDamaged, path, e.Offset+uint64(e.Size))
	} else if err != nil {
		return nil, err
	}
	if checksum := ComputeChecksum(data); checksum != e.Checksum {
		return nil, fmt.Errorf("%w: %s at offset=%d has checksum=%#x, expected %#x", ErrDamaged, path, e.Offset, checksum, e.Checksum)
	}
	return data, nil
}

// ExtentReader reads an extent from an open file.
type ExtentReader struct {
	*io.SectionReader
	io.Closer
}

// Open checks the extent's bytes without keeping them, and returns a reader of them.
func (e Extent) Open(path string) (*ExtentReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	hash := crc32.New(castagnoli)
	size, err := io.Copy(hash, io.NewSectionReader(file, int64(e.Offset), int64(e.Size)))
	if err == nil && (size != int64(e.Size) || hash.Sum32() != e.Checksum) {
		err = fmt.Errorf("%w: %s at offset=%d has checksum=%#x, expected %#x", ErrDamaged, path, e.Offset, hash.Sum32(), e.Checksum)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &ExtentReader{io.NewSectionReader(file, int64(e.Offset), size), file}, nil
}
