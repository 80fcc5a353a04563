package p2p

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
)

func TestRefusalsByOverAThirdShowTheOwnMembersRemoval(t *testing.T) {
	outdated, current := testchain.New(t, 1, 1), testchain.New(t, 1, 1)
	current.Genesis.State.Members[0].IsActive = false
	first, second := startMemberNode(t, current, 1, 1), startMemberNode(t, current, 2, 2)
	refusedByOne := startNode(t, outdated, 3, first).network
	waitUntil(t, "one member has refused the node", func() bool {
		refusedByOne.backoffs.Purge() // The clock stands still, and a goodbye can be lost with its connection.
		defer refusedByOne.lock()()
		return len(refusedByOne.refusingMembers) == 1
	})
	if refusedByOne.IsRefusedAsRemoved() {
		t.Fatal("API-AUTH-3: a quarter of the stake shows a removal, expected more than a third")
	}
	refusedByTwo := startNode(t, outdated, 4, first, second)
	waitUntil(t, "half of the stake shows the removal (API-AUTH-3)", func() bool {
		refusedByTwo.network.backoffs.Purge()
		return refusedByTwo.network.IsRefusedAsRemoved()
	})
	startMemberNode(t, outdated, 3, 5, refusedByTwo)
	waitUntil(t, "a live foreign peer ends the condition (API-AUTH-3)", func() bool { return !refusedByTwo.network.IsRefusedAsRemoved() })
}
