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

// sumFixture is a pool of member 0 with one link to each member, and a second one to member 1.
type sumFixture struct {
	*testchain.Network
	t     *testing.T
	pool  *Pool
	links []Origin
}

func newSumFixture(t *testing.T, options ...func(*types.Genesis)) *sumFixture {
	f := &sumFixture{Network: testchain.New(t, 1, 1, append(options, testchain.UseVersion3)...), t: t}
	opened := f.OpenChain(new(memstore.Store), chain.Options{})
	f.pool = New(Options{Chain: testChain{opened.Tree, opened.States}, Verifier: f.Verifier, Clock: f.Clock, Random: rand.New(rand.NewPCG(1, 2))})
	for index, member := range []uint64{0, 1, 2, 3, 1} {
		f.links = append(f.links, Origin{Key: types.EdKey{byte(1 + index)}, Member: member})
		f.pool.HandleLinkState(f.links[index], 1)
	}
	return f
}

// startSlot returns the vote data of a slot's initial segment and of the next.
func (f *sumFixture) startSlot(slot uint64) (initial, second types.VoteData) {
	first := f.ExtendChain(f.Genesis, slot, types.BlockBody{})
	next := f.ExtendSegment(first)
	f.pool.HandleSlot(false)
	initial, second = first.State.GetVoteData(first.Root), next.State.GetVoteData(next.Root)
	f.pool.HandleImport(&initial)
	f.pool.HandleImport(&second)
	return initial, second
}

// signVotes returns the vote of member's group with the signature of signerID.
func (f *sumFixture) signVotes(data types.VoteData, member, signerID uint64) types.PointCertificate {
	certificate := f.SignCertificate(data, member)
	certificate.Commit.Signature = f.SignCertificate(data, signerID).Commit.Signature
	return *encodeCertificatePoints(certificate)
}

func (f *sumFixture) receiveSum(kind uint8, data types.VoteData, member, signerID uint64) {
	_ = f.pool.HandleFrame(f.links[member].Key, kind, types.Encode(&types.MemberSum{Member: member, Votes: f.signVotes(data, member, signerID)}))
}

// expectActions compares the kinds of the frames that were sent, one for each link. Certificates count once, and a ban fails the test.
func (f *sumFixture) expectActions(name string, expected ...uint8) {
	f.t.Helper()
	f.pool.HandleTimer()
	var kinds []uint8
	for _, action := range f.pool.TakeActions() {
		switch action := action.(type) {
		case BanOrigin:
			f.t.Errorf("%s: member=%d is banned: %v", name, action.Origin.Member, action.Cause)
		case DeliverCertificate:
			kinds = append(kinds, KindCertificate)
		case SendFrame:
			if action.Kind != KindCertificate && action.Kind != KindCertificateRequest {
				kinds = append(kinds, slices.Repeat([]uint8{action.Kind}, len(action.Links))...)
			}
		}
	}
	if !slices.Equal(kinds, expected) {
		f.t.Errorf("%s: kinds=%v, expected %v", name, kinds, expected)
	}
}

func TestInvalidUnverifiedSumRefusesItsMemberWithoutABan(t *testing.T) {
	f := newSumFixture(t)
	receiveSums := func(data types.VoteData, firstSignerID uint64) {
		f.receiveSum(KindUnverifiedSum, data, 1, firstSignerID)
		f.receiveSum(KindUnverifiedSum, data, 2, 2)
		f.receiveSum(KindUnverifiedSum, data, 3, 3)
	}
	initial, second := f.startSlot(1)
	receiveSums(initial, 1)
	f.expectActions("initial segment")
	receiveSums(second, 1)
	f.expectActions("valid sums", KindCertificate)
	receiveSums(second.GetFinalizeData(), 2)
	f.expectActions("invalid sum", KindSumRefusal, KindSumRefusal)
	f.receiveSum(KindUnverifiedSum, second.GetFinalizeData(), 1, 1)
	f.expectActions("refused in the same slot")
	f.receiveSum(KindSum, second.GetFinalizeData(), 1, 1)
	f.expectActions("verified sum", KindCertificate)
	_, second = f.startSlot(32)
	receiveSums(second, 1)
	f.expectActions("refused in a later slot", KindSumRefusal)
	_, second = f.startSlot(33)
	receiveSums(second, 1)
	f.expectActions("after the refusal", KindCertificate)
}

func TestLaterSegmentsSumIsUnverifiedUnlessTheNodeIsCautious(t *testing.T) {
	f := newSumFixture(t)
	receiveVote := func(data types.VoteData, signerID uint64) {
		vote := &types.PointVote{Vote: types.Vote{Data: data, Commit: true}, Signature: f.signVotes(data, 0, signerID).Commit.Signature}
		if err := f.pool.HandleFrame(f.links[0].Key, KindVote, types.Encode(vote)); err != nil {
			t.Fatal(err)
		}
	}
	verified, unverified := slices.Repeat([]uint8{KindSum}, 4), slices.Repeat([]uint8{KindUnverifiedSum}, 4)
	initial, second := f.startSlot(1)
	receiveVote(initial, 0)
	f.expectActions("initial segment", verified...)
	receiveVote(second, 0)
	f.expectActions("later segment", unverified...)
	if count := f.pool.CountVerifications(); count != 1 {
		t.Errorf("verification_count=%d, expected only that of the initial segment", count)
	}
	unknown := second
	unknown.Round++
	receiveVote(unknown, 0)
	f.expectActions("unknown block", verified...)
	if err := f.pool.HandleFrame(f.links[1].Key, KindSumRefusal, nil); err != nil {
		t.Fatal(err)
	}
	f.expectActions("refusal", verified...)
	_, second = f.startSlot(64)
	receiveVote(second, 0)
	f.expectActions("cautious", verified...)

	_, second = f.startSlot(65)
	receiveVote(second, 0)
	f.expectActions("no longer cautious", unverified...)
	f.pool.HandleOriginClosed(f.links[4])
	f.receiveSum(KindUnverifiedSum, second, 1, 1)
	f.receiveSum(KindUnverifiedSum, second, 2, 2)
	f.expectActions("own claim after another link has closed", KindCertificate)

	receiveVote(second.GetFinalizeData(), 1)
	f.expectActions("invalid vote", unverified[:3]...)
	f.receiveSum(KindUnverifiedSum, second.GetFinalizeData(), 1, 1)
	f.receiveSum(KindUnverifiedSum, second.GetFinalizeData(), 2, 2)
	f.expectActions("invalid own claim")
	receiveVote(second.GetFinalizeData(), 0)
	f.receiveSum(KindUnverifiedSum, second.GetFinalizeData(), 3, 3)
	f.expectActions("quorum without the invalid vote", slices.Concat(verified[:3], []uint8{KindCertificate})...)
}
