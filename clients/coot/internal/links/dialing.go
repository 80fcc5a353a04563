package links

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/addressbook"
	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	foreignSelectionCount  = 2
	maxUnconfirmedOwnNodes = 8
	maxConcurrentDials     = 32
)

// dialKey includes the member, so that a false entry under one member cannot delay the dials of another's node.
type dialKey struct {
	key    types.EdKey
	member uint64
	// address is set only in the backoff of an unconfirmed address at which the node was not found, so that it does not delay the dials of another.
	address string
}

func makeNodeKey(key types.EdKey, member uint64) dialKey { return dialKey{key: key, member: member} }

func makeAddressKey(entry types.PeerEntry) dialKey {
	return dialKey{entry.PublicKey, entry.Member, string(entry.DirectAddress)}
}

// errUnreachable marks a dial that failed before the other side had proved its key.
var errUnreachable = errors.New("the node is not reachable")

type backoff struct {
	until         time.Duration
	failureCount  int
	hasFailedDial bool
	// wasRefused says that the node is full or has banned this one, so that not even a member without a link dials it early.
	wasRefused bool
}

// Step dials the selected nodes and closes what is no longer needed. It returns the time after which to call it again.
func (m *Manager) Step(ctx context.Context) time.Duration {
	if !m.handler.IsReady() {
		m.CloseAll(wire.NewGoodbye(types.GoodbyeNotReady, "the node is no longer ready"))
		return clock.Never
	}
	deadline, ownMember := m.announceLinkState(), m.identity.GetMember()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := m.getTime()
	maps.DeleteFunc(m.bans, func(_ types.EdKey, banned ban) bool { return banned.until <= now })
	linksByMember := map[uint64][]*link{}
	for _, current := range m.links {
		linksByMember[current.entry.Member] = append(linksByMember[current.entry.Member], current)
	}
	foreignMembers := slices.DeleteFunc(m.identity.Chain.GetView().HeadState.Committee.ListStakedMembers(), func(member uint64) bool {
		return member == ownMember || m.identity.IsDenied(member)
	})
	// Members without a link come first, because false entries of the others could take all of maxConcurrentDials.
	slices.SortStableFunc(foreignMembers, func(left, right uint64) int {
		return min(len(linksByMember[left]), 1) - min(len(linksByMember[right]), 1)
	})
	needsRouteLinks := !m.hasInboundForeignLink()
	for _, member := range slices.Insert(foreignMembers, 0, ownMember) {
		var routed []*addressbook.Entry
		if needsRouteLinks {
			routed = m.selectRouteNodes(member)
			m.dialUnlinked(ctx, routed)
		}
		selected, backoffEndsAt := m.selectNodes(member, member == ownMember)
		deadline = min(deadline, backoffEndsAt)
		// While the address book fills, the selection changes with each better entry, and every change would cost a handshake.
		stableAt := m.noteSelection(member, selected)
		if member != ownMember && len(linksByMember[member]) >= foreignSelectionCount && now < stableAt {
			deadline = min(deadline, stableAt)
			continue
		}
		m.connectMember(ctx, member, selected, routed, linksByMember[member])
	}
	return deadline - now
}

// selectNodes returns all own nodes, or two of a foreign member with different clients if it has such. It also returns the earliest end of a backoff.
func (m *Manager) selectNodes(member uint64, isOwn bool) (selected []*addressbook.Entry, backoffEndsAt time.Duration) {
	now, backoffEndsAt := m.getTime(), clock.Never
	for _, entry := range m.book.ListMember(member) {
		switch until := m.getBackoff(entry).until; {
		case now < until:
			backoffEndsAt = min(backoffEndsAt, until)
		case !entry.IsConfirmed && containsKey(selected, entry.PublicKey):
		case now < m.bans[entry.PublicKey].until || len(entry.DirectAddress) == 0:
		case !isOwn && len(selected) > 0 && !bytes.Equal(entry.Client, selected[0].Client):
			return append(selected[:1], entry), backoffEndsAt
		case isOwn && !entry.IsConfirmed && len(selected) >= maxUnconfirmedOwnNodes && !selected[len(selected)-maxUnconfirmedOwnNodes].IsConfirmed:
			return selected, backoffEndsAt
		case isOwn || len(selected) < foreignSelectionCount:
			selected = append(selected, entry)
		}
	}
	return selected, backoffEndsAt
}

func containsKey(entries []*addressbook.Entry, key types.EdKey) bool {
	return slices.ContainsFunc(entries, func(entry *addressbook.Entry) bool { return entry.PublicKey == key })
}

// getBackoff returns that of the node, or that of an unconfirmed address if it ends later.
func (m *Manager) getBackoff(entry *addressbook.Entry) backoff {
	node, _ := m.backoffs.Peek(makeNodeKey(entry.PublicKey, entry.Member))
	if entry.IsConfirmed {
		return node
	}
	if address, _ := m.backoffs.Peek(makeAddressKey(entry.PeerEntry)); address.until > node.until {
		return address
	}
	return node
}

// noteSelection returns the time from which a member's selection counts as stable.
func (m *Manager) noteSelection(member uint64, selected []*addressbook.Entry) (stableAt time.Duration) {
	pacing := &m.members[member]
	if !slices.EqualFunc(pacing.selected, selected, func(a, b *addressbook.Entry) bool { return a.PublicKey == b.PublicKey }) {
		pacing.selected, pacing.selectedAt = selected, m.getTime()
	}
	return pacing.selectedAt + m.config.GetDuration(timing.StableSelection)
}

func (m *Manager) dialUnlinked(ctx context.Context, entries []*addressbook.Entry) (areAllLinked bool) {
	areAllLinked = true
	for _, entry := range entries {
		if m.links[entry.PublicKey] == nil {
			areAllLinked = false
			m.startDial(ctx, entry)
		}
	}
	return areAllLinked
}

// connectMember dials selected, and then closes the links to nodes that are in neither selected nor routed.
func (m *Manager) connectMember(ctx context.Context, member uint64, selected, routed []*addressbook.Entry, linked []*link) {
	isSatisfied := len(selected) > 0 && m.dialUnlinked(ctx, selected)
	// A healed partition must not wait for the backoffs to end.
	pacing := &m.members[member]
	if len(linked) == 0 && m.getTime() >= pacing.nextForcedDialAt {
		pacing.forcedDialCount++
		entries := slices.DeleteFunc(slices.Clone(m.book.ListMember(member)), m.hasRefused)
		if len(entries) > 0 {
			m.startDial(ctx, entries[pacing.forcedDialCount%len(entries)])
		}
	}
	for _, current := range linked {
		isSelected := containsKey(selected, current.entry.PublicKey) || containsKey(routed, current.entry.PublicKey)
		for _, open := range current.connections {
			if isSatisfied && !isSelected && open.isDialled {
				open.CloseWithGoodbye(wire.NewGoodbye(types.GoodbyeNotNeeded, "other nodes of this member are selected"))
			}
		}
	}
}

func (m *Manager) hasRefused(entry *addressbook.Entry) bool {
	failed := m.getBackoff(entry)
	return failed.wasRefused && m.getTime() < failed.until
}

func isRefusal(reason uint8) bool {
	return reason == types.GoodbyeTooManyPeers || reason == types.GoodbyeProtocolViolation
}

func (m *Manager) startDial(ctx context.Context, entry *addressbook.Entry) {
	nodeKey := makeNodeKey(entry.PublicKey, entry.Member)
	if m.dialing[nodeKey] || len(m.dialing) == maxConcurrentDials || !m.isAdmissible(entry.PublicKey, entry.Member) {
		return
	}
	m.dialing[nodeKey] = true
	now := m.identity.Clock.Now()
	m.members[entry.Member].nextForcedDialAt = m.getTime() + m.config.GetSlotStart(m.config.GetSlotAt(now)+1).Sub(now)
	go func() {
		dialled, linkState, err := m.dialNode(ctx, entry)
		switch {
		case err == nil:
			err = m.runConnection(dialled, linkState)
			dialled.Release()
		case errors.Is(err, errUnreachable) && !entry.IsConfirmed:
			m.finishDial(makeAddressKey(entry.PeerEntry), err)
		default:
			m.finishDial(nodeKey, err)
		}
		m.identity.Logger.Debug("a dialled link ended", "key", entry.PublicKey, "member", entry.Member, "error", err)
	}()
}

// dialNode returns a connection that the other side has accepted as a link, and its LinkState.
func (m *Manager) dialNode(ctx context.Context, entry *addressbook.Entry) (dialled connection, linkState []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, max(m.config.GetDuration(timing.LinkDialTimeout), 2*time.Second))
	defer cancel()
	opened, err := m.endpoint.Dial(ctx, &types.RouteNode{PublicKey: entry.PublicKey, DirectAddress: entry.DirectAddress})
	if err != nil {
		return dialled, nil, fmt.Errorf("%w: %w", errUnreachable, err)
	}
	defer context.AfterFunc(ctx, opened.Close)()
	if err := opened.CheckCredential(types.RoleNode); err != nil {
		opened.CloseWithGoodbye(wire.NewCredentialGoodbye(err))
		return dialled, nil, err
	}
	m.book.AddHello(opened.Hello)
	if opened.GetMember() != entry.Member {
		opened.Close()
		return dialled, nil, fmt.Errorf("the node has member=%d, expected %d", opened.GetMember(), entry.Member)
	}
	m.changeMutex.Lock()
	own := m.updateLinkState(nil)
	m.changeMutex.Unlock()
	opened.Send(wire.NewFrame(grid.KindLinkState, own))
	_, linkState, err = opened.Read(func(kind uint8) bool { return kind == grid.KindLinkState })
	if err != nil {
		opened.Close()
	}
	return connection{Conn: opened, isDialled: true, openedAt: m.getTime(), announcedPeriod: own.CollectorPeriod}, linkState, err
}

func (m *Manager) finishDial(dialled dialKey, failure error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.dialing, makeNodeKey(dialled.key, dialled.member))
	if failure != nil {
		m.startBackoff(dialled, isRefusal(getGoodbyeReason(failure)), true)
	}
	m.signal.Notify()
}

func getGoodbyeReason(err error) uint8 {
	if goodbye, isGoodbye := errors.AsType[*direct.GoodbyeError](err); isGoodbye {
		return goodbye.Reason
	}
	return 0
}

// noteClosedLink starts a backoff unless one side has closed the link as unneeded or this node has refused it. The caller holds mutex.
func (m *Manager) noteClosedLink(closed connection, cause error) {
	key := makeNodeKey(closed.Key, closed.GetMember())
	if m.getTime() >= closed.openedAt+m.config.GetDuration(timing.StableLink) {
		m.backoffs.Remove(key)
	}
	if reason := getGoodbyeReason(cause); reason != types.GoodbyeNotNeeded && !closed.HasSentGoodbye() {
		m.startBackoff(key, isRefusal(reason), false)
	}
}

func (m *Manager) startBackoff(key dialKey, wasRefused, hasFailedDial bool) {
	previous, _ := m.backoffs.Peek(key)
	slotCount := min(timing.SlotTimer(math.Ldexp(1, previous.failureCount)), timing.MaxForeignBackoff)
	if key.member == m.identity.GetMember() {
		slotCount = min(slotCount, timing.MaxOwnBackoff)
	}
	if wasRefused {
		slotCount = timing.MaxForeignBackoff
	}
	m.backoffs.Add(key, backoff{m.getTime() + m.config.GetDuration(slotCount), previous.failureCount + 1, hasFailedDial, wasRefused})
}

// ReportSilence deselects a foreign link that sends no sums. It stays open until another node of its member has a link.
func (m *Manager) ReportSilence(key types.EdKey) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.links[key]
	if current == nil || m.getTime() < m.nextSilenceAt {
		return
	}
	member := current.entry.Member
	selected, _ := m.selectNodes(member, false)
	if !containsKey(selected, key) {
		return
	}
	m.backoffs.Add(makeNodeKey(key, member), backoff{until: m.getTime() + m.config.GetDuration(timing.MaxForeignBackoff)})
	// A member without a further node keeps the link.
	if replacements, _ := m.selectNodes(member, false); len(replacements) < len(selected) {
		m.backoffs.Remove(makeNodeKey(key, member))
		return
	}
	// When the whole network is slow, every link seems silent, and handshakes would add to the load.
	m.nextSilenceAt = m.getTime() + m.config.GetDuration(timing.SilenceInterval)
	m.signal.Notify()
}
