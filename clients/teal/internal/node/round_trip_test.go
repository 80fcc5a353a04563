package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// delayedPeers has two live peers and an unverified one. Each request ends with the next of outcomes.
type delayedPeers struct {
	idlePorts
	outcomes chan error
}

func (delayedPeers) ListStatuses() []wire.PeerStatus {
	return []wire.PeerStatus{{Key: types.EdKey{1}, IsLive: true}, {Key: types.EdKey{2}, IsLive: true}, {Key: types.EdKey{3}}}
}

func (p delayedPeers) Request(context.Context, types.EdKey, uint8, any, func([]byte) error) error {
	return <-p.outcomes
}

func (s *scriptedSigner) expectKinds(t *testing.T, expected ...uint8) {
	t.Helper()
	synctest.Wait()
	var actual []uint8
	for len(s.kinds) > 0 {
		actual = append(actual, <-s.kinds)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("frame kinds=%d, expected %d", actual, expected)
	}
}

func TestPeersAnsweredFollowsARoundTripThatBeganAfterAttach(t *testing.T) {
	answered := []uint8{wire.KindNodeClock, wire.KindNodeStatus, wire.KindPeersAnswered}
	for outcome, expected := range map[error][]uint8{
		nil: answered, wire.ErrNotConnected: answered, wire.CheckResponseKind(wire.ResponseServerError, nil): answered,
		wire.ErrTimeout: nil, errors.New("stream reset"): nil,
	} {
		synctest.Test(t, func(t *testing.T) {
			f, peers := newFixture(t, 1), delayedPeers{outcomes: make(chan error, 4)}
			f.Host = peers
			attachSigner := func() *scriptedSigner {
				signer := newScriptedSigner(0, 0)
				t.Cleanup(func() { close(signer.inbound) })
				go func() { _ = f.ServeSigner(signer) }()
				signer.expectKinds(t, wire.KindNodeClock, wire.KindNodeStatus)
				return signer
			}
			first, second, third := attachSigner(), attachSigner(), attachSigner()
			peers.outcomes <- nil
			first.expectKinds(t)
			peers.outcomes <- outcome
			first.expectKinds(t, expected...)
			peers.outcomes <- nil
			second.expectKinds(t)
			peers.outcomes <- nil
			first.expectKinds(t)
			second.expectKinds(t, answered...)
			third.expectKinds(t, answered...)
		})
	}
}
