package generate

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/reference/grid"
	"puddlewick.example/puddlewick/reference/sample"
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
	for _, counts := range [][2]vectors.Uint{{1, 1}, {3, 4}, {31, 1}, {4, 8}, {9, 7}, {8, 8}, {3, 40}, {1, 128}, {15, 17}, {16, 16}, {15, 40}, {256, 256}} {
		input := vectors.Collector{NodeKey: keys.NewEdKey(), NodeCount: counts[0], MemberCount: counts[1], Slots: slots}
		s.addPassing(fmt.Sprintf("collector/%d_nodes_of_%d_members", counts[0], counts[1]), input, "GRID-LINK-3 GRID-COLLECTOR-1")
	}
}

func addFrameCases(s *suite) {
	n := s.newGridNetwork()
	rules := listRules("GRID-FRAME", 1, 5) + "GRID-BAN-1"
	n.addGridScript("frame/undecodable", rules, func(g *gridScript) {
		for link, message := range []any{g.buildVote(0, true), types.MemberSum{}, types.PointCertificate{}, g.data, g.data} {
			step := vectors.NewFrameStep(link, grid.KindVote+grid.FrameKind(link), encodeTruncated(message, 1))
			g.applyStep(step, fmt.Sprint("violation:malformed ban:", link))
		}
	})
	n.addGridScript("frame/finalize_data", rules+" SIGN-FINALIZE-1", func(g *gridScript) {
		g.useFinalizeRound()
		g.sendFrame(0, g.buildVote(0, false), "violation:malformed ban:0")
		g.sendSum(1, ids{1}, ids{4}, "violation:malformed ban:1")
		g.sendFrame(2, g.buildCertificate(getForeignGroups(), ids{0}), "violation:malformed ban:2")
		otherSlot, otherRoot := g.data, g.data
		otherSlot.Slot += 100
		otherRoot.Source.Root[0] ^= 1
		g.sendFrame(3, otherSlot, "violation:malformed ban:3")
		g.sendFrame(4, otherRoot, "violation:malformed ban:4")
		g.sendFrame(5, g.buildCertificate(getForeignGroups(), nil), foreignCertificate)
	})
	n.addGridScript("frame/slots", rules, func(g *gridScript) {
		for _, slot := range (ids{0, 7, 8, 44, 45, types.MaxSlot - 1}) {
			expected := "drop:wrong_slot"
			if slot == 8 || slot == 44 {
				expected = ""
			}
			g.data.Slot = slot
			g.sendSum(1, ids{1}, nil, expected)
			g.useFinalizeRound()
			g.sendSum(1, ids{1}, nil, expected)
		}
		g.data.Slot = types.MaxSlot + 40
		g.useFinalizeRound()
		g.sendSum(1, ids{1}, nil, "drop:wrong_slot")
	})
	n.addGridScript("frame/rounds_of_one_origin", rules, func(g *gridScript) {
		for label := range byte(9) {
			g.data.BlockRoot = types.Root{label}
			for link, limit := range []byte{8, 2} {
				expected := ""
				if label >= limit {
					expected = "drop:too_many_rounds"
				}
				g.applyStep(vectors.NewFrameStep(link, grid.KindCertificateRequest, vectors.Encode(g.data)), expected)
			}
		}
		g.sendFrame(1, g.buildCertificate(getForeignGroups(), nil), "drop:too_many_rounds")
		g.sendSum(4, ids{1}, nil, "")
		g.data.BlockRoot = types.Root{1}
		g.sendFrame(1, g.buildCertificate(getForeignGroups(), nil), foreignCertificate)
		g.useFinalizeRound()
		g.sendFrame(1, g.buildCertificate(getForeignGroups(), nil), foreignCertificate)
	})
	n.addGridScript("frame/bits", rules, func(g *gridScript) {
		short, long := g.buildSum(1, ids{1}, nil), g.buildCertificate(getForeignGroups(), nil)
		short.Votes.Plain.Bits, long.Commit.Bits = short.Votes.Plain.Bits[:11], append(long.Commit.Bits, false)
		g.sendFrame(0, g.buildCertificate(getForeignGroups(), nil), foreignCertificate)
		for link, message := range []any{
			g.buildVote(12, true), short, long,
			g.buildSum(1<<32, ids{0}, nil), g.buildSum(1, nil, nil), g.buildSum(2, ids{2}, ids{2}),
			g.buildCertificate(getForeignGroups()[1:], nil), g.buildSum(1, ids{1}, ids{2}), g.buildSum(1, ids{2}, nil),
		} {
			g.sendFrame(link, message, fmt.Sprint("violation:wrong_certificate_bits ban:", link))
		}
	})
	n.addGridScript("frame/members", rules, func(g *gridScript) {
		g.sendFrame(1, g.buildSum(2, ids{2}, nil), "violation:wrong_member ban:1")
		g.sendFrame(2, g.buildSum(0, ids{0}, nil), "violation:wrong_member ban:2")
		g.sendFrame(3, g.buildVote(1, true), "violation:wrong_member ban:3")
		g.sendFrame(4, g.buildVote(1, true), "violation:wrong_member ban:4")
		g.sendFrame(5, g.buildVote(0, true), "violation:wrong_member ban:5")
	})
	n.addGridScript("frame/relayed_sums", rules, func(g *gridScript) {
		for label := range byte(9) {
			g.data.BlockRoot = types.Root{label}
			g.sendFrame(0, g.buildSum(1, getMemberGroups(1), nil), "drop:too_many_rounds")
			g.sendSum([]int{1, 4, 7, 2, 5}[label/2], ids{1 + uint64(label/6)}, nil, "")
			g.sendFrame(0, g.buildSum(2, getMemberGroups(2), nil), "")
			g.sendFrame(0, g.buildSum(1, getMemberGroups(1), nil), foreignCertificate)
		}
		g.data.BlockRoot = types.Root{9}
		g.sendVotes(ids{0}, "")
	})
	n.addGridScript("round/before_its_slot", "GRID-ROUND-1", func(g *gridScript) {
		g.data.Slot++
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.advanceClock(5400, "")
		g.advanceClock(600, foreignCertificate)
	})
	n.addGridScript("round/kept_for_32_slots", "GRID-ROUND-1", func(g *gridScript) {
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.advanceClock(32*6000, "")
		g.sendSum(2, getMemberGroups(2), nil, foreignCertificate)
	})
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
	// sendForeignVotes leaves the round missingCount votes short of a quorum.
	sendForeignVotes := func(g *gridScript, missingCount int) {
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.sendSum(2, getMemberGroups(2)[missingCount:], nil, "")
	}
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
		next.Slot++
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

func addBlameCases(s *suite) {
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
	n.addGridScript("blame/forged_sum_hides_a_valid_one", rules, func(g *gridScript) {
		g.sendFrame(1, forgeSum(g, 1, getMemberGroups(1), errorTerm), "")
		g.sendFrame(4, forgeSum(g, 1, getMemberGroups(1), errorTerm), "")
		g.sendSum(7, getMemberGroups(1), nil, "")
		g.sendSum(2, getMemberGroups(2), nil, "ban:1 ban:4 "+foreignCertificate)
	})
	n.addGridScript("blame/several_forged_sums", rules, func(g *gridScript) {
		g.sendFrame(1, forgeSum(g, 1, ids{1, 4}, errorTerm), "")
		g.sendSum(4, ids{7, 10}, nil, "")
		g.sendSum(2, ids{2, 5}, nil, "")
		g.sendFrame(5, forgeSum(g, 2, ids{8, 11}, errorTerm), "ban:1 ban:5")
		g.sendVotes(getMemberGroups(0), "certificate[0 2 3 5 6 7 9 10][]")
	})
	n.addGridScript("blame/ban_drops_unverified_claims", rules, func(g *gridScript) {
		g.sendSum(1, getMemberGroups(1), nil, "")
		g.sendFrame(1, g.buildVote(1, true), "violation:wrong_member ban:1")
		g.sendSum(2, getMemberGroups(2), nil, "")
		g.sendSum(4, getMemberGroups(1), nil, foreignCertificate)
	})
	n.addGridScript("blame/errors_cancel_between_sums", rules, func(g *gridScript) {
		g.sendFrame(1, forgeSum(g, 1, getMemberGroups(1), errorTerm), "")
		g.sendFrame(2, forgeSum(g, 2, getMemberGroups(2), sample.NegateSignature(errorTerm)), foreignCertificate)
	})
	n.addGridScript("blame/errors_cancel_between_commit_and_plain", rules, func(g *gridScript) {
		sum, certificate := g.buildSum(1, ids{1, 4, 7}, ids{10}), g.buildCertificate(getForeignGroups(), ids{0})
		for _, votes := range []*types.PointCertificate{&sum.Votes, &certificate} {
			addError(&votes.Commit.Signature, errorTerm)
			addError(&votes.Plain.Signature, sample.NegateSignature(errorTerm))
		}
		g.sendFrame(1, sum, "")
		g.sendSum(2, getMemberGroups(2), nil, "ban:1")
		g.sendFrame(5, certificate, "ban:5")
	})
	n.addGridScript("blame/signature_without_a_bit", rules, func(g *gridScript) {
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
		n.addGridScript("blame/point/"+variant.Name, rules, func(g *gridScript) {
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
		g.sendFrame(2, g.data, "sum[3][]")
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
