package dashboard

import (
	"fmt"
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
	v := f.buildView()
	expectEqual(t, "throughput", getFigure(v, "throughput"), "11.9") // 14 blocks of 60 and 300 transfers in 96 s.
	expectEqual(t, "cells", countCells(v), "map[finalized:63 missed:1]")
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
