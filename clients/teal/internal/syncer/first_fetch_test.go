package syncer

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/readiness"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// duplicateRejectingNode is a syncing node for which every fetched block is a duplicate.
type duplicateRejectingNode struct{ passRecorder }

func (*duplicateRejectingNode) GetTimeMs() int64 { return 1 << 50 }
func (*duplicateRejectingNode) ImportFetched(block *types.SignedBlock) error {
	return types.Reject("SYNC-FETCH-2", types.CodeDuplicate, "the block of slot=%d is known", block.Header.Position)
}

// delayedPeers answers each request with the next of blocks after delay, and then times out.
type delayedPeers struct {
	unresponsivePeers
	blocks chan *types.SignedBlock
	delay  time.Duration
}

func (p *delayedPeers) Request(ctx context.Context, _ types.EdKey, _ uint8, _ any, receive func([]byte) error) error {
	if len(p.blocks) == 0 {
		sleepUnlessDone(ctx, wire.GetResponseTimeout(time.Second))
		return wire.ErrTimeout
	}
	sleepUnlessDone(ctx, p.delay)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return receive(ssz.Encode(<-p.blocks))
}

func TestFirstFetchDelaysReadinessUntilTimeoutOncePerPeriod(t *testing.T) {
	for name, knownBlockCount := range map[string]int{"no response": 0, "known blocks": 8} {
		synctest.Test(t, func(t *testing.T) {
			builder := testchain.New(t, 4, 1, 8)
			tree := newGenesisChain(t, builder)
			timeout := wire.GetResponseTimeout(builder.Verifier.GetDuration(1))
			peers := &delayedPeers{blocks: make(chan *types.SignedBlock, knownBlockCount), delay: timeout * 2 / 5}
			for range knownBlockCount {
				peers.blocks <- builder.Extend(1, state.Candidates{}, nil)
			}
			peers.statuses = []wire.PeerStatus{{Status: wire.Status{Head: types.BlockHeader{Position: types.NewPlainPosition(27), Height: 27}}, Member: 1,
				IsLive: true}}
			node := &duplicateRejectingNode{passRecorder{tree: tree}}
			syncer := New(node, peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler))
			for index, isFirst := range []bool{true, false, true} {
				if isFirst {
					node.syncingSince = time.Now()
				}
				time.Sleep(time.Millisecond)
				start := time.Now()
				peers.statuses[0].ReceivedAt = start
				ctx, cancel := context.WithTimeout(t.Context(), 8*timeout)
				expected := timeout + time.Duration(len(peers.blocks))*peers.delay
				syncer.runPassAndWait(ctx, node.syncingSince)
				syncer.fetches.Wait()
				cancel()
				if actual := node.passes[index].IsFetching; actual != isFirst {
					t.Errorf("%s: pass %d has IsFetching=%t, expected %t", name, index, actual, isFirst)
				}
				if actual := time.Since(start); isFirst && actual != expected {
					t.Errorf("%s: fetch %d has duration=%s, expected %s", name, index, actual, expected)
				}
				if syncer.firstFetches.hasOpenFetch(node.syncingSince) {
					t.Errorf("%s: hasOpenFetch=true after fetch %d ended, expected false", name, index)
				}
				peers.blocks = nil
			}
		})
	}
}

func TestKnownBlocksInSeparateResponsesDoNotHideASlowPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder, peers := testchain.New(t, 4, 1, 8), &delayedPeers{blocks: make(chan *types.SignedBlock, 20), delay: minSlowFetchTimeout * 3 / 4}
		node := &duplicateRejectingNode{passRecorder{tree: newGenesisChain(t, builder.Fork())}}
		for range cap(peers.blocks) {
			peers.blocks <- builder.Extend(1, state.Candidates{}, nil)
		}
		syncer, start := New(node, peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler)), time.Now()
		defer syncer.fetches.Wait()
		_ = syncer.runFetch(t.Context(), new(wire.PeerStatus), func(f *fetch) error {
			return f.fetchChain(wire.RequestBlocksAfter, types.GetMaxPosition(), func() bool { return true })
		})
		if actual := time.Since(start); actual != minSlowFetchTimeout {
			t.Errorf("the pass waited %s, expected %s", actual, minSlowFetchTimeout)
		}
	})
}

// fetchingNode answers every pass with the reason fetching.
type fetchingNode struct{ duplicateRejectingNode }

func (n *fetchingNode) FinishPass(pass Pass) readiness.Decision {
	n.passes = append(n.passes, pass)
	return readiness.Decision{Reason: readiness.ReasonFetching}
}

func TestFetchingTimeReachesTwoSlotsUnlessACertificateOrAPeriodRestartsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		builder, peers := testchain.New(t, 4, 1, 8), new(unresponsivePeers)
		node := &fetchingNode{duplicateRejectingNode{passRecorder{tree: newGenesisChain(t, builder.Fork())}}}
		syncer := New(node, peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler))
		expectPass := func(description string, expected time.Duration) {
			t.Helper()
			peers.statuses = []wire.PeerStatus{{IsLive: true, ReceivedAt: time.Now().Add(1)}}
			syncer.runPassAndWait(t.Context(), node.syncingSince)
			if actual := node.passes[len(node.passes)-1].FetchingTime; actual != expected {
				t.Fatalf("%s: fetching_time=%s, expected %s", description, actual, expected)
			}
		}
		slot := syncer.slotDuration
		expectPass("the first pass", 0)
		time.Sleep(slot / 2)
		expectPass("a late pass", slot*3/2)
		expectPass("the pass that is due at the limit", 2*slot)
		testchain.Check(t, node.tree.Import(builder.Extend(1, state.Candidates{}, nil), 1<<50))
		expectPass("a block without a certificate", 3*slot)
		testchain.Check(t, node.tree.Import(builder.Extend(1, state.Candidates{Certificates: builder.CertifyBlock()}, nil), 1<<50))
		expectPass("a certificate", 0)
		expectPass("the pass after it", slot)
		node.syncingSince = time.Now()
		expectPass("a new period", 0)
	})
}
