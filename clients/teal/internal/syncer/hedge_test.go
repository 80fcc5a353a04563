package syncer

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// scriptedPeers answer every request with response, after the delay that the first byte of their key selects.
type scriptedPeers struct {
	fixedStatusPeers
	delays   []time.Duration
	response []byte
}

func (p *scriptedPeers) Request(ctx context.Context, key types.EdKey, _ uint8, _ any, receive func([]byte) error) error {
	sleepUnlessDone(ctx, p.delays[key[0]])
	if ctx.Err() == nil {
		_ = receive(p.response)
	}
	return ctx.Err()
}

func TestAnchorBlockComesFromTheFirstPeerToAnswerEvenIfSlow(t *testing.T) {
	for expectedDuration, delays := range map[time.Duration][]time.Duration{
		3 * time.Second:                   {3 * time.Second, 3 * time.Second},
		minSlowFetchTimeout + time.Second: {time.Hour, time.Second, time.Hour},
	} {
		synctest.Test(t, func(t *testing.T) {
			builder := testchain.New(t, 4, 1, 8)
			expected := builder.Extend(1, state.Candidates{}, nil)
			anchor := &types.CheckpointAnchor{Manifest: *types.NewStateManifest(&builder.State.Core, new(builder.State.ComputeChunkRoots()))}
			anchor.Record.SourceHeader = expected.Header
			peers := &scriptedPeers{delays: delays, response: ssz.Encode(expected)}
			for member := range delays {
				peers.statuses = append(peers.statuses, wire.PeerStatus{Key: types.EdKey{byte(member)}, Member: uint64(member), IsLive: true})
			}
			start := time.Now()
			block := New(new(passRecorder), peers, SystemClock{}, nil, builder.Verifier, slog.New(slog.DiscardHandler)).fetchAnchorBlock(t.Context(), anchor)
			if block == nil || block.Header != expected.Header || time.Since(start) != expectedDuration {
				t.Errorf("delays=%v: has_block=%t after %s, expected the anchor block after %s", delays, block != nil, time.Since(start), expectedDuration)
			}
		})
	}
}
