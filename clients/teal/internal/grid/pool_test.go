package grid

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// fixture is a node of member 0, which has groups 0 to 2, with their signers, an own link and a foreign one.
type fixture struct {
	*Pool
	t            testing.TB
	builder      *testchain.Builder
	data         types.VoteData
	clock        time.Time
	own, foreign *Origin
}

func newFixture(t testing.TB, edits ...func(*types.Genesis)) *fixture {
	builder := testchain.New(t, 1, 1, 1, testchain.UseVersion2, func(genesis *types.Genesis) {
		genesis.Config.IsDevelopment, genesis.Config.SlotDurationMs = false, 6000
		genesis.Groups[1].Member, genesis.Groups[2].Member, genesis.Validators[3].Stake = 0, 0, 3
		for _, edit := range edits {
			edit(genesis)
		}
	})
	builder.Extend(1, state.Candidates{}, nil)
	f := &fixture{t: t, builder: builder, data: builder.SignVote(0, true).Vote.Data, clock: time.UnixMilli(builder.Verifier.GetSlotStartMs(1))}
	f.Pool = NewPool(Parameters{Verifier: builder.Verifier, Random: rand.New(rand.NewPCG(1, 2)), GetVoteLimit: func() int { return types.MaxGroups }})
	schedule := builder.State.GetSchedule(&builder.Verifier.Config)
	f.handleEvent(ChainChanged{IsReady: true, Head: f.data, HeadSchedule: schedule, HasBlock: func(data *types.VoteData) bool {
		return data.BlockRoot == f.data.BlockRoot
	},
		FindCommittee: func(*types.VoteData) *committee.Committee { return schedule.Committee }})
	f.own, f.foreign = &Origin{Period: 1}, &Origin{Entry: wire.PeerEntry{Member: 3}, Period: 1}
	for _, origin := range []*Origin{f.own, f.foreign, {IsSigner: true}, {IsSigner: true, GroupID: 1}, {IsSigner: true, GroupID: 2}} {
		f.handleEvent(OriginOpened{origin})
	}
	return f
}

func (f *fixture) handleEvent(event Event) []Action {
	return f.Handle(event, Instant{f.clock, f.clock.UnixMilli()})
}

func (f *fixture) submitVote(groupID uint64, data types.VoteData, isCarrier bool) []Action {
	return f.handleEvent(VoteSubmitted{f.signers[groupID], &wire.SubmittedVote{Vote: f.builder.SignPointVote(groupID, data), IsCarrier: isCarrier}})
}

func (f *fixture) receiveFrame(origin *Origin, kind uint8, pointer any) []Action {
	return f.handleEvent(FrameReceived{origin, kind, ssz.Encode(pointer)})
}

func (f *fixture) expireTimer(expected time.Duration) []Action {
	f.t.Helper()
	if actual := f.GetDeadline().Sub(f.clock); actual != expected {
		f.t.Fatalf("the deadline is after %s, expected %s", actual, expected)
	}
	f.clock = f.GetDeadline()
	return f.handleEvent(TimerExpired{})
}

func (f *fixture) expectFrames(actions []Action, target *Origin, expected ...uint8) {
	f.t.Helper()
	var kinds []uint8
	for _, action := range actions {
		if send, isSend := action.(Send); isSend && send.Origin == target {
			kinds = append(kinds, send.Frame[wire.FrameHeaderSize-1])
		}
	}
	if !slices.Equal(kinds, expected) {
		f.t.Fatalf("frame kinds=%d, expected %d", kinds, expected)
	}
}

func TestFlushWaitsForMissingGroupsOnlyOnce(t *testing.T) {
	f := newFixture(t)
	f.expectFrames(f.submitVote(0, f.data, true), f.own, wire.KindPointVote)
	f.expectFrames(f.submitVote(1, f.data, true), f.foreign)
	f.expectFrames(f.expireTimer(f.tick*5/4), f.foreign, wire.KindMemberSum)
	f.expectFrames(f.submitVote(0, f.data.ToFinalize(), true), f.foreign)
	f.expectFrames(f.submitVote(1, f.data.ToFinalize(), true), f.foreign, wire.KindMemberSum)
	f.expectFrames(f.expireTimer(5*f.tick), f.foreign, wire.KindCertificateRequest, wire.KindCertificateRequest)
}

func TestOnlyAVoteThatTheCarrierLostIsRelayed(t *testing.T) {
	f := newFixture(t)
	f.expectFrames(f.submitVote(0, f.data, false), f.own)
	f.expectFrames(f.expireTimer(2*f.tick), f.own, wire.KindPointVote)
	f.submitVote(1, f.data, false)
	f.receiveFrame(f.own, wire.KindPointVote, new(f.builder.SignPointVote(1, f.data)))
	f.clock = f.clock.Add(2 * f.tick)
	f.expectFrames(f.handleEvent(TimerExpired{}), f.own)
}

func TestProposerCollectsLateVotesAgain(t *testing.T) {
	f := newFixture(t)
	f.submitVote(0, f.data, true)
	f.expireTimer(5 * f.tick)
	foreignVote := &vote{PointVote: f.builder.SignPointVote(3, f.data)}
	f.expectFrames(f.receiveFrame(f.foreign, wire.KindMemberSum, &f.newVoteClaim(f.rounds[0], foreignVote, 3).MemberSum), f.own, wire.KindCertificate)
	f.submitVote(1, f.data, true)
	certificate := f.handleEvent(ProposalStarted{f.data})[0].(Recollected).Certificate
	testchain.Check(t, f.Verifier.VerifyCertificate(f.chain.HeadSchedule.Committee, certificate))
	if count := certificate.Commit.Bits.Count(); count != 3 {
		t.Errorf("signers=%d, expected 3", count)
	}
}

func TestClosedForeignLinkLeavesNoRound(t *testing.T) {
	f := newFixture(t)
	for index := range byte(5) {
		f.receiveFrame(f.foreign, wire.KindCertificateRequest, &types.VoteData{Position: types.NewPlainPosition(1), BlockRoot: types.Root{index}})
	}
	countBefore := len(f.rounds)
	f.handleEvent(OriginClosed{f.foreign})
	if countBefore != maxForeignRounds || len(f.rounds)+len(f.roundsByData) != 0 {
		t.Errorf("rounds=%d and then %d, expected %d and 0", countBefore, len(f.rounds), maxForeignRounds)
	}
}

// Without a signature by this member, no frame may lead to a certificate.
func FuzzFrame(f *testing.F) {
	f.Add(uint8(3), ssz.Encode(&types.VoteData{Position: types.NewPlainPosition(1)}))
	f.Add(uint8(1), ssz.Encode(&wire.MemberSum{Member: 3}))
	kinds := []uint8{wire.KindPointVote, wire.KindMemberSum, wire.KindCertificate, wire.KindCertificateRequest,
		wire.KindSumRequest, wire.KindUnverifiedSum, wire.KindSumRefusal}
	f.Fuzz(func(t *testing.T, kindIndex uint8, payload []byte) {
		node := newFixture(t)
		for _, action := range node.handleEvent(FrameReceived{node.foreign, kinds[int(kindIndex)%len(kinds)], payload}) {
			if _, isCertified := action.(Certified); isCertified {
				t.Fatal("the frame gave a certificate")
			}
		}
	})
}
