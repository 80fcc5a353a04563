package generate

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/vectors"
)

// foreignCertificate is the effect of a step that adds the commit votes of members 1 and 2.
const foreignCertificate = "certificate[1 2 4 5 7 8 10 11][]"

func getForeignGroups() ids { return slices.Concat(getMemberGroups(1), getMemberGroups(2)) }

func addCollectorCases(s *suite) {
	slots := []vectors.Uint{1 << 32, types.MaxSlot - 1}
	for slot := range vectors.Uint(64) {
		slots = append(slots, slot)
	}
	keys := builder.NewKeyring(1)
	for _, counts := range [][2]vectors.Uint{{1, 1}, {3, 4}, {47, 1}, {4, 12}, {19, 5}, {8, 12}, {3, 40}, {1, 192}, {1, 383}, {16, 24}, {15, 40}, {256, 256}} {
		input := vectors.Collector{NodeKey: keys.NewEdKey(), NodeCount: counts[0], MemberCount: counts[1], Slots: slots}
		s.addPassing(fmt.Sprintf("collector/%d_nodes_of_%d_members", counts[0], counts[1]), input, "GRID-LINK-3 GRID-COLLECTOR-1")
	}
}

func addCollectionCases(s *suite) {
	n := s.newGridNetwork()
	const rules = "GRID-COLLECT-1 GRID-CERT-1 CRYPTO-BLS-3"
	n.addGridScript("collect/both_rounds", rules, func(g *gridScript) {
		for range 2 {
			g.sendSum(1, getMemberGroups(1), nil, "")
			g.sendSum(4, getMemberGroups(1), nil, "")
			g.sendSum(2, getMemberGroups(2), nil, foreignCertificate)
			g.sendVotes(getMemberGroups(0), "")
			g.sendFrame(5, g.buildCertificate(append(getForeignGroups(), 0), nil), "")
			g.useFinalizeRound()
		}
	})
	n.addGridScript("collect/latest_claim_of_a_link", rules, func(g *gridScript) {
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.sendSum(1, ids{1, 4}, nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendSum(1, ids{7, 10}, nil, "")
		g.sendSum(4, ids{1, 4}, nil, foreignCertificate)
	})
	n.addGridScript("collect/heaviest_claim_first", rules, func(g *gridScript) {
		g.sendSum(1, ids{1, 4}, nil, "")
		g.sendSum(4, nil, ids{4, 7, 10}, "")
		g.sendSum(7, ids{7, 10}, nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendSum(0, ids{0}, nil, "certificate[0 2 5 8 11][4 7 10]")
	})
	n.addGridScript("collect/then_by_commit_and_arrival", rules, func(g *gridScript) {
		g.sendSum(1, ids{1}, ids{4}, "")
		g.sendSum(7, ids{4, 7}, nil, "")
		g.sendSum(4, ids{4, 10}, nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendSum(0, ids{0, 3}, nil, "certificate[0 2 3 4 5 7 8 11][]")
	})
	n.addGridScript("collect/second_certificate_completes", rules, func(g *gridScript) {
		g.sendSum(1, ids{1, 4}, ids{7, 10}, "")
		g.sendSum(2, getMemberGroups(2), nil, "certificate[1 2 4 5 8 11][7 10]")
		g.sendSum(0, ids{0}, nil, "")
		g.sendSum(3, ids{3}, nil, "certificate[0 1 2 3 4 5 8 11][7 10]")
		g.sendSum(6, ids{6}, nil, "")
	})
	n.addGridScript("certificate/at_most_two", rules, func(g *gridScript) {
		forge := func(certificate types.PointCertificate) types.PointCertificate {
			forged := ssz.Clone(&certificate)
			forged.Plain.Bits[9] = true
			return *forged
		}
		plain, complete := g.buildCertificate(nil, getForeignGroups()), g.buildCertificate(getForeignGroups(), nil)
		g.sendFrame(1, forge(plain), "ban:1")
		g.sendFrame(2, plain, "certificate[][1 2 4 5 7 8 10 11]")
		g.sendFrame(3, forge(plain), "")
		g.sendFrame(4, forge(complete), "ban:4")
		g.sendFrame(5, complete, foreignCertificate)
		g.sendFrame(6, forge(complete), "")
	})

	// Member 1 is convicted, and so only in the active set. Its weight makes no quorum of the pending set.
	first := n.Extend(n.Origin, 39, body{})
	changing := n.ExtendCertified(first, 40, n.withConvictions(first, getMemberGroups(1)...))
	n.addGridScript("set_change/quorum_of_both_sets", rules+" SET-2", func(g *gridScript) {
		g.data, g.sets = changing.GetVoteData(), changing.State.Core.Sets
		g.announceSets("")
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendFrame(4, g.buildCertificate(getForeignGroups(), nil), "violation:wrong_certificate_bits ban:4")
		g.sendVotes(getMemberGroups(0), "certificate[0 1 2 3 4 5 6 7 8 9 10 11][]")
	})
	n.addGridScript("set_change/sums_before_their_sets", rules+" GRID-ROUND-1", func(g *gridScript) {
		g.data, g.sets = changing.GetVoteData(), changing.State.Core.Sets
		g.sendFrame(1, g.buildSum(2, ids{2}, nil), "")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendVotes(getMemberGroups(0), "")
		g.announceSets("ban:1 certificate[0 2 3 5 6 8 9 11][]")
	})
	// After the promotion, a group's bit is no longer at its id.
	promoted := n.extendTo(changing, 42)
	n.addGridScript("set_change/certificate_before_its_sets", rules+" GRID-ROUND-1", func(g *gridScript) {
		g.advanceClock(2*6000, "")
		g.data, g.sets = promoted.GetVoteData(), promoted.State.Core.Sets
		g.sendFrame(1, g.buildCertificate(ids{0, 2, 3, 5, 8, 11}, nil), "")
		g.announceSets("certificate[0 2 3 5 8 11][]")
		g.useFinalizeRound()
		g.sendSum(2, ids{8, 11}, nil, "")
		g.sendVotes(getMemberGroups(0), "certificate[0 3 6 8 9 11][]")
	})

	layout := newGridLayout()
	layout.Stakes = [][]uint64{{1}, {30}, {37}, {1}, {10}, {1}, {1}, {10}, {1}, {1}, {6}, {1}}
	s.wrapBuilder(builder.New(1, layout)).addGridScript("collect/weight_is_stake", rules, func(g *gridScript) {
		g.sendSum(1, ids{4, 7, 10}, nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendSum(4, ids{1, 10}, nil, "certificate[1 2 5 8 10 11][]")
	})

	for _, pair := range []ids{{1, 2}, {1, 4}, {0, 3}} {
		keys := builder.NewKeyring(1)
		genesis := keys.NewGenesis(newGridLayout())
		keys.SetGroupKey(genesis, pair[0], keys.NewOppositeBLSKey(genesis.Groups[pair[1]].PublicKey))
		cancelling := s.wrapBuilder(builder.NewForGenesis(keys, genesis))
		cancelling.addGridScript(fmt.Sprintf("cancelling_keys/groups_%d_and_%d", pair[0], pair[1]), rules+" SET-4", func(g *gridScript) {
			isPlain := func(groupID uint64) bool { return slices.Contains(pair, groupID) }
			splitVotes := func(groupIDs ids) (commitIDs, plainIDs ids) {
				return slices.DeleteFunc(slices.Clone(groupIDs), isPlain), slices.DeleteFunc(groupIDs, func(id uint64) bool { return !isPlain(id) })
			}
			for _, groupID := range getMemberGroups(0) {
				g.sendFrame(0, g.buildVote(groupID, !isPlain(groupID)), "")
			}
			commitIDs, plainIDs := splitVotes(ids{1, 4, 7})
			g.sendSum(1, commitIDs, plainIDs, "")
			expectedIDs, _ := splitVotes(ids{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 11})
			commitIDs, plainIDs = splitVotes(getMemberGroups(2))
			g.sendSum(2, commitIDs, plainIDs, fmt.Sprintf("certificate%v%v", expectedIDs, pair))
		})
	}
}

// addFlushCases sees each flush by the certificate that it completes.
func addFlushCases(s *suite) {
	n := s.newGridNetwork()
	const rules = "GRID-FLUSH-1 GRID-FLUSH-2"
	n.addGridScript("flush/all_groups_at_once", rules, func(g *gridScript) {
		sendForeignVotes(g, 1)
		g.sendVotes(ids{0, 3, 6, 6, 9}, "certificate[0 1 3 4 5 6 7 8 9 10 11][]")
	})
	n.addGridScript("flush/a_tick_after_three_quarters", rules, func(g *gridScript) {
		sendForeignVotes(g, 3)
		g.sendVotes(ids{0, 3}, "")
		g.advanceClock(80, "")
		g.sendVotes(ids{6}, "")
		g.advanceClock(40, "")
		g.advanceClock(20, "certificate[0 1 3 4 6 7 10 11][]")
	})
	n.addGridScript("flush/one_of_four_after_ten_ticks", rules, func(g *gridScript) {
		sendForeignVotes(g, 1)
		g.sendVotes(ids{0}, "")
		g.advanceClock(490, "")
		g.sendFrame(3, g.buildVote(0, true), "")
		g.advanceClock(20, "certificate[0 1 4 5 7 8 10 11][]")
	})
	n.addGridScript("flush/delay_grows_with_the_spread", rules, func(g *gridScript) {
		const certificate = "certificate[0 1 3 4 7 8 10 11][]"
		sendForeignVotes(g, 2)
		g.sendVotes(ids{0}, "")
		g.advanceClock(400, "")
		g.sendVotes(ids{3}, "")
		g.advanceClock(490, "")
		g.advanceClock(20, certificate)
		next := g.data
		next.Position = next.Position.GetSuccessor()
		g.useFinalizeRound()
		sendForeignVotes(g, 2)
		g.sendVotes(ids{0, 3}, certificate)
		g.advanceClock(6000, "")
		g.data = next
		sendForeignVotes(g, 2)
		g.sendVotes(ids{3, 0}, certificate)
	})
	n.addGridScript("flush/later_votes_wait_twice_the_delay", rules, func(g *gridScript) {
		sendForeignVotes(g, 3)
		g.sendVotes(ids{0, 3}, "")
		g.advanceClock(110, "")
		g.sendVotes(ids{6}, "")
		g.advanceClock(300, "")
		g.advanceClock(50, "certificate[0 1 3 4 6 7 10 11][]")
	})
	n.addGridScript("flush/last_vote_at_once", rules, func(g *gridScript) {
		sendForeignVotes(g, 3)
		g.sendVotes(ids{0, 3}, "")
		g.advanceClock(110, "")
		g.sendVotes(ids{6, 9}, "certificate[0 1 3 4 6 7 9 10 11][]")
	})
	n.addGridScript("sum_request/late_votes", "GRID-SUM-1", func(g *gridScript) {
		g.sendFrame(5, g.data, "")
		g.sendFrame(1, g.buildCertificate(getForeignGroups(), nil), foreignCertificate)
		g.sendFrame(2, g.data, "")
		g.sendVotes(ids{0}, "")
		g.sendFrame(1, g.data, "sum[0][]")
		g.sendFrame(3, g.buildVote(3, false), "")
		g.sendFrame(1, g.data, "")
		g.sendFrame(6, g.data, "sum[0][3]")
		g.sendFrame(2, g.data, "sum[0][3]")
		g.advanceClock(6000, "")
		g.sendFrame(1, g.data, "sum[0][3]")
	})
}

func addDevelopmentCases(s *suite) {
	layout := newGridLayout()
	layout.Config.IsDevelopment = true
	n := s.wrapBuilder(builder.New(1, layout))
	const rules = "GRID-DEVELOPMENT-1"
	n.addGridScript("development/foreign_votes_are_claims", rules, func(g *gridScript) {
		g.sendSum(1, ids{1, 4, 7}, nil, "")
		g.sendFrame(1, g.buildVote(10, true), "")
		g.sendFrame(1, g.buildVote(2, true), "")
		g.sendFrame(1, g.buildVote(5, true), "")
		g.sendFrame(4, g.buildVote(5, true), "")
		g.sendFrame(0, g.buildVote(8, true), "")
		g.sendFrame(2, g.buildVote(0, true), "certificate[0 1 2 4 5 7 8 10][]")
	})
	n.addGridScript("development/forged_votes_and_evidence", rules, func(g *gridScript) {
		forged := g.buildVote(11, true)
		forged.Signature = g.buildVote(8, true).Signature
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.sendSum(2, ids{2, 5}, nil, "")
		g.sendFrame(7, g.buildVote(8, true), "")
		g.sendFrame(8, g.buildVote(8, false), "offender:8")
		g.sendFrame(4, forged, "ban:4")
		g.sendFrame(5, g.buildSum(1, ids{1}, nil), "violation:wrong_member ban:5")
		g.sendFrame(7, g.buildVote(11, true), foreignCertificate)
	})
	n.addGridScript("development/eight_rounds", rules, func(g *gridScript) {
		for label := range byte(8) {
			g.sendSum(1, ids{1}, nil, "")
			g.data.BlockRoot = types.Root{label}
		}
		g.sendSum(1, ids{1}, nil, "drop:too_many_rounds")
	})
}

// sendForeignVotes leaves the round missingCount votes short of a quorum.
func sendForeignVotes(g *gridScript, missingCount int) {
	g.sendSum(1, getMemberGroups(1), nil, "")
	g.sendSum(2, getMemberGroups(2)[missingCount:], nil, "")
}
