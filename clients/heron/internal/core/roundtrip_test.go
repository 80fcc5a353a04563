package core

import (
	"errors"
	"os"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func TestPeersAnsweredFollowsEveryAnswerOrDisconnection(t *testing.T) {
	network := newVersion2Network(t, 16)
	peer := newTestNode(t, network, chain.Options{}, nil)
	n := newTestNode(t, network, chain.Options{}, nil, peer, &testNode{Core: peer.Core})
	n.runSlots(1)
	for requestError, isExpected := range map[error]bool{
		nil: true, wire.ErrUnavailable: true, wire.ErrServerError: true, newInvalidRequestError("unknown kind"): true, wire.ErrDisconnected: true,
		os.ErrDeadlineExceeded: false, errors.New("stream reset"): false,
	} {
		peer.requestError = requestError
		signer := attachSigner(t, n, 0, 0)
		n.Signers.RunRoundTrip(t.Context())
		n.Signers.Update()
		if slices.Contains(signer.kinds, wire.KindPeersAnswered) != isExpected || len(n.banned) > 0 {
			t.Errorf("error=%v gave kinds=%v and %d bans, expected has_peers_answered=%t and no ban", requestError, signer.kinds, len(n.banned), isExpected)
		}
	}
}

// SERVE-12: only requests that start after Attach show that peer_clock_ms has reached that time.
func TestSignerThatAttachesDuringARoundTripWaitsForTheNext(t *testing.T) {
	network := newVersion2Network(t, 16)
	peer := newTestNode(t, network, chain.Options{}, nil)
	n := newTestNode(t, network, chain.Options{}, nil, peer)
	n.runSlots(1)
	attachSigner(t, n, 0, 0)
	var late *testSigner
	peer.onRequest = func(_ byte, payload []byte) []byte {
		if late == nil {
			late = attachSigner(t, n, 0, 2)
		}
		n.Signers.Update()
		if slices.Contains(late.kinds, wire.KindPeersAnswered) {
			t.Errorf("kinds=%v before the peer's answer, expected no PeersAnswered", late.kinds)
		}
		network.Clock.Advance(n.Config.Slots(1) / 4)
		return payload
	}
	for range 3 {
		n.Signers.RunRoundTrip(t.Context())
		n.Signers.Update()
	}
	status, err := ssz.Decode[wire.NodeStatus](late.received[wire.KindNodeStatus])
	fixture.Check(t, err)
	expectedKinds := []byte{wire.KindNodeClock, wire.KindNodeStatus, wire.KindNodeClock, wire.KindNodeStatus, wire.KindPeersAnswered}
	if !slices.Equal(late.kinds, expectedKinds) || int64(status.PeerClockMs) != network.Clock.NowMs() {
		t.Fatalf("kinds=%v with peer_clock_ms=%d, expected %v with %d", late.kinds, status.PeerClockMs, expectedKinds, network.Clock.NowMs())
	}
}
