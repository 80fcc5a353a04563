package links

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// announcement is what this node's LinkState frames have said.
type announcement struct {
	period uint64
	// listed has the own nodes of the last frame to all links.
	listed map[types.EdKey]bool
	// isOutdated says that some link has an earlier period, or lacks an own node.
	isOutdated bool
	nextAt     time.Duration
}

func decodeLinkState(payload []byte) (*types.LinkState, error) {
	linkState, err := wire.Decode[types.LinkState](payload)
	if err == nil && !grid.IsCollectorPeriod(linkState.CollectorPeriod) {
		return nil, fmt.Errorf("%w: GRID-LINK-3: collector_period=%d, expected 1, 2, 4, 8 or 16", wire.ErrInvalid, linkState.CollectorPeriod)
	}
	return linkState, err
}

// updateLinkState returns the current LinkState, and notes whether the links need it again.
// It counts the sender of admitted, if that is not nil, as linked. The caller holds changeMutex.
func (m *Manager) updateLinkState(admitted *types.Hello) *types.LinkState {
	own, committee := m.identity.NewHello().GetPeerEntry(), m.identity.Chain.GetView().HeadState.Committee
	linkState, members := &types.LinkState{Nodes: []types.PeerEntry{own}}, map[uint64]bool{own.Member: true}
	addLinked := func(entry types.PeerEntry) {
		if len(committee.ListMemberEntries(entry.Member)) > 0 {
			members[entry.Member] = true
		}
		if entry.Member == own.Member && len(linkState.Nodes) < maxOwnLinks {
			linkState.Nodes = append(linkState.Nodes, entry)
			m.announced.isOutdated = m.announced.isOutdated || !m.announced.listed[entry.PublicKey] && len(m.announced.listed) < maxOwnLinks
		}
	}
	m.mutex.Lock()
	for _, current := range m.links {
		addLinked(current.entry)
	}
	if admitted != nil && m.links[admitted.Credential.Credential.Subject] == nil {
		addLinked(admitted.GetPeerEntry())
	}
	m.mutex.Unlock()
	linkState.CollectorPeriod = grid.ComputeCollectorPeriod(uint64(len(linkState.Nodes)), uint64(len(members)))
	if linkState.CollectorPeriod != m.announced.period {
		m.announced.period, m.announced.isOutdated = linkState.CollectorPeriod, true
		m.handler.HandleCollectorPeriod(linkState.CollectorPeriod)
	}
	return linkState
}

// announceLinkState sends an outdated LinkState again, at most once a slot. It returns the time at which that is due.
func (m *Manager) announceLinkState() (deadline time.Duration) {
	m.changeMutex.Lock()
	defer m.changeMutex.Unlock()
	linkState, now := m.updateLinkState(nil), m.getTime()
	if !m.announced.isOutdated {
		return clock.Never
	}
	if now < m.announced.nextAt {
		return m.announced.nextAt
	}
	m.announced = announcement{period: linkState.CollectorPeriod, listed: map[types.EdKey]bool{}, nextAt: now + m.config.GetDuration(timing.Slot)}
	for _, entry := range linkState.Nodes {
		m.announced.listed[entry.PublicKey] = true
	}
	m.mutex.Lock()
	keys := slices.Collect(maps.Keys(m.links))
	m.mutex.Unlock()
	frame := wire.NewFrame(grid.KindLinkState, linkState)
	for _, key := range keys {
		m.Send(key, frame)
	}
	return clock.Never
}
