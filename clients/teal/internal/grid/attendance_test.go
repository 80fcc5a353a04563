package grid

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func (f *fixture) startNextSlot() {
	f.clock = f.clock.Add(f.Verifier.GetDuration(1))
	f.handleEvent(SlotStarted{})
	f.tasks = nil // The results of polls would add observations.
}

func (f *fixture) expectAbsent(expected ...uint64) {
	f.t.Helper()
	var actual []uint64
	absent, _, _ := f.ListAbsent()
	for _, group := range absent {
		actual = append(actual, group.GroupID)
	}
	if !slices.Equal(actual, expected) {
		f.t.Errorf("absent groups=%d, expected %d", actual, expected)
	}
}

func TestOwnGroupIsDetachedUnlessAnOwnLinkListsIt(t *testing.T) {
	f := newFixture(t)
	f.handleEvent(OriginClosed{f.signers[2]})
	f.handleEvent(OriginClosed{f.signers[1]})
	f.receiveFrame(f.own, wire.KindAttendance, &wire.Attendance{GroupIDs: []uint64{1}})
	f.startNextSlot()
	f.expectAbsent()
	f.startNextSlot()
	f.expectAbsent(2)
	if !slices.Equal(f.own.sentGroupIDs, []uint64{0}) || !slices.Equal(f.foreign.sentGroupIDs, []uint64{2}) {
		t.Errorf("own list=%d and foreign list=%d, expected [0] and [2]", f.own.sentGroupIDs, f.foreign.sentGroupIDs)
	}
}

func TestForeignGroupIsDetachedByItsLinksOrTheirLoss(t *testing.T) {
	f := newFixture(t)
	f.receiveFrame(f.foreign, wire.KindAttendance, &wire.Attendance{GroupIDs: []uint64{0, 3}})
	f.expectAbsent(3)
	f.handleEvent(VotersObserved{BlockSlot: 1, GroupIDs: []uint64{0, 1, 2, 3}, Committee: f.chain.HeadSchedule.Committee})
	f.expectAbsent(3)
	f.handleEvent(VotersObserved{BlockSlot: 2, GroupIDs: []uint64{0, 1, 2, 3}, Committee: f.chain.HeadSchedule.Committee})
	f.expectAbsent()
	f.handleEvent(OriginClosed{f.foreign})
	f.startNextSlot()
	f.expectAbsent()
	f.startNextSlot()
	f.expectAbsent(3)
}
