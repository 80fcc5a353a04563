package dashboard

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// Bug 914.
func TestLatencyIsThatOfTheRecentTransfers(t *testing.T) {
	f := newFixture(2)
	var metrics transferMetrics
	for _, step := range []struct {
		seconds, startSeconds, fastCount, slowCount, totalCount int
		expected                                                string
	}{
		{0, 1, 500, 500, 500, "– no transfer observed yet"},
		{1, 1, 501, 600, 600, "≤ 20 s p99 ≤ 20 s · 100 transfers"},
		{2, 1, 701, 800, 810, "≤ 0.5 s p99 > 20 s · 310 transfers"},
		{17, 1, 702, 801, 811, "≤ 0.5 s p99 ≤ 0.5 s · 1 transfer"},
		{60, 1, 702, 801, 811, "≤ 0.5 s p99 ≤ 0.5 s · 1 transfer 43s ago"},
		{61, 2, 0, 900, 900, "≤ 20 s p99 ≤ 20 s · 900 transfers"},
	} {
		reading, err := parseMetrics(fmt.Appendf(nil, `# TYPE process_start_time_seconds gauge
process_start_time_seconds %d
# TYPE puddlewick_pending_transfers gauge
puddlewick_pending_transfers 1200
# TYPE puddlewick_transfer_finality_seconds histogram
puddlewick_transfer_finality_seconds_bucket{le="0.5"} %d
puddlewick_transfer_finality_seconds_bucket{le="20"} %d
puddlewick_transfer_finality_seconds_count %d
`, step.startSeconds, step.fastCount, step.slowCount, step.totalCount))
		expectEqual(t, "error", err, nil)
		f.time = time.Unix(int64(step.seconds), 0)
		metrics.addReading("node 0", reading, f.time)
		metrics.addReading("node 1", metricsReading{pendingCount: 7}, f.time)
		f.transfers = metrics.summarizeNodes(f.nodes)
		expectEqual(t, "pending", getFigure(f.buildView(), "pending"), "1,207")
		latency := buildLatencyFigure(f.observation)
		expectEqual(t, "latency", latency.Value+" "+latency.Detail, step.expected)
	}
}

func TestConsecutiveFullBlocksAreABacklog(t *testing.T) {
	f := newFixture(3)
	for index, expectedTitle := range []string{"Finalizing", "Finalizing", "Blocks are full"} {
		f.tree[f.headers[uint64(97+index)].Root].transferCount = 310 // One sender's share of 320.
		v := f.buildView()
		expectEqual(t, "verdict", v.Verdict.Title, expectedTitle)
		expectEqual(t, "full blocks", getFigure(v, "full"), fmt.Sprint(index+1))
	}
	f.clockSlot++
	expectEqual(t, "verdict after a block with room", f.buildView().Verdict.Title, "Finalizing")
}

func TestStallEndsWithTheFirstNewFinalizedBlock(t *testing.T) {
	f, d := newFixture(3), &Dashboard{}
	for _, step := range []struct {
		clockSlot     int64
		finalizedSlot uint64
		expected      string
	}{{100, 90, "Finality has stalled"}, {100, 100, "Finalizing"}, {101, 100, "Finalizing"}, {102, 100, "Finality has stalled"}} {
		for index := range f.nodes {
			f.setPosition(index, f.headers[100], f.headers[step.finalizedSlot])
		}
		f.clockSlot, f.voting = step.clockSlot, &health.Voting{TotalStake: 3, AbsentStake: 2, AbsentGroups: []sdk.AbsentGroup{{Stake: 2}}}
		f.selectTips(0)
		d.discardStaleVoting(f.observation)
		expectEqual(t, "verdict", f.buildView().Verdict.Title, step.expected)
	}
}

func TestAddedNodeIsStartingUntilItsTimeout(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
	f := newFixture(1)
	d := New(f.network, nil, nil)
	nodes := []Node{{Name: "listed", Client: network.Nodes[0].NewClient()}, {Name: "added", Client: network.Nodes[0].NewClient()}}
	d.pollNodes(t.Context(), nodes[:1], time.Unix(0, 0))
	for seconds, expected := range []string{1: conditionSyncing, 10: conditionSyncing, 11: conditionUnreachable} {
		if expected == "" {
			continue
		}
		f.time = time.Unix(int64(seconds), 0)
		states := d.pollNodes(t.Context(), nodes, f.time)
		expectEqual(t, "the listed node's condition", describeNode(f.observation, &states[0]).Condition, conditionUnreachable)
		expectEqual(t, "the added node's condition", describeNode(f.observation, &states[1]).Condition, expected)
	}
}

func TestSearchAcceptsWhatThePagePrints(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.AddBlock()
	network.FinalizeHead()
	root := network.GetFinalizedChain()[1].Block.Root()
	s := searcher{ctx: t.Context(), config: network.Config, clients: []*sdk.Client{network.Nodes[0].NewClient()}, timelineRoots: []types.Root{{}, root}}
	for query, expected := range map[string]string{
		abbreviateRoot(root): "Block at slot 1, segment 1", "Block " + root.String(): "Block at slot 1, segment 1", "0xffffffffff": "No result",
		"UETR " + sdk.NewUETR().String(): "Payment", "uetr: " + strings.ToUpper(sdk.NewUETR().String()): "Payment",
	} {
		expectEqual(t, "the title for "+query, s.findCards(query)[0].Title, expected)
	}
}

func TestEqualClientsLookAlike(t *testing.T) {
	for _, row := range []stakeRow{{stake: 6667}, {stake: 6666}} {
		row.totalStake, row.isClient = 20000, true
		expectEqual(t, "margin", fmt.Sprint(row.FormatMargin(), " ", row.IsConcentrated()), "0.0 false")
	}
	expectEqual(t, "a member just above one third", (&stakeRow{stake: 6667, totalStake: 20000}).IsConcentrated(), true)
	expectEqual(t, "a client with 34%", (&stakeRow{stake: 34, totalStake: 100, isClient: true}).IsConcentrated(), true)
}

// Bug 1360. A node times only the transfers that its present process has acknowledged.
func TestLatencyCountsTheTransfersThatNoNodeTimed(t *testing.T) {
	f := newFixture(1)
	f.nodes[0].err = errors.New("the test supplies the readings")
	var metrics transferMetrics
	for index, step := range []struct {
		timedCount uint64
		expected   string
	}{
		{0, "no transfer observed yet"}, {0, "no transfer observed yet · 60 not timed"},
		{58, "p99 ≤ 1 s · 58 transfers"}, {61, "p99 ≤ 1 s · 61 transfers · 59 not timed"},
	} {
		f.setPosition(0, f.headers[100], f.headers[uint64(96+index)])
		f.selectTips(0)
		metrics.readNodes(t.Context(), f.observation)
		metrics.addReading("node 0", metricsReading{latencies: histogram{1: step.timedCount, math.Inf(1): step.timedCount}}, f.time)
		f.transfers = metrics.summarizeNodes(f.nodes)
		expectEqual(t, "detail", buildLatencyFigure(f.observation).Detail, step.expected)
	}
}

// Bug 1363.
func TestBacklogOutlastsASlotWithRoom(t *testing.T) {
	f := newFixture(3)
	for slot := uint64(96); slot < 99; slot++ {
		f.tree[f.headers[slot].Root].transferCount = 320
	}
	for pendingCount, expected := range map[uint64]string{319: "Finalizing", 320: "Blocks are full"} {
		f.transfers.pendingCount = pendingCount
		expectEqual(t, "verdict", f.buildView().Verdict.Title, expected)
	}
}

// Bug 1363.
func TestPendingFigureCountsUnfinalizedBlocks(t *testing.T) {
	f := newFixture(1)
	f.transfers.nodeCount = 1
	f.setPosition(0, f.headers[100], f.headers[96])
	expectEqual(t, "detail", f.buildView().Figures[2].Detail, "at 1 node · 240 more in unfinalized blocks")
	delete(f.tree, f.headers[98].Root)
	expectEqual(t, "detail with a missing block", f.buildView().Figures[2].Detail, "at 1 node · at least 120 more in unfinalized blocks")
}

func TestUnknownClientHasNoMargin(t *testing.T) {
	row := stakeRow{Name: unknownClient, stake: 1, totalStake: 1, isClient: true}
	expectEqual(t, "margin", fmt.Sprint(row.FormatMargin(), " ", row.IsConcentrated()), missingValue+" false")
}
