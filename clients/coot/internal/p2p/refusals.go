package p2p

import (
	"bytes"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// recordRefusal notes a peer's goodbye if it says that this node's member is not active (API-AUTH-3).
func (n *Network) recordRefusal(current *remote, goodbye *types.Goodbye) {
	if current.hello != nil && bytes.Contains(goodbye.Message, []byte(types.CodeUnknownMember)) && n.Identity.CheckCredential(&current.holder) == nil {
		n.refusingMembers[current.holder.Signed.Credential.Member] = true
	}
}

// IsRefusedAsRemoved reports whether the peers' refusals show a removal of the own member that this node cannot fetch (API-AUTH-3).
func (n *Network) IsRefusedAsRemoved() bool {
	defer n.lock()()
	committee := n.getCommittee()
	return committee.SumMemberStakes(n.refusingMembers) > committee.GetTotalStake()/3 &&
		n.countPeers(func(current *remote) bool {
			return current.member != n.Identity.GetMember() && n.hasRecentStatus(current)
		}) == 0
}
