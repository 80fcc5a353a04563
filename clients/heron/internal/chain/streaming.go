package chain

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
)

// Limits of SEGMENT-BULK-1.
const (
	maxStreamedTransfers        = 65_536
	maxStreamedInitialTransfers = 196_608
	bulkWindowSlots             = 4
	maxBulkSlots                = 1
	maxUnjustifiedSlots         = 4
)

// isLargeSegment has a higher limit for an initial segment, which takes a whole slot's backlog.
func isLargeSegment(entry *store.Entry) bool {
	if entry.Header.Position.IsInitial() {
		return entry.TransferCount > maxStreamedInitialTransfers
	}
	return entry.TransferCount > maxStreamedTransfers
}

// slotLoad summarizes the segments of one slot of a chain.
type slotLoad struct {
	transferCount   uint64
	hasLargeSegment bool
}

// loadCache holds the loads of the last slots of head's chain, latest first. A new head only adds its own segments.
type loadCache struct {
	mutex sync.Mutex
	head  *store.Entry
	loads [bulkWindowSlots]slotLoad
}

func (r *Reader) listRecentLoads(head *store.Entry) (loads [bulkWindowSlots]slotLoad) {
	cache := &r.recentLoads
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	add := func(slot uint64, load slotLoad) {
		if age := head.Header.GetSlot() - slot; age < bulkWindowSlots {
			loads[age] = slotLoad{loads[age].transferCount + load.transferCount, loads[age].hasLargeSegment || load.hasLargeSegment}
		}
	}
	entry := head
	for entry != nil && entry.Header.GetSlot()+bulkWindowSlots > head.Header.GetSlot() {
		if cache.head != nil && entry.Root == cache.head.Root {
			for age := range min(bulkWindowSlots, entry.Header.GetSlot()+1) {
				add(entry.Header.GetSlot()-age, cache.loads[age])
			}
			break
		}
		add(entry.Header.GetSlot(), slotLoad{entry.TransferCount, isLargeSegment(entry)})
		entry = r.Store.GetEntry(entry.Header.ParentRoot)
	}
	cache.head, cache.loads = head, loads
	return loads
}

// IsStreaming reports whether transfers travel as they arrive, or once a slot, which suits a backlog (SEGMENT-BULK-1).
func (r *Reader) IsStreaming() bool {
	view := r.GetView()
	if r.GetSegmentLimit() == 1 || isLargeSegment(view.Head) ||
		types.IsOlder(view.Head.Header.JustifiedPosition.GetSlot(), r.GetClockSlot(), maxUnjustifiedSlots) {
		return false
	}
	bulkCount, blockLimit := 0, uint64(r.GetBlockLimit())
	for _, load := range r.listRecentLoads(view.Head) {
		if load.hasLargeSegment || load.transferCount >= blockLimit {
			bulkCount++
		}
	}
	return bulkCount <= maxBulkSlots
}

// IsHeadBulk reports whether the head is a bulk segment (SEGMENT-BULK-1).
func (v *View) IsHeadBulk(config *types.Config) bool {
	return isLargeSegment(v.Head) || v.HeadState.Core.SlotTransferCount >= uint64(v.HeadState.GetParameters().GetBlockLimit(config))
}

// GetSegmentInterval returns I by the head state (STF-INTERVAL-1).
func (r *Reader) GetSegmentInterval() time.Duration {
	return r.Rules.Config.Slots(1) / time.Duration(r.GetSegmentLimit())
}

// GetStreamDuration returns a timer's duration for the head's segment interval.
func (r *Reader) GetStreamDuration(timer timing.StreamTimer) time.Duration {
	return timer.Get(r.GetSegmentInterval())
}

// IsHeadContested reports whether the head is a view change without a certificate. The slot's proposer may
// still continue the head's parent, so the head's transfers do not count as included (SEGMENT-FORWARD-1).
func (v *View) IsHeadContested() bool {
	position := v.Head.Header.Position
	return position.IsViewChange() && v.Head.Root != v.Finalized.Root && (v.Highest == nil || v.Highest.Data.BlockRoot != v.Head.Root)
}

// FindParentState returns the state before entry if it is in memory, or else nil.
func (s *StateCache) FindParentState(entry *store.Entry) *state.State {
	return s.findCachedState(entry.Header.ParentRoot)
}

// FindSegmentParent returns the parent on which groupID may build a segment at position without a replay,
// and its state, or nil (SEGMENT-BUILD-1).
func (p *Proposals) FindSegmentParent(root types.Root, position types.Position, groupID uint64) (*store.Entry, *state.State) {
	parent, parentState := p.FindInTree(root), p.states.findCachedState(root)
	if parent == nil || parentState == nil || position.IsInitial() {
		return nil, nil
	}
	config, schedule := &p.Rules.Config, parentState.GetSchedule()
	if !schedule.IsNextPosition(config, position) || schedule.GetVersion(position.GetSlot()) > types.HighestVersion ||
		schedule.GetSegmentProposer(p.Rules.GenesisRoot, position) != groupID {
		return nil, nil
	}
	isAfterLargeSegment := isLargeSegment(parent) && !position.IsFirstInSlot(parent.Header.Position)
	if isAfterLargeSegment || schedule.GetTransferRoom(config, position) <= 0 {
		return nil, nil
	}
	return parent, parentState
}

// FindCertificate returns a certificate for the block with root, or nil.
func (p *Proposals) FindCertificate(root types.Root) *types.Certificate {
	certificate := p.certificates.FindByBlock(root)
	if highest := p.GetView().Highest; certificate == nil && highest != nil && highest.Data.BlockRoot == root {
		return highest.Certificate
	}
	return certificate
}
