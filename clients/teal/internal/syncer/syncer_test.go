package syncer

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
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

func (*passRecorder) IsBacked() bool                                      { return true }
func (*passRecorder) GetTimeMs() int64                                    { return 0 }
func (r *passRecorder) GetView() *chain.View                              { return r.tree.GetView() }
func (r *passRecorder) GetSyncState() (State, time.Time)                  { return StateSyncing, r.syncingSince }
func (r *passRecorder) UpdateChain(update func(*chain.Chain) error) error { return update(r.tree) }
func (r *passRecorder) FinishPass(pass Pass) readiness.Decision {
	r.passes = append(r.passes, pass)
	return readiness.Decision{}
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
			New(node, peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler)).runPassAndWait(t.Context(), node.syncingSince)
			if len(node.passes) != 1 || len(node.passes[0].Statuses) != 1+expectedCount {
				t.Errorf("receive_offset=%s: passes=%+v, expected one with the statuses of %d live peers", receiveOffset, node.passes, expectedCount)
			}
		})
	}
}

func TestOnlyAFreshStatusOfAnEstablishedBackedPeerVouches(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	tree := newGenesisChain(t, builder)
	fresh, delayed := wire.Status{Head: tree.GetHead().Header, ClockMs: 2000}, wire.Status{Head: tree.GetHead().Header, ClockMs: 2001}
	statuses := []wire.PeerStatus{
		{Status: fresh, IsEstablished: true}, {Status: fresh}, {Status: delayed, IsEstablished: true}, {Status: fresh, IsEstablished: true, IsUnbacked: true},
	}
	passStatuses := map[types.EdKey]wire.Status{}
	for index := range statuses {
		statuses[index].Key, statuses[index].IsLive = types.EdKey{byte(index)}, true
		passStatuses[statuses[index].Key] = statuses[index].Status
	}
	view := ViewPeers(&builder.Verifier.Config, tree.GetView(), fixedStatusPeers{statuses: statuses}, passStatuses, 0)
	for index := range statuses {
		if peer := &view.Peers[index]; !view.HasCompletedPass(peer) || view.IsVouching(peer) != (index == 0) {
			t.Errorf("peer=%d: completes=%t and vouches=%t, expected all to complete and only peer 0 to vouch",
				index, view.HasCompletedPass(peer), view.IsVouching(peer))
		}
	}
}

func TestExclusionsOfOneClientSpareTheMembersOtherClients(t *testing.T) {
	var statuses []wire.PeerStatus
	for index, client := range []string{"a", "a", "b", "a", "c"} {
		statuses = append(statuses, wire.PeerStatus{Key: types.EdKey{byte(index)}, Client: client, IsLive: true})
	}
	peers := newReputation(SystemClock{}, time.Hour)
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

func TestCurrentPeerWithAFutureHeadIsAhead(t *testing.T) {
	builder := testchain.New(t, 4, 1, 8)
	network, view := builder.Verifier.Network, newGenesisChain(t, builder).GetView()
	for slot, expected := range map[int64]uint64{13: 1, 16: 0} {
		status := wire.Status{ClockMs: uint64(network.GetSlotStartMs(slot)), Head: types.BlockHeader{Position: types.NewPlainPosition(uint64(slot)), Height: 3}}
		survey := SurveyPeers(network, view, fixedStatusPeers{statuses: []wire.PeerStatus{{Status: status, Member: 1, IsLive: true}}}, 0, network.GetSlotStartMs(10))
		if survey.AheadStake != expected {
			t.Errorf("peer slot=%d: ahead_stake=%d, expected %d", slot, survey.AheadStake, expected)
		}
	}
}

func sleepUnlessDone(ctx context.Context, duration time.Duration) {
	(&Syncer{clock: SystemClock{}}).waitForTimeout(ctx, duration, nil)
}
