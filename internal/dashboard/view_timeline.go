package dashboard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

// The geometry of the timeline, in SVG units.
const (
	slotWidth    = 20
	maxBarHeight = 52
	chainY       = 66
	laneHeight   = 24
	// maxForkLanes bounds the height. Further forks share the last lane.
	maxForkLanes = 4
)

type timeline struct {
	Height, LabelY  int
	Cells           []timelineCell
	Links           []timelineLink
	Ticks           []timelineTick
	MaxTransfers    int
	ForkBlockCount  int
	MissedSlotCount int
}

// timelineCell is a block, or a slot without one. Class is finalized, unfinalized, fork, missed or unknown.
type timelineCell struct {
	Class, Title    string
	Root            string
	X, Y            int
	BarY, BarHeight int
}

type timelineLink struct{ X1, Y1, X2, Y2 int }

type timelineTick struct {
	X    int
	Slot uint64
}

func buildTimeline(o *observation, canonical, finalized branch) (t timeline) {
	firstSlot, lastSlot := o.getWindow()
	firstCompleteSlot, endSlot := o.getCompleteSlots(canonical)
	getX := func(slot uint64) int { return (int(slot) - int(firstSlot)) * slotWidth }
	for slot := firstSlot; slot < firstSlot+windowSlots; slot++ {
		if slot%8 == 0 {
			t.Ticks = append(t.Ticks, timelineTick{getX(slot), slot})
		}
		if known := canonical.blocksBySlot[slot]; known != nil {
			t.MaxTransfers = max(t.MaxTransfers, known.transferCount)
			continue
		}
		cell := timelineCell{Class: "unknown", Title: fmt.Sprintf("Slot %d", slot), X: getX(slot), Y: chainY}
		if firstCompleteSlot <= slot && slot < endSlot {
			cell.Class, cell.Title = "missed", cell.Title+": no block"
			t.MissedSlotCount++
		}
		t.Cells = append(t.Cells, cell)
	}

	lanes, laneTips := map[types.Root]int{}, []*block{}
	for _, known := range slices.SortedFunc(maps.Values(o.tree), func(first, second *block) int {
		return cmp.Or(first.Position.Compare(second.Position), slices.Compare(first.root[:], second.root[:]))
	}) {
		if known.Position.GetSlot() < firstSlot || known.Position.GetSlot() > lastSlot {
			continue
		}
		cell := timelineCell{Class: "unfinalized", Root: known.root.String(), X: getX(known.Position.GetSlot()), Y: chainY}
		content := formatQuantity(known.transferCount, "transfer")
		switch whole := canonical.blocksBySlot[known.Position.GetSlot()]; {
		case canonical.contains(known) && known != whole.last:
			continue // One cell stands for all segments of the slot.
		case canonical.contains(known):
			if whole.segmentCount > 1 {
				content = fmt.Sprintf("%s in %d segments", formatQuantity(whole.transferCount, "transfer"), whole.segmentCount)
			}
			if finalized.contains(known) {
				cell.Class = "finalized"
			}
			cell.BarHeight = max(whole.transferCount*maxBarHeight/max(t.MaxTransfers, 1), min(whole.transferCount, 1))
			cell.BarY = chainY - 6 - cell.BarHeight
		case o.head == nil || known.Position.GetSlot() < canonical.firstKnownSlot:
			continue // The head's chain is not known at this slot.
		default:
			lanes[known.root], laneTips = assignLane(laneTips, known)
			cell.Class, cell.Y = "fork", chainY+laneHeight*lanes[known.root]
			if parent := o.tree[known.ParentRoot]; parent != nil {
				t.Links = append(t.Links, timelineLink{getX(parent.Position.GetSlot()), chainY + laneHeight*lanes[parent.root], cell.X, cell.Y})
			}
			t.ForkBlockCount++
		}
		cell.Title = fmt.Sprintf("Slot %d: %s, %s, %s, group %d", known.Position.GetSlot(), cell.Class, abbreviateRoot(known.root), content, known.Proposer)
		t.Cells = append(t.Cells, cell)
	}
	t.LabelY = chainY + laneHeight*len(laneTips) + 32
	t.Height = t.LabelY + 4
	return t
}

// assignLane returns a lane from 1 on: the parent's if the parent is that lane's tip, else a new one.
func assignLane(laneTips []*block, known *block) (lane int, updatedTips []*block) {
	index := slices.IndexFunc(laneTips, func(tip *block) bool { return tip.root == known.ParentRoot })
	if index < 0 {
		if len(laneTips) < maxForkLanes {
			laneTips = append(laneTips, nil)
		}
		index = len(laneTips) - 1
	}
	laneTips[index] = known
	return index + 1, laneTips
}
