package store

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// heldValueBytes covers the signed transfer, the key and the superseded flag.
const heldValueBytes = types.SignedTransferBytes + 32 + 1

// Held is an acknowledged transfer (HOLD-2).
type Held struct {
	types.SignedTransfer
	Hash types.Root
	// VerifiedKey is the key under which the signature was verified.
	VerifiedKey  types.EdKey
	IsSuperseded bool
}

// GetID returns the transfer's id.
func (h *Held) GetID() types.TransferID {
	return types.TransferID{Sender: h.Transfer.GetSender(), Nonce: h.Transfer.Nonce, Hash: h.Hash}
}

func makeHeldKey(id types.TransferID) []byte {
	return append(makeKey(prefixHeld, id.Sender, id.Nonce), id.Hash[:]...)
}

// PutHeld stores or replaces a held transfer.
func (b *Batch) PutHeld(held *Held) {
	var value [heldValueBytes]byte
	copy(value[:], ssz.AsBytes([]types.SignedTransfer{held.SignedTransfer}))
	copy(value[types.SignedTransferBytes:], held.VerifiedKey[:])
	if held.IsSuperseded {
		value[heldValueBytes-1] = 1
	}
	b.putBytes(makeHeldKey(held.GetID()), value[:])
}

// DeleteHeld releases a held transfer.
func (b *Batch) DeleteHeld(id types.TransferID) { b.deleteKey(makeHeldKey(id)) }

// HeldCursor reads the indexed held transfers (see HeldLog) in the order of their ids, as they were when it was opened.
type HeldCursor struct {
	store    *Store
	iterator *pebble.Iterator
	current  Held
}

// NewHeldCursor returns a cursor that the caller closes.
func (s *Store) NewHeldCursor() *HeldCursor {
	return &HeldCursor{store: s, iterator: s.newIterator(prefixHeld)}
}

// Close releases the cursor.
func (c *HeldCursor) Close() { _ = c.iterator.Close() }

// Seek returns the first transfer at or after id, or nil. The result is valid until the next call.
func (c *HeldCursor) Seek(id types.TransferID) *Held {
	return c.seekBelow(id, []byte{prefixHeld + 1})
}

// SeekInSender is Seek, except that it and the following calls of Next end with id's sender. The end of a
// stall leaves a tombstone for each of its transfers, and Seek reads all those before the next live key.
func (c *HeldCursor) SeekInSender(id types.TransferID) *Held {
	if id.Sender == math.MaxUint64 {
		return c.Seek(id)
	}
	return c.seekBelow(id, makeKey(prefixHeld, id.Sender+1))
}

func (c *HeldCursor) seekBelow(id types.TransferID, upperBound []byte) *Held {
	c.iterator.SetBounds([]byte{prefixHeld}, upperBound)
	return c.readCurrent(c.iterator.SeekGE(makeHeldKey(id)))
}

// Next returns the following transfer, or nil. The result is valid until the next call.
func (c *HeldCursor) Next() *Held { return c.readCurrent(c.iterator.Next()) }

func (c *HeldCursor) readCurrent(isValid bool) *Held {
	if !c.store.checkSeek(c.iterator, isValid) {
		return nil
	}
	key, value := c.iterator.Key(), c.store.getValue(c.iterator)
	if len(value) != heldValueBytes {
		c.store.checkError("read a held transfer",
			fmt.Errorf("sender=%d has size=%d, expected %d", binary.BigEndian.Uint64(key[1:]), len(value), heldValueBytes))
	}
	c.current = Held{
		SignedTransfer: ssz.FromBytes[types.SignedTransfer](value)[0], Hash: types.Root(key[17:]),
		VerifiedKey: types.EdKey(value[types.SignedTransferBytes:]), IsSuperseded: value[heldValueBytes-1] == 1,
	}
	return &c.current
}
