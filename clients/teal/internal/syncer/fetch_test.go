package syncer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

type readyNode struct{ passRecorder }

func (*readyNode) GetSyncState() (State, time.Time)      { return StateReady, time.Time{} }
func (*readyNode) GetTimeMs() int64                      { return 1 << 50 }
func (*readyNode) GetSyncDelay(types.Root) time.Duration { return 0 }

type unresponsivePeers struct {
	fixedStatusPeers
	requestCount atomic.Int64
}

func (p *unresponsivePeers) Request(ctx context.Context, _ types.EdKey, _ uint8, _ any, _ func([]byte) error) error {
	p.requestCount.Add(1)
	<-ctx.Done()
	return ctx.Err()
}

func TestSlowMembersAreAskedOneTimeoutApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder := testchain.New(t, 4, 1, 8)
		tree, err := chain.NewAtGenesis(chain.Parameters{
			Verifier: builder.Verifier, GenesisSet: builder.State.Core.Sets.Active, Store: chain.NewMemoryStore(),
		}, builder.State, builder.Block)
		testchain.Check(t, err)
		peers := new(unresponsivePeers)
		syncer := New(&readyNode{passRecorder{tree: tree}}, peers, nil, builder.Verifier, slog.New(slog.DiscardHandler))
		for member := range byte(3) {
			status := wire.PeerStatus{Key: types.EdKey{member}, Member: uint64(member), IsLive: true, ReceivedAt: time.Now()}
			status.Head = types.BlockHeader{Slot: 1, Height: 1}
			syncer.reputation.setSlow(&status, true)
			syncer.reputation.setSlow(&status, false)
			peers.statuses = append(peers.statuses, status)
		}
		for expected := int64(1); expected <= 3; expected++ {
			syncer.followPeers(t.Context())
			synctest.Wait()
			if actual := peers.requestCount.Load(); actual != expected {
				t.Fatalf("request_count=%d, expected %d", actual, expected)
			}
			time.Sleep(syncer.getSlowTimeout())
		}
	})
}
