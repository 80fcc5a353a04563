package recording

import (
	"crypto/sha256"
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
)

// Feed summarizes the items that a bank read from its feed, from genesis up to a cursor.
type Feed struct {
	Member uint64 `json:"member"`
	// EndPosition, in its encoded form, and EndIndex are the cursor: the first transfer that was not examined.
	EndPosition uint64     `json:"end_slot"`
	EndIndex    uint64     `json:"end_index"`
	ItemCount   uint64     `json:"item_count"`
	Digest      types.Root `json:"digest"`
}

// AddItem extends the digest, which thus depends on the order of the items.
func (f *Feed) AddItem(transfer types.Transfer, status string, blockSlot uint64) {
	f.ItemCount++
	f.Digest = sha256.Sum256(fmt.Appendln(nil, f.Digest, transfer.ID(), status, blockSlot))
}
