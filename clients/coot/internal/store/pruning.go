package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// PruneBlocks implements chain.Store.
func (s *Store) PruneBlocks(slot uint64) {
	expired := s.selectSegments(func(segment uint32) bool { return s.getNumber(makeSegmentKey(segment)) < slot })
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.expiredSegments = expired
}

// takeSegments empties a list that pruneMutex guards, and returns its elements.
func (s *Store) takeSegments(list *[]uint32) (segments []uint32) {
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	segments, *list = *list, nil
	return segments
}

func (s *Store) deleteExpiredSegments() { s.deleteSegments(s.takeSegments(&s.expiredSegments)) }

// FreeBlocks implements chain.Store. It deletes the segments of locations in which no block is needed, and makes holes in the others.
func (s *Store) FreeBlocks(locations []uint64, isReferenced func(types.Root, uint64) bool) {
	s.deleteSegments(s.selectSegments(func(segment uint32) bool {
		isInSegment := func(location uint64) bool { return recordlog.Position(location).GetSegment() == segment }
		return slices.ContainsFunc(locations, isInSegment) && !s.isSegmentNeeded(segment, isReferenced)
	}))
	s.deallocateBlocks(locations)
}

// minDeallocatedBytes is the size of a dead block from which its space is worth a commit.
const minDeallocatedBytes = 16 << 10

// deallocateBlocks returns the space of dead blocks in shared segments to the file system. Their headers stay, so that
// scans can pass them. The marks are durable first, so that a rebuild of the index never takes a hole for damage.
// A block with a damaged header gets only the mark, by which FindTransfers knows that it is dead.
func (s *Store) deallocateBlocks(locations []uint64) {
	sizes, needsCommit := map[recordlog.Position]int64{}, false
	for _, location := range locations {
		// An error means that the segment is deleted, or that the record's size is unknown.
		err := s.useBlockRecord(location, func(record *blockRecord) error {
			if record.Size() >= minDeallocatedBytes {
				sizes[recordlog.Position(location)] = record.Size()
			}
			return nil
		})
		if sizes[recordlog.Position(location)] > 0 || errors.Is(err, pagefile.ErrDamaged) {
			s.putNumber(makeFreedKey(recordlog.Position(location)), 1)
			needsCommit = true
		}
	}
	if needsCommit {
		s.Commit(nil)
	}
	for position, size := range sizes {
		// Maintain may have deleted the segment meanwhile.
		if err := s.blocks.DeallocateRecord(position, size); !errors.Is(err, os.ErrNotExist) {
			s.check(err)
		}
	}
}

// isSegmentNeeded reports whether a segment has a referenced block, or damage that may hide one.
func (s *Store) isSegmentNeeded(segment uint32, isReferenced func(types.Root, uint64) bool) bool {
	err := s.blocks.Scan(recordlog.GetSegmentStart(segment), recordlog.GetSegmentStart(segment+1), func(position recordlog.Position, reader *io.SectionReader) error {
		record, err := openBlockRecord(reader)
		if err == nil && isReferenced(types.ComputeRoot(&record.signedHeader.Header), uint64(position)) {
			return errStop
		}
		return err
	})
	if !errors.Is(err, errStop) && !errors.Is(err, pagefile.ErrDamaged) {
		s.check(err)
	}
	return err != nil
}

// selectSegments returns the block segments that isSelected accepts, except the active one.
func (s *Store) selectSegments(isSelected func(segment uint32) bool) []uint32 {
	segments := s.blocks.ListSegments()
	return slices.DeleteFunc(segments[:len(segments)-1], func(segment uint32) bool { return !isSelected(segment) })
}

// deleteSegments makes the deletion durable before Commit deletes the segments' rows: without those, holes would read as damage.
func (s *Store) deleteSegments(segments []uint32) {
	if len(segments) == 0 {
		return
	}
	for _, segment := range segments {
		s.check(s.blocks.DeleteSegment(segment))
	}
	s.check(pagefile.SyncDirectory(filepath.Join(s.chainDirectory, "blocks")))
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.deletedSegments = append(s.deletedSegments, segments...)
}

// deleteSegmentRows adds the deletion of a segment's highest slot and freed marks to the next commit.
func (s *Store) deleteSegmentRows(segment uint32) {
	s.pendingRows[string(makeSegmentKey(segment))] = nil
	start := makeFreedKey(recordlog.GetSegmentStart(segment))
	prefix := start[:len(start)-4]
	for row := s.FindNext(prefix, chain.Ascending); bytes.HasPrefix(row.Key, prefix); row = s.FindNext(row.Key, chain.Ascending) {
		s.pendingRows[string(row.Key)] = nil
	}
}

// checkMissingSegments tells a lost segment from one that was deleted just before a crash: both have rows but no file.
func (s *Store) checkMissingSegments() error {
	present := s.blocks.ListSegments()
	for row := s.FindNext(segmentKeyPrefix, chain.Ascending); bytes.HasPrefix(row.Key, segmentKeyPrefix); row = s.FindNext(row.Key, chain.Ascending) {
		segment := binary.BigEndian.Uint32(row.Key[len(segmentKeyPrefix):])
		if _, isPresent := slices.BinarySearch(present, segment); !isPresent {
			s.deletedSegments = append(s.deletedSegments, segment)
		}
	}
	if len(s.deletedSegments) == 0 {
		return nil
	}
	for entry := range chain.ScanStoredEntries(s) {
		segment := recordlog.Position(entry.Location).GetSegment()
		if _, isMissing := slices.BinarySearch(s.deletedSegments, segment); isMissing {
			return fmt.Errorf("block segment=%d with slot=%d is missing: %w", segment, entry.Header.Slot, pagefile.ErrDamaged)
		}
	}
	return nil
}
