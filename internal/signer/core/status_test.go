package core

import (
	"log/slog"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestLogAndStatusNameTheReasonForNotVoting(t *testing.T) {
	for expectedText, causeProblem := range map[string]func(*harness){
		"coot: not connected; teal: upgrade required": func(h *harness) {
			h.killNode(1)
			h.nodes[2].state = direct.StateUpgradeRequired
		},
		"differ by more than 4 slots": func(h *harness) { h.skewMs = 9 * testSlotMs },
		"no block after slot 13":      func(h *harness) { h.nodes[0].isStuck, h.nodes[1].isStuck = true, true },
		"lock_slot=500": func(h *harness) {
			h.disk.LockPosition = types.NewPlainPosition(500)
			h.restartSigner()
		},
		"forbids votes up to slot 500": func(h *harness) {
			h.disk.LastVoteSlot = 500
			h.restartSigner()
		},
	} {
		t.Run(expectedText, func(t *testing.T) {
			var log strings.Builder
			h := newHarness(t, 3, 3, func(h *harness) { h.config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
			h.produceBlocks(3)
			if status := h.core.GetStatus(); status.Problem != "" || status.Votes.LastSlot != 13 || strings.Contains(log.String(), "WARN") {
				t.Fatalf("status=%+v log=%s, expected a vote and no warning", status, &log)
			}
			causeProblem(h)
			h.produceBlocks(32)
			problem, lineCount := h.core.GetStatus().Problem, strings.Count(log.String(), "not voting")
			if !strings.Contains(problem, expectedText) || !strings.Contains(log.String(), expectedText) || lineCount != 8 {
				t.Fatalf("problem=%q, expected %q there and in 8 warnings:\n%s", problem, expectedText, &log)
			}
		})
	}
}

// A process that exits at each first signature, or is still inside its fence, must not look healthy.
func TestSignerIsUnhealthyUntilItsFirstVote(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.restartSigner()
	for range 3 {
		if problem := h.core.GetStatus().Problem; !strings.Contains(problem, "forbids votes up to slot 15") {
			t.Fatalf("problem=%q in slot %d, expected the fence", problem, h.getSlot())
		}
		h.produceBlocks(1)
	}
	if justAfterGenesis := newHarness(t, 3, 3, func(h *harness) { h.timeMs -= 8 * testSlotMs }); justAfterGenesis.core.GetStatus().Problem == "" {
		t.Error("a signer that started in slot 2 has no problem, expected the fence")
	}
	beforeGenesis := newHarness(t, 3, 3, func(h *harness) { h.timeMs -= 12 * testSlotMs })
	for _, status := range []Status{h.core.GetStatus(), beforeGenesis.core.GetStatus()} {
		if status.Problem != "" {
			t.Errorf("status=%+v, expected no problem", status)
		}
	}
}

func TestSlowDiskIsReportedAndItsBacklogSkipped(t *testing.T) {
	var log strings.Builder
	h := newHarness(t, 3, 3, func(h *harness) { h.config.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	h.produceBlocks(3)
	// These frames wait in the sockets during a write of three slots. A link's delay adds three.
	var backlog []direct.Message
	for range 3 {
		h.timeMs += testSlotMs
		h.head = h.head.ExtendCertified(h.getSlot(), 0)
		backlog = append(backlog, h.newStatus(&mockNode{state: direct.StateReady, head: h.head, peerDelayMs: 3 * testSlotMs}), h.head.NewOffer())
	}
	h.core.RecordWriteDuration(h.readTime(), 3*testSlotMs)
	for _, message := range backlog {
		for index, node := range h.nodes {
			node.head = h.head
			h.sendMessage(index, message)
		}
	}
	h.advanceTime(testSlotMs / 2)
	h.requireVoteSlots(13, 16)
	if problem := h.core.GetStatus().Problem; !strings.Contains(problem, "disk") ||
		!strings.Contains(log.String(), "disk") || strings.Contains(log.String(), "not usable") {
		t.Fatalf("problem=%q, expected it and the log to name only the disk:\n%s", problem, &log)
	}
	h.core.RecordWriteDuration(h.readTime(), 1)
	if problem := h.core.GetStatus().Problem; problem != "" {
		t.Fatalf("problem=%q after a fast write, expected none", problem)
	}
}
