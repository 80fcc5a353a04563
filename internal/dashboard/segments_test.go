package dashboard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func (f fixture) addSegment(parent sdk.Header, position types.Position, proposer uint64) (header sdk.Header) {
	header.Header = types.BlockHeader{Position: position, Proposer: proposer, ParentRoot: parent.Root, Height: parent.Header.Height + 1}
	header.Root = header.Header.Root()
	f.tree[header.Root] = &block{BlockHeader: header.Header, root: header.Root, transferCount: 100}
	return header
}

// newSegmentFixture adds slot 101, in which group 1 has made two segments of 100 transfers, and group 2 a third.
func newSegmentFixture() (f fixture, segments [3]sdk.Header) {
	f = newFixture(3)
	f.clockSlot = 101
	segments[0] = f.addSegment(f.headers[100], types.NewSegmentPosition(101, 0, 1), 1)
	segments[1] = f.addSegment(segments[0], types.NewSegmentPosition(101, 0, 2), 1)
	segments[2] = f.addSegment(segments[1], types.NewSegmentPosition(101, 1, 1), 2)
	for index, finalized := range segments {
		f.setPosition(index, segments[2], finalized)
	}
	return f, segments
}

// Bug 922.
func TestNodesAtDifferentSegmentsOfASlotAgree(t *testing.T) {
	f, segments := newSegmentFixture()
	expectEqual(t, "verdict", f.buildView().Verdict.Title, "Finalizing")
	sibling := f.addSegment(segments[0], types.NewSegmentPosition(101, 0, 2), 0)
	f.setPosition(0, sibling, sibling)
	expectEqual(t, "verdict with a sibling", f.buildView().Verdict.Title, "Finalized roots conflict")
}

func TestViewCountsEverySegmentOfASlot(t *testing.T) {
	f, _ := newSegmentFixture()
	expectEqual(t, "throughput while the slot is open", getFigure(f.buildView(), "throughput"), "9.4")
	f.clockSlot++
	v := f.buildView()
	expectEqual(t, "throughput", getFigure(v, "throughput"), "11.9") // 14 blocks of 60 and 300 transfers in 96 s.
	expectEqual(t, "cells", countCells(v), "map[finalized:62 missed:1 unknown:1]")
	expectEqual(t, "highest bar", v.Timeline.MaxTransfers, 300)
	expectEqual(t, "proposals of the proposer and its backup", fmt.Sprint(v.StakeByMember[1].ProposedCount, v.StakeByMember[2].ProposedCount), "1 0")
}

func TestSearchListsEverySegmentOfASlot(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.AddBlock()
	network.AddSegment()
	network.FinalizeHead()
	s := searcher{ctx: t.Context(), config: network.Config, clients: []*sdk.Client{network.Nodes[0].NewClient()}}
	text := fmt.Sprint(s.findSlot(1))
	for _, snapshot := range network.GetFinalizedChain()[1:] {
		expectEqual(t, "the card of "+text+" links the segment", strings.Contains(text, snapshot.Block.Root().String()), true)
	}
	expectEqual(t, "the card says that the slot is open", strings.Contains(text, "not closed"), true)
}

func findCell(t *testing.T, v *view, titlePrefix string) timelineCell {
	t.Helper()
	cells := slices.DeleteFunc(slices.Clone(v.Timeline.Cells), func(cell timelineCell) bool { return !strings.HasPrefix(cell.Title, titlePrefix) })
	if len(cells) != 1 {
		t.Fatalf("cells=%+v, expected one whose title begins with %q", cells, titlePrefix)
	}
	return cells[0]
}

func TestTimelineShowsEverySegmentOfTheChainAndOfAFork(t *testing.T) {
	f, segments := newSegmentFixture()
	f.addSegment(f.addSegment(segments[1], types.NewSegmentPosition(101, 0, 3), 1), types.NewSegmentPosition(101, 0, 4), 1)
	v := f.buildView()
	cell := findCell(t, v, "Slot 101: finalized")
	expectEqual(t, "title "+cell.Title, strings.HasSuffix(cell.Title, "300 transfers in 3 segments, group 1, then backup group 2"), true)
	expectEqual(t, "query", cell.Query, "slot 101")
	expectEqual(t, "separator count", strings.Count(cell.Separators, "M"), 2)
	expectEqual(t, "the fork has both segments", strings.Contains(findCell(t, v, "Slot 101: fork").Title, "200 transfers in 2 segments"), true)
}

func TestTimelineDoesNotShowAPartOfASlotAsItsBlock(t *testing.T) {
	f, segments := newSegmentFixture()
	delete(f.tree, segments[0].Root)
	expectEqual(t, "class", findCell(t, f.buildView(), "Slot 101").Class, "unknown")
}

func TestSlotSearchRefreshesUntilTheSlotIsClosed(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	s := searcher{ctx: t.Context(), config: network.Config, clients: []*sdk.Client{network.Nodes[0].NewClient()}}
	for _, isOpen := range []bool{true, false} {
		network.AddBlock()
		network.FinalizeHead()
		expectEqual(t, "the card can change", s.findSlot(1).canChange, isOpen)
	}
}

func TestTransferPagesSpanSegments(t *testing.T) {
	segments := make([]types.SignedBlock, 3)
	for index, transferCount := range []int{150, 0, 70} {
		segments[index].Header.Position = types.NewSegmentPosition(1, 0, uint64(index+1))
		segments[index].Body = types.BlockBody{Transfers: make([]types.SignedTransfer, transferCount), Results: make([]uint8, transferCount)}
		for offset := range transferCount {
			segments[index].Body.Transfers[offset].Transfer.Sender = uint64(1000*index + offset)
		}
	}
	page := searcher{pageNumber: 2}.selectTransferPage("slot 1", segments, segments[1].Header.Position)
	expectEqual(t, "page and row counts", fmt.Sprint(page.Count, len(page.Rows)), "3 100")
	for rowIndex, expected := range map[int]string{0: "100 100 false", 49: "149 149 false", 50: "150 2000 true", 99: "199 2049 true"} {
		row := page.Rows[rowIndex]
		expectEqual(t, "index, sender and unfinalized", fmt.Sprint(row.Index, row.Sender, strings.Contains(row.Result, "not final")), expected)
	}
}

// Bug 1361. Node 0 answered before the slot's later segments were made.
func TestNodeAtAnEarlierSegmentFollowsTheChain(t *testing.T) {
	f, segments := newSegmentFixture()
	f.setPosition(0, segments[0], segments[0])
	expectEqual(t, "verdict", f.buildView().Verdict.Title, "Finalizing")
	f.setPosition(0, f.addSegment(segments[0], types.NewSegmentPosition(101, 1, 1), 0), segments[0])
	expectEqual(t, "verdict with a head on a fork", f.buildView().Verdict.Title, "Nodes do not follow the chain")
}

// Bug 1362.
func TestRootAgreementNamesTheSegmentAndCountsOnlyReadyNodes(t *testing.T) {
	f, _ := newSegmentFixture()
	page, err := renderTemplate("overview", f.buildView())
	expectEqual(t, "error", err, nil)
	for _, label := range []string{">101, segment 1<", ">101, segment 2<", ">101, segment 1 of view 1<"} {
		expectEqual(t, "the table has "+label, strings.Contains(string(page), label), true)
	}
	f.setPosition(0, sdk.Header{}, f.headers[0])
	f.nodes[0].State, f.nodes[0].Phase = sdk.NodeSyncing, "state"
	expectEqual(t, "heron's uncompared count", f.buildView().Clients[1].GetUncomparedCount(), 1)
}

// Bug 1364.
func TestSearchAcceptsAPosition(t *testing.T) {
	network := sdktest.NewNetwork(1, 1)
	network.AddBlock()
	network.AddSegment()
	network.AddSegment()
	network.FinalizeHead()
	s := searcher{ctx: t.Context(), config: network.Config, clients: []*sdk.Client{network.Nodes[0].NewClient()}}
	position := types.NewSegmentPosition(1, 0, 2).String()
	for query, expected := range map[string]string{
		position: "Block at slot 1, segment 2", "position " + position: "Block at slot 1, segment 2",
		types.NewSegmentPosition(1, 0, 9).String(): noBlockNotice, "18446744073709551615": noBlockNotice,
	} {
		if cards := s.findCards(query); len(cards) != 1 || cards[0].Title != expected && cards[0].Notice != expected {
			t.Errorf("query=%q gives %+v, expected one card with %q", query, cards, expected)
		}
	}
}
