package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// OpenBlock checks a block's bytes and returns a reader of them, so that serving a block takes no
// memory in proportion to it. If the bytes change meanwhile, the reader fails before their end.
func (s *Store) OpenBlock(entry *Entry) (io.Reader, error) {
	if entry.Header.GetSlot() == 0 {
		return bytes.NewReader(ssz.Marshal(&types.SignedBlock{Header: entry.Header})), nil
	}
	path := s.getBlockFilePath(entry.Header.GetSlot())
	file, err := s.FS.Open(path)
	if err != nil {
		return nil, s.recordReadError(entry, fmt.Errorf("read block %s: %w", entry.Root, err))
	}
	defer file.Close()
	if _, err := io.Copy(io.Discard, &blockReader{file: file, entry: entry}); err != nil {
		return nil, s.recordReadError(entry, err)
	}
	return &blockReader{file: transientFile{s.FS, path}, entry: entry}, nil
}

// transientFile is open only during a read, so that a slow consumer holds no descriptor (NET-TRANSPORT-1).
type transientFile struct {
	fileSystem vfs.FS
	path       string
}

func (f transientFile) ReadAt(output []byte, offset int64) (int, error) {
	file, err := f.fileSystem.Open(f.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.ReadAt(output, offset)
}

type blockReader struct {
	file      io.ReaderAt
	entry     *Entry
	readBytes uint64
	checksum  uint32
}

func (r *blockReader) Read(output []byte) (int, error) {
	if r.readBytes == r.entry.Length {
		return 0, io.EOF
	}
	output = output[:min(uint64(len(output)), r.entry.Length-r.readBytes)]
	if count, err := r.file.ReadAt(output, int64(r.entry.Offset+r.readBytes)); count < len(output) {
		return 0, fmt.Errorf("read block %s: %w", r.entry.Root, errors.Join(io.ErrUnexpectedEOF, err))
	}
	r.readBytes, r.checksum = r.readBytes+uint64(len(output)), crc32.Update(r.checksum, checksumTable, output)
	if r.readBytes == r.entry.Length && r.checksum != r.entry.Checksum {
		return 0, fmt.Errorf("block %s has checksum=%#x, expected %#x", r.entry.Root, r.checksum, r.entry.Checksum)
	}
	return len(output), nil
}

// ComputePartChecksums returns the argument of NewPartReader.
func ComputePartChecksums(block *types.Block) (checksums []uint32) {
	for part := range slices.Chunk(block.Body.Transfers, types.PartTransfers) {
		checksums = append(checksums, computeChecksum(ssz.AsBytes(part)))
	}
	return checksums
}

// getTransferOffset returns the offset of a transfer in the block file. The transfers and their one-byte results end a block's encoding.
func (e *Entry) getTransferOffset(transferIndex uint64) uint64 {
	return e.Offset + e.Length - e.TransferCount*(types.SignedTransferBytes+1) + transferIndex*types.SignedTransferBytes
}

// PartReader reads single parts of a block into one buffer. It is not safe for concurrent use.
type PartReader struct {
	store     *Store
	entry     *Entry
	checksums []uint32
	file      vfs.File
	// buffer holds the part with bufferedIndex, unless it is empty.
	buffer        []byte
	bufferedIndex uint64
}

// NewPartReader returns a reader that the caller closes.
func (s *Store) NewPartReader(entry *Entry, checksums []uint32) *PartReader {
	return &PartReader{store: s, entry: entry, checksums: checksums}
}

// ReadPart returns an existing part, which is valid until another is read.
func (r *PartReader) ReadPart(index uint64) (_ []types.SignedTransfer, err error) {
	if r.file == nil {
		r.file, err = r.store.FS.Open(r.store.getBlockFilePath(r.entry.Header.GetSlot()))
	}
	if err == nil && (len(r.buffer) == 0 || index != r.bufferedIndex) {
		first := index * types.PartTransfers
		length := int(min(types.PartTransfers, r.entry.TransferCount-first)) * types.SignedTransferBytes
		r.buffer, r.bufferedIndex = slices.Grow(r.buffer[:0], length)[:length], index
		err = readInto(r.buffer, r.file, r.entry.getTransferOffset(first), r.checksums[index])
	}
	if err != nil {
		r.buffer = nil
		return nil, r.store.recordReadError(r.entry, fmt.Errorf("read part %d of block %s: %w", index, r.entry.Root, err))
	}
	return ssz.FromBytes[types.SignedTransfer](r.buffer), nil
}

// Close releases the reader.
func (r *PartReader) Close() {
	if r.file != nil {
		_ = r.file.Close()
	}
}
