package store

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A node with a retention limit splits the transfer index into generations of slots, and prunes each
// with one range deletion instead of a tombstone for each sender and block (journal/heron-cpu.md).
// A generation is a key prefix: prefixGeneration and the slot before which it ends, or prefixIndex
// for the one that never ends.

// SetRetainedSlots sets the length of new generations; 0 selects the one that never ends. Call it
// before the store is used concurrently.
func (s *Store) SetRetainedSlots(slotCount uint64) { s.generationSlots = slotCount }

// getGeneration returns the generation for a block at slot. A lookup searches all generations, so
// their length doubles while none is pruned, as in a stall.
func (s *Store) getGeneration(slot uint64) []byte {
	if s.generationSlots == 0 {
		return makeKey(prefixIndex)
	}
	slotCount := s.generationSlots
	if generations := s.listGenerations(); len(generations) > 0 {
		oldestEndSlot := binary.BigEndian.Uint64(generations[len(generations)-1][1:])
		for oldestEndSlot+4*slotCount <= slot {
			slotCount *= 2
		}
	}
	return makeKey(prefixGeneration, slot-slot%slotCount+slotCount)
}

// listGenerations returns the stored generations that have an end, latest first.
func (s *Store) listGenerations() (generations [][]byte) {
	const prefixBytes = 9
	iterator := s.newIterator(prefixGeneration)
	defer iterator.Close()
	for isValid := iterator.Last(); s.checkSeek(iterator, isValid); {
		generation := slices.Clone(iterator.Key()[:prefixBytes])
		generations = append(generations, generation)
		isValid = iterator.SeekLT(generation)
	}
	return generations
}

// DeleteGenerations deletes the generations whose slots are all below slot.
func (s *Store) DeleteGenerations(slot uint64) {
	generations, end := s.listGenerations(), makeKey(prefixGeneration, slot+1)
	if len(generations) > 0 && bytes.Compare(generations[len(generations)-1], end) < 0 {
		s.Write(func(batch *Batch) {
			s.checkError("delete a range", batch.batch.DeleteRange(makeKey(prefixGeneration), end, nil))
		})
	}
}

// NeedsDeleteIndex reports whether the store has index entries that DeleteGenerations never deletes.
func (s *Store) NeedsDeleteIndex() bool {
	iterator := s.newIterator(prefixIndex)
	defer iterator.Close()
	return s.checkSeek(iterator, iterator.First())
}
