package node

import (
	"math/rand/v2"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/p2p"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// oldHeadSlots is the age of the head from which a signer may need the clock stake (SIGNER-CLOCK-2).
	oldHeadSlots = 16
	// maxUnreachedDials is the number of members that NET-PEERS-7 dials in a slot.
	maxUnreachedDials = 4
)

// buildDialDemand applies NET-PEERS-6: when a few members could mislead the node, it samples all. A ready
// node calls it once a slot.
func (c *ChainService) buildDialDemand() p2p.DialDemand {
	n := c.node
	voters, nowMs := c.chain.GetHeadState().GetCommittee(), n.GetTimeMs()
	clocks, survey := wire.SampleClocks(n.Host.ListStatuses(), nowMs), n.SurveyPeers(n.snapshot.Load(), nowMs)
	isFar := func(clockMs int64) bool {
		return max(clockMs-nowMs, nowMs-clockMs) > sampleSlots*int64(n.Network.SlotDurationMs)
	}
	isSampleAhead := c.isReady() && survey.AheadStake > survey.SampledStake/2
	needsClockStake := c.isReady() && int64(c.chain.GetHead().Header.GetSlot()) < n.GetClockSlot()-oldHeadSlots && len(n.signers.listSessions()) > 0
	needsSample := needsClockStake || isSampleAhead && c.wasSampleAhead || isFar(clocks.ComputePeerClockMs(voters.GetMemberStake, nowMs, n.Network.SlotDurationMs))
	c.wasSampleAhead = isSampleAhead
	demand := p2p.DialDemand{StakedMembers: voters.ListStakedMembers(), ReleasesSample: c.isReady() && !needsSample && !n.roundTrips.isSignerWaiting()}
	var sampledStake uint64
	for member, clockMs := range clocks {
		sampledStake += voters.GetMemberStake(member)
		demand.ReleasesSample = demand.ReleasesSample && !isFar(clockMs)
	}
	if needsSample && 3*sampledStake < 2*voters.GetActiveStake() && time.Since(c.sampledAt) >= n.Network.GetDuration(sampleSlots) {
		c.sampledAt = time.Now()
		demand.UnsampledMembers = slices.DeleteFunc(voters.ListStakedMembers(), func(member uint64) bool {
			_, isSampled := clocks[member]
			return isSampled
		})
	}
	if c.isReady() && c.lacksRecentProof() {
		demandReachedStake(&demand, survey, voters, n.GetHello().GetMember())
	}
	return demand
}

// buildBackingDemand seeks peers that can vouch, for a node that is syncing for a reason of stake (NET-PEERS-6).
func (c *ChainService) buildBackingDemand(view *readiness.View) p2p.DialDemand {
	voters := c.chain.GetHeadState().GetCommittee()
	demand := p2p.DialDemand{StakedMembers: voters.ListStakedMembers()}
	if time.Since(c.sampledAt) < c.node.Network.GetDuration(sampleSlots) {
		return demand
	}
	c.sampledAt = time.Now()
	demand.UnbackedMembers = slices.DeleteFunc(voters.ListStakedMembers(), func(member uint64) bool {
		return slices.ContainsFunc(view.Peers, func(peer readiness.Peer) bool { return peer.Member == member && peer.IsLive && peer.IsBacked })
	})
	return demand
}

func (c *ChainService) lacksRecentProof() bool {
	clockSlot := c.node.GetClockSlot()
	version := c.GetView().HeadSchedule.Upgrade.GetVersion(uint64(max(clockSlot, 0)))
	return int64(c.chain.GetHead().Header.GetJustifiedSlot()) < clockSlot-stallSlots || !version.HasBlockFinality()
}

// demandReachedStake extends demand so that the reached stake exceeds a third and stays so (NET-PEERS-7).
func demandReachedStake(demand *p2p.DialDemand, survey syncer.Survey, voters *committee.Committee, ownMember uint64) {
	peerCounts := map[uint64]int{ownMember: 1}
	for _, member := range survey.ReachedPeers {
		peerCounts[member]++
	}
	if !syncer.ExceedsThird(survey.ReachedStake, survey.TotalStake) {
		unreached := slices.DeleteFunc(voters.ListStakedMembers(), func(member uint64) bool {
			return peerCounts[member] > 0 || slices.Contains(demand.UnsampledMembers, member)
		})
		for _, index := range rand.Perm(len(unreached))[:min(len(unreached), maxUnreachedDials)] {
			demand.UnsampledMembers = append(demand.UnsampledMembers, unreached[index])
		}
	}
	demand.ReleasePeer = func(key types.EdKey) bool {
		member, isReached := survey.ReachedPeers[key]
		if !isReached {
			return true
		}
		if peerCounts[member] == 1 {
			stake := voters.GetMemberStake(member)
			if stake > 0 && !syncer.ExceedsThird(survey.ReachedStake-stake, survey.TotalStake) {
				return false
			}
			survey.ReachedStake -= stake
		}
		peerCounts[member]--
		delete(survey.ReachedPeers, key)
		return true
	}
}
