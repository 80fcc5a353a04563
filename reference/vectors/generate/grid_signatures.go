package generate

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/sample"
)

func addInvalidSignatureCases(s *suite) {
	n := s.newGridNetwork()
	const rules = "GRID-VERIFY-1 GRID-BAN-1"
	errorTerm := n.Keys.GetBLSKey(n.Keys.NewBLSKey()).Sign(nil)
	addError := func(point *bls.Point, signature bls.Signature) {
		*point = must(bls.AddPoints([]bls.Point{*point, must(signature.Decompress())}))
	}
	forgeSum := func(g *gridScript, member uint64, groupIDs ids, signature bls.Signature) types.MemberSum {
		sum := g.buildSum(member, groupIDs, nil)
		addError(&sum.Votes.Commit.Signature, signature)
		return sum
	}
	forgeVote := func(g *gridScript, groupID uint64, signature bls.Signature) types.PointVote {
		vote := g.buildVote(groupID, true)
		addError(&vote.Signature, signature)
		return vote
	}
	n.addGridScript("invalid_signature/forged_sum_hides_a_valid_one", rules, func(g *gridScript) {
		g.sendFrame(1, forgeSum(g, 1, getMemberGroups(1), errorTerm), "")
		g.sendFrame(4, forgeSum(g, 1, getMemberGroups(1), errorTerm), "")
		g.sendSum(7, getMemberGroups(1), nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "ban:1 ban:4 "+foreignCertificate)
	})
	n.addGridScript("invalid_signature/several_forged_sums", rules, func(g *gridScript) {
		g.sendFrame(1, forgeSum(g, 1, ids{1, 4}, errorTerm), "")
		g.sendSum(4, ids{7, 10}, nil, "")
		g.sendSum(2, ids{2, 5}, nil, "")
		g.sendFrame(5, forgeSum(g, 2, ids{8, 11}, errorTerm), "ban:1 ban:5")
		g.sendVotes(getMemberGroups(0), "certificate[0 2 3 5 6 7 9 10][]")
	})
	n.addGridScript("invalid_signature/ban_drops_unverified_claims", rules, func(g *gridScript) {
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.sendFrame(1, g.buildVote(1, true), "violation:wrong_member ban:1")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendSum(4, getMemberGroups(1), nil, foreignCertificate)
	})
	n.addGridScript("invalid_signature/errors_cancel_between_sums", rules, func(g *gridScript) {
		g.sendFrame(1, forgeSum(g, 1, getMemberGroups(1), errorTerm), "")
		g.sendFrame(2, forgeSum(g, 2, getMemberGroups(2), sample.NegateSignature(errorTerm)), foreignCertificate)
	})
	n.addGridScript("invalid_signature/errors_cancel_between_commit_and_plain", rules, func(g *gridScript) {
		sum, certificate := g.buildSum(1, ids{1, 4, 7}, ids{10}), g.buildCertificate(getForeignGroups(), ids{0})
		for _, votes := range []*types.PointCertificate{&sum.Votes, &certificate} {
			addError(&votes.Commit.Signature, errorTerm)
			addError(&votes.Plain.Signature, sample.NegateSignature(errorTerm))
		}
		g.sendFrame(1, sum, "")
		g.sendSum(2, getMemberGroups(2), nil, "ban:1")
		g.sendFrame(5, certificate, "ban:5")
	})
	n.addGridScript("invalid_signature/signature_without_a_bit", rules, func(g *gridScript) {
		sum := g.buildSum(1, getMemberGroups(1), nil)
		addError(&sum.Votes.Plain.Signature, errorTerm)
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendFrame(1, sum, "ban:1")
		for link, point := range []bls.Point{{}, {0xc0}, {0x60}, {0x40, 191: 1}} {
			certificate := g.buildCertificate(getForeignGroups(), nil)
			certificate.Plain.Signature = point
			g.sendFrame(3+link, certificate, fmt.Sprint("ban:", 3+link))
		}
	})
	for index, variant := range sample.ListInvalidPoints(errorTerm) {
		n.addGridScript("invalid_signature/point/"+variant.Name, rules, func(g *gridScript) {
			invalidate := func(point *bls.Point) { *point = sample.ListInvalidPoints(must(point.Compress()))[index].Value }
			sum, certificate, vote := g.buildSum(1, getMemberGroups(1), nil), g.buildCertificate(getForeignGroups(), nil), g.buildVote(9, true)
			invalidate(&sum.Votes.Commit.Signature)
			invalidate(&certificate.Commit.Signature)
			invalidate(&vote.Signature)
			g.sendSum(2, getMemberGroups(2), nil, "")
			g.sendFrame(1, sum, "ban:1")
			g.sendFrame(5, certificate, "ban:5")
			g.sendVotes(ids{0, 3, 6}, "")
			g.sendFrame(3, vote, "")
			g.sendFrame(2, g.data, "sum[0 3 6][]")
		})
	}

	const voteRules = rules + " GRID-VOTE-2"
	n.addGridScript("vote/forged_copy_first", voteRules, func(g *gridScript) {
		g.sendFrame(3, forgeVote(g, 0, errorTerm), "")
		g.sendFrame(6, forgeVote(g, 0, errorTerm), "")
		g.sendVotes(ids{0}, "")
		g.sendFrame(1, g.data, "sum[0][]")
	})
	n.addGridScript("vote/forged_copy_is_no_evidence", voteRules, func(g *gridScript) {
		g.sendFrame(0, g.buildVote(0, false), "")
		g.sendFrame(3, forgeVote(g, 0, errorTerm), "")
		g.sendFrame(1, g.data, "sum[][0]")
	})
	n.addGridScript("vote/only_forged_votes", voteRules, func(g *gridScript) {
		g.sendFrame(3, forgeVote(g, 0, errorTerm), "")
		g.sendFrame(1, g.data, "")
		g.sendFrame(3, g.buildVote(3, true), "")
		g.sendFrame(1, g.data, "sum[3][]")
	})
	n.addGridScript("vote/evidence", voteRules, func(g *gridScript) {
		g.sendFrame(0, g.buildVote(0, false), "")
		g.sendFrame(3, g.buildVote(0, true), "offender:0")
		g.sendVotes(ids{3, 6}, "")
		g.sendFrame(1, g.data, "sum[3 6][0]")
		g.data.BlockRoot[0] ^= 1
		g.sendVotes(ids{3}, "offender:3")
		g.useFinalizeRound()
		g.sendVotes(ids{6}, "")
		g.data.BlockRoot[0] ^= 1
		g.data.Source.Root = g.data.BlockRoot
		g.sendVotes(ids{6}, "offender:6")
	})
}
