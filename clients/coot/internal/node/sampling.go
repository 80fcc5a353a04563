package node

import (
	"context"

	"puddlewick.example/puddlewick/clients/coot/internal/p2p"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// clockStakeSlots is the age of the head past which a signer may need the clock stake (SIGNER-CLOCK-2).
const clockStakeSlots = 16

// getSampleNeeds returns the conditions of NET-PEERS-6 and NET-PEERS-8, other than that on the peers' clock.
func (n *core) getSampleNeeds() p2p.SampleNeeds {
	isReady := n.IsReady()
	wait, isWaiting := n.signers.GetLongestWait()
	isHeadOld := n.network.IsOlderThan(n.chain.GetView().Head.Header.GetSlot(), clockStakeSlots, n.clock.Now())
	return p2p.SampleNeeds{
		NeedsQuorum: n.syncer.IsBehindSample() || isHeadOld && isReady && n.signers.CountSigners() > 0, NeedsBacking: n.syncer.LacksStake(),
		IsSignerWaiting: isReady && isWaiting, IsSignerOverdue: isReady && wait >= n.network.GetDuration(timing.Slot),
	}
}

// listRequiredPeers returns the peers that count toward the reached stake, with their members, or nil unless NET-PEERS-7 applies.
func (n *core) listRequiredPeers() map[types.EdKey]uint64 {
	view, now := n.chain.GetView(), n.clock.Now()
	isStalled := n.network.IsOlderThan(view.Head.Header.JustifiedPosition.GetSlot(), wire.StallSlots, now)
	if !n.IsReady() || !isStalled && view.HeadState.GetUpgrade().GetVersion(n.network.GetNonNegativeSlot(now)) >= types.Version2 {
		return nil
	}
	return n.syncer.SurveyPeers().ReachedPeers
}

// ProbePeer implements p2p.Node.
func (n *core) ProbePeer(ctx context.Context, status wire.PeerStatus) bool {
	return n.syncer.ProbePeer(ctx, status)
}
