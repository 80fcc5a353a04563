package grid

import (
	"math/rand/v2"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

type testChain struct {
	*chain.Tree
	*chain.States
}

func TestDetachedGroupsAreAbsentWithoutABlock(t *testing.T) {
	network := testchain.New(t, 1, 1)
	opened := network.OpenChain(new(memstore.Store), chain.Options{})
	pool := New(Options{Chain: testChain{opened.Tree, opened.States}, Verifier: network.Verifier, Clock: network.Clock, Random: rand.New(rand.NewPCG(1, 2))})
	advanceSlots := func(slotCount int) {
		for range slotCount {
			network.Clock.Set(network.GetSlotStart(pool.getClockSlot() + 1))
			pool.HandleSlot(true)
		}
	}
	expectAbsent := func(expected ...uint64) {
		t.Helper()
		var groupIDs []uint64
		for _, entry := range pool.ListAbsentGroups() {
			groupIDs = append(groupIDs, entry.GroupID)
		}
		if !slices.Equal(groupIDs, expected) {
			t.Fatalf("GRID-ABSENT-2: absent group_ids=%d, expected %d", groupIDs, expected)
		}
	}
	receiveList := func(origin Origin, groupIDs ...uint64) {
		t.Helper()
		if err := pool.HandleFrame(origin.Key, KindAttendance, types.Encode(&types.Attendance{GroupIDs: groupIDs})); err != nil {
			t.Fatal(err)
		}
	}
	own, first, second, lost := Origin{Key: types.EdKey{1}}, Origin{Key: types.EdKey{2}, Member: 1},
		Origin{Key: types.EdKey{3}, Member: 1}, Origin{Key: types.EdKey{4}, Member: 2}
	for _, origin := range []Origin{own, first, second, lost} {
		pool.HandleLinkState(origin, 1)
	}
	advanceSlots(2)
	expectAbsent()
	advanceSlots(2)
	expectAbsent(0)
	if actions := pool.TakeActions(); len(actions) != 3 {
		t.Fatalf("actions=%+v, expected one frame for each of 3 foreign links", actions)
	}
	receiveList(own, 0)
	receiveList(first, 1)
	expectAbsent()
	receiveList(second, 1)
	expectAbsent(1)
	receiveList(second)
	pool.HandleOriginClosed(lost)
	expectAbsent()
	advanceSlots(2)
	expectAbsent(2)
}
