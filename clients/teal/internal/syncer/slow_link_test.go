package syncer

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	testPacketBytes = 4000
	testBlockBytes  = 3_000_000
)

// sharedLinkPeers are ten members whose responses share the node's downlink equally. A block counts as testBlockBytes.
type sharedLinkPeers struct {
	fixedStatusPeers
	link           chan struct{}
	bytesPerSecond time.Duration
	// getPacketDelay returns how long a member waits before the packet at offset.
	getPacketDelay func(member byte, offset int) time.Duration
	block          []byte
	chunks         [][]byte
	receivedBytes  atomic.Int64
}

func (p *sharedLinkPeers) transmitFrame(ctx context.Context, member byte, size int) error {
	for offset := 0; offset < size && ctx.Err() == nil; offset += testPacketBytes {
		sleepUnlessDone(ctx, p.getPacketDelay(member, offset))
		p.link <- struct{}{}
		time.Sleep(testPacketBytes * time.Second / p.bytesPerSecond)
		<-p.link
		p.receivedBytes.Add(testPacketBytes)
		wire.ReportRead(ctx, testPacketBytes)
	}
	return ctx.Err()
}

func (p *sharedLinkPeers) Request(ctx context.Context, key types.EdKey, _ uint8, request any, receive func([]byte) error) error {
	chunksRequest, isForChunks := request.(*wire.ChunksRequest)
	if !isForChunks {
		if p.transmitFrame(ctx, key[0], testBlockBytes) == nil {
			_ = receive(p.block)
		}
		return ctx.Err()
	}
	for _, index := range chunksRequest.Indices {
		if err := p.transmitFrame(ctx, key[0], len(p.chunks[index])); err != nil {
			return err
		}
		if err := receive(p.chunks[index]); err != nil {
			return err
		}
	}
	return nil
}

type downloadingNode struct {
	passRecorder
	t *testing.T
}

func (n *downloadingNode) ExitOnError(err error) { testchain.Check(n.t, err) }

// downloadOverLink fetches an anchor block if chunkCount is 0, or else a state. It returns the duration, and the
// received bytes relative to the size.
func downloadOverLink(t *testing.T, peers *sharedLinkPeers, chunkCount uint64) (duration time.Duration, byteRatio float64) {
	chainStore, err := store.Open(t.TempDir())
	testchain.Check(t, err)
	defer chainStore.Close()
	synctest.Test(t, func(t *testing.T) {
		builder := testchain.New(t, 4, 1, 8)
		peers.link = make(chan struct{}, 1)
		for member := range byte(10) {
			peers.statuses = append(peers.statuses, wire.PeerStatus{Key: types.EdKey{member}, Member: uint64(member), IsLive: true})
		}
		syncer := New(&downloadingNode{t: t}, peers, SystemClock{}, chainStore, builder.Verifier, slog.New(slog.DiscardHandler))
		start, size, isComplete := time.Now(), testBlockBytes, false
		if chunkCount == 0 {
			block := builder.Extend(1, state.Candidates{}, nil)
			anchor := &types.CheckpointAnchor{Manifest: *types.NewStateManifest(&builder.State.Core, new(builder.State.ComputeChunkRoots()))}
			anchor.Record.SourceHeader, peers.block = block.Header, ssz.Encode(block)
			isComplete = syncer.fetchAnchorBlock(t.Context(), anchor) != nil
		} else {
			expected, chunks, anchor := newChunkedState(chunkCount)
			peers.chunks, size = chunks, len(expected)
			actual, _ := syncer.fetchChunks(t.Context(), anchor)
			isComplete = bytes.Equal(actual, expected)
		}
		duration, byteRatio = time.Since(start), float64(peers.receivedBytes.Load())/float64(size)
		t.Logf("chunk_count=%d duration=%s byte_ratio=%.2f", chunkCount, duration, byteRatio)
		if !isComplete {
			t.Errorf("chunk_count=%d: the download was abandoned", chunkCount)
		}
	})
	return duration, byteRatio
}

func TestRepeatedRequestsDoNotShareASlowDownlinkForLong(t *testing.T) {
	const maxByteRatio = 1.7
	for _, chunkCount := range []uint64{0, 6, 40} {
		peers := &sharedLinkPeers{bytesPerSecond: 190_000, getPacketDelay: func(byte, int) time.Duration { return 0 }}
		if _, byteRatio := downloadOverLink(t, peers, chunkCount); byteRatio > maxByteRatio {
			t.Errorf("chunk_count=%d: byte_ratio=%.2f, expected at most %.1f", chunkCount, byteRatio, maxByteRatio)
		}
	}
}

func TestSlowMembersThatKeepSendingDoNotHoldADownload(t *testing.T) {
	const maxDuration = 6 * time.Second
	for name, getDelay := range map[string]func(offset int) time.Duration{
		"steady": func(int) time.Duration { return 100 * time.Millisecond },
		"fast, then slow": func(offset int) time.Duration {
			if offset < 100_000 {
				return 0
			}
			return 500 * time.Millisecond
		},
	} {
		for _, chunkCount := range []uint64{0, 6, 40} {
			peers := &sharedLinkPeers{bytesPerSecond: 10_000_000, getPacketDelay: func(member byte, offset int) time.Duration {
				if slices.Contains([]byte{0, 1}, member) {
					return getDelay(offset)
				}
				return 0
			}}
			if duration, _ := downloadOverLink(t, peers, chunkCount); duration > maxDuration {
				t.Errorf("%s, chunk_count=%d: duration=%s, expected at most %s", name, chunkCount, duration, maxDuration)
			}
		}
	}
}
