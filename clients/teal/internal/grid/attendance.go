package grid

import (
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// attendanceDelaySlots is how long a node must have been ready before an own group can be detached.
const attendanceDelaySlots = 2

// attendance is the state of GRID-ABSENT-2. It is empty while the node is not ready.
type attendance struct {
	readySince time.Time
	// linkLossTimes has, by member, when a link last closed.
	linkLossTimes map[uint64]time.Time
	// detachedSlots has, by group id, the clock slot in which the group became detached.
	detachedSlots map[uint64]int64
}

func (p *Pool) resetAttendance() {
	p.attendance = attendance{readySince: p.now.Monotonic, linkLossTimes: map[uint64]time.Time{}, detachedSlots: map[uint64]int64{}}
}

func containsGroup(sortedIDs []uint64, groupID uint64) bool {
	_, found := slices.BinarySearch(sortedIDs, groupID)
	return found
}

func (p *Pool) receiveAttendance(link *Origin, payload []byte) error {
	received, err := types.Decode[wire.Attendance](payload)
	if err != nil {
		return types.Reject("GRID-FRAME-1", types.CodeMalformed, "%v", err)
	}
	link.receivedGroupIDs = received.GroupIDs
	p.updateDetached(link.Entry.Member)
	return nil
}

// isDetached implements steps 2 and 3. memberLinks are the links to the group's member.
func (p *Pool) isDetached(group types.SetEntry, memberLinks []*Origin) bool {
	listsGroup := func(link *Origin) bool { return containsGroup(link.receivedGroupIDs, group.GroupID) }
	switch {
	case slices.ContainsFunc(p.signers, func(signer *Origin) bool { return signer.GroupID == group.GroupID }):
		return false
	case group.Member == p.Self.Member:
		return p.isDue(p.attendance.readySince.Add(p.Verifier.GetDuration(attendanceDelaySlots))) && !slices.ContainsFunc(memberLinks, listsGroup)
	case len(memberLinks) == 0:
		lossTime, hadLink := p.attendance.linkLossTimes[group.Member]
		return hadLink && p.now.Monotonic.Sub(lossTime) > p.Verifier.GetDuration(1)
	}
	return !slices.ContainsFunc(memberLinks, func(link *Origin) bool { return !listsGroup(link) })
}

func (p *Pool) updateDetached(member uint64) {
	if !p.chain.IsReady {
		return
	}
	memberLinks := p.selectLinks(func(link *Origin) bool { return link.Entry.Member == member })
	for _, group := range p.chain.HeadSchedule.Sets.Active {
		if group.Member != member {
			continue
		}
		_, wasDetached := p.attendance.detachedSlots[group.GroupID]
		if !p.isDetached(group, memberLinks) {
			delete(p.attendance.detachedSlots, group.GroupID)
		} else if !wasDetached {
			p.attendance.detachedSlots[group.GroupID] = p.getClockSlot()
		}
	}
}

// announceAttendance sends the attached groups to own links, and the detached own groups to foreign links.
func (p *Pool) announceAttendance() {
	if !p.chain.IsReady {
		return
	}
	membersByGroup := map[uint64]uint64{}
	for _, group := range p.chain.HeadSchedule.Sets.Active {
		membersByGroup[group.GroupID] = group.Member
	}
	for _, member := range slices.Compact(slices.Sorted(maps.Values(membersByGroup))) {
		p.updateDetached(member)
	}
	var attachedIDs, detachedIDs []uint64
	for _, signer := range p.signers {
		attachedIDs = append(attachedIDs, signer.GroupID)
	}
	for groupID := range p.attendance.detachedSlots {
		if member, isActive := membersByGroup[groupID]; !isActive {
			delete(p.attendance.detachedSlots, groupID)
		} else if member == p.Self.Member {
			detachedIDs = append(detachedIDs, groupID)
		}
	}
	p.sendAttendance(attachedIDs, p.isOwn)
	p.sendAttendance(detachedIDs, p.isForeign)
}

func (p *Pool) sendAttendance(groupIDs []uint64, isTarget func(*Origin) bool) {
	slices.Sort(groupIDs)
	groupIDs = slices.Compact(groupIDs)
	groupIDs = groupIDs[:min(len(groupIDs), wire.MaxAttendanceGroups)]
	targets := p.selectLinks(func(link *Origin) bool { return isTarget(link) && !slices.Equal(link.sentGroupIDs, groupIDs) })
	p.sendFrame(wire.KindAttendance, &wire.Attendance{GroupIDs: groupIDs}, targets...)
	for _, link := range targets {
		link.sentGroupIDs = groupIDs
	}
}
