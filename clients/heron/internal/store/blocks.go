package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// slotsPerBlockFile slots share one block file.
const slotsPerBlockFile = 32

// Entry is a stored block's header, its byte range in its block file and its links in the tree.
type Entry struct {
	Root          types.Root
	Header        types.BlockHeader
	Signature     types.BLSSignature
	Offset        uint64
	Length        uint64
	TransferCount uint64
	// ImportOrder breaks ties between tips of equal rank (FC-HEAD-1).
	ImportOrder uint64
	Checksum    uint32
	ChildCount  uint32
}

func (s *Store) getBlockFilePath(slot uint64) string {
	return s.getPath(blockDirectory, fmt.Sprintf("%012d", slot-slot%slotsPerBlockFile))
}

// AppendBlock durably writes a block's bytes and returns an entry that is not stored yet. The
// bytes are thus always durable before an entry that refers to them.
func (s *Store) AppendBlock(block *types.Block) *Entry {
	return s.AppendBlocks([]*types.Block{block})[0]
}

// AppendBlocks is AppendBlock for each block. Consecutive blocks of one block file share an fsync.
func (s *Store) AppendBlocks(blocks []*types.Block) (entries []*Entry) {
	for len(blocks) > 0 {
		count := 1
		for count < len(blocks) && blocks[count].Header.GetSlot()/slotsPerBlockFile == blocks[0].Header.GetSlot()/slotsPerBlockFile {
			count++
		}
		appended, err := s.appendToBlockFile(blocks[:count]...)
		s.checkError("open a block file", err)
		entries, blocks = append(entries, appended...), blocks[count:]
	}
	return entries
}

// ErrUnusableBlockFile is in the error chain of AppendCopy.
var ErrUnusableBlockFile = errors.New("the block's file cannot hold a readable copy")

// AppendCopy is AppendBlock for the replacement of a damaged block. A peer's request can cause that, so
// a block file that does not open or read is not fatal (NODE-STORE-3). A failed write still is.
func (s *Store) AppendCopy(block *types.Block) (*Entry, error) {
	var entry *Entry
	entries, err := s.appendToBlockFile(block)
	if err == nil {
		entry = entries[0]
		_, err = s.ReadBlock(entry)
	}
	if err == nil || entry != nil && IsResourceError(err) {
		return entry, nil
	}
	if entry != nil {
		s.FreeBlock(entry)
	}
	return nil, fmt.Errorf("%w: %w; repair the disk of %s, or copy that directory to another disk", ErrUnusableBlockFile, err, s.Directory)
}

// appendToBlockFile takes blocks of one block file, or the genesis block alone. It returns an error if that file does not open.
func (s *Store) appendToBlockFile(blocks ...*types.Block) (entries []*Entry, err error) {
	var encodings [][]byte
	for _, block := range blocks {
		encoding := block.GetEncoding()
		encodings, entries = append(encodings, encoding), append(entries, &Entry{
			Root: block.Root, Header: block.Header, Signature: block.Signature, Length: uint64(len(encoding)),
			TransferCount: uint64(len(block.Body.Transfers)), Checksum: computeChecksum(encoding),
		})
	}
	slot := blocks[0].Header.GetSlot()
	if slot == 0 {
		return entries, nil
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	file, err := s.FS.OpenReadWrite(s.getBlockFilePath(slot), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	s.checkError("stat a block file", err)
	offset := uint64(info.Size())
	if offset == 0 {
		s.syncDirectory(s.getPath(blockDirectory))
	}
	for index, entry := range entries {
		_, writeErr := file.WriteAt(encodings[index], int64(offset))
		entry.Offset, offset, err = offset, offset+entry.Length, errors.Join(err, writeErr)
	}
	s.checkError("append a block", errors.Join(err, file.SyncData(), file.Close()))
	return entries, nil
}

// ReadBlock reads and checks a block (NODE-STORE-3).
func (s *Store) ReadBlock(entry *Entry) (*types.Block, error) {
	if entry.Header.GetSlot() == 0 {
		return types.NewBlock(&types.SignedBlock{Header: entry.Header}, nil), nil
	}
	path := s.getBlockFilePath(entry.Header.GetSlot())
	file, err := s.FS.Open(path)
	if err != nil {
		return nil, s.recordReadError(entry, fmt.Errorf("read block %s: %w", entry.Root, err))
	}
	defer file.Close()
	encoding, err := readRange(file, entry.Offset, entry.Length, entry.Checksum)
	if err != nil {
		return nil, s.recordReadError(entry, fmt.Errorf("read block %s from %s: %w", entry.Root, path, err))
	}
	return types.DecodeBlock(encoding)
}

// DeleteBlockFiles deletes the block files whose slots are all below slot.
func (s *Store) DeleteBlockFiles(slot uint64) {
	for _, firstSlot := range s.listNumberedFiles(blockDirectory) {
		if firstSlot+slotsPerBlockFile <= slot {
			s.Sync()
			s.checkError("delete a block file", s.FS.Remove(s.getBlockFilePath(firstSlot)))
		}
	}
}

func makeRootKey(prefix byte, root types.Root) []byte { return append(makeKey(prefix), root[:]...) }

// GetEntry returns nil if the block is not stored.
func (s *Store) GetEntry(root types.Root) *Entry {
	return s.entries.getEntry(root, func() *Entry { return loadValue[Entry](s, makeRootKey(prefixEntry, root)) })
}

// PutEntry stores or replaces an entry.
func (b *Batch) PutEntry(entry *Entry) {
	b.hasEntryChange = true
	b.putValue(makeRootKey(prefixEntry, entry.Root), entry)
	b.putBytes(makeEntryPositionKey(entry), nil)
}

// DeleteEntry forgets a block. Its bytes stay until its block file is finalized.
func (b *Batch) DeleteEntry(entry *Entry) {
	b.hasEntryChange = true
	b.deleteKey(makeRootKey(prefixEntry, entry.Root))
	b.deleteKey(makeRootKey(prefixParameters, entry.Root))
	b.deleteKey(makeEntryPositionKey(entry))
	b.DeleteGap(entry.Root)
}

// PutTip records that a block has no child.
func (b *Batch) PutTip(root types.Root) { b.putValue(makeRootKey(prefixTip, root), &root) }

// DeleteTip reverses PutTip.
func (b *Batch) DeleteTip(root types.Root) { b.deleteKey(makeRootKey(prefixTip, root)) }

// ListTips returns the blocks without a child.
func (s *Store) ListTips() (tips []*Entry) {
	s.scanKeys([]byte{prefixTip}, func(_, value []byte) bool {
		if entry := s.GetEntry(types.Root(value)); entry != nil {
			tips = append(tips, entry)
		}
		return true
	})
	return tips
}

// PutCanonical puts a block on the head's chain and indexes its transfers.
func (b *Batch) PutCanonical(entry *Entry, block *types.Block) {
	b.putValue(makePositionKey(prefixCanonical, entry.Header.Position), entry)
	b.indexTransfers(entry, block)
}

// DeleteCanonical takes the block at position off the head's chain, which invalidates its index entries.
func (b *Batch) DeleteCanonical(position types.Position) {
	b.deleteKey(makePositionKey(prefixCanonical, position))
}

// GetCanonical returns the head's chain's block at exactly position, or nil. Like ScanCanonical and
// FindCanonical, it returns a copy whose ChildCount is not maintained.
func (s *Store) GetCanonical(position types.Position) *Entry {
	// A plain slot shares its key with a position of number 0, which no block has.
	if entry := loadValue[Entry](s, makePositionKey(prefixCanonical, position)); entry != nil && entry.Header.Position == position {
		return entry
	}
	return nil
}

// IsCanonical reports whether a block is on the head's chain.
func (s *Store) IsCanonical(root types.Root, position types.Position) bool {
	entry := s.GetCanonical(position)
	return entry != nil && entry.Root == root
}

// ScanCanonical visits the stored blocks of the head's chain from position on, until visit returns
// false. History may have gaps.
func (s *Store) ScanCanonical(position types.Position, visit func(*Entry) bool) {
	s.scanKeys(makePositionKey(prefixCanonical, position), func(_, value []byte) bool { return visit(decodeValue[Entry](s, value)) })
}

// FindCanonical returns the latest stored block of the head's chain at or before position, and the
// stored block after it or nil. The genesis block is always stored.
func (s *Store) FindCanonical(position types.Position) (entry, next *Entry) {
	return s.findCanonicalBelow(append(makePositionKey(prefixCanonical, position), 0))
}

// FindCanonicalBefore returns the latest stored block of the head's chain before position, which is not the genesis block's.
func (s *Store) FindCanonicalBefore(position types.Position) *Entry {
	entry, _ := s.findCanonicalBelow(makePositionKey(prefixCanonical, position))
	return entry
}

// FindLastCanonical returns the stored end of the head's chain.
func (s *Store) FindLastCanonical() *Entry {
	entry, _ := s.findCanonicalBelow(makeKey(prefixCanonical + 1))
	return entry
}

func (s *Store) findCanonicalBelow(key []byte) (entry, next *Entry) {
	iterator := s.newIterator(prefixCanonical)
	defer iterator.Close()
	if !s.checkSeek(iterator, iterator.SeekLT(key)) {
		s.checkError("find a block", errors.New("the genesis block is missing"))
	}
	entry = decodeValue[Entry](s, s.getValue(iterator))
	if s.checkSeek(iterator, iterator.Next()) {
		next = decodeValue[Entry](s, s.getValue(iterator))
	}
	return entry, next
}

// PutParameters stores the parameters of a block's post-state.
func (b *Batch) PutParameters(root types.Root, postState *state.State) {
	b.putValue(makeRootKey(prefixParameters, root), new(postState.GetParameters()))
}

// GetParameters returns the parameters of a block of the tree. A store of format version 1 has
// none, and the zero value is right for all its blocks.
func (s *Store) GetParameters(root types.Root) state.Parameters {
	return *cmp.Or(loadValue[state.Parameters](s, makeRootKey(prefixParameters, root)), new(state.Parameters))
}

func makeEntryPositionKey(entry *Entry) []byte {
	return append(makePositionKey(prefixPosition, entry.Header.Position), entry.Root[:]...)
}

// ListEntriesAt returns the blocks at position on all branches, except those that format version 1 stored.
func (s *Store) ListEntriesAt(position types.Position) (entries []*Entry) {
	prefix := makePositionKey(prefixPosition, position)
	s.scanKeys(prefix, func(key, _ []byte) bool {
		root, hasPrefix := bytes.CutPrefix(key, prefix)
		if !hasPrefix || len(root) != len(types.Root{}) { // Another branch may have the other form of position in this slot.
			return hasPrefix
		}
		if entry := s.GetEntry(types.Root(root)); entry != nil {
			entries = append(entries, entry)
		}
		return true
	})
	return entries
}

// StageBackfill durably records a backfilled block that no query sees yet. Pebble shows a write
// before its fsync, so the entries that publish the block are written only after this.
func (s *Store) StageBackfill(entry *Entry) {
	s.Write(func(batch *Batch) { batch.putValue([]byte{keyBackfill}, entry) })
	s.Sync()
}

// GetStagedBackfill returns the block of StageBackfill, or nil after DeleteStagedBackfill.
func (s *Store) GetStagedBackfill() *Entry { return loadValue[Entry](s, []byte{keyBackfill}) }

// DeleteStagedBackfill belongs in the batch that publishes the block.
func (b *Batch) DeleteStagedBackfill() { b.deleteKey([]byte{keyBackfill}) }
