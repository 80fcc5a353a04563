package core

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

// SIGNER-FENCE-1: a link's delay puts peer_slot behind, so it confirms a clock that is behind too.
func TestFenceCoversDelayedLink(t *testing.T) {
	oldRecord := protection.Record{LastBlockSlot: 5, LastVoteSlot: 5}
	for name, test := range map[string]struct {
		record          protection.Record
		nodeClockSkewMs int64
		isHeadKept      bool
		// answeredCount is the number of nodes that send PeersAnswered.
		answeredCount int
	}{
		"missing_record_and_wrong_node_clocks": {protection.Record{}, -4 * testSlotMs, false, 0},
		"old_record_and_right_node_clocks":     {oldRecord, 0, false, 3},
		"old_record_and_stored_head":           {oldRecord, -4 * testSlotMs, true, 3},
		"old_record_and_one_isolated_node":     {oldRecord, -4 * testSlotMs, false, 1},
		"old_record_and_wrong_node_clocks":     {oldRecord, -4 * testSlotMs, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVotingHarness(t, 3, 3)
			for _, node := range h.nodes {
				node.peerDelayMs = 4 * testSlotMs
			}
			h.advanceTime(6 * testSlotMs)
			h.importBlock(h.head.Extend(20, 12, 0), 0, 1, 2) // One slot early, the highest that can be signed.
			h.requireVoteSlots(13, 20)

			h.disk, h.skewMs = test.record, -4*testSlotMs
			for index, node := range h.nodes {
				node.clockOffsetMs, node.peerDelayMs = test.nodeClockSkewMs, 4*testSlotMs+test.nodeClockSkewMs
				node.isRoundTripPending = index >= test.answeredCount
				if !test.isHeadKept {
					node.head = h.head
				}
			}
			h.restartSigner()
			h.advanceTime(5 * testSlotMs)
			h.importBlock(h.head.Extend(20, 12, 1), 0, 1, 2)
			h.requireVoteSlots(13, 20)
			expectedSlot := uint64(23)
			if test.answeredCount < h.config.RequiredClients { // No timeout replaces the answers, and the fence follows them.
				h.sendPeersAnswered()
				h.advanceTime(5 * testSlotMs)
				expectedSlot = 27
			}
			h.advanceTime(2 * testSlotMs)
			h.importBlock(h.head.Extend(expectedSlot, 12, 1), 0, 1, 2)
			h.requireVoteSlots(13, 20, expectedSlot)
		})
	}
}

func (h *harness) sendPeersAnswered() {
	h.sendStatuses()
	for index := range h.nodes {
		h.sendMessage(index, &direct.PeersAnswered{})
	}
}

// Bug 706. The peers' clocks are right, but a link delays them by eight slots. The other clocks are as slow.
func TestFenceCoversALinkDelayOfEightSlots(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	oldRecord := h.disk
	h.advanceTime(7 * testSlotMs)
	h.importBlock(h.head.Extend(20, 12, 0), 0, 1, 2)
	h.requireVoteSlots(13, 20)

	h.disk, h.skewMs = oldRecord, -8*testSlotMs
	for _, node := range h.nodes {
		node.clockOffsetMs, node.isRoundTripPending, node.head = h.skewMs, true, h.head
	}
	h.restartSigner()
	h.advanceTime(8 * testSlotMs) // The nodes' clocks reach the time in their peers' answers (SERVE-12).
	h.importBlock(h.head.Extend(20, 12, 1), 0, 1, 2)
	h.sendPeersAnswered()
	h.requireVoteSlots(13, 20)
	h.advanceTime(3 * testSlotMs)
	h.importBlock(h.head.Extend(23, 12, 1), 0, 1, 2)
	h.requireVoteSlots(13, 20, 23)
}

func TestNodeClockThatFallsAfterItsConfirmationClosesTheConnection(t *testing.T) {
	h := newHarness(t, 3, 3, func(h *harness) { h.nodes[1].isRoundTripPending, h.nodes[2].isRoundTripPending = true, true })
	h.nodes[0].clockOffsetMs = -testSlotMs
	h.sendStatuses()
	if h.core.isFenced || h.nodes[0].isConnected {
		t.Fatalf("isFenced=%t and isConnected=%t, expected neither", h.core.isFenced, h.nodes[0].isConnected)
	}
}

func TestSignerReportsItsLockAndHeadInEachSlot(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.advanceTime(testSlotMs)
	statuses := listReceived[*direct.SignerStatus](h.nodes[2])
	expected := direct.SignerStatus{LockPosition: types.NewPlainPosition(12), HeadPosition: types.NewPlainPosition(13)}
	if len(statuses) != 5 || *statuses[4] != expected {
		t.Fatalf("status count=%d and last=%+v, expected one for each of the slots 10 to 14, and %+v", len(statuses), statuses[len(statuses)-1], expected)
	}
}

func (h *harness) setAllClocks(skewMs int64, clockStake uint64) {
	h.skewMs = skewMs
	for _, node := range h.nodes {
		node.clockOffsetMs, node.clockStake = skewMs, clockStake
	}
}

// SIGNER-CLOCK-2: members that share a wrong clock confirm it for each other in peer_slot.
func TestMinorityWithWrongClockMovesNoWatermark(t *testing.T) {
	const skewSlots = 600
	for _, hasRestart := range []bool{false, true} {
		h := newVotingHarness(t, 3, 3)
		record := h.disk
		h.setAllClocks(skewSlots*testSlotMs, testTotalStake*3/5-1)
		h.nodes[0].clockStake = testTotalStake // One client's word is not enough.
		if hasRestart {
			h.restartSigner()
		}
		h.scheduleProposal(skewSlots + 17)
		h.advanceTime(8 * testSlotMs)
		if problem := h.core.GetStatus().Problem; h.disk != record || !strings.Contains(problem, "SIGNER-CLOCK-2") {
			t.Fatalf("hasRestart=%v: record=%+v problem=%q, expected %+v and SIGNER-CLOCK-2", hasRestart, h.disk, problem, record)
		}
		h.setAllClocks(0, testTotalStake)
		h.produceBlocks(4)
		if h.disk.LastVoteSlot != 25 || len(h.listVotes()) < 2 {
			t.Fatalf("hasRestart=%v: record=%+v, expected a vote in slot 25", hasRestart, h.disk)
		}
	}
}

// A quorum's clock stake is below two thirds if some of its members' nodes have a wrong clock.
func TestThreeFifthsConfirmClockAfterLongOutage(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.timeMs += 600 * testSlotMs
	h.setAllClocks(0, testTotalStake*3/5)
	h.restartSigner()
	h.scheduleProposal(616)
	h.advanceTime(3 * testSlotMs)
	h.requireBuilders(0)
}

// The fifth promise: a small minority has long gaps between its blocks, and keeps making them.
func TestConfirmedClockLastsWithoutBlocks(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.setAllClocks(0, 1)
	h.advanceTime(100 * testSlotMs)
	h.scheduleProposal(114)
	h.advanceTime(testSlotMs)
	h.requireBuilders(0)
}

// SIGNER-NODES-1: a node whose own clock is ahead offers no block, although its peer_slot is right.
func TestSignerLeavesNodeWithWrongOwnClock(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	h.nodes[0].clockOffsetMs, h.nodes[0].peerDelayMs = 5*testSlotMs, 5*testSlotMs
	h.produceBlocks(3)
	h.requireCurrentNodes(3, 1, 2)
}

// SIGNER-FENCE-1: with one required client, nothing contradicts a node's wrong certificate.
func TestFenceWaitsWhileACertificateIsFarAhead(t *testing.T) {
	const farSlot = 1 << 30
	for _, isInHeader := range []bool{true, false} {
		h := newVotingHarness(t, 1, 1)
		record, node := h.disk, h.nodes[0]
		node.state = direct.StateSyncing
		h.restartSigner()
		if isInHeader {
			node.head = &signertest.Block{Header: types.BlockHeader{Position: types.NewPlainPosition(farSlot + 1), JustifiedPosition: types.NewPlainPosition(farSlot)}}
		} else {
			h.sendMessage(0, &direct.Certified{Position: types.NewPlainPosition(farSlot)})
		}
		node.state = direct.StateReady
		h.advanceTime(5 * testSlotMs)
		if problem := h.core.GetStatus().Problem; h.disk != record || h.core.isFenced || !strings.Contains(problem, "SIGNER-FENCE-1") {
			t.Fatalf("record=%+v and problem=%q, expected %+v and no fence", h.disk, problem, record)
		}
		h.killNode(0)
		node.isDown, node.head = false, h.head
		h.produceBlocks(5)
		if status := h.core.GetStatus(); status.Votes.LastSlot != h.getSlot() {
			t.Fatalf("status=%+v, expected votes through the restarted node", status)
		}
	}
}
