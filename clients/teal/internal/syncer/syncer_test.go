package syncer

import (
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

type fixedStatusPeers struct {
	Peers
	statuses []wire.PeerStatus
}

func (fixedStatusPeers) IsConfigured() bool                { return true }
func (p fixedStatusPeers) ListStatuses() []wire.PeerStatus { return slices.Clone(p.statuses) }

type roundRecorder struct {
	Node
	tree         *chain.Chain
	syncingSince time.Time
	rounds       []Round
}

func (*roundRecorder) GetTimeMs() int64                                    { return 0 }
func (r *roundRecorder) GetView() *chain.View                              { return r.tree.GetView() }
func (r *roundRecorder) GetSyncState() (State, time.Time)                  { return StateSyncing, r.syncingSince }
func (r *roundRecorder) UpdateChain(update func(*chain.Chain) error) error { return update(r.tree) }
func (r *roundRecorder) FinishRound(round Round)                           { r.rounds = append(r.rounds, round) }

// SYNC-ROUND-4: a source's new status starts the round, and only the live peer can complete it.
func TestOnlyStatusOfCurrentPeriodCompletesRound(t *testing.T) {
	for receiveOffset, expectedCount := range map[time.Duration]int{-time.Millisecond: 0, time.Millisecond: 1} {
		synctest.Test(t, func(t *testing.T) {
			builder := testchain.New(t, 4, 1, 8)
			tree, err := chain.NewAtGenesis(chain.Parameters{
				Verifier: builder.Verifier, GenesisSet: builder.State.Core.Sets.Active, Store: chain.NewMemoryStore(),
			}, builder.State, builder.Block)
			testchain.Check(t, err)
			node, status := &roundRecorder{tree: tree, syncingSince: time.Now()}, wire.Status{Head: tree.GetHead().Header}
			time.Sleep(time.Millisecond)
			peers := fixedStatusPeers{statuses: []wire.PeerStatus{
				{Status: status, Key: types.EdKey{1}, IsLive: true, ReceivedAt: node.syncingSince.Add(receiveOffset)},
				{Status: status, Key: types.EdKey{2}, ReceivedAt: time.Now()},
			}}
			New(node, peers, nil, builder.Verifier, slog.New(slog.DiscardHandler)).runRoundAndWait(t.Context(), node.syncingSince)
			if len(node.rounds) != 1 || node.rounds[0].CompletedCount != expectedCount {
				t.Errorf("receive_offset=%s: rounds=%+v, expected one with CompletedCount=%d", receiveOffset, node.rounds, expectedCount)
			}
		})
	}
}
