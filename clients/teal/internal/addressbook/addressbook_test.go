package addressbook

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func newEntries(member uint64, count int, address string) (entries []wire.PeerEntry) {
	for index := range uint64(count) {
		entries = append(entries, wire.PeerEntry{PublicKey: merkle.PackUint(1 + index), Member: member, PeerAddress: []byte(address), DirectAddress: []byte(address)})
	}
	return entries
}

func TestOneMemberCannotDisplaceOrChangeAnothersEntries(t *testing.T) {
	book := New(types.EdKey{}, 0, Saved{Confirmed: newEntries(1, 1, "correct:1")})
	book.AddFromLink(2, slices.Concat(newEntries(1, 1, "wrong:1"), newEntries(2, 200, "wrong:1")))
	book.AddUnconfirmed(2, newEntries(1, 3000, "wrong:1"))
	candidates := book.ListLinkCandidates()
	if address := string(candidates[1][0].DirectAddress); address != "correct:1" ||
		len(candidates[1]) != 1+maxFromReporter || len(candidates[2]) != maxForeignConfirmed {
		t.Errorf("address=%s with %d and %d entries, expected correct:1 with %d and %d",
			address, len(candidates[1]), len(candidates[2]), 1+maxFromReporter, maxForeignConfirmed)
	}
}

func TestReportersRotateAmongLinkCandidates(t *testing.T) {
	book := New(types.EdKey{}, 0, Saved{})
	book.AddUnconfirmed(2, newEntries(1, maxFromReporter, "address:1"))
	book.AddUnconfirmed(3, newEntries(1, 1, "address:1"))
	candidates := book.ListLinkCandidates()[1]
	index := slices.IndexFunc(candidates, func(entry *Entry) bool { return entry.PublicKey == merkle.PackUint(1) })
	if index < 0 || index > 1 || len(candidates) != maxFromReporter {
		t.Errorf("the only key of reporter 3 has index=%d of %d, expected 0 or 1 of %d", index, len(candidates), maxFromReporter)
	}
}

func TestReportedAddressesAreKeptUntilOneIsConfirmed(t *testing.T) {
	book := New(types.EdKey{}, 0, Saved{})
	book.AddUnconfirmed(3, newEntries(1, 1, "correct:1"))
	book.AddUnconfirmed(2, newEntries(1, 1, "wrong:1"))
	book.AddUnconfirmed(2, newEntries(1, 1, "wrong:2"))
	for _, expected := range [][]string{{"correct:1", "wrong:2"}, {"correct:1"}} {
		if actual := slices.Sorted(slices.Values(book.ListPeerAddresses(merkle.PackUint(1)))); !slices.Equal(actual, expected) {
			t.Errorf("addresses=%q, expected %q", actual, expected)
		}
		book.AddFromHello(newEntries(1, 1, "correct:1")[0])
	}
}
