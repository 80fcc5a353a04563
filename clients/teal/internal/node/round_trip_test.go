package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// timePeers has live peers of members 1 and 2, each with a quarter of the stake. Member 2's never answers.
type timePeers struct {
	idlePorts
	// answers ends member 1's next request: with a time in milliseconds, or with an error.
	answers chan any
	clockMs uint64
}

func (p timePeers) ListStatuses() []wire.PeerStatus {
	status := wire.Status{ClockMs: p.clockMs}
	return []wire.PeerStatus{
		{Status: status, Key: types.EdKey{1}, Member: 1, IsLive: true, ReceivedAt: time.Now()},
		{Status: status, Key: types.EdKey{2}, Member: 2, IsLive: true, ReceivedAt: time.Now()},
	}
}

func (p timePeers) Request(ctx context.Context, key types.EdKey, _ uint8, _ any, receive func([]byte) error) error {
	if key != (types.EdKey{1}) {
		p.answers = nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case answer := <-p.answers:
		if err, isError := answer.(error); isError {
			return err
		}
		return receive(ssz.Encode(&wire.Time{TimeMs: uint64(answer.(int64))}))
	}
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

func newTimeFixture(t *testing.T) (*fixture, timePeers) {
	f := newFixture(t, 1)
	peers := timePeers{answers: make(chan any), clockMs: uint64(f.GetTimeMs())}
	f.Host = peers
	f.becomeReady()
	return f, peers
}

func (f *fixture) attachSigner(t *testing.T) *scriptedSigner {
	signer := newScriptedSigner(0, 0)
	t.Cleanup(func() {
		close(signer.inbound)
		synctest.Wait()
	})
	go func() { _ = f.ServeSigner(signer) }()
	signer.expectKinds(t, wire.KindNodeClock, wire.KindNodeStatus)
	return signer
}

func listAnsweredKinds() []uint8 {
	return []uint8{wire.KindNodeClock, wire.KindNodeStatus, wire.KindPeersAnswered}
}

func TestPeersAnsweredNeedsARoundTripThatBeganAfterAttach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, peers := newTimeFixture(t)
		first, second := f.attachSigner(t), f.attachSigner(t)
		peers.answers <- f.GetTimeMs()
		first.expectKinds(t, listAnsweredKinds()...)
		second.expectKinds(t)
		peers.answers <- f.GetTimeMs()
		second.expectKinds(t, listAnsweredKinds()...)
	})
}

func TestPeersAnsweredWaitsWithoutTimeoutUntilTheClockReachesTheAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, peers := newTimeFixture(t)
		signer := f.attachSigner(t)
		for _, failure := range []error{wire.ErrNotConnected, wire.ErrTimeout, wire.ErrServerError} {
			peers.answers <- failure
			signer.expectKinds(t)
		}
		peers.answers <- f.Network.GetSlotStartMs(3)
		time.Sleep(time.Hour)
		signer.expectKinds(t)
		f.clockSlot.Store(3)
		time.Sleep(time.Second)
		signer.expectKinds(t, listAnsweredKinds()...)
	})
}

func TestPeerThatLacksTheTimeRequestCountsWithItsClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, peers := newTimeFixture(t)
		signer := f.attachSigner(t)
		peers.answers <- wire.ErrInvalidRequest
		signer.expectKinds(t, listAnsweredKinds()...)
	})
}

func TestNodeIsBackedOnlyByARecentSignerThatKnowsNothingLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, _ := newTimeFixture(t)
		expectBacked := func(description string, expected bool) {
			if actual := f.signers.isBacked(); actual != expected {
				t.Errorf("%s: is_backed=%t, expected %t", description, actual, expected)
			}
		}
		expectBacked("no signer", false)
		f.attachSigner(t)
		expectBacked("a signer that sends no status", true)
		near, far := types.NewSegmentPosition(2, 3, 31), types.NewPlainPosition(3)
		for _, status := range []wire.SignerStatus{{LockPosition: far}, {HeadPosition: far}, {LockPosition: near, HeadPosition: near}} {
			testchain.Check(t, f.signers.listSessions()[0].receiveStatus(&status))
			expectBacked(fmt.Sprint(status), status.LockPosition == near)
		}
		time.Sleep(f.Network.GetDuration(2) + 1)
		expectBacked("an old status", false)
	})
}
