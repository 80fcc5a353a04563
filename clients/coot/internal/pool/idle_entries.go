package pool

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
)

const (
	// A volume with more than maxMovedVolumeEntries unpassed entries is worth its space.
	maxMovedVolumeEntries = 1024
	// maxMovedEntries bounds the memory and the writes of one compaction.
	maxMovedEntries = 16 * maxMovedVolumeEntries
)

// moveIdleEntries deletes the volumes that only a few superseded or stale transfers of idle senders keep, after it has appended those.
// No nonce would ever pass them (HOLD-3). A sender's entries move all together or not at all, because supersededFilter needs their order.
func (p *Pool) moveIdleEntries() {
	var view *chain.View
	isIdle := map[uint64]bool{}
	p.withLock(func() {
		view = p.view
		for sender := range p.irregular {
			if p.queues.lists[sender] == nil && p.queues.overflows[sender] == nil {
				isIdle[sender] = true
			}
		}
	})
	volumes := p.log.ListVolumes()
	closed, firstOpen := volumes[:len(volumes)-1], volumes[len(volumes)-1]
	selected, hasPassed := p.selectIdleVolumes(closed, view, isIdle)
	if !hasPassed {
		return
	}
	// isPinned has the senders with an entry that stays.
	isPinned := map[uint64]bool{}
	pinSenders := func(entry *LogEntry) bool {
		if sender := entry.Signed.Transfer.GetSender(); isIdle[sender] && !isPassed(view.FinalizedState, sender, entry.Signed.Transfer.Nonce) {
			isPinned[sender] = true
		}
		return true
	}
	p.log.scanVolumes(slices.DeleteFunc(closed, func(volume uint32) bool { return selected[volume] != nil }), pinSenders)
	p.withLock(func() {
		p.log.scanVolumes(slices.DeleteFunc(p.log.ListVolumes(), func(volume uint32) bool { return volume < firstOpen }), pinSenders)
		for previousCount := -1; previousCount != len(selected); {
			previousCount = len(selected)
			for volume, entries := range selected {
				if slices.ContainsFunc(entries, func(entry LogEntry) bool { return isPinned[entry.Signed.Transfer.GetSender()] }) {
					delete(selected, volume)
					for index := range entries {
						pinSenders(&entries[index])
					}
				}
			}
		}
		for _, volume := range slices.Sorted(maps.Keys(selected)) {
			p.log.Append(selected[volume])
		}
	})
	p.log.Sync()
	// A running search may have listed the volumes before the copies. The newest goes first, so that a crash leaves no child before its parent.
	p.searchMutex.Lock()
	defer p.searchMutex.Unlock()
	for _, volume := range slices.Backward(slices.Sorted(maps.Keys(selected))) {
		p.log.deletePassedVolume(volume, view.Finalized)
	}
}

// selectIdleVolumes returns the unpassed entries of each volume that has only a few, all of idle senders. hasPassed says that those volumes have others too.
func (p *Pool) selectIdleVolumes(volumes []uint32, view *chain.View, isIdle map[uint64]bool) (selected map[uint32][]LogEntry, hasPassed bool) {
	selected, selectedCount := map[uint32][]LogEntry{}, 0
	for index := 0; index < len(volumes) && len(isIdle) > 0 && selectedCount < maxMovedEntries; index++ {
		var entries []LogEntry
		passedCount := 0
		isMovable := p.log.Scan(volumes[index], func(entry *LogEntry) bool {
			transfer := &entry.Signed.Transfer
			if isPassed(view.FinalizedState, transfer.GetSender(), transfer.Nonce) {
				passedCount++
				return true
			}
			entries = append(entries, *entry)
			return isIdle[transfer.GetSender()] && len(entries) <= maxMovedVolumeEntries
		})
		if isMovable && len(entries) > 0 {
			selected[volumes[index]], selectedCount, hasPassed = entries, selectedCount+len(entries), hasPassed || passedCount > 0
		}
	}
	return selected, hasPassed
}
