package syncer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/proof"
	"puddlewick.example/puddlewick/clients/coot/internal/serve"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// pruningPeer serves a chain, except its old blocks.
type pruningPeer struct {
	repeatingPeer
	server serve.Server
}

func (p *pruningPeer) SendRequest(_ context.Context, request *wire.Request) error {
	if request.Kind == wire.RequestBlocksAfter {
		return wire.ErrUnavailable
	}
	err := p.server.Serve(request.Kind, request.Payload, func(payload wire.Payload) error {
		frame, err := io.ReadAll(payload)
		return cmp.Or(err, request.HandleData(frame))
	})
	if errors.Is(err, wire.ErrStop) {
		return nil
	}
	return err
}

func TestCheckpointSyncPassesAPostponedUpgrade(t *testing.T) {
	network, outdated := testchain.New(t, 1, 1), testchain.New(t, 1, 1)
	server := network.OpenChain(new(memstore.Store), chain.Options{})
	extendChain(network, server, network.Genesis, 10)
	// Only the joiner's state has the upgrade.
	outdated.Genesis.State.ScheduleUpgrade(&outdated.Config, types.Upgrade{Version: types.HighestVersion + 1, Slot: 8})
	outdated.Clock.Set(network.Clock.Now())
	peer := &pruningPeer{server: serve.Server{Chain: server, OpenCheckpointSync: func(types.Root) state.Source { return nil }}}
	peer.status.Status = *server.GetStatus()
	syncer := newSyncer(outdated, &peer.repeatingPeer)
	syncer.Network, syncer.Chunks, syncer.ChunkRequestCount = peer, memstore.Chunks{}, 1
	for _, expected := range []State{UpgradeRequired, Syncing} {
		syncer.Step(t.Context())
		if current := syncer.RefreshState(); current != expected {
			t.Fatalf("FC-UPGRADE-1: state=%s head_slot=%d, expected %s", current, syncer.Chain.GetView().Head.Header.Position, expected)
		}
		outdated.Clock.Set(outdated.GetSlotStart(11))
	}
}

func TestBundleWithoutThePinnedSetsIsIgnoredOnlyIfOlder(t *testing.T) {
	network := testchain.New(t, 1, 1)
	server := network.OpenChain(new(memstore.Store), chain.Options{})
	blocks := extendChain(network, server, network.Genesis, 10)
	anchor, err := server.GetAnchor()
	if err != nil {
		t.Fatal(err)
	}
	bundle := &proof.Bundle{CheckpointBundle: &types.CheckpointBundle{Anchor: *anchor}, Sets: server.GetView().Sets, AnchorBlock: blocks[7].Block}
	for pinEpoch, isFatal := range map[uint64]bool{1: true, 2: false} {
		joiner := network.OpenChain(new(memstore.Store), chain.Options{Pin: &chain.Pin{Epoch: pinEpoch}})
		syncer := New(Options{Chain: joiner, Clock: network.Clock, Logger: slog.New(slog.DiscardHandler)})
		syncer.anchors.pinnedHeader.Store(&types.BlockHeader{SetsRoot: types.Root{1}})
		if err := syncer.ApplyBundle(bundle); (err != nil) != isFatal || joiner.GetView().Head.Header.GetSlot() != 0 {
			t.Errorf("SYNC-PIN-1: error=%v with pin_epoch=%d, expected is_fatal=%t and no sync", err, pinEpoch, isFatal)
		}
	}
}

// forgingPeer serves a chain, with another header signature in the block forgedRoot.
type forgingPeer struct {
	repeatingPeer
	server     serve.Server
	forgedRoot types.Root
	signature  types.BLSSignature
}

func (p *forgingPeer) SendRequest(_ context.Context, request *wire.Request) error {
	err := p.server.Serve(request.Kind, request.Payload, func(payload wire.Payload) error {
		frame, err := io.ReadAll(payload)
		if block, _ := types.DecodeBlock(frame); request.Kind == wire.RequestBlocksAfter && block.Root == p.forgedRoot {
			block.Signature = p.signature
			frame = block.Encode()
		}
		return cmp.Or(err, request.HandleData(frame))
	})
	if errors.Is(err, wire.ErrStop) {
		return nil
	}
	return err
}

func TestReplayAfterAnAnchorChecksEveryHeaderSignature(t *testing.T) {
	network := testchain.New(t, 1, 1, testchain.UseVersion3)
	server := network.OpenChain(new(memstore.Store), chain.Options{})
	tip := extendChain(network, server, network.Genesis, 8)[7]
	var segments []*testchain.Tip
	for range 5 {
		tip = network.ExtendCertified(tip)
		for range 8 {
			segments, tip = append(segments, tip), network.ExtendSegment(tip)
		}
		segments = append(segments, tip)
	}
	network.ImportBlocks(server, segments...)
	server.HandleCertificate(new(network.FinalizeBlock(tip)), tip.State.Committee)
	// Indices 3 and 40 are in different batches of signatures.
	for _, validCount := range []int{3, 40, len(segments)} {
		peer := &forgingPeer{server: serve.Server{Chain: server, OpenCheckpointSync: func(types.Root) state.Source { return nil }}}
		if validCount < len(segments) {
			peer.forgedRoot, peer.signature = segments[validCount].Root, segments[validCount+1].Signature
		}
		peer.status.Status = *server.GetStatus()
		syncer := newSyncer(network, &peer.repeatingPeer)
		syncer.Network, syncer.Chunks, syncer.ChunkRequestCount = peer, memstore.Chunks{}, 1
		syncer.Step(t.Context())
		syncer.Step(t.Context())
		head, isExcluded := syncer.Chain.GetView().Head, syncer.reputation.isExcluded(peer.status.Key)
		if expected := segments[validCount-1]; head.Root != expected.Root || isExcluded != (validCount < len(segments)) || !syncer.Chain.IsAnchored(head.Root) {
			t.Errorf("SYNC-JUMP-2: valid_count=%d: head_position=%d is_excluded=%t, expected the anchored block at %d",
				validCount, head.Header.Position, isExcluded, expected.Header.Position)
		}
		if syncer.Chain.IsAnchored(network.ExtendSegment(tip).Root) {
			t.Error("SYNC-JUMP-2: a block after the record's source counts as final")
		}
	}
}
