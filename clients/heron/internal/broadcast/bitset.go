package broadcast

import (
	"iter"
	"math/bits"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// bitset is a set of part indices. Its zero value is empty.
type bitset [types.MaxParts / 64]uint64

func parseBitset(list ssz.Bitlist) (set bitset) {
	for index := range list.Indices() {
		set.add(index)
	}
	return set
}

func (b *bitset) add(index int)      { b[index/64] |= 1 << (index % 64) }
func (b *bitset) remove(index int)   { b[index/64] &^= 1 << (index % 64) }
func (b *bitset) has(index int) bool { return b[index/64]&(1<<(index%64)) != 0 }
func (b *bitset) isEmpty() bool      { return *b == bitset{} }

func (b *bitset) count() (count int) {
	for _, word := range b {
		count += bits.OnesCount64(word)
	}
	return count
}

func (b *bitset) isSubsetOf(other *bitset) bool {
	for i, word := range b {
		if word&^other[i] != 0 {
			return false
		}
	}
	return true
}

// all yields the indices in ascending order.
func (b *bitset) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(64*i + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

func (b *bitset) toBitlist(length int) ssz.Bitlist {
	list := ssz.NewBitlist(length)
	for index := range b.all() {
		list.Set(index)
	}
	return list
}
