// Package types defines the SSZ types of the specification, their codec, the signing domains and the slot clock.
package types

import (
	"encoding/hex"
	"fmt"
	"math/bits"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/clients/coot/internal/merkle"
)

// Protocol constants, from presets/constants.yaml.
const (
	MaxSlot                 = 1 << 40
	MaxMembers              = 256
	MaxGroups               = 1 << 15
	MaxValidators           = 1 << 20
	MaxValidatorStake       = 1 << 40
	MaxAccounts             = 1 << 28
	MaxTransfers            = 1 << 19
	MaxRevocationsPerMember = 256
	MaxOperations           = 4
	MaxEvidence             = 16
	MaxNewValidators        = 1024
	RecentRootCount         = 64
	MaxCertificateAge       = 32
	MaxMissed               = 4
	MaxProposerDraws        = 16
	DefaultAccountAllowance = 16_384
	ChunkElements           = 4096
	WindowEntries           = 4096
	ClockToleranceMs        = 500
)

// Byte strings, which are 0x hex in text.
type (
	Root         [32]byte
	BLSKey       [48]byte
	BLSSignature [96]byte
	BLSPoint     [192]byte
	EdKey        [32]byte
	EdSignature  [64]byte
	HashPrefix   [8]byte
	Reference    [16]byte
	Bytes        []byte
)

// EmptyAggregateSignature is the signature of an aggregate with no bit set (SET-4).
var EmptyAggregateSignature = BLSSignature{0xc0}

func formatHex(data []byte) ([]byte, error) { return hex.AppendEncode([]byte("0x"), data), nil }

// ParseHex fills target from 0x hex of exactly its length.
func ParseHex(target, text []byte) error {
	if len(text) != 2+2*len(target) || string(text[:2]) != "0x" {
		return fmt.Errorf("hex text has %d characters, expected 0x and %d digits", len(text), 2*len(target))
	}
	_, err := hex.Decode(target, text[2:])
	return err
}

func (r Root) String() string { return merkle.FormatHex(r[:]) }

func (r Root) MarshalText() ([]byte, error) { return formatHex(r[:]) }

func (k BLSKey) MarshalText() ([]byte, error) { return formatHex(k[:]) }

func (s BLSSignature) MarshalText() ([]byte, error) { return formatHex(s[:]) }

func (k EdKey) MarshalText() ([]byte, error) { return formatHex(k[:]) }

func (s EdSignature) MarshalText() ([]byte, error) { return formatHex(s[:]) }

func (p HashPrefix) MarshalText() ([]byte, error) { return formatHex(p[:]) }

func (r Reference) MarshalText() ([]byte, error) { return formatHex(r[:]) }

func (b Bytes) MarshalText() ([]byte, error) { return formatHex(b) }

func (r *Root) UnmarshalText(text []byte) error { return ParseHex(r[:], text) }

func (s *EdSignature) UnmarshalText(text []byte) error { return ParseHex(s[:], text) }

func (p *HashPrefix) UnmarshalText(text []byte) error { return ParseHex(p[:], text) }

func (r *Reference) UnmarshalText(text []byte) error { return ParseHex(r[:], text) }

func (b *Bytes) UnmarshalText(text []byte) error {
	*b = make(Bytes, max(0, len(text)-2)/2)
	return ParseHex(*b, text)
}

// GetName returns the text of a zero-padded name.
func GetName(padded []byte) string { return strings.TrimRight(string(padded), "\x00") }

// Bits is an encoded SSZ bitlist, with its delimiter bit.
type Bits []byte

// NewBits returns a bitlist of length unset bits.
func NewBits(length int) Bits {
	encoded := make(Bits, length/8+1)
	encoded.Set(length)
	return encoded
}

// Len returns the number of bits, without the delimiter.
func (b Bits) Len() int { return 8*(len(b)-1) + bits.Len8(b[len(b)-1]) - 1 }

// Has reports whether a bit is set.
func (b Bits) Has(index int) bool { return b[index/8]>>(index%8)&1 == 1 }

// Set sets a bit.
func (b Bits) Set(index int) { b[index/8] |= 1 << (index % 8) }

// Count returns the number of set bits.
func (b Bits) Count() int { return b.CountCommon(b) }

// CountCommon returns the number of bits set in both of two lists of equal length.
func (b Bits) CountCommon(other Bits) int {
	count := -1
	for index := range b {
		count += bits.OnesCount8(b[index] & other[index])
	}
	return count
}

// Contains reports whether every bit of other, a list of equal length, is set in b.
func (b Bits) Contains(other Bits) bool { return b.CountCommon(other) == other.Count() }

// Union returns the bits set in either of two lists of equal length.
func (b Bits) Union(other Bits) Bits {
	union := slices.Clone(b)
	union.SetAll(other)
	return union
}

// All iterates over the indices of the set bits.
func (b Bits) All(yield func(index int) bool) {
	for index := range b.Len() {
		if b.Has(index) && !yield(index) {
			return
		}
	}
}

func (b Bits) MarshalText() ([]byte, error) { return formatHex(b) }

func (k EdKey) String() string { return merkle.FormatHex(k[:]) }

// SetAll sets the bits that are set in other, a list of equal length.
func (b Bits) SetAll(other Bits) {
	for index := range b {
		b[index] |= other[index]
	}
}
