package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// An index value is the block's position and offset as varints, then one item for each of the
// sender's transfers in the block: its index << resultBits | its result, and the transfer's checksum. The checksum
// lets a lookup read 128 bytes instead of the block.
const (
	indexItemBytes = 8
	resultBits     = 3
	// This constant overflows, and so fails the build, if a result does not fit. That takes a new format.
	_ = uint(1<<resultBits - types.ResultCount)
)

// packIndexItem is fatal for a result that would corrupt transferIndex. The transition gives none.
func (s *Store) packIndexItem(transferIndex uint32, result uint8) uint32 {
	if result >= types.ResultCount {
		s.checkError("index a block", fmt.Errorf("transfer %d has result=%d, expected below %d", transferIndex, result, types.ResultCount))
	}
	return transferIndex<<resultBits | uint32(result)
}

func appendIndexKey(key []byte, sender, nonce uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(key, uint32(sender)), nonce)
}

// groupBySender yields each sender's index key and the indices of its transfers (in the low 32 bits), ascending.
func groupBySender(generation []byte, transfers []types.SignedTransfer) iter.Seq2[[]byte, []uint64] {
	return func(yield func([]byte, []uint64) bool) {
		order := make([]uint64, len(transfers))
		for transferIndex := range transfers {
			order[transferIndex] = transfers[transferIndex].Transfer.GetSender()<<32 | uint64(transferIndex)
		}
		slices.Sort(order)
		var key []byte
		for start, end := 0, 0; start < len(order); start = end {
			for end < len(order) && order[end]>>32 == order[start]>>32 {
				end++
			}
			last := &transfers[uint32(order[end-1])].Transfer
			key = appendIndexKey(append(key[:0], generation...), last.GetSender(), last.Nonce)
			if !yield(key, order[start:end]) {
				return
			}
		}
	}
}

func (b *Batch) indexTransfers(entry *Entry, block *types.Block) {
	encoding := ssz.AsBytes(block.Body.Transfers)
	value := binary.AppendUvarint(binary.AppendUvarint(nil, entry.Header.Position.Encode()), entry.Offset)
	prefixLength := len(value)
	for key, indices := range groupBySender(b.store.getGeneration(entry.Header.GetSlot()), block.Body.Transfers) {
		value = value[:prefixLength]
		for _, packed := range indices {
			transferIndex := uint32(packed)
			value = binary.LittleEndian.AppendUint32(value, b.store.packIndexItem(transferIndex, block.Body.Results[transferIndex]))
			value = binary.LittleEndian.AppendUint32(value, computeChecksum(encoding[transferIndex*types.SignedTransferBytes:][:types.SignedTransferBytes]))
		}
		b.putBytes(key, value)
	}
}

// DeleteIndex deletes the index entries of a finalized block that was indexed without a retention limit.
func (b *Batch) DeleteIndex(block *types.Block) {
	for key := range groupBySender(makeKey(prefixIndex), block.Body.Transfers) {
		b.deleteKey(key)
	}
}

// Inclusion is a transfer on the head's chain.
type Inclusion struct {
	Transfer      types.SignedTransfer
	BlockPosition types.Position
	BlockRoot     types.Root
	Index         uint32
	Result        uint8
}

// TransferReader looks up transfers while the head's chain does not change. It is not safe for
// concurrent use.
type TransferReader struct {
	store       *Store
	iterator    *pebble.Iterator
	generations [][]byte
	entries     map[types.Position]*Entry
	files       map[uint64]vfs.File
}

// maxOpenBlockFiles bounds the file descriptors of one TransferReader.
const maxOpenBlockFiles = 16

// NewTransferReader returns a reader that the caller closes.
func (s *Store) NewTransferReader() *TransferReader {
	return &TransferReader{store: s, entries: map[types.Position]*Entry{}, files: map[uint64]vfs.File{}}
}

// Close releases the reader.
func (r *TransferReader) Close() {
	if r.iterator != nil {
		_ = r.iterator.Close()
	}
	r.closeBlockFiles()
}

func (r *TransferReader) closeBlockFiles() {
	for _, file := range r.files {
		_ = file.Close()
	}
	clear(r.files)
}

// Find returns the transfer that used a nonce of an existing sender on the head's chain, or nil
// if its block is missing or damaged. It skips the entries of blocks that have left that chain.
func (r *TransferReader) Find(sender, nonce uint64) *Inclusion {
	if r.iterator == nil {
		r.iterator = r.store.newIterator(prefixIndex)
		r.generations = append(r.store.listGenerations(), makeKey(prefixIndex))
	}
	for _, generation := range r.generations {
		if inclusion := r.findInGeneration(generation, sender, nonce); inclusion != nil {
			return inclusion
		}
	}
	return nil
}

func (r *TransferReader) findInGeneration(generation []byte, sender, nonce uint64) *Inclusion {
	r.iterator.SetBounds(generation[:1], []byte{generation[0] + 1})
	start, nonceOffset := appendIndexKey(slices.Clip(generation), sender, nonce), len(generation)+4
	// laterPosition is the first block that is known to have a later nonce. An orphan's entry may precede that block's own.
	var laterPosition types.Position
	for isValid := r.iterator.SeekGE(start); r.store.checkSeek(r.iterator, isValid); isValid = r.iterator.Next() {
		key, value := r.iterator.Key(), r.store.getValue(r.iterator)
		if string(key[:nonceOffset]) != string(start[:nonceOffset]) {
			break
		}
		encoding, positionLength := binary.Uvarint(value)
		position := types.DecodePosition(encoding)
		offset, offsetLength := binary.Uvarint(value[positionLength:])
		entry, isCached := r.entries[position]
		if !isCached {
			entry = r.store.GetCanonical(position)
			r.entries[position] = entry
		}
		if entry == nil || entry.Offset != offset {
			continue
		}
		items, laterCount := value[positionLength+offsetLength:], binary.BigEndian.Uint64(key[nonceOffset:])-nonce
		itemCount := uint64(len(items) / indexItemBytes)
		inclusion := r.readInclusion(entry, items[(itemCount-1-min(laterCount, itemCount-1))*indexItemBytes:])
		switch {
		case inclusion == nil:
		case inclusion.Transfer.Transfer.GetSender() == sender && inclusion.Transfer.Transfer.Nonce == nonce:
			return inclusion
		case laterPosition.IsZero():
			laterPosition = position
		case position != laterPosition:
			return nil
		}
	}
	return nil
}

// readInclusion returns nil if the block is damaged, or if the item is that of an orphan
// whose position and offset a backfill has reused after its block file was pruned.
func (r *TransferReader) readInclusion(entry *Entry, item []byte) *Inclusion {
	packed, slot := binary.LittleEndian.Uint32(item), entry.Header.GetSlot()
	inclusion := &Inclusion{BlockPosition: entry.Header.Position, BlockRoot: entry.Root, Index: packed >> resultBits, Result: uint8(packed % (1 << resultBits))}
	transferIndex := uint64(inclusion.Index)
	if transferIndex >= entry.TransferCount {
		return nil
	}
	file, err := r.openBlockFile(slot)
	var data []byte
	if err == nil {
		data, err = readRange(file, entry.getTransferOffset(transferIndex), types.SignedTransferBytes, binary.LittleEndian.Uint32(item[4:]))
	}
	if err == nil {
		_, err = readRange(file, entry.getTransferOffset(entry.TransferCount)+transferIndex, 1, computeChecksum([]byte{inclusion.Result}))
	}
	if err != nil {
		_, blockErr := r.store.ReadBlock(entry) // It records any damage.
		if IsResourceError(blockErr) || blockErr == nil && IsSystemError(err) {
			r.store.checkError(fmt.Sprintf("read block %s", entry.Root), errors.Join(err, blockErr))
		}
		return nil
	}
	inclusion.Transfer = ssz.FromBytes[types.SignedTransfer](data)[0]
	return inclusion
}

func (r *TransferReader) openBlockFile(slot uint64) (vfs.File, error) {
	if file := r.files[slot/slotsPerBlockFile]; file != nil {
		return file, nil
	}
	if len(r.files) == maxOpenBlockFiles {
		r.closeBlockFiles()
	}
	file, err := r.store.FS.Open(r.store.getBlockFilePath(slot))
	if err == nil {
		r.files[slot/slotsPerBlockFile] = file
	}
	return file, err
}
