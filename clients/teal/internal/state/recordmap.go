package state

const (
	// slabRecords keeps each allocation of a recordMap within the allocator's small size classes.
	slabRecords = 256
	// mapEntryBytes is the approximate overhead of one record in positions and indices.
	mapEntryBytes = 20
)

// recordMap maps indices to records of one size. A record keeps its address until retain.
type recordMap struct {
	presenceBits []uint64
	positions    map[uint32]uint32
	indices      []uint32 // By position.
	slabs        [][]byte
}

func (m *recordMap) contains(index uint64) bool {
	return index/64 < uint64(len(m.presenceBits)) && m.presenceBits[index/64]>>(index%64)&1 != 0
}

// get returns the record of an index that the map contains.
func (m *recordMap) get(index uint64) []byte { return m.getAt(int(m.positions[uint32(index)])) }

func (m *recordMap) getAt(position int) []byte {
	slab := m.slabs[position/slabRecords]
	size := len(slab) / slabRecords
	return slab[position%slabRecords*size:][:size]
}

// add returns an uninitialized record for an index that the map does not contain.
func (m *recordMap) add(index uint64, recordSize int) []byte {
	if missingCount := int(index/64) + 1 - len(m.presenceBits); missingCount > 0 {
		m.presenceBits = append(m.presenceBits, make([]uint64, missingCount)...)
	}
	if m.positions == nil {
		m.positions = map[uint32]uint32{}
	}
	position := len(m.indices)
	if position == len(m.slabs)*slabRecords {
		m.slabs = append(m.slabs, make([]byte, slabRecords*recordSize))
	}
	m.presenceBits[index/64] |= 1 << (index % 64)
	m.positions[uint32(index)], m.indices = uint32(position), append(m.indices, uint32(index))
	return m.getAt(position)
}

// retain calls isKept once for each record, and deletes those for which it returns false.
func (m *recordMap) retain(isKept func(index uint64, record []byte) bool) {
	kept := m.indices[:0]
	for position, index := range m.indices {
		if record := m.getAt(position); isKept(uint64(index), record) {
			copy(m.getAt(len(kept)), record)
			kept = append(kept, index)
		} else {
			m.presenceBits[index/64] &^= 1 << (index % 64)
		}
	}
	if len(kept) == len(m.indices) {
		return
	}
	slabCount := (len(kept) + slabRecords - 1) / slabRecords
	clear(m.slabs[slabCount:])
	m.indices, m.slabs, m.positions = kept, m.slabs[:slabCount], make(map[uint32]uint32, len(kept))
	for position, index := range kept {
		m.positions[index] = uint32(position)
	}
}

func (m *recordMap) measure() int {
	size := 8*len(m.presenceBits) + mapEntryBytes*len(m.indices)
	if len(m.indices) > 0 {
		size += len(m.indices) * len(m.getAt(0))
	}
	return size
}
