package p2p

import (
	"math/rand/v2"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxReachDials members are dialled in a slot to raise the reached stake.
const maxReachDials = 4

// MaintainReach implements NET-PEERS-7. Call it in each slot with the peers that count toward the reached stake
// and their members, or with nil while that rule does not apply.
func (n *Network) MaintainReach(reachedPeers map[types.EdKey]uint64) {
	defer n.lock()()
	n.discovery.reachedPeers = reachedPeers
	if !n.lacksReach() {
		return
	}
	members, isReached, dialCount := n.getCommittee().ListStakedMembers(), n.listReachedMembers(nil), 0
	for _, index := range rand.Perm(len(members)) {
		if isReached[members[index]] || dialCount == maxReachDials {
			continue
		}
		if entry := n.sampleEntry(members[index], true); entry != nil {
			n.startDial(dialTarget{PeerEntry: entry.PeerEntry, isSample: true})
			dialCount++
		}
	}
}

// listReachedMembers leaves out the peers that have been disconnected since MaintainReach, and excluded, which may be nil.
func (n *Network) listReachedMembers(excluded *remote) map[uint64]bool {
	members := map[uint64]bool{n.Identity.GetMember(): true}
	for _, current := range n.peers {
		if member, isReached := n.discovery.reachedPeers[current.key]; isReached && current != excluded && current.state == sessionAuthenticated {
			members[member] = true
		}
	}
	return members
}

func (n *Network) sumReachedStake(excluded *remote) uint64 {
	return n.getCommittee().SumMemberStakes(n.listReachedMembers(excluded))
}

func (n *Network) lacksReach() bool {
	return n.discovery.reachedPeers != nil && n.sumReachedStake(nil) <= n.getCommittee().GetTotalStake()/3
}

// isRequiredForReach reports whether disconnecting a peer would lower the reached stake to a third or less.
func (n *Network) isRequiredForReach(current *remote) bool {
	remainingStake := n.sumReachedStake(current)
	return remainingStake < n.sumReachedStake(nil) && remainingStake <= n.getCommittee().GetTotalStake()/3
}
