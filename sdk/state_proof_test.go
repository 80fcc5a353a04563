package sdk

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

func TestOnlyChunksThatMayHaveAMembersAccountAreListed(t *testing.T) {
	const size = types.ChunkElements
	known := slices.Concat(slices.Repeat([]uint8{0}, size+1), slices.Repeat([]uint8{1}, 2*size-1), slices.Repeat([]uint8{2}, 5))
	for _, c := range []struct {
		accountCount      uint64
		members, expected []uint64
	}{
		{3*size + 5, []uint64{0}, []uint64{0, 1}},
		{3*size + 5, []uint64{1, 2}, []uint64{1, 2, 3}},
		{3*size + 5, []uint64{3}, nil},
		{3*size + 6, []uint64{0}, []uint64{0, 1, 3}},
		{4*size + 1, []uint64{3}, []uint64{3, 4}},
	} {
		if actual := listMemberChunks(known, c.accountCount, c.members); !slices.Equal(actual, c.expected) {
			t.Errorf("case %v: chunks=%v", c, actual)
		}
	}
}
