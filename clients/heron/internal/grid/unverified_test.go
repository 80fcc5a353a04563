package grid

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// voteOnSegment runs the block round of a segment. The node at index corrupted, if any, gets a vote with another block's signature.
func (g *testGrid) voteOnSegment(t *testing.T, number uint64, corrupted int) {
	g.data.Position = types.NewSegmentPosition(1, 0, number)
	for index, n := range g.nodes {
		n.results, n.pairingCount = nil, 0
		vote := g.MakeVote(g.data, uint64(index))
		if index == corrupted {
			vote.Signature = g.MakeVote(types.VoteData{}, uint64(index)).Signature
		}
		fixture.CheckError(t, n.SubmitVote(getSignerOrigin(index), &wire.SubmittedVote{Vote: *vote, IsCarrier: true}))
	}
	g.runFor(500 * time.Millisecond)
	for index := range g.nodes {
		g.checkCertified(t, index)
	}
}

func TestLaterSegmentsRoundCostsOnePairing(t *testing.T) {
	g := newTestGrid(t)
	g.voteOnSegment(t, 1, -1)
	g.voteOnSegment(t, 2, -1)
	for index, n := range g.nodes {
		if n.pairingCount != 1 {
			t.Errorf("node %d has pairing count=%d, expected 1", index, n.pairingCount)
		}
	}
}

func TestInvalidVoteInAnUnverifiedSumBansNoLinkAndMakesItsMemberCautious(t *testing.T) {
	g := newTestGrid(t)
	g.voteOnSegment(t, 1, -1)
	g.voteOnSegment(t, 2, 0)
	for index, n := range g.nodes {
		for _, ban := range n.bans {
			if index != 0 || !ban.Origin.IsSigner() {
				t.Errorf("node %d has banned %+v, expected only the invalid vote's signer", index, ban.Origin)
			}
		}
		if expected := n.Self.Member == 0; n.isCautious() != expected {
			t.Errorf("node %d has is_cautious=%t, expected %t", index, n.isCautious(), expected)
		}
	}
}

func TestRefusedMemberFlushesAgainVerified(t *testing.T) {
	g := newTestGrid(t)
	for index, n := range g.nodes { // No quorum is left without these three members.
		for member := range uint64(3) {
			if g.nodes[index].Self.Member != member {
				n.refusedUntil[member] = never
			}
		}
		if n.Self.Member < 3 {
			n.refusedUntil[3] = never
		}
	}
	g.voteOnSegment(t, 2, -1)
	if !g.nodes[0].isCautious() || g.nodes[5].isCautious() {
		t.Fatalf("is_cautious=%t and %t, expected it only of the refused member", g.nodes[0].isCautious(), g.nodes[5].isCautious())
	}
}
