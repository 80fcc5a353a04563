package generate

import (
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
)

func addSegmentGridCases(s *suite) {
	layout := newGridLayout()
	layout.ProtocolVersion, layout.SegmentIntervalMs = types.Version3, 3000
	n := s.wrapBuilder(builder.New(1, layout))
	n.addGridScript("frame/slots", "GRID-FRAME-2", func(g *gridScript) {
		const dropped = "drop:wrong_slot"
		for _, c := range []struct {
			position types.Position
			expected string
		}{
			{segmentAt(7, 0, 1), dropped}, {segmentAt(8, 0, 1), ""}, {segmentAt(44, 0, 1), ""}, {segmentAt(45, 0, 1), dropped},
			{segmentAt(37, 0, 2), dropped}, {segmentAt(38, 0, 2), ""}, {segmentAt(41, 1, 1), ""}, {segmentAt(42, 1, 1), dropped},
			{types.NewPlainPosition(9), ""},
		} {
			g.data.Position = c.position
			g.sendSum(1, ids{1}, nil, c.expected)
			g.useFinalizeRound()
			g.sendSum(1, ids{1}, nil, c.expected)
		}
	})
	n.addGridScript("frame/rounds_of_one_slot", "GRID-FRAME-3", func(g *gridScript) {
		blockData := g.data
		for number := uint64(1); number <= 5; number++ {
			expected := ""
			if number > 4 { // N is 2, so a foreign origin names 8 vote data.
				expected = "drop:too_many_rounds"
			}
			g.data = blockData
			g.data.Position = segmentAt(40, 0, number)
			for range 2 {
				g.sendSum(1, ids{1}, nil, expected)
				g.sendFrame(0, g.data, "")
				if !g.data.IsFinalize() {
					g.useFinalizeRound()
				}
			}
		}
		g.data = blockData
		g.sendSum(1, ids{1, 4}, nil, "")
		g.data.Position = segmentAt(39, 0, 2)
		g.sendSum(1, ids{1}, nil, "")
	})
	n.addGridScript("vote/two_positions_are_no_evidence", "GRID-VOTE-2", func(g *gridScript) {
		g.sendVotes(ids{0}, "")
		g.data.Position, g.data.BlockRoot = segmentAt(40, 0, 2), types.Root{1}
		g.sendVotes(ids{0}, "")
		g.data.BlockRoot = types.Root{2}
		g.sendVotes(ids{0}, "offender:0")
	})
	n.addGridScript("flush/expects_the_groups_of_the_last_segment", "GRID-FLUSH-2", func(g *gridScript) {
		const certificate = "certificate[0 1 3 4 7 8 10 11][]"
		g.sendVotes(ids{6, 9}, "")
		g.advanceClock(500, "")
		g.data.Position = segmentAt(40, 0, 2)
		sendForeignVotes(g, 2)
		g.sendVotes(ids{0, 3}, "")
		g.advanceClock(110, certificate)
		g.data.Position = segmentAt(40, 0, 3)
		sendForeignVotes(g, 2)
		g.sendVotes(ids{3, 0}, certificate)
	})
	addExpectedGroupCases(n)
}

// addExpectedGroupCases has a case for each part of the choice of a block round's expected groups. In each, other
// rounds get own votes first. Groups 0 and 3 then complete the round at segment 2 of slot 40 either at once, or after the delay.
func addExpectedGroupCases(n network) {
	const certificate = "certificate[0 1 3 4 7 8 10 11][]"
	type otherRound struct {
		position   types.Position
		isFinalize bool
		ownGroups  ids
	}
	older, previous, later := segmentAt(39, 0, 2), segmentAt(40, 0, 1), segmentAt(40, 1, 1)
	for _, c := range []struct {
		name        string
		rounds      []otherRound
		isImmediate bool
	}{
		{"latest_position_not_latest_arrival", []otherRound{{previous, false, ids{0, 3}}, {older, false, ids{6}}}, true},
		{"no_older_position", []otherRound{{previous, false, ids{6}}, {older, false, ids{0, 3}}}, false},
		{"no_later_position", []otherRound{{previous, false, ids{0, 3}}, {later, false, ids{6}}}, true},
		{"all_without_an_earlier_position", []otherRound{{later, false, ids{0, 3}}}, false},
		{"no_finalize_round", []otherRound{{older, false, ids{0, 3}}, {previous, true, ids{6}}}, true},
		{"no_round_without_own_votes", []otherRound{{older, false, ids{0, 3}}, {previous, false, nil}}, true},
		{"both_blocks_of_a_position", []otherRound{{previous, false, ids{6}}, {previous, false, ids{0, 3}}}, false},
	} {
		n.addGridScript("flush/expects/"+c.name, "GRID-FLUSH-2", func(g *gridScript) {
			blockData := g.data
			for index, other := range c.rounds {
				g.data = blockData
				g.data.Position, g.data.BlockRoot = other.position, types.Root{byte(index + 1)}
				if other.isFinalize {
					g.useFinalizeRound()
				}
				g.sendSum(1, ids{1}, nil, "")
				if len(other.ownGroups) > 0 {
					g.sendVotes(other.ownGroups, "")
				}
			}
			g.advanceClock(600, "")
			g.data = blockData
			g.data.Position = segmentAt(40, 0, 2)
			sendForeignVotes(g, 2)
			if c.isImmediate {
				g.sendVotes(ids{0, 3}, certificate)
				return
			}
			g.sendVotes(ids{0, 3}, "")
			g.advanceClock(110, certificate)
		})
	}
}
