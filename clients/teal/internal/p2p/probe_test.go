package p2p

import (
	"context"
	"errors"
	"net/netip"
	"testing"
	"time"

	libp2ppeer "github.com/libp2p/go-libp2p/core/peer"
	manet "github.com/multiformats/go-multiaddr/net"

	"puddlewick.example/puddlewick/clients/teal/internal/lru"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestInboundStrangerIsKeptOnlyAfterASuccessfulProbe(t *testing.T) {
	for _, hasLaterRecord := range []bool{true, false} {
		probedKeys, results := make(chan types.EdKey, 1), make(chan bool)
		host := startHost(t, time.Hour, &testHandler{probe: func(_ context.Context, status *wire.PeerStatus) bool {
			probedKeys <- status.Key
			return <-results
		}})
		stranger := startHost(t, time.Hour, &testHandler{hello: wire.Hello{PeerAddress: []byte("127.0.0.1:0")}})
		// With TargetPeers=0, any run of the stranger's dialer would close its outbound connection as surplus.
		stranger.mutex.Lock()
		stranger.TargetPeers = 1
		stranger.mutex.Unlock()
		address, err := manet.ToNetAddr(host.host.Network().ListenAddresses()[0])
		testchain.Check(t, err)
		// On a busy machine the status can miss probeStatusTimeout, and the stranger then dials again.
		testchain.WaitUntil(t, "the stranger is probed", func() bool {
			if len(probedKeys) == 0 && stranger.lockAndGetPeer(host.host.ID()) == nil {
				host.probeTimes.Add(stranger.ownKey, time.Time{})
				_ = stranger.dialAddresses(host.ownKey, []string{address.String()})
			}
			return len(probedKeys) > 0
		})
		err = host.Request(t.Context(), <-probedKeys, wire.RequestRecord, nil, nil)
		if count := len(host.ListStatuses()); !errors.Is(err, wire.ErrUnavailable) || count != 0 {
			t.Errorf("during the probe: error=%v and status_count=%d, expected the stranger's answer and 0", err, count)
		}
		results <- hasLaterRecord
		testchain.WaitUntil(t, "the stranger is kept or refused", func() bool {
			return len(host.ListStatuses()) > 0 || host.lockAndGetPeer(stranger.host.ID()) == nil
		})
		if isKept, liveCount := len(host.ListStatuses()) > 0, host.CountLivePeers()+stranger.CountLivePeers(); isKept != hasLaterRecord || liveCount != 0 {
			t.Errorf("is_kept=%t and live_count=%d, expected %t and 0", isKept, liveCount, hasLaterRecord)
		}
	}
}

func TestProbesAreBounded(t *testing.T) {
	source := netip.MustParsePrefix("192.0.2.1/32")
	for name, test := range map[string]struct {
		prepare   func(*Host)
		isAllowed bool
	}{
		"other_source": {func(h *Host) { h.probeCount, h.peers["a"] = 1, &peer{state: peerProbed} }, true},
		"same_source":  {func(h *Host) { h.probeCount, h.peers["a"] = 1, &peer{state: peerProbed, source: source} }, false},
		"two_probes":   {func(h *Host) { h.probeCount = 2 }, false},
		"recent_key":   {func(h *Host) { h.probeTimes.Add(types.EdKey{}, time.Now().Add(-7*time.Hour)) }, false},
		"old_key":      {func(h *Host) { h.probeTimes.Add(types.EdKey{}, time.Now().Add(-8*time.Hour)) }, true},
		"eight_kept": {func(h *Host) {
			for _, id := range "abcdefgh" {
				h.peers[libp2ppeer.ID(id)] = &peer{state: peerUnverified, hasPassedProbe: true}
			}
		}, false},
	} {
		host := &Host{Parameters: Parameters{Handler: new(testHandler)}, slotDuration: time.Hour,
			peers: map[libp2ppeer.ID]*peer{}, probeTimes: lru.New[types.EdKey, time.Time](1)}
		test.prepare(host)
		if actual := host.mayProbe(&peer{source: source, hello: new(wire.Hello)}, types.CodeUnknownMember); actual != test.isAllowed {
			t.Errorf("%s: is_allowed=%t, expected %t", name, actual, test.isAllowed)
		}
	}
}
