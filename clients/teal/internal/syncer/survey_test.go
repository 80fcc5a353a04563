package syncer

import (
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func TestReachedAgeIsThatOfTheNewestSufficientStatuses(t *testing.T) {
	const nowMs = 1_000_000
	builder := testchain.New(t, 4, 1, 8)
	view := newGenesisChain(t, builder).GetView()
	type peer struct{ member, elapsedMs, clockMs, horizon uint64 }
	for name, test := range map[string]struct {
		peers      []peer
		expectedMs uint64
	}{
		"only_own_member":     {[]peer{{0, 10, nowMs, 0}}, UnknownAgeMs},
		"newest_member":       {[]peer{{1, 900, nowMs, 0}, {2, 300, nowMs, 0}}, 300},
		"newest_of_a_member":  {[]peer{{1, 200, nowMs, 0}, {1, 700, nowMs, 0}}, 200},
		"queued_status":       {[]peer{{1, 10, nowMs - 2500, 0}}, 2500},
		"peer_clock_is_ahead": {[]peer{{1, 400, nowMs + 2000, 0}}, 400},
		"higher_horizon":      {[]peer{{1, 10, nowMs, 1}, {2, 800, nowMs, 0}}, 800},
		"not_current":         {[]peer{{1, 10, nowMs - 5001, 0}}, UnknownAgeMs},
	} {
		synctest.Test(t, func(t *testing.T) {
			var peers fixedStatusPeers
			for index, current := range test.peers {
				peers.statuses = append(peers.statuses, wire.PeerStatus{
					Status: wire.Status{Head: view.GetHead().Header, ClockMs: current.clockMs, FinalizedHorizon: current.horizon}, Key: types.EdKey{byte(index)},
					Member: current.member, IsLive: true, IsEstablished: true, ReceivedAt: time.Now().Add(-time.Duration(current.elapsedMs) * time.Millisecond),
				})
			}
			if actual := SurveyPeers(builder.Verifier.Network, view, peers, 0, nowMs).ReachedAgeMs; actual != test.expectedMs {
				t.Errorf("%s: reached_age_ms=%d, expected %d", name, actual, test.expectedMs)
			}
		})
	}
}
