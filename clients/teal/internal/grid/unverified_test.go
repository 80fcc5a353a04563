package grid

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// getSegmentData returns vote data for a segment of the clock slot.
func (f *fixture) getSegmentData(number uint64) types.VoteData {
	data := f.data
	data.Position = types.NewSegmentPosition(uint64(f.getClockSlot()), 0, number)
	return data
}

// signForeignSum returns the sum of member 3 for data, with a signature of signedData.
func (f *fixture) signForeignSum(data, signedData types.VoteData) *wire.MemberSum {
	current := &round{data: data, voters: f.chain.HeadSchedule.Committee}
	return &f.newVoteClaim(current, &vote{PointVote: f.builder.SignPointVote(3, signedData)}, 3).MemberSum
}

func (f *fixture) submitOwnVotes(data types.VoteData) (actions []Action) {
	for groupID := range uint64(3) {
		actions = append(actions, f.submitVote(groupID, data, true)...)
	}
	return actions
}

func (f *fixture) skipSlots(count time.Duration) {
	f.clock = f.clock.Add(count * ticksPerSlot * f.tick)
	f.handleEvent(SlotStarted{})
}

func containsAction[T Action](actions []Action) bool {
	return slices.ContainsFunc(actions, func(action Action) bool { _, isType := action.(T); return isType })
}

func TestInvalidUnverifiedSumCausesARefusalAndNoBan(t *testing.T) {
	f := newFixture(t)
	sendSum := func(kind uint8, data, signedData types.VoteData, isCertificateExpected bool) []Action {
		t.Helper()
		f.submitOwnVotes(data)
		actions := f.receiveFrame(f.foreign, kind, f.signForeignSum(data, signedData))
		if containsAction[Certified](actions) != isCertificateExpected || containsAction[Ban](actions) {
			t.Fatalf("actions=%v, expected no ban and is_certified=%t", actions, isCertificateExpected)
		}
		return actions
	}
	sendSum(wire.KindUnverifiedSum, f.getSegmentData(1), f.getSegmentData(1), false)
	sendSum(wire.KindUnverifiedSum, f.getSegmentData(2), f.getSegmentData(2), true)
	data := f.getSegmentData(3)
	f.expectFrames(sendSum(wire.KindUnverifiedSum, data, f.data, false), f.foreign, wire.KindSumRefusal)
	f.expectFrames(sendSum(wire.KindUnverifiedSum, data, data, false), f.foreign)
	sendSum(wire.KindMemberSum, data, data, true)
	f.skipSlots(refusalSlots - 1)
	f.expectFrames(sendSum(wire.KindUnverifiedSum, f.getSegmentData(2), f.getSegmentData(2), false), f.foreign, wire.KindSumRefusal)
	f.skipSlots(1)
	sendSum(wire.KindUnverifiedSum, f.getSegmentData(2), f.getSegmentData(2), true)
}

func TestSumsAreVerifiedOnlyForInitialSegmentsAndAfterARefusal(t *testing.T) {
	f := newFixture(t)
	f.expectFrames(f.submitOwnVotes(f.getSegmentData(1)), f.foreign, wire.KindMemberSum)
	unknown := f.getSegmentData(3)
	unknown.BlockRoot[0]++
	f.expectFrames(f.submitOwnVotes(unknown), f.foreign, wire.KindMemberSum)
	countBefore := f.CountVerifications()
	f.expectFrames(f.submitOwnVotes(f.getSegmentData(2)), f.foreign, wire.KindUnverifiedSum)
	if count := f.CountVerifications() - countBefore; count != 0 {
		t.Errorf("verification_count=%d, expected 0", count)
	}
	f.expectFrames(f.receiveFrame(f.foreign, wire.KindSumRefusal, &struct{}{}), f.foreign, wire.KindMemberSum)
	f.expectFrames(f.receiveFrame(f.foreign, wire.KindSumRefusal, &struct{}{}), f.foreign)
	f.skipSlots(cautionSlots - 1)
	f.expectFrames(f.submitOwnVotes(f.getSegmentData(2)), f.foreign, wire.KindMemberSum)
	f.skipSlots(1)
	f.expectFrames(f.submitOwnVotes(f.getSegmentData(2)), f.foreign, wire.KindUnverifiedSum)
}

func TestInvalidOwnVoteIsFoundWhenTheTotalFails(t *testing.T) {
	f := newFixture(t)
	data := f.getSegmentData(2)
	forged := f.builder.SignPointVote(2, f.data)
	forged.Vote.Data = data
	f.submitVote(0, data, true)
	f.submitVote(1, data, true)
	f.expectFrames(f.receiveFrame(f.own, wire.KindPointVote, &forged), f.foreign, wire.KindUnverifiedSum)
	actions := f.receiveFrame(f.foreign, wire.KindUnverifiedSum, f.signForeignSum(data, data))
	if !containsAction[Certified](actions) || !containsAction[LogInvalidVote](actions) || containsAction[Ban](actions) {
		t.Errorf("actions=%v, expected a certificate, a log entry and no ban", actions)
	}
	f.expectFrames(f.handleEvent(TimerExpired{}), f.foreign, wire.KindMemberSum)
	f.submitVote(0, f.getSegmentData(3), true)
	f.expectFrames(f.submitVote(1, f.getSegmentData(3), true), f.foreign, wire.KindMemberSum)
}

func TestThreeQuartersFlushAtOnceOnlyIfTheSumGoesUnverified(t *testing.T) {
	f := newFixture(t, func(genesis *types.Genesis) { genesis.Validators[0].Stake, genesis.Validators[3].Stake = 6, 8 })
	f.expectFrames(f.submitVote(0, f.getSegmentData(1), true), f.foreign)
	f.submitOwnVotes(f.getSegmentData(1))
	data := f.getSegmentData(2)
	f.expectFrames(f.submitVote(0, data, true), f.foreign, wire.KindUnverifiedSum)
	f.expectFrames(f.submitVote(1, data, true), f.foreign)
	f.expectFrames(f.submitVote(2, data, true), f.foreign, wire.KindUnverifiedSum)
}

func TestLastExpectedGroupCausesAFurtherFlush(t *testing.T) {
	f := newFixture(t, func(genesis *types.Genesis) { genesis.Validators[0].Stake, genesis.Validators[3].Stake = 6, 8 })
	for _, data := range []types.VoteData{f.getSegmentData(1), f.getSegmentData(2)} {
		f.submitVote(0, data, true)
	}
	f.submitVote(1, f.getSegmentData(2), true)
	data := f.getSegmentData(3)
	f.expectFrames(f.submitVote(0, data, true), f.foreign, wire.KindUnverifiedSum)
	f.expectFrames(f.submitVote(1, data, true), f.foreign, wire.KindUnverifiedSum)
}
