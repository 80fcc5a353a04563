package generate

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/grid"
	"puddlewick.example/puddlewick/reference/vectors"
)

// In a grid case the node is of member 0. Link i is to a node of member i mod 3.
const gridLinkCount = 9

// newGridLayout returns 12 groups of stake 10, of which 8 are a quorum. Group g belongs to member g mod 3. A tick is 50 ms.
func newGridLayout() builder.Layout {
	layout := builder.NewSmallLayout()
	layout.ProtocolVersion, layout.Stakes = types.Version2, slices.Repeat([][]uint64{{10}}, 12)
	layout.Config.SlotDurationMs, layout.Config.IsDevelopment = 6000, false
	return layout
}

func (s *suite) newGridNetwork() network { return s.wrapBuilder(builder.New(1, newGridLayout())) }

// getMemberGroups returns the groups of a member in newGridLayout.
func getMemberGroups(member uint64) ids { return ids{member, member + 3, member + 6, member + 9} }

// gridScript writes one grid case. Each step states its expected effects, in the notation of applyStep.
type gridScript struct {
	network
	caseName string
	run      *vectors.GridRun
	nowMs    int64
	// data and sets are those of the votes that the script builds.
	data types.VoteData
	sets types.Sets
}

// addGridScript adds a case whose clock and vote data start in slot 40.
func (n network) addGridScript(name, passingRules string, write func(g *gridScript)) {
	const slot = 40
	g := &gridScript{
		network: n, caseName: name, run: vectors.StartGrid(n.encodedGenesis, 0, slices.Repeat(ids{0, 1, 2}, gridLinkCount/3)),
		nowMs: n.Config.SlotStartMs(slot), data: n.Extend(n.Origin, slot, body{}).GetVoteData(), sets: n.Origin.State.Core.Sets,
	}
	g.advanceClock(0, "")
	write(g)
	n.appendCase(vectors.AssembleCase(n.name+"/"+name, g.run.Input, g.run.GetOutput(), g.run.Failures), passingRules)
}

func (g *gridScript) describeVotes(label string, certificate types.Certificate) string {
	getIDs := func(aggregate types.Aggregate) ids {
		return slices.Sorted(maps.Keys(consensus.GetSigners(consensus.GetCommittee(g.sets), aggregate)))
	}
	return fmt.Sprintf("%s%v%v", label, getIDs(certificate.Commit), getIDs(certificate.Plain))
}

// applyStep compares a step's effects with expected, which lists: a result other than "ok"; "ban:LINK" and
// "offender:GROUP" for each new one; "certificate[COMMIT IDS][PLAIN IDS]"; and "sum" in the same form.
func (g *gridScript) applyStep(step vectors.GridStep, expected string) {
	node := g.run.Node
	banned, offenders := node.GetBannedLinks(), node.GetOffenders()
	verdict, results := g.run.ApplyStep(step)
	var effects []string
	if step.Link != nil && slices.Contains(banned, int(*step.Link)) {
		effects = append(effects, "(a frame on a banned link)")
	}
	if verdict.Cause != nil {
		effects = append(effects, verdict.String())
	}
	for _, link := range node.GetBannedLinks() {
		if !slices.Contains(banned, link) {
			effects = append(effects, fmt.Sprint("ban:", link))
		}
	}
	for _, groupID := range node.GetOffenders() {
		if !slices.Contains(offenders, groupID) {
			effects = append(effects, fmt.Sprint("offender:", groupID))
		}
	}
	for _, certificate := range results.Certificates {
		effects = append(effects, g.describeVotes("certificate", certificate))
	}
	for _, sum := range results.Sums {
		effects = append(effects, g.describeVotes("sum", must(sum.Votes.Compress())))
	}
	g.requireEqual(fmt.Sprintf("%s: effects of step %d", g.caseName, len(g.run.Input.Steps)-1), strings.Join(effects, " "), expected)
}

func (g *gridScript) advanceClock(durationMs int64, expected string) {
	g.nowMs += durationMs
	g.applyStep(vectors.GridStep{ClockMs: new(vectors.Uint(g.nowMs))}, expected)
}

func (g *gridScript) announceSets(expected string) {
	g.applyStep(vectors.GridStep{Sets: new(vectors.Encode(g.sets))}, expected)
}

// useFinalizeRound makes the script build the finalize votes of its block.
func (g *gridScript) useFinalizeRound() {
	g.data = types.FinalizeVote{Position: g.data.Position, BlockRoot: g.data.BlockRoot, SetsRoot: g.data.SetsRoot}.Encode().Data
}

func (g *gridScript) buildVote(groupID uint64, commit bool) types.PointVote {
	return must(g.SignVote(g.Origin.State, groupID, types.Vote{Data: g.data, Commit: commit}).Decompress())
}

func (g *gridScript) buildCertificate(commitIDs, plainIDs ids) types.PointCertificate {
	return must(g.CertifyData(g.sets, g.data, commitIDs, plainIDs).Decompress())
}

func (g *gridScript) buildSum(member uint64, commitIDs, plainIDs ids) types.MemberSum {
	return types.MemberSum{Member: member, Votes: g.buildCertificate(commitIDs, plainIDs)}
}

// sendFrame sends a vote, a sum, a certificate, or vote data as a sum request.
func (g *gridScript) sendFrame(link int, message any, expected string) {
	kind := grid.KindSumRequest
	switch message.(type) {
	case types.PointVote:
		kind = grid.KindVote
	case types.MemberSum:
		kind = grid.KindSum
	case types.PointCertificate:
		kind = grid.KindCertificate
	}
	g.applyStep(vectors.NewFrameStep(link, kind, vectors.Encode(message)), expected)
}

// sendSum sends a valid sum for the link's member.
func (g *gridScript) sendSum(link int, commitIDs, plainIDs ids, expected string) {
	g.sendFrame(link, g.buildSum(uint64(link%3), commitIDs, plainIDs), expected)
}

// sendVotes sends commit votes on link 0. expected is the effect of the last.
func (g *gridScript) sendVotes(groupIDs ids, expected string) {
	for _, groupID := range groupIDs[:len(groupIDs)-1] {
		g.sendFrame(0, g.buildVote(groupID, true), "")
	}
	g.sendFrame(0, g.buildVote(groupIDs[len(groupIDs)-1], true), expected)
}
