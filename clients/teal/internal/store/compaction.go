package store

import (
	"os"

	"puddlewick.example/puddlewick/clients/teal/internal/blockfile"
	"puddlewick.example/puddlewick/clients/teal/internal/durable"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// markSparseVolumes notes the block files from which the blocks that match condition are about to be deleted.
func (s *Store) markSparseVolumes(condition string, arguments ...any) error {
	return s.database.executeStatement("INSERT OR IGNORE INTO sparse_volumes SELECT volume FROM blocks WHERE "+condition, arguments...)
}

// CompactVolume examines one closed block file from which orphaned blocks were deleted. If less than
// three quarters of it are in use, it moves the remaining blocks to the active file and deletes it.
func (s *Store) CompactVolume() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	volumes, err := queryColumn[uint32](s.database, "SELECT volume FROM sparse_volumes WHERE volume < ? LIMIT 1", s.files.GetActiveVolume())
	if err != nil || len(volumes) == 0 {
		return err
	}
	if err := s.compactVolume(volumes[0]); err != nil && !durable.IsLost(err) {
		return err
	}
	return s.database.executeStatement("DELETE FROM sparse_volumes WHERE volume = ?", volumes[0])
}

func (s *Store) compactVolume(volume uint32) error {
	path := s.files.GetPath(blockfile.Location{Volume: volume})
	information, err := os.Stat(path)
	if err != nil {
		return err
	}
	entries, err := querySealed[blockEntry](s.database, "SELECT entry FROM blocks WHERE volume = ?", volume)
	if err != nil {
		return err
	}
	var usedBytes int64
	for _, entry := range entries {
		usedBytes += int64(entry.Location.Extent.Size) + int64(entry.TransferCount)*lookupEntrySize
	}
	if 4*usedBytes >= 3*information.Size() {
		return nil
	}
	for index := range entries {
		if err := s.moveBlock(&entries[index]); err != nil {
			return err
		}
	}
	// No durable row may name the file once it is gone.
	if err := s.commitTransaction(); err != nil {
		return err
	}
	return os.Remove(path)
}

func (s *Store) moveBlock(entry *blockEntry) error {
	data, err := s.files.Read(entry.Location)
	if err != nil {
		return err
	}
	var block types.SignedBlock
	if err := ssz.Decode(data, &block); err != nil {
		return err
	}
	entry.Location, err = s.files.Append([][]byte{data}, encodeLookupTable(&block.Body, sortBySender(block.Body.Transfers)))
	if err != nil {
		return err
	}
	root := block.Header.ComputeRoot()
	return s.database.executeStatement("UPDATE blocks SET volume = ?, entry = ? WHERE root = ?", entry.Location.Volume, durable.Seal(entry), root[:])
}
