package store

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// A file of the held-transfer log is a sequence of records: a transfer count, a checksum of the
// count and the transfers, and the transfers. A record without transfers seals the file.
const (
	recordHeaderBytes   = 8
	loggedTransferBytes = types.SignedTransferBytes + 32
)

// LoggedTransfer is an acknowledged transfer and the key under which its signature was verified.
type LoggedTransfer struct {
	SignedTransfer types.SignedTransfer
	VerifiedKey    types.EdKey
}

type nonceRange struct{ first, last uint64 }

type heldFile struct {
	number uint64
	handle vfs.File
	// The first syncedBytes are durable, and the transfers in the first indexedBytes are in Pebble.
	writtenBytes, syncedBytes, indexedBytes uint64
	isSealed                                bool
	// unindexed covers the nonces of each sender after indexedBytes.
	unindexed map[uint64]nonceRange
}

func computeRecordChecksum(header, payload []byte) uint32 {
	return crc32.Update(computeChecksum(header[:4]), checksumTable, payload)
}

func (f *heldFile) appendRecord(transfers []LoggedTransfer) error {
	payload := ssz.AsBytes(transfers)
	record := binary.LittleEndian.AppendUint32(make([]byte, 0, recordHeaderBytes+len(payload)), uint32(len(transfers)))
	record = binary.LittleEndian.AppendUint32(record, computeRecordChecksum(record, payload))
	writtenCount, err := f.handle.WriteAt(append(record, payload...), int64(f.writtenBytes))
	f.writtenBytes += uint64(writtenCount)
	f.isSealed = len(transfers) == 0
	for index := range transfers {
		transfer := &transfers[index].SignedTransfer.Transfer
		nonces, isPresent := f.unindexed[transfer.GetSender()]
		if !isPresent {
			nonces.first = transfer.Nonce
		}
		f.unindexed[transfer.GetSender()] = nonceRange{min(nonces.first, transfer.Nonce), max(nonces.last, transfer.Nonce)}
	}
	return err
}

// readUnindexed visits the records after indexedBytes and advances it. It stops without an error
// before the first record that is incomplete or fails its checksum.
func (f *heldFile) readUnindexed(visit func([]LoggedTransfer)) error {
	reader := bufio.NewReader(io.NewSectionReader(f.handle, int64(f.indexedBytes), int64(f.writtenBytes-f.indexedBytes)))
	var header [recordHeaderBytes]byte
	var payload []byte
	for f.indexedBytes+recordHeaderBytes <= f.writtenBytes {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		payloadBytes := loggedTransferBytes * uint64(binary.LittleEndian.Uint32(header[:]))
		end := f.indexedBytes + recordHeaderBytes + payloadBytes
		if end > f.writtenBytes {
			return nil
		}
		payload = slices.Grow(payload[:0], int(payloadBytes))[:payloadBytes]
		if _, err := io.ReadFull(reader, payload); err != nil {
			return err
		}
		if computeRecordChecksum(header[:], payload) != binary.LittleEndian.Uint32(header[4:]) {
			return nil
		}
		visit(ssz.FromBytes[LoggedTransfer](payload))
		f.indexedBytes, f.isSealed = end, payloadBytes == 0
	}
	return nil
}
