package p2p

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// maxUnbackedSamples peers of a member are kept while none of them is backed (NET-PEERS-6).
	maxUnbackedSamples = 2
	// maxSignerDials members are dialled in a slot for a signer that waits (NET-PEERS-8).
	maxSignerDials = 8
)

// SampleNeeds says why the node needs peers of more members than its target gives. The zero value has no reason.
type SampleNeeds struct {
	// NeedsQuorum is a condition of NET-PEERS-6 other than that on the peers' clock.
	NeedsQuorum bool
	// NeedsBacking says that the node is syncing for a reason of stake.
	NeedsBacking bool
	// A signer of this ready node waits for round trips (SERVE-12). IsSignerOverdue says that it has for a slot.
	IsSignerWaiting, IsSignerOverdue bool
}

// SampleMembers dials the members that needs calls for. Their peers do not count toward the target until no need is left.
func (n *Network) SampleMembers(needs SampleNeeds) {
	statuses, committee := n.ListStatuses(), n.getCommittee()
	isSampled, isBacked := map[uint64]bool{}, map[uint64]bool{}
	for _, status := range statuses {
		isSampled[status.Member] = true
		isBacked[status.Member] = isBacked[status.Member] || !status.IsUnbacked
	}
	needsQuorum := !committee.CanBeQuorum(committee.SumMemberStakes(isSampled)) &&
		(needs.NeedsQuorum || n.isDistantClock(wire.ComputePeerClockMs(statuses, committee, n.Identity.Clock, n.config.SlotDurationMs)))
	defer n.lock()()
	discovery, now, members := &n.discovery, n.getElapsed(), committee.ListStakedMembers()
	discovery.needs = needs
	if (needsQuorum || needs.NeedsBacking) && now >= discovery.nextSampleAt {
		discovery.nextSampleAt = now + n.config.GetDuration(timing.SampleDialInterval)
		for _, member := range members {
			if !isSampled[member] || needs.NeedsBacking && !isBacked[member] {
				n.dialSample(member)
			}
		}
	}
	isSampled[n.Identity.GetMember()] = true
	hasEnough := !needs.IsSignerOverdue && committee.SumMemberStakes(isSampled) > committee.GetTotalStake()/3
	if needs.IsSignerWaiting && !hasEnough && now >= discovery.nextSignerDialAt {
		discovery.nextSignerDialAt = now + n.config.GetDuration(timing.SignerDialInterval)
		members = slices.DeleteFunc(members, func(member uint64) bool { return isSampled[member] })
		for _, index := range rand.Perm(len(members))[:min(len(members), maxSignerDials)] {
			n.dialSample(members[index])
		}
	}
}

// dialSample dials a further node of a member. It replaces the oldest of that member's samples if there are too many.
func (n *Network) dialSample(member uint64) {
	entry := n.sampleEntry(member, true)
	if entry == nil {
		return
	}
	var samples []*remote
	for _, current := range n.peers {
		if current.isSample && current.member == member && current.state == sessionAuthenticated {
			samples = append(samples, current)
		}
	}
	if len(samples) >= maxUnbackedSamples {
		oldest := slices.MinFunc(samples, func(left, right *remote) int { return cmp.Compare(left.connectedAt, right.connectedAt) })
		n.closeWithGoodbye(oldest, wire.NewGoodbye(types.GoodbyeNotNeeded, "NET-PEERS-6: another node of this member is tried"))
	}
	n.startDial(dialTarget{PeerEntry: entry.PeerEntry, isSample: true})
}
