package syncer

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// tricklingPeers never complete a response and never time out, except that member 0 answers unavailable.
type tricklingPeers struct {
	fixedStatusPeers
	requestCount atomic.Int64
}

func (p *tricklingPeers) Request(ctx context.Context, key types.EdKey, _ uint8, _ any, _ func([]byte) error) error {
	if key[0] == 0 {
		p.requestCount.Add(1)
		return wire.ErrUnavailable
	}
	sleepUnlessDone(ctx, time.Hour)
	return context.Canceled
}

type pinnedNode struct{ passRecorder }

func (*pinnedNode) GetPendingPin() (types.Root, bool)       { return types.Root{1}, true }
func (*pinnedNode) GetUnestablishedPinSlot() (uint64, bool) { return 8, true }

func TestUnverifiedResponseDelaysAPassByATimeoutThatDoubles(t *testing.T) {
	chainStore, err := store.Open(t.TempDir())
	testchain.Check(t, err)
	defer chainStore.Close()
	for name, runStep := range map[string]func(*Syncer, context.Context){
		"anchor": func(s *Syncer, ctx context.Context) { s.syncFromCheckpoint(ctx, false) },
		"pin":    (*Syncer).fetchPinnedHeader,
	} {
		synctest.Test(t, func(t *testing.T) {
			builder, peers := testchain.New(t, 4, 1, 8), new(tricklingPeers)
			for member := range byte(2) {
				status := wire.Status{FinalizedHorizon: types.NewPlainPosition(100)}
				peers.statuses = append(peers.statuses, wire.PeerStatus{Status: status, Key: types.EdKey{member}, Member: uint64(member), IsLive: true})
			}
			syncer := New(&pinnedNode{passRecorder{tree: newGenesisChain(t, builder)}}, peers, SystemClock{}, chainStore, builder.Verifier,
				slog.New(slog.DiscardHandler))
			syncer.AwaitPinnedHeader(func(*types.BlockHeader) {})
			for attempt := range int64(3) {
				start := time.Now()
				runStep(syncer, t.Context())
				if expected := wire.GetResponseTimeout(syncer.slotDuration) << attempt; time.Since(start) != expected || peers.requestCount.Load() != attempt+1 {
					t.Errorf("%s, attempt=%d: duration=%s and request_count=%d for the other member, expected %s and one for each attempt",
						name, attempt, time.Since(start), peers.requestCount.Load(), expected)
				}
			}
		})
	}
}
