package types

import (
	"encoding/binary"
	"math"
)

// Reference is a payment's UETR. The zero reference names none.
type Reference = [16]byte

// Bits of Ledger.Suspension.
const (
	SuspendsDebits uint8 = 1 << iota
	SuspendsCredits
)

// Ledger is what the state knows of a member's references besides its window, and the member's restrictions.
type Ledger struct {
	ReferenceCount uint64
	// EvictedWriter and EvictedHeight describe the entry that left the window last. OtherHeight is the
	// height of the last such entry of any other writer.
	EvictedWriter uint64
	EvictedHeight uint64
	OtherHeight   uint64
	Suspension    uint8
	DebitBlocked  []uint64 `limit:"256"`
	CreditBlocked []uint64 `limit:"256"`
}

// WindowEntry is a decided reference, its transfer's writer and its block's height.
type WindowEntry [24]byte

// NewWindowEntry takes a writer below 2^32, and saturates height.
func NewWindowEntry(reference Reference, writer, height uint64) (entry WindowEntry) {
	copy(entry[:], reference[:])
	binary.LittleEndian.PutUint32(entry[16:], uint32(writer))
	binary.LittleEndian.PutUint32(entry[20:], uint32(min(height, math.MaxUint32)))
	return entry
}

// GetReference returns the zero reference for an unused entry.
func (e *WindowEntry) GetReference() Reference { return Reference(e[:16]) }

// GetWriter returns the writer of the transfer that decided the reference.
func (e *WindowEntry) GetWriter() uint64 { return uint64(binary.LittleEndian.Uint32(e[16:])) }

// GetHeight returns the height of the block that decided the reference.
func (e *WindowEntry) GetHeight() uint64 { return uint64(binary.LittleEndian.Uint32(e[20:])) }
