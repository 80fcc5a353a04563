package store

import (
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// A lookup table follows each block in its file, so that one transfer is found without reading the
// block. It has an entry for each transfer, ordered by sender and nonce: 3 bytes of index, the
// result, and a checksum of those 4 bytes and the transfer.
const (
	lookupEntrySize = 8
	// lookupCostTransfers is the number of transfers that a scan reads in the time of one lookup.
	lookupCostTransfers = 512
	scanPieceTransfers  = 256
)

// sortBySender returns sender<<32 | index for each transfer, ascending.
func sortBySender(transfers types.Transfers) []uint64 {
	keys := make([]uint64, transfers.Len())
	for index := range keys {
		keys[index] = transfers.Get(index).GetSender()<<32 | uint64(index)
	}
	slices.Sort(keys)
	return keys
}

// lookupItem is a transfer followed by its entry of the table.
type lookupItem [types.TransferSize + lookupEntrySize]byte

func (i *lookupItem) getEntry() []byte { return i[types.TransferSize:] }

func (i *lookupItem) computeChecksum() uint32 { return durable.ComputeChecksum(i[:len(i)-4]) }

func encodeLookupTable(body *types.BlockBody, keys []uint64) []byte {
	table := make([]byte, 0, len(keys)*lookupEntrySize)
	var item lookupItem
	for _, key := range keys {
		index := uint32(key)
		copy(item[:], body.Transfers.Get(int(index))[:])
		binary.LittleEndian.PutUint32(item.getEntry(), index|uint32(body.Results[index])<<24)
		binary.LittleEndian.PutUint32(item.getEntry()[4:], item.computeChecksum())
		table = append(table, item.getEntry()...)
	}
	return table
}

// TransferVisitor receives a transfer, valid only during the call, with its index and result.
type TransferVisitor func(transfer *types.TransferRecord, index int, result uint8)

// FindInBlock visits the transfers of a stored block that are at senderNonces. visit may delete from
// senderNonces.
func (s *Store) FindInBlock(root types.Root, senderNonces map[types.SenderNonce]bool, visit TransferVisitor) error {
	return s.SeekInBlock(root, senderNonces, func(transfer *types.TransferRecord, index int, result uint8) {
		if senderNonces[transfer.GetSenderNonce()] {
			visit(transfer, index, result)
		}
	})
}

// SeekInBlock visits, for each of senderNonces, a stored block's first transfer at or after it by sender and
// nonce. It also visits every other transfer that it reads.
func (s *Store) SeekInBlock(root types.Root, senderNonces map[types.SenderNonce]bool, visit TransferVisitor) error {
	entry, err := s.lockAndGetEntry(root)
	if err != nil || entry.TransferCount == 0 {
		return err
	}
	if len(senderNonces)*lookupCostTransfers < int(entry.TransferCount) {
		// After a failure the block itself decides, whose errors are handled in one place.
		if s.searchLookupTable(entry, senderNonces, visit) == nil {
			return nil
		}
	}
	return s.accessBlock(root, func(entry *blockEntry) error { return s.scanBlock(entry, visit) })
}

// scanBlock checks a block and then reads its transfers in pieces, so that it is never in memory as a whole.
func (s *Store) scanBlock(entry *blockEntry, visit TransferVisitor) error {
	reader, err := entry.Location.Extent.Open(s.files.GetPath(entry.Location))
	if err != nil {
		return err
	}
	defer reader.Close()
	count := int64(entry.TransferCount)
	resultsOffset := reader.Size() - count
	results, buffer := make([]byte, count), make(types.Transfers, min(count, scanPieceTransfers)*types.TransferSize)
	if _, err := io.ReadFull(io.NewSectionReader(reader, resultsOffset, count), results); err != nil {
		return err
	}
	for first := 0; first < len(results); first += scanPieceTransfers {
		piece := buffer[:min(len(results)-first, scanPieceTransfers)*types.TransferSize]
		if _, err := reader.ReadAt(piece, resultsOffset-(count-int64(first))*types.TransferSize); err != nil {
			return err
		}
		for index := range piece.Len() {
			visit(piece.Get(index), first+index, results[first+index])
		}
	}
	return nil
}

func (s *Store) searchLookupTable(entry *blockEntry, senderNonces map[types.SenderNonce]bool, visit TransferVisitor) error {
	file, err := os.Open(s.files.GetPath(entry.Location))
	if err != nil {
		return err
	}
	defer file.Close()
	count, tableOffset := int64(entry.TransferCount), int64(entry.Location.Extent.Offset)+int64(entry.Location.Extent.Size)
	transfersOffset := entry.getTransfersOffset()
	var item lookupItem
	transfer := (*types.TransferRecord)(item[:])
	for senderNonce := range senderNonces {
		for low, high := int64(0), count; low < high; {
			middle := (low + high) / 2
			if _, err := file.ReadAt(item.getEntry(), tableOffset+middle*lookupEntrySize); err != nil {
				return err
			}
			index := int(binary.LittleEndian.Uint32(item.getEntry()) & (1<<24 - 1))
			if _, err := file.ReadAt(transfer[:], transfersOffset+int64(index)*types.TransferSize); err != nil {
				return err
			}
			if item.computeChecksum() != binary.LittleEndian.Uint32(item.getEntry()[4:]) {
				return fmt.Errorf("%w: entry=%d of a lookup table", durable.ErrDamaged, middle)
			}
			visit(transfer, index, item.getEntry()[3])
			if actual := transfer.GetSenderNonce(); actual == senderNonce {
				break
			} else if actual.Sender < senderNonce.Sender || actual.Sender == senderNonce.Sender && actual.Nonce < senderNonce.Nonce {
				low = middle + 1
			} else {
				high = middle
			}
		}
	}
	return nil
}

// getTransfersOffset locates a block's transfers in its file: its encoding ends with them and one result for each.
func (e *blockEntry) getTransfersOffset() int64 {
	return int64(e.Location.Extent.Offset) + int64(e.Location.Extent.Size) - int64(e.TransferCount)*(types.TransferSize+1)
}

// ReadPart returns an existing part of a stored block, which must have partRoot.
func (s *Store) ReadPart(root types.Root, index int, partRoot types.Root) (types.Transfers, error) {
	var part types.HashedTransfers
	err := s.accessBlock(root, func(entry *blockEntry) error {
		file, err := os.Open(s.files.GetPath(entry.Location))
		if err != nil {
			return err
		}
		defer file.Close()
		first := index * types.PartTransfers
		part.Transfers = make(types.Transfers, min(types.PartTransfers, int(entry.TransferCount)-first)*types.TransferSize)
		_, err = file.ReadAt(part.Transfers, entry.getTransfersOffset()+int64(first)*types.TransferSize)
		return err
	})
	if err != nil {
		return nil, err
	}
	part.HashRemainder()
	if part.PartRoots[0] != partRoot {
		return nil, fmt.Errorf("%w: part=%d of block_root=%#x has another root", durable.ErrDamaged, index, root)
	}
	return part.Transfers, nil
}
