package syncer

import "slices"

// RecordUnknownMemberRefusal notes that an authenticated peer of member has refused this node with unknown_member.
func (m *Machine) RecordUnknownMemberRefusal(member uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refusingMembers[member] = m.state != Ready
}

// IsOwnMemberPresumedRemoved reports whether the peers' refusals show a removal that the node cannot fetch (API-AUTH-3).
func (m *Machine) IsOwnMemberPresumedRemoved() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	committee := m.Chain.GetView().HeadState.Committee
	return IsAboveOneThird(m.refusingMembers.sumStakes(committee), committee.GetTotalStake()) &&
		!slices.ContainsFunc(m.listLivePeers(), func(peer *peerState) bool { return peer.Member != m.Member })
}
