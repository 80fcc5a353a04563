package grid

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// makeSum returns the sum of the three groups of member, as its nodes flush it.
func (g *testGrid) makeSum(t *testing.T, member int) *wire.MemberSum {
	p := g.nodes[member].Pool
	for index := member + testMemberCount; index < testNodeCount; index += testMemberCount {
		fixture.CheckError(t, p.HandleFrame(getLinkOrigin(index).Key, wire.NewFrame(wire.KindVote, g.MakeVote(g.data, uint64(index)))))
	}
	g.submitVote(t, member)
	r := p.findRound(&g.data)
	sum, err := ssz.Decode[wire.MemberSum](r.flushed.toSumFrame(r).Payload)
	fixture.CheckError(t, err)
	return sum
}

// GRID-COLLECT-1: a claim's points are parsed when it is added, and equal claims still count for their own links.
func TestCopiesOfASumOffTheCurveBanEachOfTheirLinks(t *testing.T) {
	g := newTestGrid(t)
	collector := g.nodes[0]
	sendSum := func(index int, sum *wire.MemberSum) {
		fixture.CheckError(t, collector.HandleFrame(getLinkOrigin(index).Key, wire.NewFrame(wire.KindSum, sum)))
	}
	valid := g.makeSum(t, 1)
	forged := *valid
	forged.Votes.Commit.Signature[191]++
	sendSum(1, &forged)
	sendSum(7, &forged)
	sendSum(13, valid)
	for member := 2; member <= 4; member++ {
		sum := g.makeSum(t, member)
		sendSum(member, sum)
		sendSum(member+testMemberCount, sum)
	}
	actions := collector.TakeActions()
	var bannedIndices []byte
	for _, ban := range actions.Bans {
		bannedIndices = append(bannedIndices, ban.Origin.Key[0])
	}
	if !slices.Equal(bannedIndices, []byte{1, 7}) || actions.PairingCount != 1 {
		t.Fatalf("banned links=%v with pairing count=%d, expected 1 and 7, and 1", bannedIndices, actions.PairingCount)
	}
	collector.results = actions.Results
	g.checkCertified(t, 0)
}

// A copy keeps its member's votes when the link of the first claim closes.
func TestCopyOfASumOutlastsItsOriginal(t *testing.T) {
	g := newTestGrid(t)
	collector := g.nodes[0]
	for member := 1; member <= 4; member++ {
		frame := wire.NewFrame(wire.KindSum, g.makeSum(t, member))
		for _, index := range []int{member, member + testMemberCount} {
			fixture.CheckError(t, collector.HandleFrame(getLinkOrigin(index).Key, frame))
		}
		collector.CloseLink(getLinkOrigin(member).Key)
	}
	collector.results = collector.TakeActions().Results
	g.checkCertified(t, 0)
}

// GRID-VERIFY-1: a vote's point is parsed at the flush, which then goes out without it.
func TestOwnVoteOffTheCurveIsDroppedAtTheFlush(t *testing.T) {
	g := newTestGrid(t)
	g.data.Position = types.NewSegmentPosition(1, 0, 2)
	p, damaged := g.nodes[0], g.MakeVote(g.data, 6)
	damaged.Signature[191]++
	fixture.CheckError(t, p.HandleFrame(getLinkOrigin(6).Key, wire.NewFrame(wire.KindVote, damaged)))
	fixture.CheckError(t, p.HandleFrame(getLinkOrigin(12).Key, wire.NewFrame(wire.KindVote, g.MakeVote(g.data, 12))))
	g.submitVote(t, 0)
	r, actions := p.findRound(&g.data), p.TakeActions()
	if signers := slices.Collect(r.flushed.signers.Indices()); !slices.Equal(signers, []int{0, 12}) || !p.verifyTerm(r, r.flushed) ||
		len(actions.InvalidVotes) != 1 || len(actions.Bans) != 0 || !p.isCautious() {
		t.Fatalf("the sum has signers=%v with actions=%+v, expected a valid one of 0 and 12, one invalid vote, no ban and caution", signers, actions)
	}
}
