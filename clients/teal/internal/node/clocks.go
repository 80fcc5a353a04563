package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// The limits of GRID-CLOCK-1.
const (
	clockLifetimeSlots   = 2
	maxCurrentClockSlots = 5
	maxTimelyClockSlots  = 8
)

type clockReport struct {
	clocks     []wire.GroupClock
	receivedAt time.Time
}

// clockService relays the signers' clocks in a stall, when no certificate can show a signer that its clock is ahead (GRID-CLOCK-1).
type clockService struct {
	node *Node

	mutex sync.Mutex
	// reports has the latest one of each signer and link.
	reports map[*grid.Origin]clockReport
}

func (c *clockService) putReport(origin *grid.Origin, clocks ...wire.GroupClock) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reports[origin] = clockReport{clocks, time.Now()}
}

func (c *clockService) removeOrigin(origin *grid.Origin) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.reports, origin)
}

// receiveLinkFrame takes frame 31. A foreign member speaks only for its own groups.
func (c *clockService) receiveLinkFrame(origin *grid.Origin, payload []byte) {
	n := c.node
	received, err := types.Decode[wire.GroupClocks](payload)
	if err != nil {
		n.segmentLinks.banLink(origin, err)
		return
	}
	groups, speaksForAll := n.snapshot.Load().HeadCore.Groups, n.Network.IsDevelopment || origin.Entry.Member == n.GetHello().GetMember()
	c.putReport(origin, slices.Clone(slices.DeleteFunc(received.Clocks, func(clock wire.GroupClock) bool {
		return clock.GroupID >= uint64(len(groups)) || !speaksForAll && groups[clock.GroupID].Member != origin.Entry.Member
	}))...)
}

// collectSlots returns each group's highest slot in the reports of the selected origins, and drops the expired reports.
func (c *clockService) collectSlots(isSelected func(*grid.Origin) bool) map[uint64]uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slots := map[uint64]uint64{}
	for origin, report := range c.reports {
		if time.Since(report.receivedAt) > c.node.Network.GetDuration(clockLifetimeSlots) {
			delete(c.reports, origin)
		} else if isSelected(origin) {
			for _, clock := range report.clocks {
				slots[clock.GroupID] = max(slots[clock.GroupID], clock.Slot)
			}
		}
	}
	return slots
}

func (c *clockService) sendToOwnLinks() {
	c.sendClocks(true, func(origin *grid.Origin) bool { return origin.IsSigner })
}

func (c *clockService) sendToForeignLinks() {
	ownMember := c.node.GetHello().GetMember()
	c.sendClocks(false, func(origin *grid.Origin) bool { return origin.IsSigner || origin.Entry.Member == ownMember })
}

func (c *clockService) sendClocks(isToOwnLinks bool, isSource func(*grid.Origin) bool) {
	n, snapshot := c.node, c.node.snapshot.Load()
	if !bool(snapshot.HeadCore.HasLedgers) || !snapshot.isStalled(n.GetClockSlot()) {
		return
	}
	slots, message := c.collectSlots(isSource), new(wire.GroupClocks)
	for _, groupID := range slices.Sorted(maps.Keys(slots))[:min(len(slots), wire.MaxGroupClocks)] {
		message.Clocks = append(message.Clocks, wire.GroupClock{GroupID: groupID, Slot: slots[groupID]})
	}
	if len(message.Clocks) > 0 {
		n.segmentLinks.sendToLinks(wire.EncodeFrame(wire.KindGroupClocks, message), isToOwnLinks)
	}
}

// sendSurvey implements SERVE-13 for a ready node.
func (c *clockService) sendSurvey(sessions ...*signerSession) {
	core, clockSlot := &c.node.snapshot.Load().HeadCore, c.node.GetClockSlot()
	slots, survey := c.collectSlots(func(*grid.Origin) bool { return true }), new(wire.ClockSurvey)
	if !core.HasLedgers {
		return
	}
	for _, entry := range core.Sets.Active {
		survey.TotalStake += entry.Stake
		slot, found := slots[entry.GroupID]
		switch lagSlots := clockSlot - int64(min(slot, types.MaxSlot)); {
		case !found:
		case max(lagSlots, -lagSlots) <= maxCurrentClockSlots:
			survey.CurrentStake += entry.Stake
		case lagSlots > maxTimelyClockSlots:
			survey.LateStake += entry.Stake
		}
	}
	for _, session := range sessions {
		session.SendFrame(wire.EncodeFrame(wire.KindClockSurvey, survey))
	}
}
