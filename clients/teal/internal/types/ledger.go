package types

import "slices"

const (
	// WindowEntries is the number of references that the state keeps for each member. A window is one chunk.
	WindowEntries = ChunkElements
	// MaxReferences is the limit of State.References.
	MaxReferences = MaxMembers * WindowEntries
	// ReferenceEntrySize is the encoded size of a ReferenceEntry.
	ReferenceEntrySize = 24
)

// Bits of Ledger.Suspension.
const (
	SuspendsDebits uint8 = 1 << iota
	SuspendsCredits
)

// Reference is a payment's UETR. The ledger does not record the zero value.
type Reference = [16]byte

// Ledger has a member's restrictions, and what its window of references has evicted.
type Ledger struct {
	ReferenceCount uint64
	EvictedWriter  uint64
	EvictedHeight  uint64
	OtherHeight    uint64
	Suspension     uint8
	DebitBlocked   []uint64 `max:"256"`
	CreditBlocked  []uint64 `max:"256"`
}

// GetRequiredHeight returns the highest height of an evicted entry that is not of writer (STF-LEDGER-2).
func (l *Ledger) GetRequiredHeight(writer uint64) uint64 {
	if writer == l.EvictedWriter {
		return l.OtherHeight
	}
	return l.EvictedHeight
}

// IsEqual reports whether both ledgers have the same encoding.
func (l *Ledger) IsEqual(other *Ledger) bool {
	return l.ReferenceCount == other.ReferenceCount && l.EvictedWriter == other.EvictedWriter && l.EvictedHeight == other.EvictedHeight &&
		l.OtherHeight == other.OtherHeight && l.Suspension == other.Suspension &&
		slices.Equal(l.DebitBlocked, other.DebitBlocked) && slices.Equal(l.CreditBlocked, other.CreditBlocked)
}

// ReferenceEntry is one entry of a window: a reference, its writer and the height of its block.
type ReferenceEntry [ReferenceEntrySize]byte

// NewReferenceEntry returns the entry with those fields.
func NewReferenceEntry(reference Reference, writer, height uint32) (entry ReferenceEntry) {
	copy(entry[:], reference[:])
	littleEndian.PutUint32(entry[16:], writer)
	littleEndian.PutUint32(entry[20:], height)
	return entry
}

// GetReference returns the reference, which is zero in an unused entry.
func (e *ReferenceEntry) GetReference() Reference { return Reference(e[:16]) }

// GetWriter returns the writer.
func (e *ReferenceEntry) GetWriter() uint64 { return uint64(littleEndian.Uint32(e[16:])) }

// GetHeight returns the height.
func (e *ReferenceEntry) GetHeight() uint64 { return uint64(littleEndian.Uint32(e[20:])) }

// HashReferences is the RecordHasher of ReferenceEntry, whose root is its padded bytes.
func HashReferences(roots []Root, getRecord func(index int) []byte) {
	for index := range roots {
		roots[index] = Root{}
		copy(roots[index][:ReferenceEntrySize], getRecord(index))
	}
}

// References is an encoded list of ReferenceEntry.
type References []byte

// GetRecordSize implements ssz.Records.
func (References) GetRecordSize() int { return ReferenceEntrySize }

// ComputeRecordRoots implements ssz.Records.
func (r References) ComputeRecordRoots() []Root {
	return RecordHasher(HashReferences).HashAll(r, ReferenceEntrySize)
}
