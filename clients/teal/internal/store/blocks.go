package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"puddlewick.example/puddlewick/clients/teal/internal/blockfile"
	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// blockEntry is the entry column of the blocks table.
type blockEntry struct {
	Signed        types.SignedBlockHeader
	Location      blockfile.Location
	TransferCount uint32
}

func (s *Store) insertBlock(root types.Root, block *types.SignedBlock, hasParent bool, effects []byte) error {
	keys := sortBySender(block.Body.Transfers)
	location, err := s.files.Append(block.EncodeInPlace(), encodeLookupTable(&block.Body, keys))
	if err != nil {
		return err
	}
	if err := s.database.executeStatement("INSERT OR REPLACE INTO blocks (root, position, volume, has_parent, entry, effects) VALUES (?, ?, ?, ?, ?, ?)",
		root[:], block.Header.Position.Encoded, location.Volume, hasParent, durable.Seal(&blockEntry{block.GetSignedHeader(), location,
			uint32(len(keys))}), effects); err != nil {
		return err
	}
	s.index.addBlock(block, keys)
	return s.flushIndex(maxBufferedRows, func(work func()) { work() })
}

// PutBlock implements chain.Store.
func (s *Store) PutBlock(root types.Root, block *types.SignedBlock, effects *chain.Effects) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.insertBlock(root, block, true, durable.Seal(effects))
}

func (s *Store) getEntry(root types.Root) (*blockEntry, error) {
	entry, err := queryFirst[blockEntry](s.database, "SELECT entry FROM blocks INDEXED BY sqlite_autoindex_blocks_1 WHERE root = ?", root[:])
	if errors.Is(err, chain.ErrNotFound) {
		return nil, cmp.Or(s.checkRootAbsent(root), err)
	}
	if err == nil && entry.Signed.Header.ComputeRoot() != root {
		return nil, fmt.Errorf("%w: the row of block_root=%#x has another block", durable.ErrDamaged, root)
	}
	return entry, err
}

func (s *Store) lockAndGetEntry(root types.Root) (*blockEntry, error) {
	unlock := s.lockForRead()
	defer unlock()
	return s.getEntry(root)
}

// GetHeader returns the header of any stored block, or chain.ErrNotFound.
func (s *Store) GetHeader(root types.Root) (*types.SignedBlockHeader, error) {
	entry, err := s.lockAndGetEntry(root)
	if err != nil {
		return nil, err
	}
	return &entry.Signed, nil
}

// accessBlock calls access with a stored block's entry. It repeats that if the file is gone, because retention may have
// deleted the block, or compaction moved it, since its row was read. A second failure at one location is damage.
func (s *Store) accessBlock(root types.Root, access func(*blockEntry) error) error {
	var failedEntry *blockEntry
	for {
		entry, err := s.lockAndGetEntry(root)
		if err != nil {
			return err
		}
		err = access(entry)
		if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
			return err
		}
		if failedEntry != nil && failedEntry.Location == entry.Location {
			return fmt.Errorf("%w: read the file of block_root=%#x: %w", durable.ErrDamaged, root, err)
		}
		failedEntry = entry
	}
}

// GetEncodedBlock returns the header and the bytes of any stored block, or chain.ErrNotFound.
func (s *Store) GetEncodedBlock(root types.Root) (header *types.BlockHeader, data []byte, err error) {
	err = s.accessBlock(root, func(entry *blockEntry) (err error) {
		header = &entry.Signed.Header
		data, err = s.files.Read(entry.Location)
		return err
	})
	return header, data, err
}

// BlockReader reads the checked encoding of a stored block. It opens the file for each read, so that a slow client
// holds no descriptor. A read fails with chain.ErrNotFound once the block and its file are deleted.
type BlockReader struct {
	Header types.BlockHeader
	Size   int

	store    *Store
	root     types.Root
	location blockfile.Location
	offset   int
}

// OpenBlock is GetEncodedBlock for a caller that only passes the bytes on. With an error, only Header may be set.
func (s *Store) OpenBlock(root types.Root) (*BlockReader, error) {
	reader := &BlockReader{store: s, root: root}
	return reader, reader.locateBlock()
}

// locateBlock finds the block's file and verifies its checksum.
func (r *BlockReader) locateBlock() error {
	return r.store.accessBlock(r.root, func(entry *blockEntry) error {
		r.Header, r.Size, r.location = entry.Signed.Header, int(entry.Location.Extent.Size), entry.Location
		extent, err := entry.Location.Extent.Open(r.store.files.GetPath(entry.Location))
		if err != nil {
			return err
		}
		return extent.Close()
	})
}

func (r *BlockReader) Read(buffer []byte) (int, error) {
	if r.offset == r.Size {
		return 0, io.EOF
	}
	file, err := os.Open(r.store.files.GetPath(r.location))
	for errors.Is(err, fs.ErrNotExist) { // Compaction may have moved the block.
		if err := r.locateBlock(); err != nil {
			return 0, err
		}
		file, err = os.Open(r.store.files.GetPath(r.location))
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	count, err := file.ReadAt(buffer[:min(len(buffer), r.Size-r.offset)], int64(r.location.Extent.Offset)+int64(r.offset))
	r.offset += count
	return count, err
}

// GetBlock implements chain.Store.
func (s *Store) GetBlock(root types.Root) (*types.SignedBlock, error) {
	_, data, err := s.GetEncodedBlock(root)
	if err != nil {
		return nil, err
	}
	block := new(types.SignedBlock)
	return block, ssz.Decode(data, block)
}

// GetEffects implements chain.Store.
func (s *Store) GetEffects(root types.Root) (*chain.Effects, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return queryFirst[chain.Effects](s.database, "SELECT effects FROM blocks WHERE root = ? AND effects IS NOT NULL", root[:])
}

// DeleteBlocks implements chain.Store.
func (s *Store) DeleteBlocks(roots []types.Root) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, root := range roots {
		if err := s.markSparseVolumes("root = ?", root[:]); err != nil {
			return err
		}
	}
	return s.executeForRoots("DELETE FROM blocks WHERE root = ?", roots)
}

func (s *Store) executeForRoots(query string, roots []types.Root) error {
	for _, root := range roots {
		if err := s.database.executeStatement(query, root[:]); err != nil {
			return err
		}
	}
	return nil
}

// GetUnfinalized implements chain.Archive. It deletes the blocks that are damaged.
func (s *Store) GetUnfinalized() (blocks []chain.StoredBlock, err error) {
	s.mutex.Lock()
	roots, err := queryColumn[[]byte](s.database, "SELECT root FROM blocks INDEXED BY unfinalized_blocks WHERE effects IS NOT NULL ORDER BY id")
	s.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	var damaged []types.Root
	for _, encoded := range roots {
		var root types.Root
		copy(root[:], encoded)
		header, _, blockErr := s.GetEncodedBlock(root)
		effects, effectsErr := s.GetEffects(root)
		if err := cmp.Or(blockErr, effectsErr); err != nil && !durable.IsLost(err) {
			return nil, err
		} else if err == nil {
			blocks = append(blocks, chain.StoredBlock{Header: *header, Justified: effects.Justified,
				Version: effects.Undo.Core.GetUpgrade().GetVersion(header.GetSlot())})
		} else {
			damaged = append(damaged, root)
		}
	}
	s.damagedBlockCount.Add(int64(len(damaged)))
	return blocks, s.DeleteBlocks(damaged)
}

// CountDamagedBlocks returns the number of blocks that GetUnfinalized has deleted.
func (s *Store) CountDamagedBlocks() int64 { return s.damagedBlockCount.Load() }

// PutHandoff implements chain.Store.
func (s *Store) PutHandoff(record *types.FinalizedRecord) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.database.executeStatement("INSERT OR IGNORE INTO handoffs VALUES (?, ?)", record.SetNumber, durable.Seal(record)); err != nil {
		return err
	}
	return s.commitTransaction()
}

// GetHandoffs implements chain.Archive.
func (s *Store) GetHandoffs() ([]types.FinalizedRecord, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return querySealed[types.FinalizedRecord](s.database, "SELECT record FROM handoffs ORDER BY set_number")
}

// Finalize implements chain.Store.
func (s *Store) Finalize(roots []types.Root, finality *chain.Finality) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.executeForRoots("UPDATE blocks SET effects = NULL WHERE root = ?", roots); err != nil {
		return err
	}
	record := &finality.Record[0]
	if err := s.insertRecord(record); err != nil {
		return err
	}
	if err := s.commitFinality(finality); err != nil {
		return err
	}
	return errors.Join(s.trimCheckpoints(), s.deleteHeadsUpTo(record.SourceHeader.Position))
}

func (s *Store) commitFinality(finality *chain.Finality) error {
	if err := s.putSetting("finality", finality); err != nil {
		return err
	}
	if err := s.commitTransaction(); err != nil {
		return err
	}
	return s.noteFinality(finality)
}

func (s *Store) noteFinality(finality *chain.Finality) error {
	entry, err := s.getEntry(finality.Root)
	if err == nil {
		s.finalizedPosition, s.finalizedHorizon = entry.Signed.Header.Position, finality.Horizon
	}
	return err
}

// Reset implements chain.Store.
func (s *Store) Reset(block *types.SignedBlock, snapshot *chain.Snapshot, finality *chain.Finality) error {
	s.mutex.Lock()
	err := s.checkContinuation(block.Header.Position, []*types.SignedBlock{block})
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	if err := s.PutCheckpointState(snapshot); err != nil {
		return err
	}
	if err := s.syncCheckpoint(s.getCheckpoints()[0]); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.markSparseVolumes("effects IS NOT NULL"); err != nil {
		return err
	}
	if err := s.database.executeStatement("DELETE FROM blocks WHERE effects IS NOT NULL"); err != nil {
		return err
	}
	if err := s.insertFinalized(block); err != nil {
		return err
	}
	if err := cmp.Or(s.commitFinality(finality), s.updateHistoryStart()); err != nil {
		return err
	}
	return s.deleteCheckpoints(func(index int, _ *snapshotFile) bool { return index > 0 })
}
