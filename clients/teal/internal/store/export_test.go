package store

import "puddlewick.example/puddlewick/clients/teal/internal/types"

// Crash closes the store without committing.
func (s *Store) Crash() error { return s.releaseFiles() }

// RunFailingQuery makes one read fail.
func (s *Store) RunFailingQuery() error {
	_, err := queryColumn[int](s.database, "SELECT missing FROM blocks")
	return err
}

// ReadBlockWithHook reads a block, and calls hook between each read of its row and of its file.
func (s *Store) ReadBlockWithHook(root types.Root, hook func()) error {
	return s.accessBlock(root, func(entry *blockEntry) error {
		hook()
		_, err := s.files.Read(entry.Location)
		return err
	})
}

// EnableDeltas makes the store write deltas of a state of any size.
func (s *Store) EnableDeltas() { s.minDeltaStateBytes = 0 }

// FlushIndexWithHook flushes the buffer whatever its size, and calls hook whenever the flush has released the mutex.
func (s *Store) FlushIndexWithHook(hook func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.flushIndex(0, func(work func()) {
		s.mutex.Unlock()
		defer s.mutex.Lock()
		work()
		hook()
	})
}
