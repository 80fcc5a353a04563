package p2p

import (
	"time"

	pubsub "github.com/libp2p/go-libp2p-pubsub"

	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// departureSlots is how long a member's nodes are served after its removal is finalized (CRED-6).
const departureSlots = 8

// departureEnd is the monotonic time until which a member's nodes may be departing peers, unless the sync state changes first.
type departureEnd struct {
	deadline     time.Duration
	stateVersion uint64
}

// recordActiveMembers runs at least once a slot, so a member that is active now may be so for one more.
func (n *Network) recordActiveMembers() {
	state, stateVersion := n.Core.Sync.RefreshStateVersion()
	if state != syncer.Ready { // Its finalized state may be from long before a removal.
		return
	}
	finalized := n.Core.Chain.GetView().FinalizedState
	end := &departureEnd{n.Core.Chain.Clock.Monotonic() + n.Core.Config.Slots(departureSlots+1), stateVersion}
	for member := range uint64(len(finalized.Core.Members)) {
		if finalized.IsActiveMember(member) {
			n.departureEnds[member].Store(end)
		}
	}
}

// isDeparting reports whether a credential that fails CRED-3 is a departing peer's.
func (n *Network) isDeparting(checker wire.CredentialChecker) bool {
	checker.MayBeInactive = true
	if n.Identity.CheckCredential(&checker) != nil {
		return false
	}
	n.recordActiveMembers()
	_, stateVersion := n.Core.Sync.RefreshStateVersion()
	end := n.departureEnds[checker.Signed.Credential.Member].Load()
	return end != nil && end.stateVersion == stateVersion && n.Core.Chain.Clock.Monotonic() < end.deadline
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
