package ssz

import (
	"iter"
	"math/bits"
)

// Bitlist is an SSZ bitlist in encoded form, with its delimiter bit. Nil is the empty bitlist.
type Bitlist []byte

// NewBitlist returns length zero bits.
func NewBitlist(length int) Bitlist {
	list := make(Bitlist, length/8+1)
	list.Set(length)
	return list
}

// Len returns the number of bits.
func (b Bitlist) Len() int {
	if len(b) == 0 {
		return 0
	}
	return 8*(len(b)-1) + bits.Len8(b[len(b)-1]) - 1
}

// Get reports whether the bit at index is set; it is false beyond Len.
func (b Bitlist) Get(index int) bool { return index < b.Len() && b[index/8]>>(index%8)&1 == 1 }

// Set sets the bit at index, which must be below Len.
func (b Bitlist) Set(index int) { b[index/8] |= 1 << (index % 8) }

// Count returns the number of set bits.
func (b Bitlist) Count() int {
	count := 0
	for _, octet := range b {
		count += bits.OnesCount8(octet)
	}
	return max(0, count-1)
}

// ListIndices iterates over the indices of the set bits in ascending order.
func (b Bitlist) ListIndices() iter.Seq[int] {
	return func(yield func(int) bool) {
		length := b.Len()
		for position, octet := range b {
			for ; octet != 0; octet &= octet - 1 {
				if index := 8*position + bits.TrailingZeros8(octet); index == length || !yield(index) {
					return
				}
			}
		}
	}
}

// SetAll sets the bits that are set in other, which must have the same length.
func (b Bitlist) SetAll(other Bitlist) {
	for position, octet := range other {
		b[position] |= octet
	}
}

// Intersects reports whether a bit is also set in other, which must have the same length.
func (b Bitlist) Intersects(other Bitlist) bool {
	count := 0
	for position, octet := range other {
		count += bits.OnesCount8(b[position] & octet)
	}
	return count > 1 // Both have the delimiter.
}
