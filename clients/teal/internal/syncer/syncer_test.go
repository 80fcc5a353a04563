package syncer

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func newGenesisChain(t *testing.T, builder *testchain.Builder) *chain.Chain {
	tree, err := chain.NewAtGenesis(chain.Parameters{
		Verifier: builder.Verifier, GenesisSet: builder.State.Core.Sets.Active, Store: chain.NewMemoryStore(),
	}, builder.State, builder.Block)
	testchain.Check(t, err)
	return tree
}

type fixedStatusPeers struct {
	Peers
	statuses []wire.PeerStatus
}

func (*passRecorder) ArePeersConfigured() bool             { return true }
func (p fixedStatusPeers) ListStatuses() []wire.PeerStatus { return slices.Clone(p.statuses) }

func (fixedStatusPeers) ListSilentStatuses() []wire.PeerStatus { return nil }

type passRecorder struct {
	Node
	tree         *chain.Chain
	syncingSince time.Time
	passes       []Pass
}

func (*passRecorder) GetTimeMs() int64                                    { return 0 }
func (r *passRecorder) GetView() *chain.View                              { return r.tree.GetView() }
func (r *passRecorder) GetSyncState() (State, time.Time)                  { return StateSyncing, r.syncingSince }
func (r *passRecorder) UpdateChain(update func(*chain.Chain) error) error { return update(r.tree) }
func (r *passRecorder) FinishPass(pass Pass) Verdict {
	r.passes = append(r.passes, pass)
	return VerdictSyncing
}

// SYNC-ROUND-4: an unverified peer's new status starts the pass, and only the live peer can complete it.
func TestOnlyStatusOfCurrentPeriodCompletesPass(t *testing.T) {
	for receiveOffset, expectedCount := range map[time.Duration]int{-time.Millisecond: 0, time.Millisecond: 1} {
		synctest.Test(t, func(t *testing.T) {
			builder := testchain.New(t, 4, 1, 8)
			tree := newGenesisChain(t, builder)
			node, status := &passRecorder{tree: tree, syncingSince: time.Now()}, wire.Status{Head: tree.GetHead().Header}
			time.Sleep(time.Millisecond)
			peers := fixedStatusPeers{statuses: []wire.PeerStatus{
				{Status: status, Key: types.EdKey{1}, IsLive: true, ReceivedAt: node.syncingSince.Add(receiveOffset)},
				{Status: status, Key: types.EdKey{2}, ReceivedAt: time.Now()},
			}}
			New(node, peers, nil, builder.Verifier, slog.New(slog.DiscardHandler)).runPassAndWait(t.Context(), node.syncingSince)
			if len(node.passes) != 1 || len(node.passes[0].CompletedMembers) != expectedCount {
				t.Errorf("receive_offset=%s: passes=%+v, expected one with %d completed members", receiveOffset, node.passes, expectedCount)
			}
		})
	}
}

func TestOnlyAFreshStatusOfAnEstablishedPeerVouches(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	tree := newGenesisChain(t, builder)
	fresh, delayed := wire.Status{Head: tree.GetHead().Header, ClockMs: 2000}, wire.Status{Head: tree.GetHead().Header, ClockMs: 2001}
	statuses := []wire.PeerStatus{{Status: fresh, IsEstablished: true}, {Status: fresh}, {Status: delayed, IsEstablished: true}}
	for index := range statuses {
		status := &statuses[index]
		status.Key, status.Member, status.IsLive, status.ReceivedAt = types.EdKey{byte(index)}, uint64(index), true, time.Now()
	}
	pass := New(&passRecorder{tree: tree}, fixedStatusPeers{statuses: statuses}, nil, builder.Verifier, slog.New(slog.DiscardHandler)).describePass(statuses, time.Time{})
	if len(pass.CompletedMembers) != 3 || !maps.Equal(pass.VouchingMembers, map[uint64]bool{0: true}) {
		t.Errorf("completed=%v and vouching=%v, expected all three and only member 0", pass.CompletedMembers, pass.VouchingMembers)
	}
}

func TestOneClientAloneCannotClaimABetterChain(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	tree := newGenesisChain(t, builder)
	for aheadClientCount := 1; aheadClientCount <= 2; aheadClientCount++ {
		var peers fixedStatusPeers
		for index := range 3 * testchain.MemberCount {
			status := wire.PeerStatus{Key: types.EdKey{byte(index)}, Member: uint64(index / 3), Client: strconv.Itoa(index % 3), IsLive: true, IsEstablished: true, ReceivedAt: time.Now()}
			status.Head = tree.GetHead().Header
			if index%3 < aheadClientCount {
				status.FinalizedHorizon = 50
			}
			peers.statuses = append(peers.statuses, status)
		}
		pass := New(&passRecorder{tree: tree}, peers, nil, builder.Verifier, slog.New(slog.DiscardHandler)).describePass(peers.statuses, time.Time{})
		verdict := (&Machine{HasSynced: true}).HandlePass(pass, Observation{ClockSlot: 100, Head: &tree.GetHead().Header, Voters: builder.State.GetCommittee()})
		isThirdAhead := SurveyPeers(builder.Verifier.Network, tree.GetView(), peers, 0, 0).IsThirdAhead
		if isThirdAhead != (aheadClientCount == 2) || (verdict == VerdictReady) == isThirdAhead {
			t.Errorf("ahead_client_count=%d: is_third_ahead=%t and verdict=%d, expected ready only for one client", aheadClientCount, isThirdAhead, verdict)
		}
	}
}

func TestExclusionsOfOneClientSpareTheMembersOtherClients(t *testing.T) {
	var statuses []wire.PeerStatus
	for index, client := range []string{"a", "a", "b", "a", "c"} {
		statuses = append(statuses, wire.PeerStatus{Key: types.EdKey{byte(index)}, Client: client, IsLive: true})
	}
	peers := newReputation(time.Hour)
	for index, expectedCount := range []int{4, 2, 0} {
		peers.excludePeer(&statuses[index], true)
		if count := len(peers.selectUsable(statuses)); count != expectedCount {
			t.Errorf("usable peers=%d after %d exclusions, expected %d", count, index+1, expectedCount)
		}
	}
}

func TestClockStakeCountsTheShareOfAMembersCurrentNodes(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8, func(genesis *types.Genesis) { genesis.Validators[0].Stake = 30 })
	peers := fixedStatusPeers{statuses: []wire.PeerStatus{{IsLive: true}, {IsLive: true, Status: wire.Status{ClockMs: 60_000}}}}
	if stake := SurveyPeers(builder.Verifier.Network, newGenesisChain(t, builder).GetView(), peers, 0, 0).ClockStake; stake != 20 {
		t.Errorf("clock_stake=%d with two of three nodes current, expected 20 of 30", stake)
	}
}

func TestLaggingPeersDoNotMakeEachOtherReady(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	tree := newGenesisChain(t, builder)
	head := tree.GetHead().Header
	for _, test := range []struct {
		certificateSlot                       uint64
		statusSlot                            int64
		areDelayedPeersReady, isReadyExpected bool
	}{{67, 4, false, true}, {68, 4, false, false}, {0, 4, true, false}, {0, 5, true, true}} {
		var peers fixedStatusPeers
		delayed := wire.Status{Head: head, ClockMs: uint64(builder.Verifier.GetSlotStartMs(test.statusSlot)), IsReady: test.areDelayedPeersReady}
		for index, status := range []wire.Status{{Head: head}, delayed, delayed} {
			peers.statuses = append(peers.statuses, wire.PeerStatus{Status: status, Key: types.EdKey{byte(index)}, Member: uint64(index + 1), IsLive: true, IsEstablished: true, ReceivedAt: time.Now()})
		}
		var monitor Monitor
		monitor.AddTarget(Target{Kind: TargetCertificate, Slot: test.certificateSlot})
		pass := New(&passRecorder{tree: tree}, peers, nil, builder.Verifier, slog.New(slog.DiscardHandler)).describePass(peers.statuses, time.Time{})
		observation := Observation{ClockSlot: 100, Head: &head, Voters: builder.State.GetCommittee(), MissingCertificateSlot: monitor.GetMissingCertificateSlot()}
		if verdict := (&Machine{HasSynced: true}).HandlePass(pass, observation); (verdict == VerdictReady) != test.isReadyExpected {
			t.Errorf("%+v: verdict=%d", test, verdict)
		}
	}
}

func TestCurrentPeerWithAFutureHeadIsAhead(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	network, view := builder.Verifier.Network, newGenesisChain(t, builder).GetView()
	for slot, expected := range map[int64]uint64{13: 1, 16: 0} {
		status := wire.Status{ClockMs: uint64(network.GetSlotStartMs(slot)), Head: types.BlockHeader{Slot: uint64(slot), Height: 3}}
		survey := SurveyPeers(network, view, fixedStatusPeers{statuses: []wire.PeerStatus{{Status: status, Member: 1, IsLive: true}}}, 0, network.GetSlotStartMs(10))
		if survey.AheadStake != expected {
			t.Errorf("peer slot=%d: ahead_stake=%d, expected %d", slot, survey.AheadStake, expected)
		}
	}
}
