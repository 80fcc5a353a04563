package p2p

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

func TestRemovedMemberIsServedOnlyWithinOnePeriodOfReadiness(t *testing.T) {
	ready, syncing := syncState{isReady: true}, syncState{isSyncing: true}
	for name, test := range map[string]struct {
		before, after syncState
		isServed      bool
	}{
		"ready throughout":      {ready, ready, true},
		"initial sync":          {syncing, ready, false},
		"no longer ready":       {ready, syncing, false},
		"synced between checks": {ready, syncState{isReady: true, periodStart: 1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			genesis := testchain.New(t, 1, 1)
			blockChain := genesis.OpenChain(new(memstore.Store), chain.Options{})
			peers := &Network{config: &genesis.Config}
			peers.Identity = &wire.Identity{IdentityOptions: wire.IdentityOptions{Chain: blockChain, Clock: genesis.Clock}}
			peers.updateDepartures(test.before)
			blockChain.GetView().FinalizedState.Members[1].IsActive = false
			peers.updateDepartures(test.after)
			if isServed := peers.getElapsed() < peers.servedUntil[1]; isServed != test.isServed {
				t.Fatalf("CRED-6: is_served=%t, expected %t", isServed, test.isServed)
			}
		})
	}
}

func TestDefaultInboundLimitFollowsTheMembers(t *testing.T) {
	blockChain := testchain.New(t, 1, 1).OpenChain(new(memstore.Store), chain.Options{})
	members := blockChain.GetView().HeadState.Members
	members[1].IsActive = false
	for expected, options := range map[int]Options{0: {IsMaxPeersFixed: true}, len(members) - 1: {}, 48: {MaxPeers: 48}} {
		peers := &Network{Options: options}
		peers.Identity = &wire.Identity{IdentityOptions: wire.IdentityOptions{Chain: blockChain}}
		if actual := peers.getInboundLimit(); actual != expected {
			t.Errorf("NET-PEERS-3: limit=%d, expected %d", actual, expected)
		}
	}
}
