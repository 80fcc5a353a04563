package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// outdatedAnchorPorts has member 1, whose checkpoint is old and whose chunks each take chunkDelay. Member 2 connects
// once the first chunk is requested.
type outdatedAnchorPorts struct {
	servingPorts
	current       servingPorts
	chunkDelay    time.Duration
	downloadStart chan struct{}
}

func (p outdatedAnchorPorts) ListStatuses() []wire.PeerStatus {
	statuses := p.servingPorts.ListStatuses()
	if len(p.downloadStart) > 0 {
		status := p.current.ListStatuses()[0]
		status.Member, status.Key = 2, types.EdKey{2}
		statuses = append(statuses, status)
	}
	return statuses
}

func (p outdatedAnchorPorts) Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func([]byte) error) error {
	if key[0] == 2 {
		return p.current.Request(ctx, key, kind, request, receive)
	}
	return p.servingPorts.Request(ctx, key, kind, request, func(frame []byte) error {
		if kind == wire.RequestChunks {
			select {
			case p.downloadStart <- struct{}{}:
			default:
			}
			select {
			case <-time.After(p.chunkDelay):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return receive(frame)
	})
}

// SYNC-FETCH-3, step 6
func TestTrickledChunksOfAnOutdatedAnchorDoNotHoldAJoiner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The state has 12 chunks of accounts, which member 1 would deliver in over 12 slots.
		openAt := func(clockSlot int64) *fixture {
			return openFixture(t, clockSlot, testchain.New(t, 12*types.ChunkElements, 1, 8))
		}
		outdated, current, joiner := openAt(1), openAt(1), openAt(60)
		outdated.importBlocks(t, 12, true)
		current.importBlocks(t, 60, true)
		joiner.setPeerPort(outdatedAnchorPorts{
			servingPorts: servingPorts{server: outdated}, current: servingPorts{server: current},
			chunkDelay: wire.GetResponseTimeout(joiner.Network.GetDuration(1)) * 9 / 10, downloadStart: make(chan struct{}, 1),
		})
		joiner.runSyncer(t, 8)
		expected := current.EvaluateSnapshot().GetFinalized().Header.Position
		if actual := joiner.EvaluateSnapshot().GetFinalized().Header.Position; actual != expected {
			t.Errorf("finalized_slot=%d, expected %d", actual, expected)
		}
	})
}
