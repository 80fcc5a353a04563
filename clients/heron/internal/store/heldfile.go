package store

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sort"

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

const (
	// Copying maxReadGapBytes costs about as much as another system call.
	maxReadGapBytes = 4 << 10
	maxSpanBytes    = 64 << 10
)

// LoggedTransfer is an acknowledged transfer and the key under which its signature was verified.
type LoggedTransfer struct {
	SignedTransfer types.SignedTransfer
	VerifiedKey    types.EdKey
}

// logLocation is the address of one logged transfer. Its checksum lets a lookup read the transfer without its record.
type logLocation struct {
	nonce, offset uint64
	checksum      uint32
}

// searchLocations returns the index of the first location with at least nonce.
func searchLocations(locations []logLocation, nonce uint64) int {
	return sort.Search(len(locations), func(index int) bool { return locations[index].nonce >= nonce })
}

type heldFile struct {
	number uint64
	handle vfs.File
	// The first syncedBytes are durable.
	writtenBytes, syncedBytes uint64
	isSealed                  bool
	// unindexed holds each sender's transfers that are not in Pebble, by ascending nonce. No list is empty.
	unindexed map[uint64][]logLocation
}

func computeRecordChecksum(header, payload []byte) uint32 {
	return crc32.Update(computeChecksum(header[:4]), checksumTable, payload)
}

func (f *heldFile) appendRecord(transfers []LoggedTransfer) error {
	payload := ssz.AsBytes(transfers)
	record := binary.LittleEndian.AppendUint32(make([]byte, 0, recordHeaderBytes+len(payload)), uint32(len(transfers)))
	record = binary.LittleEndian.AppendUint32(record, computeRecordChecksum(record, payload))
	writtenCount, err := f.handle.WriteAt(append(record, payload...), int64(f.writtenBytes))
	for index := range transfers {
		transfer, start := &transfers[index].SignedTransfer.Transfer, index*loggedTransferBytes
		locations := f.unindexed[transfer.GetSender()]
		insertionIndex := len(locations)
		if insertionIndex > 0 && transfer.Nonce < locations[insertionIndex-1].nonce {
			insertionIndex = searchLocations(locations, transfer.Nonce+1)
		}
		f.unindexed[transfer.GetSender()] = slices.Insert(locations, insertionIndex,
			logLocation{transfer.Nonce, f.writtenBytes + recordHeaderBytes + uint64(start), computeChecksum(payload[start:][:loggedTransferBytes])})
	}
	f.writtenBytes += uint64(writtenCount)
	f.isSealed = len(transfers) == 0
	return err
}

// listLocations returns the unindexed transfers of sender with nonce, oldest first.
func (f *heldFile) listLocations(sender, nonce uint64) []logLocation {
	locations := f.unindexed[sender]
	start := searchLocations(locations, nonce)
	end := start
	for end < len(locations) && locations[end].nonce == nonce {
		end++
	}
	return locations[start:end]
}

// readLocations returns the transfers at locations, whose offsets ascend. Neighbours share a read.
func (f *heldFile) readLocations(locations []logLocation) ([]LoggedTransfer, error) {
	transfers := make([]LoggedTransfer, 0, len(locations))
	var span []byte
	for len(locations) > 0 {
		start, count := locations[0].offset, 1
		for count < len(locations) && locations[count].offset-locations[count-1].offset <= maxReadGapBytes && locations[count].offset-start < maxSpanBytes {
			count++
		}
		spanBytes := int(locations[count-1].offset-start) + loggedTransferBytes
		span = slices.Grow(span[:0], spanBytes)[:spanBytes]
		if _, err := io.ReadFull(io.NewSectionReader(f.handle, int64(start), int64(spanBytes)), span); err != nil {
			return nil, err
		}
		for _, location := range locations[:count] {
			encoding := span[location.offset-start:][:loggedTransferBytes]
			if computeChecksum(encoding) != location.checksum {
				return nil, fmt.Errorf("NODE-STORE-3: the file is damaged at offset=%d", location.offset)
			}
			transfers = append(transfers, ssz.FromBytes[LoggedTransfer](encoding)[0])
		}
		locations = locations[count:]
	}
	return transfers, nil
}

// readRecords visits the records of a file of an earlier process, and returns their size. It stops without an error
// before the first record that is incomplete or fails its checksum.
func (f *heldFile) readRecords(visit func([]LoggedTransfer)) (validBytes uint64, err error) {
	reader := bufio.NewReader(io.NewSectionReader(f.handle, 0, int64(f.writtenBytes)))
	var header [recordHeaderBytes]byte
	var payload []byte
	for validBytes+recordHeaderBytes <= f.writtenBytes {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return validBytes, err
		}
		payloadBytes := loggedTransferBytes * uint64(binary.LittleEndian.Uint32(header[:]))
		end := validBytes + recordHeaderBytes + payloadBytes
		if end > f.writtenBytes {
			break
		}
		payload = slices.Grow(payload[:0], int(payloadBytes))[:payloadBytes]
		if _, err := io.ReadFull(reader, payload); err != nil {
			return validBytes, err
		}
		if computeRecordChecksum(header[:], payload) != binary.LittleEndian.Uint32(header[4:]) {
			break
		}
		visit(ssz.FromBytes[LoggedTransfer](payload))
		validBytes, f.isSealed = end, payloadBytes == 0
	}
	return validBytes, nil
}
