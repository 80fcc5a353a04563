package grid

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
)

func TestDetachedGroupsAreAbsentWithoutAnyBlock(t *testing.T) {
	g := newTestGrid(t)
	observer, head := g.nodes[0], g.Genesis.State
	checkAbsentAfter := func(slotCount int, expected ...uint64) {
		t.Helper()
		for range slotCount {
			g.Clock.Advance(g.Rules.Config.Slots(1))
			for _, n := range g.nodes {
				n.UpdateAttendance(true)
			}
			g.runFor(deliveryDelay)
		}
		var actual []uint64
		for _, entry := range observer.ListAbsentGroups(head.Committee) {
			actual = append(actual, entry.GroupID)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("absent groups=%v, expected %v", actual, expected)
		}
	}
	checkAbsentAfter(3)
	g.nodes[7].DetachSigner(getSignerOrigin(7))
	checkAbsentAfter(2, 7)

	signers := ssz.NewBitlist(testNodeCount)
	signers.Set(7)
	g.Clock.Advance(g.Rules.Config.Slots(1))
	observer.ObserveSigners(head.Committee, signers, uint64(observer.getClockSlot()))
	checkAbsentAfter(0)

	for _, index := range []int{2, 8, 14} {
		observer.CloseLink(getLinkOrigin(index).Key)
	}
	checkAbsentAfter(0)
	checkAbsentAfter(1, 2, 8, 14)
}
