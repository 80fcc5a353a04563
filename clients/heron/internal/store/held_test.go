package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// The tombstones fit into a memtable, so no compaction removes them.
func TestSeekInSenderDoesNotVisitTheTombstonesOfOtherSenders(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "/node", Fatal: func(err error) { panic(err) }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Write(func(batch *Batch) {
		for _, sender := range []uint64{1, 3} {
			batch.PutHeld(&Held{SignedTransfer: types.SignedTransfer{Transfer: types.Transfer{SenderWord: sender}}})
		}
		for nonce := range uint64(100) {
			batch.DeleteHeld(types.TransferID{Sender: 2, Nonce: nonce})
		}
	})
	cursor := s.NewHeldCursor()
	defer cursor.Close()
	hasFirst, hasNext := cursor.SeekInSender(types.TransferID{Sender: 1}) != nil, cursor.Next() != nil
	if keyCount := cursor.iterator.Stats().InternalStats.PointCount; !hasFirst || hasNext || keyCount > 2 {
		t.Fatalf("has_first=%t and has_next=%t after %d keys, expected true and false after at most 2", hasFirst, hasNext, keyCount)
	}
	if held := cursor.Seek(types.TransferID{Sender: 2}); held == nil || held.Transfer.GetSender() != 3 {
		t.Fatalf("Seek returned %+v, expected the transfer of sender=3", held)
	}
}
