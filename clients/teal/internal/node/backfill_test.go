package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// newJoinedFixture returns a ready node that has the latest checkpoint of server and the blocks after it.
func newJoinedFixture(t *testing.T, server *fixture) *fixture {
	f := newFixture(t, server.GetClockSlot())
	headers, err := server.EvaluateSnapshot().GetHeaders(types.NewPlainPosition(f.adoptCheckpoint(t, server)+1), types.GetMaxPosition(), 64)
	testchain.Check(t, err)
	for _, signed := range headers {
		block, err := server.store.GetBlock(signed.Header.ComputeRoot())
		testchain.Check(t, err)
		testchain.Check(t, f.Chain.ImportFetched(block))
	}
	f.becomeReady()
	return f
}

func TestCheckpointSyncOverTheEndOfAStallBackfillsTheStall(t *testing.T) {
	for laterBlockCount, expectedSlot := range map[int]uint64{16: 8, 32: 56} {
		synctest.Test(t, func(t *testing.T) {
			server := newFixture(t, 1)
			server.importBlocks(t, 20, true)
			server.importBlocks(t, 40, false)
			server.importBlocks(t, laterBlockCount, true)
			f := newJoinedFixture(t, server)
			testchain.Check(t, f.store.SetRetainEpochs(2))
			f.setPeerPort(servingPorts{server: server})
			f.runSyncer(t, 4)
			if limit, earliest := f.store.GetRetentionSlot(), f.store.GetEarliestSlot(); limit != expectedSlot || earliest > limit {
				t.Errorf("%d slots after the stall: backfill_slot=%d and earliest_slot=%d, expected %d and at most that",
					laterBlockCount, limit, earliest, expectedSlot)
			}
		})
	}
}

// upgradingPorts has a peer without records, and one that lacks REQ-RECORD-2 until it reconnects at upgradedAt.
type upgradingPorts struct {
	servingPorts
	upgradedAt   time.Time
	requestCount *atomic.Int64
}

func (p upgradingPorts) ListStatuses() []wire.PeerStatus {
	statuses := append(p.servingPorts.ListStatuses(), p.servingPorts.ListStatuses()...)
	statuses[1].Key = types.EdKey{1}
	if time.Now().After(p.upgradedAt) {
		statuses[1].ConnectedAt = p.upgradedAt
	}
	return statuses
}

func (p upgradingPorts) Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func([]byte) error) error {
	if kind == wire.RequestRecordAt {
		p.requestCount.Add(1)
		if key[0] == 0 {
			return wire.ErrUnavailable
		} else if !time.Now().After(p.upgradedAt) {
			return wire.ErrInvalidRequest
		}
	}
	return p.servingPorts.Request(ctx, key, kind, request, receive)
}

func TestRecordBackfillIsRepeatedAfterAPeerIsUpgraded(t *testing.T) {
	for _, test := range []struct {
		upgradeSlots, runSlots int64
		isRepeatExpected       bool
	}{{6, 22, true}, {6, 14, false}, {30, 22, false}} {
		synctest.Test(t, func(t *testing.T) {
			server := newFixture(t, 1)
			server.importBlocks(t, 76, true)
			f := newJoinedFixture(t, server)
			ports := upgradingPorts{servingPorts{server: server}, time.Now().Add(f.Network.GetDuration(test.upgradeSlots)), new(atomic.Int64)}
			f.setPeerPort(ports)
			f.runSyncer(t, test.runSlots)
			record, err := f.store.GetRecord(types.NewPlainPosition(1))
			testchain.Check(t, err)
			if slot, count := record.SourceHeader.GetSlot(), ports.requestCount.Load(); (slot == 1) != test.isRepeatExpected ||
				(count > 2) != test.isRepeatExpected {
				t.Errorf("%+v: the first record has source_slot=%d after %d requests", test, slot, count)
			}
		})
	}
}

func TestHeadersSkipNoBlockWhileTheBackfillReachesThem(t *testing.T) {
	server := newFixture(t, 1)
	server.importBlocks(t, 36, true)
	f := newJoinedFixture(t, server)
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	defer readers.Wait()
	defer cancel()
	for range 8 {
		readers.Go(func() {
			for ctx.Err() == nil {
				firstSlot := max(f.store.GetEarliestSlot(), 2) - 1
				headers, err := f.snapshot.Load().GetHeaders(types.NewPlainPosition(firstSlot), types.GetMaxPosition(), 1)
				if !errors.Is(err, history.ErrUnavailable) && (len(headers) != 1 || headers[0].Header.GetSlot() != firstSlot) {
					t.Errorf("error=%v with %d headers, expected the header of slot=%d", err, len(headers), firstSlot)
					return
				}
			}
		})
	}
	for child := server.EvaluateSnapshot().Checkpoint; child.Height > 1; {
		block, err := server.store.GetBlock(child.ParentRoot)
		testchain.Check(t, err)
		testchain.Check(t, f.store.PutAncestor(child.ComputeRoot(), block))
		child = block.Header
	}
}
