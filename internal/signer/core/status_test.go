package core

import (
	"log/slog"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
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
			h.disk.LockSlot = 500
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
