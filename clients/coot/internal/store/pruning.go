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
	expired := s.selectVolumes(func(volume uint32) bool { return s.getNumber(makeVolumeKey(volume)) < slot })
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.expiredVolumes = expired
}

// takeVolumes empties a list that pruneMutex guards, and returns its elements.
func (s *Store) takeVolumes(list *[]uint32) (volumes []uint32) {
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	volumes, *list = *list, nil
	return volumes
}

func (s *Store) deleteExpiredVolumes() { s.deleteVolumes(s.takeVolumes(&s.expiredVolumes)) }

// FreeBlocks implements chain.Store. It deletes the volumes of locations in which no block is needed, and makes holes in the others.
func (s *Store) FreeBlocks(locations []uint64, isReferenced func(types.Root, uint64) bool) {
	s.deleteVolumes(s.selectVolumes(func(volume uint32) bool {
		isInVolume := func(location uint64) bool { return recordlog.Position(location).GetVolume() == volume }
		return slices.ContainsFunc(locations, isInVolume) && !s.isVolumeNeeded(volume, isReferenced)
	}))
	s.deallocateBlocks(locations)
}

// minDeallocatedBytes is the size of a dead block from which its space is worth a commit.
const minDeallocatedBytes = 16 << 10

// deallocateBlocks returns the space of dead blocks in shared volumes to the file system. Their headers stay, so that
// scans can pass them. The marks are durable first, so that a rebuild of the index never takes a hole for damage.
// A block with a damaged header gets only the mark, by which FindTransfers knows that it is dead.
func (s *Store) deallocateBlocks(locations []uint64) {
	sizes, needsCommit := map[recordlog.Position]int64{}, false
	for _, location := range locations {
		// An error means that the volume is deleted, or that the record's size is unknown.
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
		// MaintainFiles may have deleted the volume meanwhile.
		if err := s.blocks.DeallocateRecord(position, size); !errors.Is(err, os.ErrNotExist) {
			s.failOnError(err)
		}
	}
}

// isVolumeNeeded reports whether a volume has a referenced block, or damage that may hide one.
func (s *Store) isVolumeNeeded(volume uint32, isReferenced func(types.Root, uint64) bool) bool {
	err := s.blocks.Scan(recordlog.GetVolumeStart(volume), recordlog.GetVolumeStart(volume+1), func(position recordlog.Position, reader *io.SectionReader) error {
		record, err := openBlockRecord(reader)
		if err == nil && isReferenced(types.ComputeRoot(&record.signedHeader.Header), uint64(position)) {
			return errStop
		}
		return err
	})
	if !errors.Is(err, errStop) && !errors.Is(err, pagefile.ErrDamaged) {
		s.failOnError(err)
	}
	return err != nil
}

// selectVolumes returns the block volumes that isSelected accepts, except the active one.
func (s *Store) selectVolumes(isSelected func(volume uint32) bool) []uint32 {
	volumes := s.blocks.ListVolumes()
	return slices.DeleteFunc(volumes[:len(volumes)-1], func(volume uint32) bool { return !isSelected(volume) })
}

// deleteVolumes makes the deletion durable before Commit deletes the volumes' rows: without those, holes would read as damage.
func (s *Store) deleteVolumes(volumes []uint32) {
	if len(volumes) == 0 {
		return
	}
	for _, volume := range volumes {
		s.failOnError(s.blocks.DeleteVolume(volume))
	}
	s.failOnError(pagefile.SyncDirectory(filepath.Join(s.chainDirectory, "blocks")))
	s.pruneMutex.Lock()
	defer s.pruneMutex.Unlock()
	s.deletedVolumes = append(s.deletedVolumes, volumes...)
}

// deleteVolumeRows adds the deletion of a volume's highest slot and freed marks to the next commit.
func (s *Store) deleteVolumeRows(volume uint32) {
	s.pendingRows[string(makeVolumeKey(volume))] = nil
	start := makeFreedKey(recordlog.GetVolumeStart(volume))
	prefix := start[:len(start)-4]
	for row := s.FindNext(prefix, chain.Ascending); bytes.HasPrefix(row.Key, prefix); row = s.FindNext(row.Key, chain.Ascending) {
		s.pendingRows[string(row.Key)] = nil
	}
}

// checkMissingVolumes tells a lost volume from one that was deleted just before a crash: both have rows but no file.
func (s *Store) checkMissingVolumes() error {
	present := s.blocks.ListVolumes()
	for row := s.FindNext(volumeKeyPrefix, chain.Ascending); bytes.HasPrefix(row.Key, volumeKeyPrefix); row = s.FindNext(row.Key, chain.Ascending) {
		volume := binary.BigEndian.Uint32(row.Key[len(volumeKeyPrefix):])
		if _, isPresent := slices.BinarySearch(present, volume); !isPresent {
			s.deletedVolumes = append(s.deletedVolumes, volume)
		}
	}
	if len(s.deletedVolumes) == 0 {
		return nil
	}
	for entry := range chain.ScanStoredEntries(s) {
		volume := recordlog.Position(entry.Location).GetVolume()
		if _, isMissing := slices.BinarySearch(s.deletedVolumes, volume); isMissing {
			return fmt.Errorf("block volume=%d with slot=%d is missing: %w", volume, entry.Header.Position, pagefile.ErrDamaged)
		}
	}
	return nil
}
