package p2p

import (
	pubsub "github.com/libp2p/go-libp2p-pubsub"

	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// departureSlots is how long a member's nodes are served after its removal is finalized (CRED-6).
const departureSlots = 8

// recordActiveMembers runs at least once a slot, so a member that is active now may be so for one more.
func (n *Network) recordActiveMembers() {
	finalized, endsAt := n.Core.Chain.GetView().FinalizedState, n.Core.Chain.Clock.Monotonic()+n.Core.Config.Slots(departureSlots+1)
	for member := range uint64(len(finalized.Core.Members)) {
		if finalized.IsActiveMember(member) {
			n.departureEnds[member].Store(int64(endsAt))
		}
	}
}

// isDeparting reports whether a credential that fails CRED-3 is a departing peer's.
func (n *Network) isDeparting(checker wire.CredentialChecker) bool {
	checker.MayBeInactive = true
	if n.Identity.Check(&checker) != nil {
		return false
	}
	n.recordActiveMembers()
	return int64(n.Core.Chain.Clock.Monotonic()) < n.departureEnds[checker.Signed.Credential.Member].Load()
}

// markDeparting reports whether the peer was not departing already. The caller holds s.mutex.
func (n *Network) markDeparting(s *session) bool {
	if s.info.trust == trustDeparting {
		return false
	}
	if s.info.trust != trustAuthenticated {
		close(s.isAuthenticated)
	}
	s.info.trust = trustDeparting
	n.Core.Sync.RemovePeer(s.key)
	n.Core.Parts.RemovePeer(s.key)
	return true
}

// resetGossipStreams makes gossipsub drop a peer from its meshes. Its peer filter applies only to additions.
func (n *Network) resetGossipStreams(s *session) {
	for _, connection := range n.host.Network().ConnsToPeer(ToPeerID(s.key)) {
		for _, stream := range connection.GetStreams() {
			if stream.Protocol() == pubsub.GossipSubID_v12 {
				_ = stream.Reset()
			}
		}
	}
}
