// Package pagefile reads and writes files of checksummed pages, so that a read at any offset is checked (NODE-STORE-3).
// A page has 1,020 bytes of payload and their CRC-32C, combined with the page's index.
package pagefile

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"
)

// The sizes of a page on disk and of its payload.
const (
	PageBytes    = 1024
	PayloadBytes = PageBytes - crc32.Size
)

// batchPages are read or written in one system call.
const batchPages = 64

// ErrDamaged reports a wrong checksum or a missing page.
var ErrDamaged = errors.New("damaged data")

// IsUnreadable reports whether err is a failure to open or read an existing file, other than a lack of descriptors or memory.
// The data may be intact, so unlike ErrDamaged it is no reason to truncate or delete a file.
func IsUnreadable(err error) bool {
	var failure *os.PathError
	if !errors.As(err, &failure) || failure.Op != "open" && failure.Op != "read" {
		return false
	}
	return !errors.Is(failure, os.ErrNotExist) && !errors.Is(failure, syscall.EMFILE) && !errors.Is(failure, syscall.ENFILE) && !errors.Is(failure, syscall.ENOMEM)
}

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	batchPool  = sync.Pool{New: func() any { return new([batchPages * PageBytes]byte) }}
)

// ComputeChecksum returns the CRC-32C of the concatenated parts.
func ComputeChecksum(parts ...[]byte) (checksum uint32) {
	for _, part := range parts {
		checksum = crc32.Update(checksum, castagnoli, part)
	}
	return checksum
}

func computePageChecksum(page []byte, pageIndex int64) uint32 {
	return crc32.Checksum(page[:PayloadBytes], castagnoli) + uint32(pageIndex)
}

// CountPages returns the number of pages that hold a payload.
func CountPages(payloadBytes int64) int64 { return (payloadBytes + PayloadBytes - 1) / PayloadBytes }

// Writer writes consecutive pages.
type Writer struct {
	file      io.WriterAt
	firstPage int64
	batch     *[batchPages * PageBytes]byte
	length    int // Of the used part of batch.
}

// NewWriter starts at a page index. The caller must call Finish.
func NewWriter(file io.WriterAt, firstPage int64) *Writer {
	return &Writer{file: file, firstPage: firstPage, batch: batchPool.Get().(*[batchPages * PageBytes]byte)}
}

func (w *Writer) Write(payload []byte) (written int, err error) {
	for written < len(payload) && err == nil {
		pageStart := w.length - w.length%PageBytes
		count := copy(w.batch[w.length:pageStart+PayloadBytes], payload[written:])
		written += count
		w.length += count
		if w.length == pageStart+PayloadBytes {
			w.sealPage()
		}
		if w.length == len(w.batch) {
			err = w.flushPage()
		}
	}
	return written, err
}

func (w *Writer) sealPage() {
	pageIndex := w.length / PageBytes
	page := w.batch[pageIndex*PageBytes:][:PageBytes]
	clear(page[w.length%PageBytes:])
	binary.LittleEndian.PutUint32(page[PayloadBytes:], computePageChecksum(page, w.firstPage+int64(pageIndex)))
	w.length = (pageIndex + 1) * PageBytes
}

func (w *Writer) flushPage() error {
	_, err := w.file.WriteAt(w.batch[:w.length], w.firstPage*PageBytes)
	w.firstPage, w.length = w.firstPage+int64(w.length/PageBytes), 0
	return err
}

// Finish pads and writes the last page, and returns the index of the next one. It does not fsync.
func (w *Writer) Finish() (nextPage int64, err error) {
	defer batchPool.Put(w.batch)
	if w.length%PageBytes > 0 {
		w.sealPage()
	}
	err = w.flushPage()
	return w.firstPage, err
}

// File is what a Reader reads.
type File interface {
	io.ReaderAt
	Name() string
}

// Path is a File that is open only during each read, so that a slow reader holds no descriptor (NET-TRANSPORT-1).
type Path string

// Name implements File.
func (p Path) Name() string { return string(p) }

// ReadAt implements File.
func (p Path) ReadAt(target []byte, offset int64) (int, error) {
	file, err := os.Open(string(p))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(target, offset)
}

// Reader reads the payload of a page file. It keeps the last page, and is not safe for concurrent use.
type Reader struct {
	file       File
	cachedPage int64
	cached     [PayloadBytes]byte
}

// NewReader does not take ownership of file.
func NewReader(file File) *Reader { return &Reader{file: file, cachedPage: -1} }

// ReadAt fills target from a payload offset, or returns an error.
func (r *Reader) ReadAt(target []byte, offset int64) (read int, err error) {
	if offset/PayloadBytes == r.cachedPage {
		read = copy(target, r.cached[offset%PayloadBytes:])
	}
	batch := batchPool.Get().(*[batchPages * PageBytes]byte)
	defer batchPool.Put(batch)
	for read < len(target) {
		pageIndex := (offset + int64(read)) / PayloadBytes
		pages := batch[:min(batchPages, CountPages(offset+int64(len(target)))-pageIndex)*PageBytes]
		if _, err := r.file.ReadAt(pages, pageIndex*PageBytes); errors.Is(err, io.EOF) {
			return read, fmt.Errorf("%s ends before page %d: %w", r.file.Name(), pageIndex+int64(len(pages)/PageBytes), ErrDamaged)
		} else if err != nil {
			return read, err
		}
		for ; len(pages) > 0; pages, pageIndex = pages[PageBytes:], pageIndex+1 {
			if binary.LittleEndian.Uint32(pages[PayloadBytes:]) != computePageChecksum(pages, pageIndex) {
				return read, fmt.Errorf("%s has a wrong checksum in page %d: %w", r.file.Name(), pageIndex, ErrDamaged)
			}
			read += copy(target[read:], pages[(offset+int64(read))%PayloadBytes:PayloadBytes])
			if read == len(target) {
				r.cachedPage, r.cached = pageIndex, [PayloadBytes]byte(pages)
			}
		}
	}
	return read, nil
}

// ReadPath is Reader.ReadAt on a file that it opens and closes.
func ReadPath(path string, target []byte, offset int64) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = NewReader(file).ReadAt(target, offset)
	return err
}

// TemporarySuffix marks a file that Create did not finish.
const TemporarySuffix = ".partial"

// maxDirtyBytes of a new file are written between two fsyncs. The fsyncs of a vote round would wait for a longer queue on the disk.
const maxDirtyBytes = 4 << 20

type syncingFile struct {
	*os.File
	dirtyBytes int
}

func (f *syncingFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.dirtyBytes >= maxDirtyBytes {
		if err := f.Sync(); err != nil {
			return 0, err
		}
		f.dirtyBytes = 0
	}
	f.dirtyBytes += len(data)
	return f.File.WriteAt(data, offset)
}

// Create writes a page file that appears complete and durable, or not at all.
func Create(path string, write func(io.Writer) error) error {
	file, err := os.OpenFile(path+TemporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	writer := NewWriter(&syncingFile{File: file}, 0)
	err = write(writer)
	_, finishErr := writer.Finish()
	err = errors.Join(err, finishErr, file.Sync(), file.Close())
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes a directory's entries durable.
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// OpenDirectory durably creates a directory if it is missing, removes unfinished files and returns the sorted names of the others.
func OpenDirectory(path string) (names []string, err error) {
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	// An earlier process may have stopped between creating an entry and syncing it.
	if err := errors.Join(SyncDirectory(filepath.Dir(path)), SyncDirectory(path)); err != nil {
		return nil, err
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) == TemporarySuffix {
			err = errors.Join(err, os.Remove(filepath.Join(path, entry.Name())))
		} else {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

// SizeBytes is the length of the prefix that PrefixSize adds.
const SizeBytes = 4

// PrefixSize returns data with its length before it.
func PrefixSize(data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), data...)
}

// ReadSized returns the data of a page file that starts with the output of PrefixSize.
func ReadSized(path string) ([]byte, error) {
	var size [SizeBytes]byte
	if err := ReadPath(path, size[:], 0); err != nil {
		return nil, err
	}
	data := make([]byte, binary.LittleEndian.Uint32(size[:]))
	return data, ReadPath(path, data, SizeBytes)
}

// SkipSized returns what follows the output of PrefixSize at the start of the file.
func (r *Reader) SkipSized() (io.ReaderAt, error) {
	var size [SizeBytes]byte
	_, err := r.ReadAt(size[:], 0)
	return io.NewSectionReader(r, SizeBytes+int64(binary.LittleEndian.Uint32(size[:])), math.MaxInt64/2), err
}
