package addressbook

import (
	"reflect"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func makeEntry(member uint64, index int) wire.PeerEntry {
	return wire.PeerEntry{PublicKey: types.EdKey{1, byte(member), byte(index), byte(index >> 8)}, Member: member, PeerAddress: []byte("127.0.0.1:1")}
}

func TestOneMemberCannotDisplaceOrChangeAnothersEntries(t *testing.T) {
	book, confirmed, reported := New(types.EdKey{}, 0, nil), makeEntry(1, 0), makeEntry(2, 0)
	book.AddFromHello(confirmed)
	book.AddUnconfirmed(reported, 1)
	for index := range 3000 {
		book.AddFromMember(makeEntry(3, index))
		book.AddUnconfirmed(makeEntry(1, 1+index), 3)
	}
	forged := confirmed
	forged.PeerAddress = []byte("127.0.0.1:2")
	book.AddUnconfirmed(forged, 3)
	forged.Member = 3
	book.AddFromMember(forged)

	restored := New(types.EdKey{}, 0, book.TakeChanges())
	if length := restored.GetLength(); length != 2+maxConfirmedPerMember+maxUnconfirmedPerReporter {
		t.Errorf("length=%d, expected two entries and member 3's quotas", length)
	}
	if first := restored.ListMember(1)[0].Entry; !reflect.DeepEqual(first, confirmed) || len(restored.ListMember(2)) != 1 {
		t.Errorf("member 1 starts with %+v, expected its confirmed entry, and member 2's to remain", first)
	}
	if entries := restored.BuildResponse(types.EdKey{9}, 1).Entries; len(entries) != 1+maxConfirmedPerMember || entries[0].Member != 1 {
		t.Errorf("the response has %d entries, expected only the confirmed ones, the requester's member first", len(entries))
	}
}
