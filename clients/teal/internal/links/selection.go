package links

import (
	"context"
	"slices"
	"sort"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/addressbook"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// foreignLinkCount is the number of nodes that are selected of a foreign member.
const foreignLinkCount = 2

// selection is the selected nodes of a foreign member, and when they last changed.
type selection struct {
	keys      [foreignLinkCount]types.EdKey
	changedAt time.Time
}

// recordSelection returns how long a foreign member's selected nodes have been the same.
func (m *Manager) recordSelection(member uint64, selected []*addressbook.Entry) time.Duration {
	current := selection{changedAt: time.Now()}
	for index, entry := range selected {
		current.keys[index] = entry.PublicKey
	}
	if current.keys != m.selections[member].keys {
		m.selections[member] = current
	}
	return time.Since(m.selections[member].changedAt)
}

// selectNodes returns the nodes of a member to which this node should have links (GRID-LINK-1).
func (m *Manager) selectNodes(member uint64) []*addressbook.Entry {
	usable := slices.DeleteFunc(slices.Clone(m.candidates[member]), func(entry *addressbook.Entry) bool {
		current := m.remotes[entry.GetID()]
		return current.isBanned() || current.isBackingOff()
	})
	if member == m.OwnMember {
		confirmedCount := sort.Search(len(usable), func(index int) bool { return !usable[index].IsConfirmed })
		return usable[:min(len(usable), confirmedCount+maxUnconfirmedOwn)]
	}
	if len(usable) <= foreignLinkCount {
		return usable
	}
	second := slices.IndexFunc(usable, func(entry *addressbook.Entry) bool { return !slices.Equal(entry.Client, usable[0].Client) })
	return []*addressbook.Entry{usable[0], usable[max(second, 1)]}
}

func (m *Manager) maintainLinks(ctx context.Context) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isSlotStart := m.isSlotStart
	m.isSlotStart = false
	if m.stakedMembers == nil {
		return
	}
	if version := m.Book.GetVersion(); version != m.bookVersion {
		m.bookVersion, m.candidates = version, m.Book.ListLinkCandidates()
	}
	linksByMember := map[uint64][]*link{m.OwnMember: nil}
	for _, member := range m.stakedMembers {
		linksByMember[member] = nil
	}
	outboundCounts := map[uint64]int{}
	for _, current := range m.remotes {
		if current.isDialing || current.link != nil && current.link.outbound != nil {
			outboundCounts[current.member]++
		}
		if current.link != nil {
			linksByMember[current.member] = append(linksByMember[current.member], current.link)
		}
	}
	routedKeys := m.dialRoutedNodes(ctx)
	for member, existing := range linksByMember {
		var selected []*addressbook.Entry
		if member == m.OwnMember || slices.Contains(m.stakedMembers, member) {
			selected = m.selectNodes(member)
		}
		if member != m.OwnMember {
			// While the address book fills, many entries change the selection. Connections that have not
			// failed are replaced only by a selection that has lasted a slot.
			age := m.recordSelection(member, selected)
			if age < m.slotDuration && outboundCounts[member] >= foreignLinkCount && (len(existing) > 0 || !isSlotStart) {
				continue
			}
		}
		if len(existing) == 0 && isSlotStart {
			selected = append(selected, m.takeNextInRotation(member)...)
		}
		m.applySelection(ctx, selected, slices.DeleteFunc(existing, func(current *link) bool { return routedKeys[current.origin.Entry.PublicKey] }))
	}
}

// takeNextInRotation returns a member's next entry whatever its backoff, so that a healed partition is
// found within a slot.
func (m *Manager) takeNextInRotation(member uint64) []*addressbook.Entry {
	entries := slices.DeleteFunc(slices.Clone(m.candidates[member]), func(entry *addressbook.Entry) bool {
		current := m.remotes[entry.GetID()]
		return current.isBanned() || current.hasRefused()
	})
	if len(entries) == 0 {
		return nil
	}
	m.rotations[member]++
	return entries[m.rotations[member]%len(entries):][:1]
}

// applySelection dials the selected nodes of one member. Once they all have links, it closes the
// connections that it dialled to the others.
func (m *Manager) applySelection(ctx context.Context, selected []*addressbook.Entry, existing []*link) {
	hasAllLinks := true
	for _, entry := range selected {
		current := m.ensureRemote(entry.GetID())
		hasAllLinks = hasAllLinks && current.hasLink()
		if m.canDial(&entry.PeerEntry) {
			m.startDial(ctx, m.Book.SelectLinkReport(entry, current.failureCount), true)
		}
	}
	for _, current := range existing {
		isSelected := slices.ContainsFunc(selected, func(entry *addressbook.Entry) bool { return entry.PublicKey == current.origin.Entry.PublicKey })
		current.isSelected.Store(isSelected)
		if hasAllLinks && !isSelected && current.outbound != nil {
			current.outbound.SendGoodbye(wire.NewGoodbye(wire.ReasonNotNeeded, "other nodes of this member are selected"))
			m.detachConnection(current, current.outbound)
		}
	}
}
