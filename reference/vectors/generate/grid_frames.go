package generate

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/grid"
	"puddlewick.example/puddlewick/reference/vectors"
)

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
		otherSlot.Position = types.DecodePosition(otherSlot.Position.Encode() + 100)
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
			g.data.Position = types.DecodePosition(slot)
			g.sendSum(1, ids{1}, nil, expected)
			g.useFinalizeRound()
			g.sendSum(1, ids{1}, nil, expected)
		}
		g.data.Position = types.DecodePosition(types.MaxSlot + 40)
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
		g.data.Position = g.data.Position.GetSuccessor()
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
