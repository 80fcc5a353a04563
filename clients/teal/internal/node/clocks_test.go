package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestClocksAreRelayedInAStallAndSurveyedUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clockSlot = 20
		f := newFixture(t, clockSlot, testchain.UseVersion3)
		f.becomeReady()
		signer := f.attachGroup(t, 0)
		expectCount(t, "surveys after the attachment", takeMessages[wire.ClockSurvey](t, signer, wire.KindClockSurvey), 1)
		signer.inbound <- wire.EncodeFrame(wire.KindSignerClock, &wire.SignerClock{Slot: clockSlot + maxCurrentClockSlots})
		origin, link := f.openLink(1, 1)
		clocks := []wire.GroupClock{{GroupID: 1, Slot: clockSlot - maxTimelyClockSlots - 1}, {GroupID: 2, Slot: clockSlot - maxTimelyClockSlots}}
		f.Votes.HandleLinkFrame(origin, wire.KindGroupClocks, ssz.Encode(&wire.GroupClocks{Clocks: clocks}))
		synctest.Wait()
		f.clocks.sendToOwnLinks()
		f.clocks.sendToForeignLinks()
		relayed := expectCount(t, "frames to the foreign link", takeMessages[wire.GroupClocks](t, link, wire.KindGroupClocks), 1)[0].Clocks
		if expected := []wire.GroupClock{{GroupID: 0, Slot: clockSlot + maxCurrentClockSlots}}; !slices.Equal(relayed, expected) {
			t.Errorf("relayed clocks=%v, expected %v", relayed, expected)
		}
		schedule := f.snapshot.Load().HeadSchedule
		total := schedule.GetActiveStake()
		for _, expected := range []wire.ClockSurvey{
			{CurrentStake: schedule.Entries[0].Stake, LateStake: schedule.Entries[1].Stake, TotalStake: total}, {TotalStake: total},
		} {
			f.Chain.withLock(func() { f.signers.startSlot(clockSlot) })
			if survey := expectCount(t, "surveys", takeMessages[wire.ClockSurvey](t, signer, wire.KindClockSurvey), 1)[0]; *survey != expected {
				t.Errorf("survey=%+v, expected %+v", *survey, expected)
			}
			time.Sleep(f.Network.GetDuration(clockLifetimeSlots) + time.Millisecond)
		}
	})
}
