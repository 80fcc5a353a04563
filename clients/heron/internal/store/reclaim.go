package store

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Space inside a block file is freed by punching holes. The file keeps its size, so the other
// blocks keep their offsets and no offset is used twice (journal/heron-store.md).

type byteRange struct{ start, end uint64 }

func (e *Entry) getRange() byteRange { return byteRange{e.Offset, e.Offset + e.Length} }

// freeRanges frees ranges of the block file of slot to which no entry refers any more.
func (s *Store) freeRanges(slot uint64, ranges []byteRange) {
	if len(ranges) == 0 {
		return
	}
	s.Sync() // A power loss must not restore an entry whose bytes are freed.
	file, err := s.FS.OpenReadWrite(s.getBlockFilePath(slot), vfs.WriteCategoryUnspecified)
	s.checkError("open a block file", err)
	for _, freed := range ranges {
		err = errors.Join(err, punchHole(file, freed))
	}
	s.checkError("free space in a block file", errors.Join(err, file.Close()))
}

// FreeBlock frees the bytes of a block whose entry is not stored.
func (s *Store) FreeBlock(entry *Entry) {
	s.freeRanges(entry.Header.GetSlot(), []byteRange{entry.getRange()})
}

// FreePrunedBlock frees the bytes of a block whose entries have been deleted, unless
// DeleteBlockFiles(keptSlot) is going to.
func (s *Store) FreePrunedBlock(entry *Entry, keptSlot uint64) {
	if entry.Header.GetSlot()/slotsPerBlockFile == keptSlot/slotsPerBlockFile {
		s.FreeBlock(entry)
	}
}

// FreeOrphanedBlocks frees everything but the canonical blocks in the block files that end at or before
// closedSlot, once for each block file. No block of those slots may be appended during the call.
func (s *Store) FreeOrphanedBlocks(closedSlot uint64) {
	startSlot := *cmp.Or(loadValue[uint64](s, []byte{keyFreedSlot}), new(uint64))
	endSlot := (closedSlot + 1) / slotsPerBlockFile * slotsPerBlockFile
	if endSlot <= startSlot {
		return
	}
	for _, firstSlot := range s.listNumberedFiles(blockDirectory) {
		if firstSlot >= startSlot && firstSlot < endSlot {
			s.freeRanges(firstSlot, s.listOrphanedRanges(firstSlot))
		}
	}
	s.Write(func(batch *Batch) { batch.putValue([]byte{keyFreedSlot}, &endSlot) })
}

// listOrphanedRanges returns the parts of a block file that no canonical block occupies.
func (s *Store) listOrphanedRanges(firstSlot uint64) (orphaned []byteRange) {
	info, err := s.FS.Stat(s.getBlockFilePath(firstSlot))
	s.checkError("stat a block file", err)
	occupied := []byteRange{{uint64(info.Size()), uint64(info.Size())}}
	s.ScanCanonical(types.NewPlainPosition(firstSlot), func(entry *Entry) bool {
		if entry.Header.GetSlot() >= firstSlot+slotsPerBlockFile {
			return false
		}
		occupied = append(occupied, entry.getRange())
		return true
	})
	slices.SortFunc(occupied, func(a, b byteRange) int { return cmp.Compare(a.start, b.start) })
	var offset uint64
	for _, used := range occupied {
		if used.start > offset {
			orphaned = append(orphaned, byteRange{offset, used.start})
		}
		offset = max(offset, used.end)
	}
	return orphaned
}
