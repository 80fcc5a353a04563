package p2p

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
)

const survivorKeyNumber = 100

func TestStalledNodeKeepsAnUnknownMemberOnlyWithALaterRecord(t *testing.T) {
	genesis := testchain.New(t, 1, 1)
	genesis.Clock.Set(genesis.GetSlotStart(10))
	stalled := startNode(t, genesis, 0)
	startMemberNode(t, genesis, testchain.MemberCount, 1, stalled)
	waitUntil(t, "the peer without a record is probed and refused (NET-SESSION-5)", func() bool {
		defer stalled.network.lock()()
		return stalled.network.nextProbeAt.Len() == 1 && len(stalled.network.peers)+len(stalled.network.probedSources) == 0
	})
	survivor := startMemberNode(t, genesis, testchain.MemberCount, survivorKeyNumber, stalled)
	waitUntil(t, "the peer with a record is an unverified peer (NET-SESSION-5)", func() bool {
		// The clock stands still, so this permits another probe if a status misses probeStatusTimeout on a busy host.
		stalled.network.nextProbeAt.Purge()
		survivor.network.backoffs.Purge()
		statuses := stalled.network.ListStatuses()
		return len(statuses) == 1 && !statuses[0].IsLive()
	})
	genesis.Clock.Set(genesis.GetSlotStart(11))
	stalled.network.nextProbeAt.Add(testchain.GetPublicKey(survivorKeyNumber), genesis.Clock.Elapsed()+1)
	stalled.network.CheckPeers()
	if statuses := stalled.network.ListStatuses(); len(statuses) > 0 {
		t.Fatalf("NET-SESSION-4: a ready node has %d unverified peers, expected 0", len(statuses))
	}
}
