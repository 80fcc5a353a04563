package store

// Crash closes the store without committing.
func (s *Store) Crash() error { return s.release() }

// RunFailingQuery makes one read fail.
func (s *Store) RunFailingQuery() error {
	_, err := queryColumn[int](s.database, "SELECT missing FROM blocks")
	return err
}
