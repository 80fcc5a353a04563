package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/transferindex"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// A block's record has its kind (1 byte), its length and its indexed transfer count (4 bytes each), the encoded
// SignedBlock, and the position table (4 bytes for each transfer).
const (
	blockPrefixBytes  = 9
	signedHeaderBytes = types.BlockHeaderBytes + 96
	// blockVolumeBytes is the granularity of retention.
	blockVolumeBytes = 4 << 20
)

// Keys of the table that the chain does not use.
var (
	committedEndKey = []byte("#end")
	freedKeyPrefix  = []byte("#freed")   // Followed by the location of a dead block that is damaged, or whose body may be a hole.
	volumeKeyPrefix = []byte("#segment") // Followed by the volume number; the value is its highest slot. Released stores have this spelling.
)

func makeVolumeKey(volume uint32) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(volumeKeyPrefix), volume)
}

func makeFreedKey(position recordlog.Position) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(freedKeyPrefix), uint64(position))
}

func (s *Store) getNumber(key []byte) uint64 {
	value, isPending := s.pendingRows[string(key)]
	if !isPending {
		value = s.Get(key)
	}
	if value == nil {
		return 0
	}
	return binary.BigEndian.Uint64(value)
}

func (s *Store) putNumber(key []byte, number uint64) {
	s.pendingRows[string(key)] = binary.BigEndian.AppendUint64(nil, number)
}

// blockRecord is a record with its prefix and signed header read.
type blockRecord struct {
	*io.SectionReader
	kind                      chain.BlockKind
	blockBytes, transferCount int64
	signedHeader              *types.SignedBlockHeader
}

func openBlockRecord(reader *io.SectionReader) (*blockRecord, error) {
	start := make([]byte, blockPrefixBytes+signedHeaderBytes)
	if _, err := reader.ReadAt(start, 0); err != nil {
		return nil, err
	}
	record := &blockRecord{
		SectionReader: reader, kind: chain.BlockKind(start[0]),
		blockBytes: int64(binary.LittleEndian.Uint32(start[1:])), transferCount: int64(binary.LittleEndian.Uint32(start[5:])),
	}
	if expected := blockPrefixBytes + record.blockBytes + 4*record.transferCount; reader.Size() != expected {
		return nil, fmt.Errorf("a block record has %d bytes, expected %d: %w", reader.Size(), expected, pagefile.ErrDamaged)
	}
	var err error
	record.signedHeader, err = types.Decode[types.SignedBlockHeader](start[blockPrefixBytes:])
	return record, err
}

func (r *blockRecord) readBlock() ([]byte, error) {
	encoded := make([]byte, r.blockBytes)
	_, err := r.ReadAt(encoded, blockPrefixBytes)
	return encoded, err
}

// indexedLog implements transferindex.Log.
type indexedLog struct{ blocks *recordlog.Log }

func (l indexedLog) Sync() error {
	_, err := l.blocks.Sync()
	return err
}

func (l indexedLog) GetLiveness() func(uint64) bool {
	volumes := l.blocks.ListVolumes()
	return func(location uint64) bool {
		_, isFound := slices.BinarySearch(volumes, recordlog.Position(location).GetVolume())
		return isFound
	}
}

func (s *Store) openBlocks() (err error) {
	s.committedEnd = recordlog.Position(s.getNumber(committedEndKey))
	s.blocks, err = recordlog.Open(filepath.Join(s.chainDirectory, "blocks"), blockVolumeBytes, s.committedEnd)
	if err != nil {
		return err
	}
	if s.committedEnd > 0 && chain.ReadOrigin(s) == nil {
		return fmt.Errorf("%s has commits but no genesis: %w", s.base.database.Path(), pagefile.ErrDamaged)
	}
	if err := s.checkMissingVolumes(); err != nil {
		return err
	}
	s.index, err = transferindex.Open(s.getIndexDirectory(), indexedLog{s.blocks}, uint64(s.blocks.GetEnd()))
	if err != nil {
		return err
	}
	return s.indexMissingBlocks()
}

func (s *Store) scanBlocks(start recordlog.Position, visit func(recordlog.Position, *blockRecord) error) error {
	return s.blocks.Scan(start, math.MaxUint64, func(position recordlog.Position, reader *io.SectionReader) error {
		record, err := openBlockRecord(reader)
		if err != nil {
			return err
		}
		return visit(position, record)
	})
}

func (s *Store) indexBlock(position recordlog.Position, recordBytes int64, transfers []types.SignedTransfer, positions []uint32) error {
	needsCompaction, err := s.index.AddBlock(uint64(position), uint64(position.Advance(recordBytes)), transfers, positions)
	if needsCompaction {
		s.compaction.Notify()
	}
	return err
}

func (s *Store) noteSlot(position recordlog.Position, slot uint64) {
	key := makeVolumeKey(position.GetVolume())
	s.putNumber(key, max(slot, s.getNumber(key)))
}

// AppendBlock implements chain.Store. Calls must not overlap.
func (s *Store) AppendBlock(block *types.Block, kind chain.BlockKind) uint64 {
	transfers := block.Body.Transfers
	if kind == chain.KindFailed {
		transfers = nil
	}
	positions := transferindex.SortPositions(transfers)
	prefix := binary.LittleEndian.AppendUint32([]byte{byte(kind)}, uint32(block.CountBytes()))
	prefix = binary.LittleEndian.AppendUint32(prefix, uint32(len(transfers)))
	table := make([]byte, 0, 4*len(positions))
	for _, position := range positions {
		table = binary.LittleEndian.AppendUint32(table, position)
	}
	position, err := s.blocks.Append(prefix, block.EncodePrefix(), block.EncodedBody, table)
	s.failOnError(err)
	s.failOnError(s.indexBlock(position, int64(len(prefix)+block.CountBytes()+len(table)), transfers, positions))
	s.noteSlot(position, block.Header.GetSlot())
	return uint64(position)
}

// SyncBlocks implements chain.Store.
func (s *Store) SyncBlocks() { s.failOnError(indexedLog{s.blocks}.Sync()) }

// Commit implements chain.Store.
func (s *Store) Commit(rows []chain.Row) {
	end, err := s.blocks.Sync()
	s.failOnError(err)
	s.putNumber(committedEndKey, uint64(end))
	for _, volume := range s.takeVolumes(&s.deletedVolumes) {
		s.deleteVolumeRows(volume)
	}
	rows = slices.Clip(rows)
	for key, value := range s.pendingRows {
		rows = append(rows, chain.Row{Key: []byte(key), Value: value})
	}
	s.commitRows(rows)
	clear(s.pendingRows)
}

// VisitUncommittedBlocks implements chain.Store.
func (s *Store) VisitUncommittedBlocks(visit func(*types.SignedBlockHeader, uint64)) {
	s.failOnError(s.scanBlocks(s.committedEnd, func(position recordlog.Position, record *blockRecord) error {
		s.noteSlot(position, record.signedHeader.Header.GetSlot())
		if record.kind == chain.KindImported {
			visit(record.signedHeader, uint64(position))
		}
		return nil
	}))
}

// IsCheckedAtOpen implements chain.Store. Open reads the uncommitted tail of the log, and the blocks that no index file covers.
func (s *Store) IsCheckedAtOpen(location uint64) bool {
	return location >= min(s.readCommittedEnd(), s.index.GetEnd())
}

// readCommittedEnd returns the end of the block log at the last commit. It needs no lock.
func (s *Store) readCommittedEnd() uint64 {
	if value := s.Get(committedEndKey); value != nil {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func (s *Store) useBlockRecord(location uint64, use func(*blockRecord) error) error {
	err := s.blocks.Read(recordlog.Position(location), func(reader *io.SectionReader) error {
		record, err := openBlockRecord(reader)
		if err != nil {
			return err
		}
		return use(record)
	})
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("block location=%#x: %w", location, chain.ErrHistoryUnavailable)
	}
	return err
}

// UseBlock implements chain.Store.
func (s *Store) UseBlock(location uint64, use func(*io.SectionReader) error) error {
	return s.useBlockRecord(location, func(record *blockRecord) error {
		return use(io.NewSectionReader(record, blockPrefixBytes, record.blockBytes))
	})
}

// checkIndex fails on an error. It deletes a damaged index first, so that a restart repairs it.
func (s *Store) checkIndex(err error) {
	if errors.Is(err, pagefile.ErrDamaged) && os.RemoveAll(s.getIndexDirectory()) == nil {
		s.exit(fmt.Errorf("NODE-STORE-3: %w; the next start rebuilds the transfer index", err))
	}
	s.failOnError(err)
}

func (s *Store) getIndexDirectory() string { return filepath.Join(s.chainDirectory, "index") }
