package dashboard

import (
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/health"
	"puddlewick.example/puddlewick/protocol/networkdir"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

const markup = `<script>"x"</script>`

var clientNames = []string{"heron", "coot", "teal"}

// fixture is an observation at slot 100 of a chain with a block of 60 transfers in each slot but 95,
// finalized to slot 99. Each node has one group of stake 1.
type fixture struct {
	*observation
	headers map[uint64]sdk.Header
}

func newFixture(nodeCount int) fixture {
	network := &networkdir.Network{Config: types.Config{SlotDurationMs: 6000, SlotsPerEpoch: 32, SlotsPerCheckpoint: 1, MaxTransfersPerBlock: 320}}
	f := fixture{&observation{network: network, clockSlot: 100, tree: blockTree{}, core: &types.StateCore{}, delayHistory: []int64{1}}, map[uint64]sdk.Header{}}
	f.inventory.HostsByGroupID = map[uint64]Host{}
	f.voting = &health.Voting{TotalStake: uint64(nodeCount)}
	for index := range uint64(nodeCount) {
		f.core.Sets.Active = append(f.core.Sets.Active, types.SetEntry{GroupID: index, Member: index % 40, Stake: 1})
		f.inventory.HostsByGroupID[index] = Host{ClientName: clientNames[index%3]}
	}
	f.core.Members = make([]types.Member, 40)
	for index := range f.core.Members {
		copy(f.core.Members[index].Name[:], fmt.Sprint("Bank ", index))
	}
	f.core.Position, f.core.Justified.Position = types.NewPlainPosition(100), types.NewPlainPosition(99)
	var parent sdk.Header
	for slot := range uint64(101) {
		if slot != 95 {
			parent = f.addBlock(parent, slot, 60)
			f.headers[slot] = parent
		}
	}
	for index := range nodeCount {
		f.nodes = append(f.nodes, nodeState{Node: Node{Name: fmt.Sprint("node ", index), ClientName: clientNames[index%3]}})
		f.setPosition(index, f.headers[100], f.headers[99])
	}
	return f
}

func (f fixture) addBlock(parent sdk.Header, slot uint64, transferCount int) (header sdk.Header) {
	header.Header = types.BlockHeader{Position: types.NewPlainPosition(slot), ParentRoot: parent.Root, Height: parent.Header.Height + 1}
	header.Root = header.Header.Root()
	f.tree[header.Root] = &block{BlockHeader: header.Header, root: header.Root, transferCount: transferCount}
	return header
}

func (f fixture) setPosition(index int, head, finalized sdk.Header) {
	f.nodes[index].Position = sdk.Position{SyncStatus: sdk.SyncStatus{State: sdk.NodeReady, HeadSlot: head.Header.Position.GetSlot(),
		FinalizedSlot: finalized.Header.Position.GetSlot()}, Head: head, Finalized: finalized}
}

func (f fixture) buildView() *view {
	f.head, f.finalized = nil, nil
	f.selectTips(0)
	return buildView(f.observation)
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s=%v, expected %v", name, actual, expected)
	}
}

func getFigure(v *view, id string) string {
	return v.Figures[slices.IndexFunc(v.Figures, func(candidate figure) bool { return candidate.ID == id })].Value
}

func countCells(v *view) string {
	counts := map[string]int{}
	for _, cell := range v.Timeline.Cells {
		counts[cell.Class]++
	}
	return fmt.Sprint(counts)
}

func TestViewOfHealthyNetwork(t *testing.T) {
	v := newFixture(4).buildView()
	expectEqual(t, "verdict", v.Verdict.Title, "Finalizing")
	expectEqual(t, "cells", countCells(v), "map[finalized:62 missed:1 unfinalized:1]")
	expectEqual(t, "delay", getFigure(v, "delay"), "1")
	expectEqual(t, "throughput", getFigure(v, "throughput"), "9.4") // 15 blocks of 60 in 96 s.
	expectEqual(t, "participation", getFigure(v, "participation"), "100.0%")
	heron, teal := v.StakeByClient[1], v.StakeByClient[2]
	expectEqual(t, "heron", fmt.Sprintf("%.1f %t %s", heron.GetMargin(), heron.IsBlocking(), heron.FormatVotes()), "-16.7 true 100%")
	expectEqual(t, "teal", fmt.Sprintf("%.1f %t %s", teal.GetMargin(), teal.IsBlocking(), teal.FormatVotes()), "8.3 false 100%")
	expectEqual(t, "exactly one third blocks finality", newFixture(3).buildView().StakeByClient[0].IsBlocking(), false)
}

func TestViewNamesAbsentMembersBeforeTheDelayGrows(t *testing.T) {
	f := newFixture(6)
	for index, expectedTitle := range []string{"Groups are not voting", "Finality is at risk", "Finality has stalled"} {
		f.voting.AbsentStake++
		f.voting.AbsentGroups = append(f.voting.AbsentGroups, sdk.AbsentGroup{GroupID: uint64(index), Member: uint64(index), Stake: 1})
		v := f.buildView()
		expectEqual(t, "verdict", v.Verdict.Title, expectedTitle)
		expectEqual(t, "the verdict names the member", strings.Contains(v.Verdict.Detail, fmt.Sprintf(`"Bank %d".`, index)), true)
		expectEqual(t, "votes", v.StakeByMember[index].FormatVotes()+" "+v.StakeByMember[index+1].FormatVotes(), "0% 100%")
	}
}

func TestViewAttributesAnEmptySlotByItsParentsSchedule(t *testing.T) {
	f := newFixture(3)
	expectEqual(t, "assigned slots without that schedule", f.buildView().StakeByMember[2].AssignedCount, 0)
	f.tree[f.headers[94].Root].nextProposers = []uint64{2, 1}
	expectEqual(t, "assigned slots", f.buildView().StakeByMember[2].AssignedCount, 1)
}

func TestPageSaysWhenItIsStale(t *testing.T) {
	var inventoryErr error
	d := New(newFixture(1).network, func() (Inventory, error) { return Inventory{}, inventoryErr }, nil)
	pollAndGetCause := func(age time.Duration) string {
		expectEqual(t, "poll error", d.Poll(t.Context(), time.Now), inventoryErr)
		return d.buildPage(t.Context(), nil, time.Now().Add(age)).StaleCause
	}
	inventoryErr = errors.New("no manifest")
	expectEqual(t, "cause", pollAndGetCause(0), "The dashboard cannot poll the nodes: no manifest")
	inventoryErr = nil
	expectEqual(t, "cause", pollAndGetCause(0), "")
	expectEqual(t, "cause", pollAndGetCause(time.Minute), "The dashboard's polls have stopped.")
}

func TestViewShowsForkAndStall(t *testing.T) {
	f := newFixture(3)
	for index := range f.nodes {
		f.setPosition(index, f.headers[100], f.headers[80])
	}
	f.setPosition(2, f.addBlock(f.addBlock(f.headers[90], 95, 1), 97, 1), f.headers[79])
	v := f.buildView()
	expectEqual(t, "verdict", v.Verdict.Title, "Finality has stalled")
	expectEqual(t, "cells", countCells(v), "map[finalized:44 fork:2 missed:1 unfinalized:19]")
	expectEqual(t, "link count", len(v.Timeline.Links), 2)
	expectEqual(t, "condition", v.Problems[0].Condition, conditionBehind)
}

func TestViewDetectsConflictingFinality(t *testing.T) {
	for _, slot := range []uint64{95, 96, 99} {
		f := newFixture(3)
		other := f.addBlock(f.headers[90], slot, 1)
		f.setPosition(2, other, other)
		v := f.buildView()
		expectEqual(t, "verdict", v.Verdict.Title, "Finalized roots conflict")
		expectEqual(t, "teal's mismatch count", v.Clients[2].MismatchCount, 1)
	}
}

func TestViewDoesNotJudgeBlocksThatItLacks(t *testing.T) {
	f := newFixture(3)
	delete(f.tree, f.headers[90].Root)
	f.setPosition(2, f.headers[100], f.headers[80])
	v := f.buildView()
	expectEqual(t, "verdict", v.Verdict.Title, "Finalizing")
	expectEqual(t, "cells", countCells(v), "map[finalized:8 missed:1 unfinalized:1 unknown:54]")
	expectEqual(t, "teal's match count", v.Clients[2].MatchCount, 0)
}

func TestViewWithoutReadyNodes(t *testing.T) {
	f := newFixture(1)
	f.nodes[0].State, f.nodes[0].Head = sdk.NodeSyncing, sdk.Header{}
	expectEqual(t, "cells", countCells(f.buildView()), "map[finalized:62 unknown:2]")
	f.nodes[0].Finalized = sdk.Header{}
	expectEqual(t, "verdict", f.buildView().Verdict.Title, "No node is ready")
	f.nodes[0].Position, f.nodes[0].err = sdk.Position{}, errors.New("refused")
	expectEqual(t, "verdict", f.buildView().Verdict.Title, "No node answers")
}

func TestPageOf600NodesIsSmallAndEscapesText(t *testing.T) {
	f := newFixture(600)
	copy(f.core.Members[1].Name[:], markup)
	for index := range 50 {
		f.nodes[index].Position, f.nodes[index].err = sdk.Position{}, errors.New(markup)
		f.nodes[100+index].Position = sdk.Position{SyncStatus: sdk.SyncStatus{State: sdk.NodeSyncing, Phase: markup}}
	}
	f.nodes[599].ClientName, f.nodes[599].State = markup, sdk.NodeDiverged
	v := f.buildView()
	expectEqual(t, "first problem", v.Problems[0].Name, "node 599")
	expectEqual(t, "hidden problem count", v.HiddenProblemCount, 51-maxNodeRows)
	page, err := renderTemplate("overview", v)
	if err != nil || len(page) > 128<<10 || strings.Contains(string(page), "<script") || !strings.Contains(string(page), template.HTMLEscapeString(markup)) {
		t.Errorf("error=%v and size=%d, expected at most 128 KiB with escaped markup", err, len(page))
	}
}

func newSearchableDashboard() *Dashboard {
	network := sdktest.NewNetwork(1, 1)
	network.Advance()
	d := New(&networkdir.Network{Config: network.Config}, nil, nil)
	d.latest.Store(&publication{searchClients: []*sdk.Client{network.Nodes[0].NewClient()}})
	return d
}

func fetchPage(d *Dashboard, host, query string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	d.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://"+host+"/?q="+url.QueryEscape(query), nil))
	return recorder
}

func TestSearch(t *testing.T) {
	d := newSearchableDashboard()
	for query, expected := range map[string]string{
		" Account  3 ": "10,000.00 EUR", "slot 1": "Block at slot 1", "account 99": "No finalized account", "-1": "Search for", "acount 1": "Search for",
		"1,024": "Account 1024", "1,02": "Search for", "00000000-0000-4000-8000-000000000001": "--outbox or --gateway",
		strings.Repeat("AB", 32): "no such block", "0x" + strings.Repeat("00", 48): "Do not pay again",
	} {
		if page := fetchPage(d, "localhost:8080", query).Body.String(); !strings.Contains(page, expected) {
			t.Errorf("query=%q gives %s, expected %q", query, page, expected)
		}
	}
	expectEqual(t, "status for another host name", fetchPage(d, "other.example", "1").Code, http.StatusForbidden)
}

func FuzzSearch(f *testing.F) {
	f.Add(markup)
	f.Add("slot 18446744073709551615")
	d := newSearchableDashboard()
	f.Fuzz(func(t *testing.T, query string) {
		if response := fetchPage(d, "[::1]:8080", query); response.Code != http.StatusOK || strings.Count(response.Body.String(), "<script") != 1 {
			t.Errorf("status=%d and body=%s, expected 200 with only the page's own script", response.Code, response.Body)
		}
	})
}
