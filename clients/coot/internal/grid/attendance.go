package grid

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

const (
	maxAttendanceGroups = 4096
	// attendanceDelaySlots give the own links time to open and to list their signers.
	attendanceDelaySlots = 2
)

// attendance finds stopped signers without waiting for a block (GRID-ABSENT-2). No consensus rule reads it.
type attendance struct {
	// readySlotCount counts the consecutive slot starts at which the node was ready.
	readySlotCount int
	// linkClosedAt has the time at which each member's latest link closed.
	linkClosedAt map[uint64]time.Duration
	// detachedSlots has the clock slot in which each detached group became so.
	detachedSlots map[uint64]int64
}

func (p *Pool) handleAttendance(sender *link, payload []byte) error {
	received, err := types.Decode[types.Attendance](payload)
	if err != nil {
		return p.reportViolation(sender.Origin, err)
	}
	slices.Sort(received.GroupIDs)
	if !slices.Equal(sender.receivedGroupIDs, received.GroupIDs) {
		sender.receivedGroupIDs = received.GroupIDs
		p.updateDetachedGroups()
	}
	return nil
}

func (l *link) listsGroup(groupID uint64) bool {
	_, isListed := slices.BinarySearch(l.receivedGroupIDs, groupID)
	return isListed
}

// isDetached takes the links to the group's member.
func (p *Pool) isDetached(entry *types.SetEntry, links []*link) bool {
	if entry.Member == p.options.Member {
		return p.attendance.readySlotCount > attendanceDelaySlots &&
			!slices.ContainsFunc(p.signers, func(signer attachedSigner) bool { return signer.groupID == entry.GroupID }) &&
			!slices.ContainsFunc(links, func(own *link) bool { return own.listsGroup(entry.GroupID) })
	}
	if len(links) == 0 {
		closedAt, hadLink := p.attendance.linkClosedAt[entry.Member]
		return hadLink && p.getTime() > closedAt+p.config.GetDuration(timing.Slot)
	}
	return !slices.ContainsFunc(links, func(foreign *link) bool { return !foreign.listsGroup(entry.GroupID) })
}

func (p *Pool) updateDetachedGroups() {
	linksByMember := map[uint64][]*link{}
	for _, current := range p.links {
		linksByMember[current.Member] = append(linksByMember[current.Member], current)
	}
	detachedSlots := map[uint64]int64{}
	for _, entry := range p.options.Chain.GetView().HeadState.Sets.Active {
		if !p.isDetached(&entry, linksByMember[entry.Member]) {
			continue
		}
		slot, wasDetached := p.attendance.detachedSlots[entry.GroupID]
		if !wasDetached {
			slot = p.getClockSlot()
		}
		detachedSlots[entry.GroupID] = slot
	}
	p.attendance.detachedSlots = detachedSlots
}

// sendAttendance tells own links which groups are attached here, and foreign links which own groups are detached.
func (p *Pool) sendAttendance() {
	var attached, detached []uint64
	for _, signer := range p.signers {
		attached = append(attached, signer.groupID)
	}
	slices.Sort(attached)
	attached = slices.Compact(attached)
	for _, entry := range p.options.Chain.GetView().HeadState.Sets.Active {
		if _, isDetached := p.attendance.detachedSlots[entry.GroupID]; isDetached && entry.Member == p.options.Member {
			detached = append(detached, entry.GroupID)
		}
	}
	for _, receiver := range p.links {
		groupIDs := detached
		if p.isOwn(receiver.Origin) {
			groupIDs = attached
		}
		groupIDs = groupIDs[:min(len(groupIDs), maxAttendanceGroups)]
		if !slices.Equal(receiver.sentGroupIDs, groupIDs) {
			receiver.sentGroupIDs = groupIDs
			p.sendFrame([]types.EdKey{receiver.Key}, KindAttendance, &types.Attendance{GroupIDs: groupIDs})
		}
	}
}
