package store

import (
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// maxDamagedBlocks bounds the blocks that wait for a repair. A further read records one that was left out.
const maxDamagedBlocks = 64

// damageList holds the roots of the blocks whose bytes are unreadable or have failed their check (NODE-STORE-3).
type damageList struct {
	mutex sync.Mutex
	roots []types.Root
	// unavailableRoots lists those whose repair has timed out. They do not count toward maxDamagedBlocks.
	unavailableRoots []types.Root
}

// recordReadError lists the block as damaged unless err is a resource error or the block is a gap, and returns err.
func (s *Store) recordReadError(entry *Entry, err error) error {
	if IsResourceError(err) || s.IsGap(entry.Root) {
		return err
	}
	s.damaged.mutex.Lock()
	defer s.damaged.mutex.Unlock()
	if len(s.damaged.roots) < maxDamagedBlocks+len(s.damaged.unavailableRoots) && !slices.Contains(s.damaged.roots, entry.Root) {
		s.damaged.roots = append(s.damaged.roots, entry.Root)
	}
	return err
}

// DamagedBlock is a stored block and the error of its latest read.
type DamagedBlock struct {
	*Entry
	Cause error
}

// ListDamagedBlocks reads the listed blocks again, and returns those that are still stored and damaged.
func (s *Store) ListDamagedBlocks() (blocks []DamagedBlock) {
	s.damaged.mutex.Lock()
	roots := s.damaged.roots
	s.damaged.roots = nil
	s.damaged.mutex.Unlock()
	for _, root := range roots {
		if entry := s.GetEntry(root); entry != nil && !s.IsGap(root) {
			if _, err := s.ReadBlock(entry); err != nil && !IsResourceError(err) {
				blocks = append(blocks, DamagedBlock{entry, err})
			}
		}
	}
	s.damaged.mutex.Lock()
	defer s.damaged.mutex.Unlock()
	s.damaged.unavailableRoots = slices.DeleteFunc(s.damaged.unavailableRoots, func(root types.Root) bool { return !slices.Contains(s.damaged.roots, root) })
	return blocks
}

// MarkBlockUnavailable records that the repair of a damaged block has timed out, until ListDamagedBlocks finds it intact or deleted.
func (s *Store) MarkBlockUnavailable(root types.Root) {
	s.damaged.mutex.Lock()
	defer s.damaged.mutex.Unlock()
	if !slices.Contains(s.damaged.unavailableRoots, root) {
		s.damaged.unavailableRoots = append(s.damaged.unavailableRoots, root)
	}
}

// IsBlockUnavailable reports whether MarkBlockUnavailable or PutGap applies to root.
func (s *Store) IsBlockUnavailable(root types.Root) bool {
	if s.IsGap(root) {
		return true
	}
	s.damaged.mutex.Lock()
	defer s.damaged.mutex.Unlock()
	return slices.Contains(s.damaged.unavailableRoots, root)
}

// PutGap records that a stored block is damaged and left to the backfill. Its bytes, its index entries and its records stay.
func (b *Batch) PutGap(root types.Root) { b.putValue(makeRootKey(prefixGap, root), new(true)) }

// DeleteGap reverses PutGap, if that applies to root.
func (b *Batch) DeleteGap(root types.Root) {
	if b.store.IsGap(root) {
		b.deleteKey(makeRootKey(prefixGap, root))
	}
}

// IsGap reports whether PutGap applies to root.
func (s *Store) IsGap(root types.Root) bool {
	return loadValue[bool](s, makeRootKey(prefixGap, root)) != nil
}
