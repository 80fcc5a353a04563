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
	// minSegmentHeight keeps the separators from hiding a low bar.
	minSegmentHeight = 3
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
	firstSlot       uint64
}

// timelineCell is a block, or a slot without one. Class is finalized, unfinalized, fork, missed or unknown.
type timelineCell struct {
	Class, Title string
	// ID does not change when the slot gets another segment. It and Query are empty without a block.
	ID, Query string
	// Separators is an SVG path with a line between the segments of the bar.
	Separators      string
	IsFull          bool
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
	t.firstSlot = firstSlot
	for slot, whole := range canonical.blocksBySlot {
		if firstSlot <= slot && slot <= lastSlot {
			t.MaxTransfers = max(t.MaxTransfers, whole.transferCount)
		}
	}
	firstCompleteSlot, endSlot := o.getCompleteSlots(canonical)
	for slot := firstSlot; slot < firstSlot+windowSlots; slot++ {
		if slot%8 == 0 {
			t.Ticks = append(t.Ticks, timelineTick{t.getX(slot), slot})
		}
		if whole := canonical.blocksBySlot[slot]; whole != nil && slot <= lastSlot {
			t.Cells = append(t.Cells, t.newChainCell(o, whole, finalized.containsBlock(whole.last)))
			continue
		}
		cell := timelineCell{Class: "unknown", Title: fmt.Sprintf("Slot %d", slot), X: t.getX(slot), Y: chainY}
		if firstCompleteSlot <= slot && slot < endSlot {
			cell.Class, cell.Title = "missed", cell.Title+": no block"
			t.MissedSlotCount++
		}
		t.Cells = append(t.Cells, cell)
	}

	t.addForks(o, canonical)
	return t
}

// newChainCell returns the one cell for all segments of a slot. Its bar has a part for each.
func (t *timeline) newChainCell(o *observation, whole *slotBlock, isFinalized bool) timelineCell {
	class := "unfinalized"
	if isFinalized {
		class = "finalized"
	}
	cell := t.newBlockCell(whole, class, chainY)
	if whole.last.Position.IsSegment() {
		cell.Query = fmt.Sprint("slot ", whole.last.Position.GetSlot())
	}
	if cell.IsFull = o.isFull(whole); cell.IsFull {
		cell.Title += ", full"
	}
	getHeight := func(transferCount int) int { return transferCount * maxBarHeight / max(t.MaxTransfers, 1) }
	cell.BarHeight = max(getHeight(whole.transferCount), min(whole.transferCount, 1))
	cell.BarY = chainY - 6 - cell.BarHeight
	laterCount, previousOffset := 0, 0
	for _, transferCount := range whole.transferCounts {
		if offset := getHeight(laterCount); offset >= previousOffset+minSegmentHeight {
			cell.Separators += fmt.Sprintf("M%d %dh16", cell.X, cell.BarY+offset)
			previousOffset = offset
		}
		laterCount += transferCount
	}
	return cell
}

// newBlockCell returns a cell without a bar, which links to the last segment.
func (t *timeline) newBlockCell(whole *slotBlock, class string, y int) timelineCell {
	first, last := whole.first, whole.last
	content, proposers := formatQuantity(whole.transferCount, "transfer"), fmt.Sprint("group ", first.Proposer)
	if segmentCount := len(whole.transferCounts); segmentCount > 1 {
		content += fmt.Sprintf(" in %d segments", segmentCount)
	}
	if first.Position.GetView() > 0 {
		proposers = "backup " + proposers
	}
	if last.Position.GetView() != first.Position.GetView() {
		proposers += fmt.Sprint(", then backup group ", last.Proposer)
	}
	return timelineCell{
		Class: class, ID: "block-" + abbreviateRoot(first.root), Query: last.root.String(), X: t.getX(last.Position.GetSlot()), Y: y,
		Title: fmt.Sprintf("Slot %d: %s, %s, %s, %s", last.Position.GetSlot(), class, abbreviateRoot(last.root), content, proposers),
	}
}

// addForks puts the blocks outside the head's chain in lanes. Consecutive segments of a slot share a cell.
func (t *timeline) addForks(o *observation, canonical branch) {
	firstSlot, lastSlot := o.getWindow()
	lanes, laneTips, wholes := map[types.Root]int{}, []*block{}, []*slotBlock{}
	for _, known := range slices.SortedFunc(maps.Values(o.tree), func(first, second *block) int {
		return cmp.Or(first.Position.Compare(second.Position), slices.Compare(first.root[:], second.root[:]))
	}) {
		slot := known.Position.GetSlot()
		if o.head == nil || slot < max(firstSlot, canonical.firstKnownSlot) || slot > lastSlot || canonical.containsBlock(known) {
			continue
		}
		lanes[known.root], laneTips = assignLane(laneTips, known)
		index := slices.IndexFunc(wholes, func(whole *slotBlock) bool {
			return whole.last.root == known.ParentRoot && whole.last.Position.GetSlot() == slot
		})
		if index < 0 {
			index, wholes = len(wholes), append(wholes, &slotBlock{first: known})
		}
		whole := wholes[index]
		whole.last, whole.transferCounts = known, slices.Insert(whole.transferCounts, 0, known.transferCount)
		whole.transferCount += known.transferCount
	}
	for _, whole := range wholes {
		cell := t.newBlockCell(whole, "fork", chainY+laneHeight*lanes[whole.first.root])
		if parent := o.tree[whole.first.ParentRoot]; parent != nil {
			t.Links = append(t.Links, timelineLink{t.getX(parent.Position.GetSlot()), chainY + laneHeight*lanes[parent.root], cell.X, cell.Y})
		}
		t.Cells = append(t.Cells, cell)
	}
	t.ForkBlockCount = len(wholes)
	t.LabelY = chainY + laneHeight*len(laneTips) + 32
	t.Height = t.LabelY + 4
}

func (t *timeline) getX(slot uint64) int { return (int(slot) - int(t.firstSlot)) * slotWidth }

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
