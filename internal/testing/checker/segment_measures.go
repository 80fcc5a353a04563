package checker

// countSegments returns the finalized blocks of the window's slots, and the number of slots that have one.
func (a *audit) countSegments(w window) (segmentCount, slotCount float64) {
	for first, last := range a.listSlotHeights(w) {
		segmentCount += float64(last - first + 1)
		slotCount++
	}
	return segmentCount, slotCount
}

func (a *audit) measureSegmentsPerSlot(w window) float64 {
	segmentCount, slotCount := a.countSegments(w)
	return segmentCount / slotCount
}

// measureSegmentCPU divides all CPU time among the segments, so it includes that of their transfers and of empty slots.
func (a *audit) measureSegmentCPU(w window, client string) float64 {
	segmentCount, _ := a.countSegments(w)
	return a.measureCPU(w, client) * float64(w.toSlot-w.fromSlot+1) / segmentCount
}

// countViewChanges counts the finalized segments with which a backup took over a slot.
func (a *audit) countViewChanges(w window) (count float64) {
	for first, last := range a.listSlotHeights(w) {
		var previousView uint64
		for _, block := range a.finalized[first : last+1] {
			if view := block.header.Position.GetView(); view != previousView {
				previousView = view
				count++
			}
		}
	}
	return count
}
