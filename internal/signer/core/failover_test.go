package core

import (
	"bytes"
	"log/slog"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
)

// SIGNER-NODES-1. Nodes 0, 3 and 6 are one client's list. Node 0 fails and then recovers.
func TestFailoverAndReturn(t *testing.T) {
	for name, test := range map[string]struct {
		fail func(*harness)
		// slotCount slots later the signer uses node 3, and not one slot earlier.
		slotCount int
	}{
		"connection_fails": {func(h *harness) { h.killNode(0) }, 0},
		"syncing":          {func(h *harness) { h.nodes[0].state = direct.StateSyncing }, 1},
		"diverged":         {func(h *harness) { h.nodes[0].state = direct.StateDiverged }, 1},
		"wrong_peer_clock": {func(h *harness) { h.nodes[0].clockOffsetMs = -5 * testSlotMs }, 1},
		"lagging":          {func(h *harness) { h.nodes[0].isStuck = true }, 2},
		"paused":           {func(h *harness) { h.nodes[0].isPaused = true }, 2},
		"another_client": {func(h *harness) {
			h.nodes[0].helloClient = "heronry/0.1.0"
			h.killNode(0)
			h.nodes[0].isDown = false
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVotingHarness(t, 9, 3)
			original := *h.nodes[0]
			test.fail(h)
			h.sendStatuses()
			for range test.slotCount {
				h.requireCurrentNodes(0, 1, 2)
				h.produceBlocks(1)
			}
			h.requireCurrentNodes(3, 1, 2)
			for range 10 {
				h.produceBlocks(1)
				h.requireCurrentNodes(3, 1, 2)
			}
			node := h.nodes[0]
			node.isDown, node.isPaused, node.isStuck, node.clockOffsetMs = false, false, false, 0
			node.state, node.helloClient = original.state, original.helloClient
			h.produceBlocks(2)
			h.requireCurrentNodes(0, 1, 2)
			if voteCount := len(h.listVotes()); voteCount != int(h.getSlot())-12 || h.nodes[3].isConnected {
				t.Fatalf("votes=%d by slot %d, node 3 connected=%v; expected a vote in every slot from 13 and no spare connection",
					voteCount, h.getSlot(), h.nodes[3].isConnected)
			}
		})
	}
}

func TestHealthySignerDialsOnlyOnce(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	h.produceBlocks(20)
	h.advanceTime(20 * testSlotMs) // Empty slots are no reason to move either.
	requireCounts[*direct.Attach](h, 1, 1, 1, 0, 0, 0)
}

func TestSearchPassesEveryKindOfBadNode(t *testing.T) {
	h := newVotingHarness(t, 6, 1)
	h.nodes[1].isDown, h.nodes[2].isPaused, h.nodes[3].state, h.nodes[4].state = true, true, direct.StateSyncing, direct.StateDiverged
	h.killNode(0)
	h.produceBlocks(3)
	h.requireCurrentNodes(5)
	h.nodes[3].state = direct.StateReady
	h.produceBlocks(10)
	h.requireCurrentNodes(3)
}

// With one client dead, a stuck node holds the agreed head back, so it never lags behind it.
func TestStuckNodeIsReplacedWhenOnlyTwoClientsLive(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	h.killNode(5)
	h.killNode(2)
	h.nodes[0].isStuck = true
	h.produceBlocks(3)
	h.requireCurrentNodes(3, 1, -1)
	h.requireVoteSlots(13, 14, 15, 16)
}

func TestFurtherEntriesAreTriedWhileNoHeaderIsAgreed(t *testing.T) {
	h := newHarness(t, 4, 2, func(h *harness) {
		h.nodes[0].head, h.nodes[2].head = h.head.Extend(2, 0, 1), h.head.Extend(2, 0, 2)
		h.nodes[1].head, h.nodes[3].head = h.head.Extend(2, 0, 2), h.head.Extend(2, 0, 3)
	})
	h.advanceTime(testSlotMs)
	h.requireCurrentNodes(2, 1)
	h.advanceTime(10 * testSlotMs) // Node 0 is usable, but returning to it would end the agreement.
	h.requireCurrentNodes(2, 1)
}

func TestDeadClientCostsFewDials(t *testing.T) {
	const slotCount = 50
	h := newHarness(t, 255, 3, func(h *harness) {
		for index := 0; index < 255; index += 3 {
			h.nodes[index].isDown = true
		}
	})
	h.produceBlocks(slotCount)
	dialCount := 0
	for index := 0; index < 255; index += 3 {
		dialCount += h.nodes[index].dialCount
		if h.nodes[index].dialCount == 0 {
			t.Fatalf("node %d was never dialled", index)
		}
	}
	if limit := maxDialBurst + slotCount*dialsPerSlot; dialCount > limit {
		t.Fatalf("dialCount=%d, expected at most %d", dialCount, limit)
	}
	h.nodes[0].isDown = false // The own node is retried once a slot, however long the list.
	h.produceBlocks(1)
	h.requireCurrentNodes(0, 1, 2)
}

func TestHalfOpenConnectionToOnlyNodeIsRedialled(t *testing.T) {
	h := newVotingHarness(t, 1, 1)
	h.nodes[0].isConnected = false // The node has lost the connection, and the signer is not told.
	h.produceBlocks(5)
	h.requireVoteSlots(13, 16, 17, 18)
}

func TestVoteIsResubmittedThroughReplacementNode(t *testing.T) {
	h := newVotingHarness(t, 2, 1)
	h.killNode(0)
	h.requireVoteSlots(13)
	requireCounts[*direct.SubmitVote](h, 1, 1)
}

func TestFlappingNodeCannotFillTheLog(t *testing.T) {
	var log bytes.Buffer
	h := newHarness(t, 3, 3, func(h *harness) { h.config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	for index := range 1000 {
		h.nodes[0].state = uint8(index % 3)
		h.sendMessage(0, h.newStatus(h.nodes[0]))
	}
	if count := bytes.Count(log.Bytes(), []byte("node is not usable")); count != 1 {
		t.Fatalf("warning count=%d in one slot, expected 1", count)
	}
}

// With one client down, two nodes of another member claim a better head that no own node has.
func TestForeignNodesCannotObtainAVote(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	forged := h.head.Extend(14, 13, 66)
	for _, node := range h.nodes[3:] {
		node.helloMember, node.isStuck = 1, true
	}
	h.killNode(2)
	for range 12 {
		h.produceBlocks(1)
		forged = forged.ExtendCertified(h.getSlot()+1, 66)
		h.importBlock(forged, 3, 4, 5)
	}
	for _, entry := range h.logged {
		if slices.Max(entry.Nodes) >= 3 {
			t.Fatalf("signed for slot %d on the word of nodes %v, expected only own nodes", entry.Vote.Vote.Data.Position.GetSlot(), entry.Nodes)
		}
	}
	if h.disk.LastVoteSlot != h.getSlot() {
		t.Fatalf("last_vote_slot=%d, expected %d", h.disk.LastVoteSlot, h.getSlot())
	}
}

// In an overload every node of a client lags, so no search helps.
func TestSearchAmongLaggingNodesBacksOff(t *testing.T) {
	h := newVotingHarness(t, 15, 3)
	for index := 2; index < len(h.nodes); index += 3 {
		h.nodes[index].isStuck = true
	}
	h.produceBlocks(80)
	dialCount := 0
	for index := 5; index < len(h.nodes); index += 3 {
		dialCount += h.nodes[index].dialCount
	}
	if dialCount > 14 {
		t.Errorf("dial count=%d in 80 slots, expected at most 4 and then one in 8 slots", dialCount)
	}
	h.nodes[8].isStuck = false
	h.produceBlocks(33)
	h.requireCurrentNodes(0, 1, 8)
}

// The preferred nodes agree with each other, so comparing them shows no problem.
func TestIsolatedNodesAreReplaced(t *testing.T) {
	for _, hasOwnBranch := range []bool{false, true} {
		h := newVotingHarness(t, 6, 3)
		branch := h.head
		for _, node := range h.nodes[:3] {
			node.isStuck, node.clockStake = true, testTotalStake/2
		}
		for range 30 {
			h.produceBlocks(1)
			if hasOwnBranch {
				branch = branch.Extend(h.getSlot(), 12, 7)
				h.importBlock(branch, 0, 1, 2)
			}
			if h.getSlot() >= 20 {
				h.requireCurrentNodes(3, 4, 5)
				if votes := h.listVotes(); votes[len(votes)-1].Vote.Data.BlockRoot != h.head.Header.Root() {
					t.Fatalf("no vote for the main chain's block in slot %d", h.getSlot())
				}
			}
		}
		for _, node := range h.nodes[:3] {
			node.isStuck, node.clockStake = false, testTotalStake
		}
		h.produceBlocks(2)
		h.requireCurrentNodes(0, 1, 2)
	}
}

func TestSearchAmongIsolatedNodesBacksOff(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	h.setAllClocks(0, testTotalStake/2)
	h.advanceTime(80 * testSlotMs)
	h.requireCurrentNodes(0, 1, 2)
	if dialCount := h.nodes[3].dialCount; dialCount == 0 || dialCount > 14 {
		t.Errorf("dial count=%d in 80 slots, expected 4 and then one in 8 slots", dialCount)
	}
}

// A site that is cut off has nodes of most members, so its clock stake does not show it.
func TestNodesOnUncertifiedBranchAreReplaced(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	branch := h.head
	for _, node := range h.nodes[:3] {
		node.isStuck = true
	}
	for range 8 {
		h.produceBlocks(1)
		branch = branch.Extend(h.getSlot(), 12, 7)
		h.importBlock(branch, 0, 1, 2)
	}
	h.requireCurrentNodes(3, 4, 5)
}

func TestNodesWithoutBlocksForAnEpochAreReplaced(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	for _, node := range h.nodes[:3] {
		node.isStuck = true
	}
	h.produceBlocks(35)
	h.requireCurrentNodes(3, 4, 5)
}

func TestStallIsNoReasonToPreferAStaleNode(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	branch := h.head
	for range 50 {
		h.advanceTime(testSlotMs)
		branch = branch.Extend(h.getSlot(), 12, 0)
		h.importBlock(branch, 0, 1, 2)
		h.requireCurrentNodes(0, 1, 2)
	}
}

// A node without recent blocks dials every member (NET-PEERS-6), so its clock stake can exceed a working node's.
func TestNodesWithBlocksAreNotLeftForNodesWithout(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	for _, node := range h.nodes[:3] {
		node.clockStake = testTotalStake / 2
	}
	for range 40 {
		h.advanceTime(testSlotMs)
		h.head = h.head.Extend(h.getSlot(), 12, 0)
		h.importBlock(h.head, 0, 1, 2)
		h.requireCurrentNodes(0, 1, 2)
	}
}

func TestVotingResumesAfterTheVotedBranchIsLost(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	lostBranch := h.head
	for range 40 {
		h.advanceTime(testSlotMs)
		lostBranch = lostBranch.Extend(h.getSlot(), 12, 7)
		h.importBlock(lostBranch, 0, 1, 2)
	}
	voteCount := len(h.listVotes())
	for index := range 3 {
		h.killNode(index)
	}
	for range 12 {
		h.advanceTime(testSlotMs)
		h.head = h.head.Extend(h.getSlot(), 12, 0)
		h.importBlock(h.head, 3, 4, 5)
	}
	votes := h.listVotes()[voteCount:]
	if len(votes) == 0 || votes[len(votes)-1].Vote.Data.BlockRoot != h.head.Root {
		t.Fatalf("%d votes in 12 slots, expected one for the head", len(votes))
	}
	if votes[0].Vote.Commit {
		t.Error("the first vote on another branch has commit=true, expected false")
	}
}

// A node refuses a revoked credential only after its own Hello.
func TestRefusedSignerCannotFillTheLog(t *testing.T) {
	var log bytes.Buffer
	h := newHarness(t, 1, 1, func(h *harness) { h.config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	for range dialsPerSlot {
		h.killNode(0)
		h.nodes[0].isDown = false
		h.advanceTime(testSlotMs / dialsPerSlot)
		h.requireCurrentNodes(0)
	}
	if count := bytes.Count(log.Bytes(), []byte("using node")); count != 1 {
		t.Fatalf("line count=%d in one slot, expected 1", count)
	}
}
