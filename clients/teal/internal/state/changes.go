package state

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	wordBits = 64
	// deltaIndexBytes is the size of a record's index within its chunk.
	deltaIndexBytes = 2
)

// recordSet is a bit set of record indices.
type recordSet []uint64

func (s *recordSet) addIndex(index uint64) {
	if missingCount := int(index/wordBits) + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make([]uint64, missingCount)...)
	}
	(*s)[index/wordBits] |= 1 << (index % wordBits)
}

// Changes has, for each list, a superset of the records in which a state differs from an earlier one.
type Changes [types.StateListCount]recordSet

// TakeChanges returns how s differs from the state of the previous call. s is a state or an overlay of it, and the
// first call's result is meaningless.
func (s *State) TakeChanges() *Changes {
	var changes Changes
	for list, records := range s.getTables() {
		base := records
		if records.base != nil {
			base = records.base
		}
		changes[list], base.changed = base.changed, nil
		// The base may never edit again the records in which the overlay now differs from it, or which the overlay lacks.
		for _, index := range slices.Concat(records.overrides.indices, records.ledgerOverrides.indices) {
			changes[list].addIndex(uint64(index))
			base.changed.addIndex(uint64(index))
		}
		for index := records.count; index < base.count; index++ {
			base.changed.addIndex(index)
		}
	}
	return &changes
}

// MeasureDelta returns the size of all results of AppendChunkDelta, or a little more.
func (c *Changes) MeasureDelta() (size int) {
	for list, words := range c {
		for _, word := range words {
			size += bits.OnesCount64(word) * (deltaIndexBytes + types.StateList(list).GetFormat().RecordSize)
		}
	}
	return size
}

// AppendChunkDelta appends the records of an existing chunk that are in changes, each after its index in the chunk.
func (s *State) AppendChunkDelta(delta []byte, chunkIndex int, changes *Changes) []byte {
	list, start, end := s.locateChunk(chunkIndex)
	records, words := s.getTables()[list], changes[list]
	buffer := make([]byte, records.RecordSize)
	for wordIndex := start / wordBits; wordIndex < uint64(len(words)) && wordIndex*wordBits < end; wordIndex++ {
		for word := words[wordIndex]; word != 0; word &= word - 1 {
			if index := wordIndex*wordBits + uint64(bits.TrailingZeros64(word)); index < end {
				delta = append(binary.LittleEndian.AppendUint16(delta, uint16(index-start)), records.getRecord(index, buffer)...)
			}
		}
	}
	return delta
}

// ApplyChunkDelta writes the records of a result of AppendChunkDelta to chunk. It skips those past its end, which a later
// state has removed.
func ApplyChunkDelta(chunk, delta []byte, recordSize int) {
	for entry := range slices.Chunk(delta, deltaIndexBytes+recordSize) {
		if offset := int(binary.LittleEndian.Uint16(entry)) * recordSize; offset < len(chunk) {
			copy(chunk[offset:], entry[deltaIndexBytes:])
		}
	}
}
