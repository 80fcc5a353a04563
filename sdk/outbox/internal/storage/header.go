package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"puddlewick.example/puddlewick/protocol/types"
)

// fileHeader is the only part of the file that is overwritten. A checksum follows it.
type fileHeader struct {
	Magic         [len(fileMagic)]byte
	FormatVersion uint64
	GenesisRoot   types.Root
	// Salt is random. It binds the frames to this file, and keys the hash function of the index.
	Salt [16]byte
	// SyncedLength bytes were fsynced. An invalid frame after them is an interrupted write, and among them it is damage.
	SyncedLength int64
	// ReplayOffset is that of the latest fsynced snapshot, or of the first frame.
	ReplayOffset int64
	// IsQueueComplete is set in a new file, and in an earlier one once no payment is known to be dropped from its queue.
	IsQueueComplete bool
}

func (h fileHeader) hasPolicy() bool { return h.FormatVersion == policyFormatVersion }

func newFileHeader(genesisRoot types.Root) fileHeader {
	header := fileHeader{FormatVersion: formatVersion, GenesisRoot: genesisRoot, SyncedLength: headerBytes, ReplayOffset: headerBytes, IsQueueComplete: true}
	copy(header.Magic[:], fileMagic)
	rand.Read(header.Salt[:])
	return header
}

func (h fileHeader) encodeHeader() []byte {
	encoded := make([]byte, headerBytes-crc32.Size, headerBytes)
	_, _ = binary.Encode(encoded, binary.LittleEndian, h) // It has a fixed size, which fits.
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

// ErrUnknownFormat reports a file that does not start with fileMagic.
var ErrUnknownFormat = errors.New("it is not an outbox file, or its first bytes are damaged")

func readFileHeader(file io.ReaderAt) (header fileHeader, err error) {
	var encoded [headerBytes]byte
	if _, err := file.ReadAt(encoded[:], 0); err != nil && !errors.Is(err, io.EOF) {
		return header, err
	}
	if !bytes.HasPrefix(encoded[:], []byte(fileMagic)) {
		return header, ErrUnknownFormat
	}
	content, checksum := encoded[:headerBytes-crc32.Size], encoded[headerBytes-crc32.Size:]
	if crc32.Checksum(content, checksumTable) != binary.LittleEndian.Uint32(checksum) {
		return header, DescribeDamage("the header has a wrong checksum")
	}
	if _, err := binary.Decode(content, binary.LittleEndian, &header); err != nil {
		return header, err
	}
	if header.FormatVersion < 2 || header.FormatVersion > policyFormatVersion {
		return header, fmt.Errorf("format_version=%d, expected 2 to %d", header.FormatVersion, policyFormatVersion)
	}
	return header, nil
}

// publishSync records in the header that an fsync has covered length bytes, with a snapshot at replayOffset.
func (l *logFile) publishSync(length, replayOffset int64) error {
	header, err := readFileHeader(l.file)
	if err != nil {
		return err
	}
	header.SyncedLength, header.ReplayOffset = max(header.SyncedLength, length), max(header.ReplayOffset, replayOffset)
	header.IsQueueComplete = header.IsQueueComplete || l.isQueueComplete
	return l.writeHeader(header)
}

// HasPolicy reports whether MarkPolicy has preceded a frame that was read.
func (s *Store) HasPolicy() bool { return s.hasPolicy }

// MarkPolicy sets HasPolicy for good, and makes earlier programs refuse the file. It is durable after the next fsync.
func (s *Store) MarkPolicy() error {
	header, err := readFileHeader(s.log.file)
	if err != nil || header.hasPolicy() {
		return err
	}
	header.FormatVersion, s.hasPolicy = policyFormatVersion, true
	return s.log.writeHeader(header)
}

func (l *logFile) writeHeader(header fileHeader) error {
	_, err := l.file.WriteAt(header.encodeHeader(), 0)
	return err
}

// upgradeHeader makes earlier programs refuse the file, because they would ignore its new frames. It needs the lock.
func (l *logFile) upgradeHeader(header fileHeader) error {
	if header.FormatVersion >= formatVersion {
		return nil
	}
	header.FormatVersion = formatVersion
	if err := l.writeHeader(header); err != nil {
		return err
	}
	return l.file.Sync()
}

// HasFormat reports whether the file at path has a valid header of format version 2 or later.
func HasFormat(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	_, err = readFileHeader(file)
	return err == nil
}

// EncodeEmptyFile returns the content of a new file.
func EncodeEmptyFile(genesisRoot types.Root) []byte { return newFileHeader(genesisRoot).encodeHeader() }
