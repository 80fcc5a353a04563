package store

// Crash closes the store without committing.
func (s *Store) Crash() error { return s.release() }
