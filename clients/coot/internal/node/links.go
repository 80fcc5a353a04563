package node

import (
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/roundtrip"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	pushedLinksPerMember = 2
	// maxRunningPushes of one member wait for their validation or import. Sync fetches what is dropped.
	maxRunningPushes = 4
)

// pushLimiter counts each member's pushed blocks that are being handled.
type pushLimiter [types.MaxMembers]atomic.Int32

// handleSegmentFrame takes a link's frame of segments.md. It never blocks, because the link's votes follow.
func (n *core) handleSegmentFrame(origin grid.Origin, kind uint8, payload []byte) {
	if n.chain.GetSegmentLimit() == 1 {
		return
	}
	if kind == direct.KindPushedBlock {
		n.handlePush(origin, payload)
		return
	}
	ping, err := wire.Decode[types.Ping](payload)
	switch {
	case err != nil:
		n.BanLink(origin, err)
	case kind == direct.KindPingAnswer:
		if n.roundTrips.HandleAnswer(origin.Member, roundtrip.Ping{Link: origin.Key, Ping: *ping}) {
			n.pingSignal.Notify()
		}
	case n.roundTrips.AdmitPing(origin.Key):
		n.SendLinkFrame(origin.Key, wire.Frame{Kind: direct.KindPingAnswer, Payload: payload})
	}
}

// sendPings returns the time until the slot's next step or the next repeated ping.
func (n *core) sendPings() time.Duration {
	if n.chain.GetSegmentLimit() == 1 {
		return clock.Never
	}
	now, stepDuration := n.clock.Now(), n.network.GetDuration(timing.Slot)/roundtrip.StepsPerSlot
	slot := n.network.GetSlotAt(now)
	// The steps lie between the multiples of stepDuration, because the first of those has the initial segment's work.
	offset := now.Sub(n.network.GetSlotStart(slot)) - stepDuration/2
	if offset < 0 {
		return -offset
	}
	pings, repeatAt := n.roundTrips.TakePings(n.chain.GetView().HeadState.Committee, slot, uint64(offset/stepDuration))
	for _, ping := range pings {
		n.SendLinkFrame(ping.Link, wire.NewFrame(direct.KindPing, &ping.Ping))
	}
	return min(stepDuration-offset%stepDuration, repeatAt-n.clock.Elapsed())
}

// GetRoundTripMs implements signerport.Node.
func (n *core) GetRoundTripMs() uint64 {
	return n.roundTrips.GetRoundTripMs(n.chain.GetView().HeadState.Committee)
}

// pushOwnBlock validates a signer's block, and pushes it if isSource. It reports false if some member needs gossip to get it.
func (n *core) pushOwnBlock(block *types.Block, isSource bool) (isDelivered bool) {
	defer n.startEffect(n.validator.ValidateOwnBlock(gossip.TopicPush, block).Effect)
	if !isSource || !n.validator.HasAcceptedBlock(block.Root) {
		return true
	}
	sentCounts := n.pushBlock(block.Encode(), pushedLinksPerMember)
	for index, member := range n.chain.GetView().HeadState.Members {
		if member.IsActive && uint64(index) != n.member && sentCounts[uint64(index)] == 0 {
			return false
		}
	}
	return true
}

// pushBlock sends a block to the own member's links, and to foreignCount links of each other member (SEGMENT-PUSH-1).
func (n *core) pushBlock(encoded []byte, foreignCount int) (sentCounts map[uint64]int) {
	sentCounts = map[uint64]int{}
	links := n.ListLinks()
	// Other members come first, because their copies have one more hop to go.
	for _, isOwn := range []bool{false, true} {
		for _, link := range links {
			if isOwn == (link.Member == n.member) && (isOwn || sentCounts[link.Member] < foreignCount) {
				sentCounts[link.Member]++
				n.SendLinkFrame(link.Key, wire.Frame{Kind: direct.KindPushedBlock, Payload: encoded})
			}
		}
	}
	return sentCounts
}

// fetchMissedPush waits for a block whose child was pushed. Otherwise each further segment of the slot would arrive before its parent.
func (n *core) fetchMissedPush(origin grid.Origin, root types.Root) {
	peers := slices.DeleteFunc(n.ListStatuses(), func(peer wire.PeerStatus) bool { return !peer.IsLive() || !peer.IsReady })
	if len(peers) == 0 {
		return
	}
	// The link's node may be no peer, and then any other has probably had the push.
	index := max(0, slices.IndexFunc(peers, func(peer wire.PeerStatus) bool { return peer.Key == origin.Key }))
	n.syncer.NoteMissingParent(peers[index].Key, root)
	n.WaitForParent(root, n.network.GetSegmentDuration(timing.GossipDelay))
}

func (n *core) handlePush(origin grid.Origin, payload []byte) {
	header, err := wire.Decode[types.BlockHeader](payload[:min(len(payload), types.BlockHeaderBytes)])
	if err != nil {
		n.BanLink(origin, err)
		return
	}
	if n.validator.HasAcceptedBlock(types.ComputeRoot(header)) {
		return
	}
	runningCount := &n.pushes[origin.Member%types.MaxMembers]
	if runningCount.Add(1) > maxRunningPushes {
		runningCount.Add(-1)
		return
	}
	n.StartJob(func() {
		defer runningCount.Add(-1)
		n.CountReceivedBlockBytes(len(payload))
		result := n.validator.ValidatePushedBlock(payload)
		if result.MissingParent != nil {
			n.fetchMissedPush(origin, *result.MissingParent)
			result = n.validator.ValidatePushedBlock(payload)
		}
		if result.Verdict == gossip.Reject {
			n.BanLink(origin, result.Cause)
		} else if result.Verdict == gossip.Accept && origin.Member != n.member {
			n.pushBlock(payload, 0)
		}
		if result.Effect != nil {
			result.Effect()
		}
	})
}
