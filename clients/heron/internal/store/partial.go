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
func (s *Store) OpenBlock(entry *Entry) (io.ReadCloser, error) {
	if entry.Header.Slot == 0 {
		return io.NopCloser(bytes.NewReader(ssz.Marshal(&types.SignedBlock{Header: entry.Header}))), nil
	}
	file, err := s.FS.Open(s.getSegmentPath(entry.Header.Slot))
	if err != nil {
		return nil, fmt.Errorf("read block %s: %w", entry.Root, err)
	}
	if _, err := io.Copy(io.Discard, &blockReader{file: file, entry: entry}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &blockReader{file: file, entry: entry}, nil
}

type blockReader struct {
	file      vfs.File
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

func (r *blockReader) Close() error { return r.file.Close() }

// ComputePartChecksums returns the argument of ReadPart for each part of a block.
func ComputePartChecksums(block *types.Block) (checksums []uint32) {
	for part := range slices.Chunk(block.Body.Transfers, types.PartTransfers) {
		checksums = append(checksums, computeChecksum(ssz.AsBytes(part)))
	}
	return checksums
}

// ReadPart reads one part of a block without the rest.
func (s *Store) ReadPart(entry *Entry, index uint64, checksum uint32) ([]types.SignedTransfer, error) {
	file, err := s.FS.Open(s.getSegmentPath(entry.Header.Slot))
	if err != nil {
		return nil, fmt.Errorf("read block %s: %w", entry.Root, err)
	}
	defer file.Close()
	first := index * types.PartTransfers
	data, err := readRange(file, entry.getTransferOffset(first), min(types.PartTransfers, entry.TransferCount-first)*types.SignedTransferBytes, checksum)
	return ssz.FromBytes[types.SignedTransfer](data), err
}

// getTransferOffset returns the offset of a transfer in the segment. The transfers and their one-byte results end a block's encoding.
func (e *Entry) getTransferOffset(position uint64) uint64 {
	return e.Offset + e.Length - e.TransferCount*(types.SignedTransferBytes+1) + position*types.SignedTransferBytes
}
