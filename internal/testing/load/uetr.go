package load

import (
	"encoding/binary"
	"math/rand/v2"

	"puddlewick.example/puddlewick/sdk"
)

// rowMask covers the bits of a UUID's second half that follow its variant.
const rowMask = 1<<62 - 1

// newUETR returns a version 4 UUID from which getRow recovers row. The row is masked with a function
// of the random first half, so that a node can compress or sort these references no better than real ones.
func newUETR(row uint64) (uetr sdk.UETR) {
	firstHalf := rand.Uint64()&^0xf000 | 0x4000
	binary.BigEndian.PutUint64(uetr[:], firstHalf)
	binary.BigEndian.PutUint64(uetr[8:], maskRow(row, firstHalf)|1<<63)
	return uetr
}

func getRow(uetr sdk.UETR) uint64 {
	return maskRow(binary.BigEndian.Uint64(uetr[8:]), binary.BigEndian.Uint64(uetr[:]))
}

// maskRow is its own inverse.
func maskRow(row, firstHalf uint64) uint64 { return (row ^ firstHalf*0x9e3779b97f4a7c15) & rowMask }
