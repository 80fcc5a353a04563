package state

// slabRecords keeps the records of a recordMap within the allocator's small size classes.
const slabRecords = 256

// maxSpareSlabs are kept without records, since each segment fills the finalized state's overlay again.
const maxSpareSlabs = 64

// recordMap maps indices to records of one size. A record keeps its address until retain.
type recordMap struct {
	positions []uint32 // By index: the record's position plus 1, or 0.
	indices   []uint32 // By position.
	slabs     [][]byte
}

// findRecord returns the record of an index, or nil.
func (m *recordMap) findRecord(index uint64) []byte {
	if index >= uint64(len(m.positions)) || m.positions[index] == 0 {
		return nil
	}
	return m.getAt(int(m.positions[index] - 1))
}

func (m *recordMap) getAt(position int) []byte {
	slab := m.slabs[position/slabRecords]
	size := len(slab) / slabRecords
	return slab[position%slabRecords*size:][:size]
}

// addRecord stores and returns a copy of record for an absent index, which must be below indexCount.
func (m *recordMap) addRecord(index, indexCount uint64, record []byte) []byte {
	if index >= uint64(len(m.positions)) {
		m.positions = append(m.positions, make([]uint32, int(indexCount)-len(m.positions))...)
	}
	position := len(m.indices)
	if position == len(m.slabs)*slabRecords {
		m.slabs = append(m.slabs, make([]byte, slabRecords*len(record)))
	}
	m.positions[index], m.indices = uint32(position+1), append(m.indices, uint32(index))
	return append(m.getAt(position)[:0], record...)
}

// retainRecords calls isKept once for each record, and deletes those for which it returns false.
func (m *recordMap) retainRecords(isKept func(index uint64, record []byte) bool) {
	kept := m.indices[:0]
	for position, index := range m.indices {
		if record := m.getAt(position); isKept(uint64(index), record) {
			copy(m.getAt(len(kept)), record)
			kept = append(kept, index)
			m.positions[index] = uint32(len(kept))
		} else {
			m.positions[index] = 0
		}
	}
	slabCount := min((len(kept)+slabRecords-1)/slabRecords+maxSpareSlabs, len(m.slabs))
	clear(m.slabs[slabCount:])
	m.indices, m.slabs = kept, m.slabs[:slabCount]
}

// swapRecords exchanges each record with the one that edit returns for its index.
func (m *recordMap) swapRecords(edit func(index uint64) []byte) {
	var previous []byte
	for position, index := range m.indices {
		record, other := m.getAt(position), edit(uint64(index))
		previous = append(previous[:0], other...)
		copy(other, record)
		copy(record, previous)
	}
}

func (m *recordMap) cloneRecords() recordMap {
	var clone recordMap
	for position, index := range m.indices { // A copy of positions would cost as much for an empty map.
		clone.addRecord(uint64(index), uint64(len(m.positions)), m.getAt(position))
	}
	return clone
}

func (m *recordMap) measureBytes() int {
	size := 4 * (len(m.positions) + len(m.indices))
	if len(m.indices) > 0 {
		size += len(m.indices) * len(m.getAt(0))
	}
	return size
}

func (m *recordMap) deleteAll() { m.retainRecords(func(uint64, []byte) bool { return false }) }
