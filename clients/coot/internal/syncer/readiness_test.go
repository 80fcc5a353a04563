package syncer

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// readinessFixture is a node of member 0 with the synced marker and an old head. Each of the four members has a quarter of the stake.
type readinessFixture struct{ *pauseFixture }

func newReadinessFixture(t *testing.T) readinessFixture {
	f := readinessFixture{newPauseFixture(t, true)}
	f.syncer.AssumeSynced = false
	return f
}

// runSlots delivers a status of each of members in each slot. It has the node's head and clock, unless edit changes them.
func (f readinessFixture) runSlots(slotCount int, edit func(*wire.PeerStatus), members ...uint64) {
	for range slotCount {
		f.advanceClock(1)
		for _, member := range members {
			f.receiveStatus(wire.PeerStatus{Key: types.EdKey{byte(member)}, Member: member, IsEstablished: true})
			edit(&f.statuses[len(f.statuses)-1])
		}
		f.syncer.HandleTick()
		f.syncer.Step(f.t.Context())
	}
}

func (f readinessFixture) expectState(expected State) {
	f.t.Helper()
	if state := f.syncer.RefreshState(); state != expected {
		f.t.Fatalf("state=%s at clock_slot=%d, expected %s", state, f.syncer.getClockSlot(), expected)
	}
}

func keepStatus(*wire.PeerStatus) {}

func delayBySlots(slotCount uint64) func(*wire.PeerStatus) {
	return func(peer *wire.PeerStatus) { peer.ClockMs -= slotCount * 6000 }
}

func TestOnlyFreshEstablishedBackedStakeVouches(t *testing.T) {
	for name, edit := range map[string]func(*wire.PeerStatus){
		"cut off from its signers": func(peer *wire.PeerStatus) { peer.IsUnbacked = true },
		"delayed status":           delayBySlots(3),
		"joining peer":             func(peer *wire.PeerStatus) { peer.IsEstablished = false },
		"quarter":                  func(peer *wire.PeerStatus) { peer.Member = 0 },
	} {
		t.Run(name, func(t *testing.T) {
			f := newReadinessFixture(t)
			f.runSlots(4, edit, 1)
			f.expectState(Syncing)
			f.runSlots(1, keepStatus, 1)
			f.expectState(Ready)
		})
	}
}

func TestReadinessEndsWithItsEvidence(t *testing.T) {
	moveAhead := func(peer *wire.PeerStatus) {
		peer.Head = types.BlockHeader{Position: types.NewSlotPosition(9), Height: 3}
	}
	for name, test := range map[string]struct {
		edit     func(*wire.PeerStatus)
		members  []uint64
		expected State
	}{
		"no current peer":  {delayBySlots(6), []uint64{1}, Syncing},
		"half is ahead":    {moveAhead, []uint64{1, 2}, Syncing},
		"quarter is ahead": {moveAhead, []uint64{1}, Ready},
	} {
		t.Run(name, func(t *testing.T) {
			f := newReadinessFixture(t)
			f.runSlots(2, keepStatus, 1)
			f.expectState(Ready)
			f.runSlots(3, test.edit, test.members...)
			f.expectState(test.expected)
		})
	}
}

func TestCertificateEndsReadinessWithoutATick(t *testing.T) {
	f := newReadinessFixture(t)
	f.runSlots(2, keepStatus, 1)
	f.receiveCertificateOfMissingBlock()
	f.expectState(Ready)
	f.advanceClock(timing.ProofTimeout)
	f.expectState(Syncing)
}

func TestExcludedPeerIsUsedIfNoOtherHasTheWaitingSource(t *testing.T) {
	f, network := newReadinessFixture(t), testchain.New(t, 1, 1)
	blocks := extendChain(network, network.OpenChain(new(memstore.Store), chain.Options{}), network.Genesis, 3)
	f.syncer.Chain.HandleCertificate(&blocks[2].Body.Certificates[0], network.Genesis.State.Committee)
	server := wire.PeerStatus{Key: types.EdKey{2}, Member: 2, Status: types.Status{FinalizedHorizon: types.NewSlotPosition(1)}}
	f.receiveStatus(wire.PeerStatus{Key: types.EdKey{1}, Member: 1})
	f.receiveStatus(server)
	f.syncer.excludePeer(&server, false, wire.ErrTimeout)
	if peerCount := len(f.syncer.listPeers()); peerCount != 2 {
		t.Fatalf("SYNC-ROUND-3: peer_count=%d, expected 2", peerCount)
	}
}

func TestOneClientsFalseHeadsStopNoNode(t *testing.T) {
	f := newReadinessFixture(t)
	// Peers 1 to 3 are correct. Peers 5 to 7 belong to the same members.
	distort := func(peer *wire.PeerStatus) {
		if peer.Member >= testchain.MemberCount {
			peer.Member, peer.Client, peer.Head = peer.Member-testchain.MemberCount, "faulty", types.BlockHeader{Position: types.NewSlotPosition(9), Height: 9}
		}
	}
	f.runSlots(2, distort, 1, 2, 3, 5, 6, 7)
	for range 4 {
		f.runSlots(1, distort, 1, 2, 3, 5, 6, 7)
		f.expectState(Ready)
	}
}

func TestExclusionExtendsToOtherClientsOnlyFromTwo(t *testing.T) {
	for secondClient, expectedCount := range map[string]int{"faulty": 1, "other": 0} {
		f := newReadinessFixture(t)
		for index, client := range []string{"faulty", secondClient, "faulty", "correct"} {
			f.receiveStatus(wire.PeerStatus{Key: types.EdKey{byte(index)}, Member: 1, Client: client})
		}
		f.syncer.excludePeer(&f.statuses[0], true, wire.ErrInvalid)
		f.syncer.excludePeer(&f.statuses[1], true, wire.ErrInvalid)
		if usableCount := len(f.syncer.listPeers()); usableCount != expectedCount {
			t.Errorf("NET-MEMBER-2: usable_count=%d with second_client=%s, expected %d", usableCount, secondClient, expectedCount)
		}
	}
}

func TestMarkerIsWrittenOnlyIfReadyAfterGenesis(t *testing.T) {
	for _, isClockStepped := range []bool{false, true} {
		f := readinessFixture{newPauseFixture(t, false)}
		f.clock.offset = -f.syncer.getDuration(pauseSlots + 3)
		f.syncer = New(f.syncer.Options)
		f.runSlots(1, keepStatus, 1)
		f.expectState(Ready)
		if isClockStepped {
			f.clock.offset = 0
		}
		f.runSlots(4, keepStatus, 1, 2)
		if hasMarker := f.syncer.Chain.HasFlag(syncedFlag); hasMarker == isClockStepped {
			t.Errorf("SYNC-MARKER-1: has_marker=%t with is_clock_stepped=%t, expected the opposite", hasMarker, isClockStepped)
		}
	}
}

func TestLaggingPeersDoNotOutvoteDelayedReadyOnes(t *testing.T) {
	f := newReadinessFixture(t)
	f.runSlots(4, func(peer *wire.PeerStatus) {
		if peer.Member > 1 {
			peer.IsReady = true
			delayBySlots(pauseSlots)(peer)
		}
	}, 1, 2, 3)
	f.expectState(Syncing)
	f.runSlots(1, keepStatus, 1, 2, 3)
	f.expectState(Ready)
}

func TestRecentCertificateAboveTheHeadKeepsTheNodeSyncing(t *testing.T) {
	f := newReadinessFixture(t)
	f.receiveCertificateOfMissingBlock()
	f.runSlots(types.MaxCertificateAge, keepStatus, 1)
	f.expectState(Syncing)
	f.runSlots(1, keepStatus, 1)
	f.expectState(Ready)
}

func (f readinessFixture) receiveCertificateOfMissingBlock() {
	network := testchain.New(f.t, 1, 1)
	missing := network.ExtendChain(network.Genesis, pauseSlots, types.BlockBody{})
	f.syncer.Chain.HandleCertificate(&network.ExtendCertified(missing).Body.Certificates[0], missing.State.Committee)
}

func TestClockStakeCountsOnlyTheNodesThatAgree(t *testing.T) {
	f := newReadinessFixture(t)
	// Peer 6 is a second node of member 2, whose stake of 1 is then rounded down to 0.
	f.runSlots(1, func(peer *wire.PeerStatus) {
		if peer.Member == 6 {
			peer.Member = 2
			delayBySlots(600)(peer)
		}
	}, 1, 2, 6)
	if survey := f.syncer.SurveyPeers(); survey.ClockStake != 2 || survey.ReachedStake != 3 || survey.TotalStake != 4 {
		t.Fatalf("NET-STATUS-5: survey=%+v, expected clock_stake=2 reached_stake=3 total_stake=4", survey)
	}
}

func TestReadyPeersWithWrongClocksDoNotProlongAnOutage(t *testing.T) {
	for name, offsetSlots := range map[string]int64{"behind": -3, "ahead": 600, "before the head": -600} {
		t.Run(name, func(t *testing.T) {
			f := newReadinessFixture(t)
			f.runSlots(2, func(peer *wire.PeerStatus) {
				if peer.Member > 1 {
					peer.IsReady, peer.ClockMs = true, uint64(int64(peer.ClockMs)+offsetSlots*6000)
				}
			}, 1, 2, 3)
			f.expectState(Ready)
		})
	}
}

func TestFutureHeadIsAheadOnlyFromACurrentPeer(t *testing.T) {
	for offsetSlots, expected := range map[uint64]State{3: Syncing, 600: Ready} {
		f := newReadinessFixture(t)
		f.runSlots(2, keepStatus, 1)
		f.expectState(Ready)
		f.runSlots(3, func(peer *wire.PeerStatus) {
			if peer.Member > 1 {
				peer.ClockMs += offsetSlots * 6000
				peer.Head = types.BlockHeader{Position: types.NewSlotPosition(uint64(f.syncer.getClockSlot()) + offsetSlots), Height: 3}
			}
		}, 1, 2, 3)
		f.expectState(expected)
	}
}
