package node

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func TestClocksAreRelayedOnlyInAStallAndExpire(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.openLinks(0, 1)
	own, foreign, committee := f.links[0], f.links[1], f.Genesis.State.Committee
	f.core.network.IsDevelopment = false
	signer := f.attachSigner(0)
	relay := func(slot uint64) (toOwn, toForeign []*types.GroupClocks) {
		f.clock.Set(f.GetSlotStart(int64(slot)))
		signer.sendFrame(wire.NewFrame(direct.KindSignerClock, &types.SignerClock{Slot: slot}))
		f.core.HandleLinkFrame(own, direct.KindGroupClocks,
			types.Encode(&types.GroupClocks{Clocks: []types.GroupClock{{GroupID: 0, Slot: 1}, {GroupID: 2, Slot: slot - 5}}}))
		f.core.HandleLinkFrame(foreign, direct.KindGroupClocks,
			types.Encode(&types.GroupClocks{Clocks: []types.GroupClock{{GroupID: 1, Slot: 1}, {GroupID: 3, Slot: slot}}}))
		for third := range int64(3) {
			f.core.relayClocks(third, f.clock.Now())
		}
		return takeMessages[types.GroupClocks](f.ensureLog(own.Key), direct.KindGroupClocks),
			takeMessages[types.GroupClocks](f.ensureLog(foreign.Key), direct.KindGroupClocks)
	}
	if toOwn, toForeign := relay(wire.StallSlots); len(toOwn)+len(toForeign) > 0 {
		t.Fatal("GRID-CLOCK-1: clocks were sent without a stall")
	}
	toOwn, toForeign := relay(10)
	expected := []types.GroupClock{{GroupID: 0, Slot: 10}, {GroupID: 2, Slot: 5}}
	if len(toOwn) != 1 || len(toForeign) != 1 || !slices.Equal(toOwn[0].Clocks, expected[:1]) || !slices.Equal(toForeign[0].Clocks, expected) {
		t.Fatalf("GRID-CLOCK-1: own=%v foreign=%v, expected the first and both of %v", toOwn, toForeign, expected)
	}
	// Group 3 is not the foreign link's member's.
	survey := types.ClockSurvey{CurrentStake: committee.Active[0].Stake + committee.Active[2].Stake,
		LateStake: committee.Active[1].Stake, TotalStake: committee.GetTotalStake()}
	if actual := f.core.SurveyClocks(committee); *actual != survey {
		t.Errorf("SERVE-13: survey=%+v, expected %+v", actual, survey)
	}
	f.clock.Set(f.GetSlotStart(13))
	if actual := f.core.SurveyClocks(committee); actual.CurrentStake+actual.LateStake > 0 {
		t.Errorf("GRID-CLOCK-1: survey=%+v after three slots, expected no reports", actual)
	}
}

func TestReachabilityIsSentWhenItChanges(t *testing.T) {
	f := newStreamingFixture(t, 16)
	f.core.stateChangedAt.Store(int64(f.clock.Elapsed()))
	signer := f.attachSigner(0)
	for slotCount, expected := range [][]types.Reachability{nil, nil, {{IsDialable: false}}, nil, {{IsDialable: true}}} {
		f.hasOnlyDialledLinks = slotCount < 4
		f.core.syncer.HandleTick()
		f.core.signers.Step()
		actual := takeMessages[types.Reachability](&signer.frameLog, direct.KindReachability)
		if !slices.EqualFunc(actual, expected, func(left *types.Reachability, right types.Reachability) bool { return *left == right }) {
			t.Errorf("SERVE-14: frames=%v after %d slots, expected %v", actual, slotCount, expected)
		}
		f.clock.advanceTime(f.GetDuration(timing.Slot))
	}
}
