package node

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

type offerCounter struct {
	SignerConnection
	offerCount int
}

func (c *offerCounter) SendFrame(frame []byte) {
	if frame[wire.FrameHeaderSize-1] == wire.KindOffer {
		c.offerCount++
	}
}

func TestOfferIsWithheldWhileTheClockIsAheadOfThePeers(t *testing.T) {
	f := newFixture(t, 20)
	testchain.Check(t, f.Ledger.ImportFetched(f.builder.Extend(20, state.Candidates{}, nil)))
	f.becomeReady()
	connection := new(offerCounter)
	session := &signerSession{SignerConnection: connection, node: f.Node, origin: new(grid.Origin)}
	lagging := wire.Status{ClockMs: 0}
	statuses := []wire.PeerStatus{{Status: lagging, Member: 1, IsLive: true, ReceivedAt: time.Now()}, {Status: lagging, Member: 2, IsLive: true, ReceivedAt: time.Now()}}
	var offerCounts []int
	f.Ledger.withLock(func() {
		f.Host, f.signers.sessions = statusPorts{statuses: statuses}, []*signerSession{session}
		f.signers.offerHead(session)
		for _, peerCount := range []int{2, 1, 1} {
			f.Host = statusPorts{statuses: statuses[:peerCount]}
			f.signers.updateClockLead(20)
			offerCounts = append(offerCounts, connection.offerCount)
		}
	})
	if expected := []int{0, 1, 1}; !slices.Equal(offerCounts, expected) {
		t.Errorf("offer_counts=%d, expected %d", offerCounts, expected)
	}
}
