package node

import (
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/roundtrip"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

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
		n.startRepair(n.prober.HandleAnswer(origin, ping))
		if n.roundTrips.HandleAnswer(origin.Member, roundtrip.Ping{Link: origin.Key, Ping: *ping}) {
			n.pingSignal.Notify()
		}
	case n.roundTrips.AdmitPing(origin.Key, n.chain.GetSegmentLimit()):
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

// IsDialable implements signerport.Node. Other nodes have two slots to dial one that has become ready.
func (n *core) IsDialable() bool {
	return !n.IsReady() || n.clock.Elapsed() < time.Duration(n.stateChangedAt.Load())+2*n.network.GetDuration(timing.Slot) || !n.HasOnlyDialledLinks()
}
