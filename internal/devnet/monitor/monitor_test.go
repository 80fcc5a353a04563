package monitor

import (
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func newHealthyNodes(count int) []NodeStatus {
	nodes := make([]NodeStatus, count)
	for index := range nodes {
		nodes[index] = NodeStatus{
			Index: index, Client: []string{"heron", "coot", "teal"}[index%3], State: "ready", Signer: "running",
			HeadSlot: 40, FinalizedSlot: 32, FinalizedPosition: types.NewPlainPosition(32), FinalizedStateRoot: types.Root{1},
		}
	}
	return nodes
}

func TestRootsAreComparedAtTheSamePosition(t *testing.T) {
	nodes := newHealthyNodes(3)
	nodes[1].FinalizedPosition, nodes[1].FinalizedStateRoot = types.Position{}, types.Root{2}
	if status := summarizeNodes(nodes, 40); !status.DoRootsAgree {
		t.Errorf("summary=%q, expected a lagging node not to count as a disagreement", status.FormatSummary())
	}
	nodes[1].FinalizedPosition = nodes[0].FinalizedPosition
	if summary := summarizeNodes(nodes, 40).FormatSummary(); !strings.Contains(summary, "ROOTS DIFFER") {
		t.Errorf("summary=%q, expected the disagreement", summary)
	}
}

func TestLargeTableFitsAndShowsUnhealthyNodesFirst(t *testing.T) {
	nodes := newHealthyNodes(600)
	nodes[599].State = "diverged"
	for maxRows, expectedLineCount := range map[int]int{24: 5, 4: 5, 3: 4} {
		lines := strings.Split(strings.TrimSpace(summarizeNodes(nodes, 40).FormatTable(maxRows)), "\n")
		if len(lines) != expectedLineCount || !strings.Contains(lines[1], "diverged") || !strings.HasSuffix(lines[1], "599") {
			t.Errorf("maxRows=%d: lines=%q, expected %d with node 599 first", maxRows, lines, expectedLineCount)
		}
	}
}

func TestRateCountsOnlyTheLastSlots(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	for range 8 {
		network.Advance()
	}
	monitor := Monitor{transferCounts: map[types.Root]int{}}
	for _, snapshot := range network.GetFinalizedChain() {
		monitor.transferCounts[snapshot.Block.Root()] = 10
	}
	// Slots 4 to 7 have 10 transfers each, and slot 8 is downloaded and empty.
	for _, testCase := range []struct {
		clockSlot int64
		expected  float64
	}{{8, 8}, {11, 4}, {30, 0}} {
		rate, err := monitor.measureRate(t.Context(), network.Nodes[0].NewClient(), network.Config, Status{ClockSlot: testCase.clockSlot, HeadSlot: 8})
		if err != nil || rate != testCase.expected {
			t.Errorf("clock slot=%d: rate=%v and error=%v, expected %v", testCase.clockSlot, rate, err, testCase.expected)
		}
	}
}

// Bug 922.
func TestRootsOfDifferentSegmentsAreNotCompared(t *testing.T) {
	nodes := newHealthyNodes(2)
	nodes[0].FinalizedPosition = types.NewSegmentPosition(32, 0, 1)
	nodes[1].FinalizedPosition, nodes[1].FinalizedStateRoot = types.NewSegmentPosition(32, 0, 2), types.Root{2}
	if status := summarizeNodes(nodes, 40); !status.DoRootsAgree {
		t.Errorf("summary=%q, expected no disagreement", status.FormatSummary())
	}
}
