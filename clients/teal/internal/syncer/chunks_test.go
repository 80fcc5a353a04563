package syncer

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/merkle"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

var bootKey, lateKey = types.EdKey{1}, types.EdKey{2}

// chunkServers has a boot node that answers nothing until it fails, and any other peers, which serve.
type chunkServers struct {
	Peers
	Node
	t           *testing.T
	chunks      [][]byte
	bootFailure chan struct{}

	mutex     sync.Mutex
	statuses  []wire.PeerStatus
	requested map[types.EdKey]int
}

func (c *chunkServers) ExitOnError(err error) { testchain.Check(c.t, err) }

func (c *chunkServers) ListStatuses() []wire.PeerStatus { return slices.Clone(c.statuses) }

func (c *chunkServers) Request(ctx context.Context, key types.EdKey, _ uint8, request any, receive func([]byte) error) error {
	indices := request.(*wire.ChunksRequest).Indices
	c.mutex.Lock()
	c.requested[key] += len(indices)
	c.mutex.Unlock()
	if key[0] == bootKey[0] {
		select {
		case <-c.bootFailure:
		case <-ctx.Done():
		}
		return wire.ErrUnavailable
	}
	for _, index := range indices {
		if err := receive(c.chunks[index]); err != nil {
			return err
		}
	}
	return nil
}

func newChunkedState(chunkCount uint64) ([]byte, [][]byte, *types.CheckpointAnchor) {
	data := make([]byte, chunkCount*types.ChunkElements*types.AccountSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	chunks := slices.Collect(slices.Chunk(data, len(data)/int(chunkCount)))
	anchor := &types.CheckpointAnchor{Manifest: types.StateManifest{AccountCount: chunkCount * types.ChunkElements}}
	for _, chunk := range chunks {
		root := merkle.ComputeRoot(types.Accounts(chunk).ComputeRecordRoots(), merkle.GetDepth(types.ChunkElements))
		anchor.Manifest.AccountChunkRoots = append(anchor.Manifest.AccountChunkRoots, root)
	}
	return data, chunks, anchor
}

func TestDownloadUsesPeersThatConnectLater(t *testing.T) {
	const chunkCount, bootShare = 12, chunksPerRequest * maxChunkRequestsPerPeer
	data, chunks, anchor := newChunkedState(chunkCount)
	chainStore, err := store.Open(t.TempDir())
	testchain.Check(t, err)
	defer chainStore.Close()
	synctest.Test(t, func(t *testing.T) {
		servers := &chunkServers{t: t, chunks: chunks, bootFailure: make(chan struct{}),
			statuses: []wire.PeerStatus{{Key: bootKey}}, requested: map[types.EdKey]int{}}
		syncer := New(servers, servers, SystemClock{}, chainStore, committee.NewVerifier(types.NewNetwork(types.Config{}, types.Root{})),
			slog.New(slog.DiscardHandler))
		result := make(chan []byte)
		go func() {
			actual, _ := syncer.fetchChunks(t.Context(), anchor)
			result <- actual
		}()
		synctest.Wait()
		servers.statuses = append(servers.statuses, wire.PeerStatus{Key: lateKey})
		syncer.Wake()
		synctest.Wait()
		if boot, late := servers.requested[bootKey], servers.requested[lateKey]; boot != bootShare || late != chunkCount-bootShare {
			t.Errorf("requested chunks=%d and %d, expected %d from the boot node and %d from the late peer", boot, late, bootShare, chunkCount-bootShare)
		}
		close(servers.bootFailure)
		if !bytes.Equal(<-result, data) {
			t.Error("the downloaded data differs from the state after the boot node failed")
		}
	})
}

func TestSlowMemberDoesNotHoldItsChunks(t *testing.T) {
	data, chunks, anchor := newChunkedState(40)
	chainStore, err := store.Open(t.TempDir())
	testchain.Check(t, err)
	defer chainStore.Close()
	synctest.Test(t, func(t *testing.T) {
		servers := &chunkServers{t: t, chunks: chunks, requested: map[types.EdKey]int{}}
		for index := range byte(8) {
			servers.statuses = append(servers.statuses, wire.PeerStatus{Key: types.EdKey{bootKey[0], index}, IsLive: true})
		}
		servers.statuses = append(servers.statuses, wire.PeerStatus{Key: lateKey, Member: 1, IsLive: true})
		syncer := New(servers, servers, SystemClock{}, chainStore, committee.NewVerifier(types.NewNetwork(types.Config{}, types.Root{})),
			slog.New(slog.DiscardHandler))
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		start := time.Now()
		actual, _ := syncer.fetchChunks(ctx, anchor)
		if isComplete := bytes.Equal(actual, data); !isComplete || time.Since(start) != minSlowFetchTimeout {
			t.Errorf("is_complete=%t after %s, expected the state after %s", isComplete, time.Since(start), minSlowFetchTimeout)
		}
	})
}
