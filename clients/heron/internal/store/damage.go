package store

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxDamagedBlocks bounds the blocks that wait for a repair. A further read records one that was left out.
const maxDamagedBlocks = 64

// damageList holds the roots of the blocks whose bytes have failed their check (NODE-STORE-3).
type damageList struct {
	mutex sync.Mutex
	roots []types.Root
}

// recordReadError lists the block as damaged unless err is a system error, and returns err.
func (s *Store) recordReadError(entry *Entry, err error) error {
	s.damaged.mutex.Lock()
	defer s.damaged.mutex.Unlock()
	if !IsSystemError(err) && len(s.damaged.roots) < maxDamagedBlocks && !slices.Contains(s.damaged.roots, entry.Root) {
		s.damaged.roots = append(s.damaged.roots, entry.Root)
	}
	return err
}

// ListDamagedBlocks reads the listed blocks again, and returns those that are still stored and damaged.
func (s *Store) ListDamagedBlocks() (entries []*Entry) {
	s.damaged.mutex.Lock()
	roots := s.damaged.roots
	s.damaged.roots = nil
	s.damaged.mutex.Unlock()
	for _, root := range roots {
		if entry := s.GetEntry(root); entry != nil {
			if _, err := s.ReadBlock(entry); err != nil && !IsSystemError(err) {
				entries = append(entries, entry)
			}
		}
	}
	return entries
}
