package syncer

import (
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func TestReachedAgeCountsOnlyPeersWithoutALaterHorizon(t *testing.T) {
	for name, test := range map[string]struct {
		edit          func(*wire.PeerStatus)
		expectedAgeMs uint64
	}{
		"new statuses":     {keepStatus, 0},
		"delayed statuses": {func(peer *wire.PeerStatus) { peer.ClockMs -= 3000 / peer.Member }, 1500},
		"old statuses":     {func(peer *wire.PeerStatus) { peer.ReceivedAt -= 2 * time.Second }, 2000},
		"clocks ahead":     {func(peer *wire.PeerStatus) { peer.ClockMs += 3000 }, 0},
		"one later horizon": {func(peer *wire.PeerStatus) {
			peer.ClockMs, peer.FinalizedHorizon = peer.ClockMs-3000/peer.Member, peer.Member-1
		}, 3000},
		"later horizons": {func(peer *wire.PeerStatus) { peer.FinalizedHorizon = 1 }, UnreachedAgeMs},
		"joining peers":  {func(peer *wire.PeerStatus) { peer.IsEstablished = false }, UnreachedAgeMs},
	} {
		f := newReadinessFixture(t)
		for index, member := range []uint64{1, 2} {
			f.receiveStatus(wire.PeerStatus{Key: types.EdKey{byte(member)}, Member: member, IsEstablished: true})
			test.edit(&f.statuses[index])
		}
		if ageMs := f.syncer.ComputeReachedAgeMs(f.syncer.SurveyPeers(), f.syncer.Chain.GetView()); ageMs != test.expectedAgeMs {
			t.Errorf("API-SYNC-1: reached_age_ms=%d with %s, expected %d", ageMs, name, test.expectedAgeMs)
		}
	}
}
