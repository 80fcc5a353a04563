package ssz

import (
	"iter"
	"math/bits"
	"slices"
)

// Bitlist is an encoded SSZ bitlist, delimiter bit included. Binary operations require equal lengths.
type Bitlist []byte

// NewBitlist returns length clear bits.
func NewBitlist(length int) Bitlist {
	list := make(Bitlist, length/8+1)
	list.Set(length)
	return list
}

// Len returns the number of bits.
func (b Bitlist) Len() int { return 8*(len(b)-1) + bits.Len8(b[len(b)-1]) - 1 }

// Has reports whether bit index is set.
func (b Bitlist) Has(index int) bool { return b[index/8]&(1<<(index%8)) != 0 }

// Set sets bit index.
func (b Bitlist) Set(index int) { b[index/8] |= 1 << (index % 8) }

// Count returns the number of set bits.
func (b Bitlist) Count() int { return b.CountCommon(b) }

// CountCommon returns the number of bits that are set in both lists.
func (b Bitlist) CountCommon(other Bitlist) int {
	count := -1
	for i := range b {
		count += bits.OnesCount8(b[i] & other[i])
	}
	return count
}

// Union returns a new list with the bits that are set in either.
func (b Bitlist) Union(other Bitlist) Bitlist {
	union := slices.Clone(b)
	union.Merge(other)
	return union
}

// Indices yields the indices of the set bits in ascending order.
func (b Bitlist) Indices() iter.Seq[int] {
	return func(yield func(int) bool) {
		length := b.Len()
		for byteIndex, remaining := range b {
			for ; remaining != 0; remaining &= remaining - 1 {
				if index := 8*byteIndex + bits.TrailingZeros8(remaining); index == length || !yield(index) {
					return
				}
			}
		}
	}
}

// Merge sets the bits that are set in other.
func (b Bitlist) Merge(other Bitlist) {
	for i := range b {
		b[i] |= other[i]
	}
}
