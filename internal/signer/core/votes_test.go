package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestVotesStartAfterFenceAndReachEveryAgreeingNode(t *testing.T) {
	h := newHarness(t, 3, 3)
	h.produceBlocks(5)
	h.requireVoteSlots(13, 14, 15)
	requireCounts[*direct.SubmitVote](h, 3, 3, 3)
	// The first vote's source is in the fence's slot, in which an earlier process may have voted for a later segment.
	for index, signed := range h.listVotes() {
		if signed.Vote.Commit != (index > 0) || !types.VerifyBLS(h.config.Key.PublicKey(), signed.Vote, h.config.GenesisRoot, signed.Signature) {
			t.Fatalf("vote=%+v, expected commit after the first, and a valid signature", signed)
		}
	}
	if nodes := h.logged[0].Nodes; !slices.Equal(nodes, []int{0, 1}) {
		t.Fatalf("logged nodes=%v, expected the first two that offered", nodes)
	}
}

func TestFence(t *testing.T) {
	setHeads := func(h *harness, slot, justifiedSlot uint64, indices ...int) {
		for _, index := range indices {
			h.nodes[index].head = h.head.Extend(justifiedSlot, 0, 0).ExtendCertified(slot, 0)
		}
	}
	for name, test := range map[string]struct {
		prepare  func(*harness)
		expected protection.Record
	}{
		"clock":                      {func(*harness) {}, protection.Record{LastBlockSlot: 12, LastVoteSlot: 12}},
		"highest_peer_slot":          {func(h *harness) { h.nodes[1].clockOffsetMs = 4 * testSlotMs }, protection.Record{LastBlockSlot: 16, LastVoteSlot: 16}},
		"unusable_peer_slot_ignored": {func(h *harness) { h.nodes[1].clockOffsetMs = 5 * testSlotMs }, protection.Record{LastBlockSlot: 12, LastVoteSlot: 12}},
		"justified_slot_ahead": {func(h *harness) { setHeads(h, 31, 30, 0, 1, 2) },
			protection.Record{LastBlockSlot: 32, LastVoteSlot: 32, LockPosition: types.NewPlainPosition(30)}},
		"one_client_cannot_raise_it": {func(h *harness) { setHeads(h, 31, 30, 0) }, protection.Record{LastBlockSlot: 12, LastVoteSlot: 12}},
		"before_genesis":             {func(h *harness) { h.timeMs -= 12 * testSlotMs }, protection.Record{}},
		"stored_record_is_kept": {func(h *harness) {
			h.disk = protection.Record{LastBlockSlot: 3, LastVoteSlot: 50, LockPosition: types.NewPlainPosition(40)}
		},
			protection.Record{LastBlockSlot: 12, LastVoteSlot: 50, LockPosition: types.NewPlainPosition(40)}},
	} {
		t.Run(name, func(t *testing.T) {
			if h := newHarness(t, 3, 3, test.prepare); !h.core.isFenced || h.disk != test.expected {
				t.Fatalf("SIGNER-FENCE-1: isFenced=%v record=%+v, expected %+v", h.core.isFenced, h.disk, test.expected)
			}
		})
	}
}

func TestSignerConnectedBeforeGenesisMissesNothing(t *testing.T) {
	h := newHarness(t, 3, 3, func(h *harness) { h.timeMs -= 12 * testSlotMs })
	h.scheduleProposal(1)
	h.advanceTime(2 * testSlotMs)
	h.produceBlocks(1)
	h.requireBuilders(0)
	h.requireVoteSlots(1)
}

// SIGNER-AGREE-1: after a network restart the wrong client may be ready first, with many nodes.
func TestOneClientNeverSuffices(t *testing.T) {
	h := newHarness(t, 6, 3, func(h *harness) {
		h.disk = protection.Record{LastBlockSlot: 5, LastVoteSlot: 5}
		for index, node := range h.nodes {
			node.isDown = index%3 != 0
		}
	})
	h.scheduleProposal(20)
	h.produceBlocks(40)
	if h.core.isFenced || len(h.logged) > 0 || h.nodes[3].dialCount == 0 {
		t.Fatalf("isFenced=%v signatures=%d dials of the second heron=%d, expected false, 0 and some", h.core.isFenced, len(h.logged), h.nodes[3].dialCount)
	}
	h.nodes[5].isDown = false
	h.produceBlocks(4)
	h.requireVoteSlots(53, 54)
}

func TestDivergentClientIsOutvoted(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.advanceTime(testSlotMs)
	wrong, right := h.head.ExtendCertified(14, 1), h.head.ExtendCertified(14, 2)
	h.importBlock(wrong, 0)
	h.importBlock(right, 1)
	h.requireVoteSlots(13)
	h.importBlock(right, 2)
	h.requireVoteSlots(13, 14)
	requireCounts[*direct.SubmitVote](h, 1, 2, 2)
	h.importBlock(wrong, 1, 2) // An agreed second block for the slot.
	if votes := h.listVotes(); len(votes) != 2 || votes[1].Vote.Data.BlockRoot != right.Root {
		t.Fatalf("votes=%+v, expected one in slot 14, for %s", votes, right.Root)
	}
}

func TestAgreementIsTestedAgainWhenNodeBecomesUsable(t *testing.T) {
	for lateSlots, expected := range map[int64][]uint64{7: {13, 14}, 9: {13}} {
		h := newVotingHarness(t, 2, 2)
		h.advanceTime(testSlotMs)
		h.nodes[1].clockOffsetMs = 5 * testSlotMs
		h.sendStatuses()
		fork := h.head.ExtendCertified(14, 0)
		h.sendMessage(0, fork.NewOffer())
		h.sendMessage(1, fork.NewOffer())
		h.advanceTime(lateSlots * testSlotMs)
		h.requireVoteSlots(13)
		h.nodes[1].clockOffsetMs = 0
		h.sendStatuses()
		h.requireVoteSlots(expected...)
	}
}

func TestOfferCountsOnlyWithRecentStatus(t *testing.T) {
	for ageMs, expected := range map[int64][]uint64{2 * testSlotMs: {13, 14}, 2*testSlotMs + 1: {13}} {
		h := newVotingHarness(t, 2, 2)
		block := h.head.ExtendCertified(14, 0)
		h.sendMessage(1, block.NewOffer())
		h.nodes[1].isPaused = true
		h.advanceTime(ageMs)
		h.importBlock(block, 0)
		h.requireVoteSlots(expected...)
	}
}

func TestInvalidMessageClosesConnection(t *testing.T) {
	editOffer := func(edit func(*direct.Offer)) func(*harness) direct.Message {
		return func(h *harness) direct.Message {
			offer := h.head.ExtendCertified(14, 0).NewOffer()
			edit(offer)
			return offer
		}
	}
	for name, newMessage := range map[string]func(*harness) direct.Message{
		"slot":       editOffer(func(o *direct.Offer) { o.Data.Position = types.NewPlainPosition(o.Data.Position.GetSlot() - 1) }),
		"block_root": editOffer(func(o *direct.Offer) { o.Data.BlockRoot[0] ^= 1 }),
		"source_slot": editOffer(func(o *direct.Offer) {
			o.Data.Source.Position = types.NewPlainPosition(o.Data.Source.Position.GetSlot() - 1)
		}),
		"source_root":  editOffer(func(o *direct.Offer) { o.Data.Source.Root[0] ^= 1 }),
		"sets_root":    editOffer(func(o *direct.Offer) { o.Data.SetsRoot[0] ^= 1 }),
		"recent_roots": editOffer(func(o *direct.Offer) { o.RecentRoots[1][0] ^= 1 }),
		"justified_slot": func(*harness) direct.Message {
			return &direct.NodeStatus{State: direct.StateReady,
				Head: types.BlockHeader{Position: types.NewPlainPosition(5), JustifiedPosition: types.NewPlainPosition(1<<64 - 1)}}
		},
		"peer_clock_ms": func(*harness) direct.Message { return &direct.NodeStatus{PeerClockMs: 1<<64 - 1} },
		"wrong_role":    func(*harness) direct.Message { return &direct.BuildRequest{} },
		"another_group": func(*harness) direct.Message { return &direct.ObservedVote{GroupID: 1} },
		"certified_slot": func(*harness) direct.Message {
			return &direct.Certified{Position: types.NewPlainPosition(types.MaxSlot)}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVotingHarness(t, 1, 1)
			h.advanceTime(testSlotMs)
			h.sendMessage(0, newMessage(h))
			h.requireVoteSlots(13)
			if h.nodes[0].dialCount != 2 || h.stop != nil {
				t.Fatalf("dialCount=%d stop=%v, expected one reconnection and no stop", h.nodes[0].dialCount, h.stop)
			}
		})
	}
}

func TestLockRankAndCommit(t *testing.T) {
	h := newVotingHarness(t, 1, 1)
	h.produceBlocks(4) // The vote in slot 17 has source 16 and target block 16.
	block15 := h.head.Parent.Parent
	h.advanceTime(6 * testSlotMs)
	h.importBlock(block15.Extend(16, 15, 1).Extend(18, 15, 1).Extend(19, 15, 1), 0) // The source is below the lock.
	h.importBlock(block15.Parent.Extend(16, 14, 1).Extend(19, 16, 1), 0)            // The height is below last_rank's.
	h.requireVoteSlots(13, 14, 15, 16, 17)
	fork := block15.Extend(16, 15, 1).Extend(20, 16, 1) // It has another checkpoint at slot 17.
	h.importBlock(fork, 0)
	h.importBlock(fork.Extend(21, 16, 1), 0)
	h.importBlock(fork.ExtendCertified(22, 1), 0)
	var commits []bool
	for _, signed := range h.listVotes()[5:] {
		commits = append(commits, signed.Vote.Commit)
	}
	if expected := []bool{false, false, true}; !slices.Equal(commits, expected) {
		t.Fatalf("commit bits=%v, expected %v", commits, expected)
	}
}

func TestCheckpointOlderThanRecentRootsClearsCommit(t *testing.T) {
	for slot, expected := range map[uint64]bool{12 + 64: true, 12 + 65: false} {
		h := newVotingHarness(t, 1, 1)
		h.produceBlocks(1)
		h.advanceTime(int64(slot-14) * testSlotMs)
		h.importBlock(h.head.Extend(slot, 13, 0), 0)
		h.requireVoteSlots(13, 14, slot)
		if h.listVotes()[2].Vote.Commit != expected {
			t.Fatalf("slot %d: commit=%v, expected %v", slot, !expected, expected)
		}
	}
}

func TestEarlyOfferWaitsForClock(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.importBlock(h.head.ExtendCertified(15, 0), 0, 1, 2)
	h.advanceTime(testSlotMs - 1)
	h.requireVoteSlots(13)
	h.advanceTime(1)
	h.requireVoteSlots(13, 15)
}

func TestWrongClockStopsSigningAndMovesNoWatermark(t *testing.T) {
	for _, skewMs := range []int64{4 * 3600_000, -4 * 3600_000, 5 * testSlotMs, -5 * testSlotMs} {
		for _, hasRestart := range []bool{false, true} {
			h := newVotingHarness(t, 6, 3)
			record := h.disk
			h.skewMs = skewMs
			if hasRestart {
				h.restartSigner()
			}
			h.scheduleProposal(16)
			h.produceBlocks(20)
			if len(h.logged) != 1 || h.disk != record {
				t.Fatalf("skewMs=%d: signatures=%d record=%+v, expected 1 and %+v", skewMs, len(h.logged), h.disk, record)
			}
			h.skewMs = 0
			h.produceBlocks(4)
			if h.disk.LastVoteSlot != 37 || h.disk.LockPosition.GetSlot() != 36 {
				t.Fatalf("skewMs=%d: record=%+v, expected a vote in slot 37", skewMs, h.disk)
			}
		}
	}
}

// The record and the fence each prevent a second vote without the other.
func TestRestartNeverVotesTwiceInOneSlot(t *testing.T) {
	for name, damage := range map[string]func(*harness){
		"empty_disk": func(h *harness) { h.disk = protection.Record{} },
		"old_disk": func(h *harness) {
			h.disk = protection.Record{LastBlockSlot: 12, LastVoteSlot: 13, LockPosition: types.NewPlainPosition(12)}
		},
		"all_clocks_stepped_back": func(h *harness) {
			h.skewMs = -10 * testSlotMs
			for _, node := range h.nodes {
				node.clockOffsetMs, node.head = h.skewMs, h.head.FindCheckpoint(0)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVotingHarness(t, 3, 3)
			h.produceBlocks(1)
			h.importBlock(h.head.ExtendCertified(15, 0), 0, 1, 2) // One slot early, the highest that can be signed.
			damage(h)
			h.restartSigner()
			h.advanceTime(12 * testSlotMs)
			h.importBlock(h.head.ExtendCertified(15, 1), 0, 1, 2)
			h.requireVoteSlots(13, 14, 15)
		})
	}
}

func TestDuplicateDetection(t *testing.T) {
	newReport := func(signed *types.SignedVote) *direct.ObservedVote {
		uncompressed, err := signed.Decompress()
		if err != nil {
			t.Fatal(err)
		}
		return (*direct.ObservedVote)(&uncompressed)
	}
	signVote := func(h *harness, slot uint64) *direct.ObservedVote {
		vote := types.Vote{Data: types.VoteData{Position: types.NewPlainPosition(slot)}}
		return newReport(&types.SignedVote{Vote: vote, Signature: types.SignBLS(h.config.Key, vote, h.config.GenesisRoot)})
	}
	for name, test := range map[string]struct {
		newVote    func(*harness) *direct.ObservedVote
		reporters  []int
		isExpected bool
	}{
		"one_valid_report": {func(h *harness) *direct.ObservedVote { return signVote(h, 13) }, []int{2}, true},
		"invalid_point":    {func(h *harness) *direct.ObservedVote { return &direct.ObservedVote{Vote: signVote(h, 13).Vote} }, []int{0, 1, 2}, false},
		"wrong_signature": {func(h *harness) *direct.ObservedVote {
			return &direct.ObservedVote{Vote: signVote(h, 13).Vote, Signature: signVote(h, 14).Signature}
		}, []int{0, 1, 2}, false},
		"finalize_vote": {func(h *harness) *direct.ObservedVote { return signVote(h, types.MaxSlot+12) }, []int{0, 1, 2}, false},
		"at_the_fence":  {func(h *harness) *direct.ObservedVote { return signVote(h, 12) }, []int{0, 1, 2}, false},
		"own_vote":      {func(h *harness) *direct.ObservedVote { return newReport(h.listVotes()[0]) }, []int{0, 1, 2}, false},
		"own_vote_64_slots_old": {func(h *harness) *direct.ObservedVote {
			h.produceBlocks(64)
			return newReport(h.listVotes()[0])
		}, []int{0, 1, 2}, false},
		"own_vote_forgotten": {func(h *harness) *direct.ObservedVote {
			h.produceBlocks(65)
			return newReport(h.listVotes()[0])
		}, []int{0, 1, 2}, false},
		"below_the_stored_record": {func(h *harness) *direct.ObservedVote {
			h.disk.LastVoteSlot = 30
			h.restartSigner()
			return signVote(h, 30)
		}, []int{0, 1, 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVotingHarness(t, 3, 3)
			vote := test.newVote(h)
			for _, index := range test.reporters {
				h.sendMessage(index, vote)
			}
			if (h.stop != nil) != test.isExpected {
				t.Fatalf("stop=%v, expected a stop: %v", h.stop, test.isExpected)
			}
			h.produceBlocks(2) // The harness fails on any action after Stop.
		})
	}
}
