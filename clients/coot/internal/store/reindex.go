package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/pagefile"
	"puddlewick.example/puddlewick/clients/coot/internal/recordlog"
	"puddlewick.example/puddlewick/clients/coot/internal/transferindex"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// indexMissingBlocks indexes the blocks that no index file covers. It skips damage only in committed records to which the table does not refer.
func (s *Store) indexMissingBlocks() error {
	start, listReferenced := recordlog.Position(s.index.GetEnd()), sync.OnceValue(s.listReferencedPositions)
	if err := s.checkTruncatedVolumes(start, listReferenced); err != nil {
		return err
	}
	for {
		err := s.scanBlocks(start, s.indexRecord)
		failure, hasPosition := errors.AsType[*recordlog.ScanError](err)
		if !hasPosition || !errors.Is(err, pagefile.ErrDamaged) || failure.Position >= s.committedEnd {
			return err
		}
		referenced := listReferenced()
		nextIndex, isReferenced := slices.BinarySearch(referenced, failure.Position)
		if isReferenced {
			return err
		}
		// The record's length may be damaged, so the position of the next needed record comes from the table.
		start = s.committedEnd
		if nextIndex < len(referenced) {
			start = referenced[nextIndex]
		}
	}
}

func (s *Store) indexRecord(position recordlog.Position, record *blockRecord) error {
	if s.getNumber(makeFreedKey(position)) != 0 {
		return s.indexBlock(position, record.Size(), nil, nil)
	}
	var block *types.SignedBlock
	encoded, err := record.readBlock()
	if err == nil {
		block, err = types.ViewBlock(encoded)
	}
	if err != nil {
		return err
	}
	transfers := block.Body.Transfers[:record.transferCount]
	return s.indexBlock(position, record.Size(), transfers, transferindex.SortPositions(transfers))
}

// listReferencedPositions returns the ascending positions of the committed blocks of all branches. It reads a row for each.
func (s *Store) listReferencedPositions() (positions []recordlog.Position) {
	for entry := range chain.ScanStoredEntries(s) {
		positions = append(positions, recordlog.Position(entry.Location))
	}
	slices.Sort(positions)
	return positions
}

// checkTruncatedVolumes finds a referenced block from start on that lies past the end of its file, which a scan would omit without an error.
// A volume is closed by the record that reaches blockVolumeBytes, so one that is truncated between two records is shorter than that.
func (s *Store) checkTruncatedVolumes(start recordlog.Position, listReferenced func() []recordlog.Position) error {
	ends := s.blocks.ListVolumeEnds()
	for _, end := range ends[:len(ends)-1] {
		volume := end.GetVolume()
		if volume < start.GetVolume() || end >= recordlog.GetVolumeStart(volume)+blockVolumeBytes/pagefile.PageBytes {
			continue
		}
		referenced := listReferenced()
		if index, _ := slices.BinarySearch(referenced, max(start, end)); index < len(referenced) && referenced[index].GetVolume() == volume {
			return fmt.Errorf("block volume=%d ends before location=%#x: %w", volume, referenced[index], pagefile.ErrDamaged)
		}
	}
	return nil
}

// isDeadRecord reports whether the record at location is committed and the table does not refer to it.
func (s *Store) isDeadRecord(location uint64) bool {
	return location < s.readCommittedEnd() && !slices.Contains(s.listReferencedPositions(), recordlog.Position(location))
}
