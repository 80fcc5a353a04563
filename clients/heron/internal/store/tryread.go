package store

import "puddlewick.example/puddlewick/clients/heron/internal/types"

// readFailure is the panic that ends the callback of TryRead.
type readFailure struct{ cause error }

// TryRead calls read with a store that supports only reads of the index. The first one that fails
// ends read, and its error is returned instead of being fatal.
func (s *Store) TryRead(read func(*Store)) (err error) {
	defer func() {
		switch value := recover().(type) {
		case nil:
		case readFailure:
			err = value.cause
		default:
			panic(value)
		}
	}()
	options := s.Options
	options.Fatal = func(cause error) { panic(readFailure{cause}) }
	read(&Store{Options: options, db: s.db, entries: entryCache{entries: map[types.Root]*Entry{}}})
	return nil
}
