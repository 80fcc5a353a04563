package grid

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	maxAttendanceGroups = 4096
	// attachDelaySlots is the time that signers and own links get to connect to a node that has become ready.
	attachDelaySlots = 2
)

// attendanceTracker knows which groups have no attached signer (GRID-ABSENT-2).
type attendanceTracker struct {
	isReady      bool
	readyAt      time.Duration
	lastSentSlot int64
	// linkClosedAt holds when a link of each foreign member last closed.
	linkClosedAt map[uint64]time.Duration
	// detachedSlots holds the clock slot in which each detached group became so.
	detachedSlots map[uint64]int64
}

// UpdateAttendance follows each tick. In a new slot it sends the lists that have changed.
func (p *Pool) UpdateAttendance(isReady bool) {
	a, active := &p.attendance, p.Chain.GetHead().State.Core.Sets.Active
	if isReady && !a.isReady {
		a.readyAt = p.getNow()
		clear(a.linkClosedAt) // This node closed those links itself.
	}
	a.isReady = isReady
	if clockSlot := p.getClockSlot(); clockSlot != a.lastSentSlot {
		p.updateDetachedGroups(active)
		a.lastSentSlot = clockSlot
		p.sendAttendance(active)
	}
}

func (p *Pool) sendAttendance(active []types.SetEntry) {
	var attached, detached []uint64
	for _, signer := range p.signers {
		attached = append(attached, signer.groupID)
	}
	for _, entry := range active {
		if _, isDetached := p.attendance.detachedSlots[entry.GroupID]; isDetached && entry.Member == p.Self.Member {
			detached = append(detached, entry.GroupID)
		}
	}
	attached, detached = normalizeGroupIDs(attached), normalizeGroupIDs(detached)
	for _, l := range p.links {
		groupIDs := detached
		if p.isOwn(l.Origin) {
			groupIDs = attached
		}
		if !slices.Equal(groupIDs, l.sentGroupIDs) {
			l.sentGroupIDs = groupIDs
			p.sendFrame(l.Origin, wire.NewFrame(wire.KindAttendance, &wire.Attendance{GroupIDs: groupIDs}))
		}
	}
}

func normalizeGroupIDs(groupIDs []uint64) []uint64 {
	slices.Sort(groupIDs)
	groupIDs = slices.Compact(groupIDs)
	return groupIDs[:min(len(groupIDs), maxAttendanceGroups)]
}

func (p *Pool) updateDetachedGroups(active []types.SetEntry) {
	a, clockSlot := &p.attendance, p.getClockSlot()
	previousSlots := a.detachedSlots
	a.detachedSlots = map[uint64]int64{}
	if !a.isReady {
		return
	}
	// One link with an empty list rules out all groups of a foreign member.
	var mayBeDetached [types.MaxMembers]bool
	mayBeDetached[p.Self.Member%types.MaxMembers] = true
	for member := range a.linkClosedAt {
		mayBeDetached[member] = true
	}
	for _, l := range p.links {
		mayBeDetached[l.Member] = p.isOwn(l.Origin) || len(l.receivedGroupIDs) > 0
	}
	linksByMember := map[uint64][]*link{}
	for _, l := range p.listLinks(func(l *link) bool { return mayBeDetached[l.Member] }) {
		linksByMember[l.Member] = append(linksByMember[l.Member], l)
	}
	for index := range active {
		if entry := &active[index]; mayBeDetached[entry.Member] && p.isDetached(entry, linksByMember[entry.Member]) {
			slot, wasDetached := previousSlots[entry.GroupID]
			if !wasDetached {
				slot = clockSlot
			}
			a.detachedSlots[entry.GroupID] = slot
		}
	}
}

// isDetached takes the links to the entry's member.
func (p *Pool) isDetached(entry *types.SetEntry, links []*link) bool {
	a, config, listingCount := &p.attendance, &p.Rules.Config, 0
	for _, l := range links {
		if _, isListed := slices.BinarySearch(l.receivedGroupIDs, entry.GroupID); isListed {
			listingCount++
		}
	}
	if entry.Member == p.Self.Member {
		isAttached := slices.ContainsFunc(p.signers, func(signer attachedSigner) bool { return signer.groupID == entry.GroupID })
		return !isAttached && listingCount == 0 && p.getNow() >= a.readyAt+config.Slots(attachDelaySlots)
	}
	if len(links) > 0 {
		return listingCount == len(links)
	}
	closedAt, wasLinked := a.linkClosedAt[entry.Member]
	return wasLinked && p.getNow() > closedAt+config.Slots(1)
}
