package store

import "slices"

// Finalization records that the blocks up to BlockSlot were finalized by ClockSlot (NODE-STORE-5).
type Finalization struct{ BlockSlot, ClockSlot uint64 }

// PutFinalization replaces the latest finalization of a finalized epoch.
func (b *Batch) PutFinalization(epoch uint64, finalization Finalization) {
	b.put(makeKey(prefixFinalization, epoch), &finalization)
}

// GetFinalization returns the latest finalization of a finalized epoch, or nil.
func (s *Store) GetFinalization(epoch uint64) *Finalization {
	return load[Finalization](s, makeKey(prefixFinalization, epoch))
}

// ExpireFinalizations returns the highest slot up to which all blocks were finalized by clockSlot,
// or 0. It deletes the finalizations before the one that gives this result. A time after currentSlot is from
// a wrong clock, so it is skipped: its blocks expire with those of a later finalization.
func (s *Store) ExpireFinalizations(clockSlot, currentSlot uint64) (blockSlot uint64) {
	var previousKey []byte
	s.scan(makeKey(prefixFinalization), func(key, value []byte) bool {
		finalization := decodeValue[Finalization](s, value)
		if finalization.ClockSlot > clockSlot {
			return finalization.ClockSlot > currentSlot
		}
		if previousKey != nil {
			s.Write(func(batch *Batch) { batch.delete(previousKey) })
		}
		previousKey, blockSlot = slices.Clone(key), finalization.BlockSlot
		return true
	})
	return blockSlot
}
