package types

import (
	"encoding/binary"
	"slices"
)

// The bits of Ledger.Suspension.
const (
	SuspendDebits uint8 = 1 << iota
	SuspendCredits
)

// Ledger is a member's part of the version 3 state: the summary of its window of references, and what it may not pay or receive.
type Ledger struct {
	// ReferenceCount is the number of entries ever written to the window.
	ReferenceCount uint64 `json:"reference_count"`
	// EvictedWriter and EvictedHeight are those of the entry that left the window last.
	EvictedWriter uint64 `json:"evicted_writer"`
	EvictedHeight uint64 `json:"evicted_height"`
	// OtherHeight is the height of the last entry that left the window and has another writer than EvictedWriter.
	OtherHeight   uint64   `json:"other_height"`
	Suspension    uint8    `json:"suspension"`
	DebitBlocked  []uint64 `json:"debit_blocked" limit:"256"`
	CreditBlocked []uint64 `json:"credit_blocked" limit:"256"`
}

// GetRequiredHeight returns the lowest checked_height with which a transfer of writer is not unchecked:
// the highest height at which the window has lost an entry of another writer.
func (l *Ledger) GetRequiredHeight(writer uint32) uint64 {
	if uint64(writer) == l.EvictedWriter {
		return l.OtherHeight
	}
	return l.EvictedHeight
}

// ReferenceEntry records that a transfer has decided a reference: its 16 bytes, then the writer and the block's height.
type ReferenceEntry [24]byte

// NewReferenceEntry returns the entry with these parts.
func NewReferenceEntry(reference [16]byte, writer, height uint32) (entry ReferenceEntry) {
	copy(entry[:], reference[:])
	binary.LittleEndian.PutUint32(entry[16:], writer)
	binary.LittleEndian.PutUint32(entry[20:], height)
	return entry
}

// GetReference returns the reference, which is zero in an unused entry.
func (e *ReferenceEntry) GetReference() [16]byte { return [16]byte(e[:]) }

// GetWriter returns the writer of the transfer that decided the reference.
func (e *ReferenceEntry) GetWriter() uint32 { return binary.LittleEndian.Uint32(e[16:]) }

// GetHeight returns the height of the block that decided the reference.
func (e *ReferenceEntry) GetHeight() uint32 { return binary.LittleEndian.Uint32(e[20:]) }

// GetWindow returns the entries of a member in a state of LedgerShape. They share memory with s.
func (s *State) GetWindow(member uint64) []ReferenceEntry {
	return s.References[member*ReferenceWindow:][:ReferenceWindow]
}

// AdoptLedgerShape gives a state of ExtendedShape the shape of version 3.
func (s *State) AdoptLedgerShape(segmentIntervalMs uint64) {
	s.Core.Shape = LedgerShape
	s.Core.SegmentIntervalMs = segmentIntervalMs
	s.AddLedgers(len(s.Core.Members))
}

// AddLedgers appends a zero ledger and an empty window for each of memberCount members.
func (s *State) AddLedgers(memberCount int) {
	s.Core.Ledgers = slices.Concat(s.Core.Ledgers, make([]Ledger, memberCount))
	s.References = slices.Concat(s.References, make([]ReferenceEntry, memberCount*ReferenceWindow))
}
