package syncer

import (
	"cmp"
	"context"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// syncFromCheckpoint downloads a finalized state, with the first anchor that a peer serves and that can be completed (SYNC-JUMP-2).
func (s *Syncer) syncFromCheckpoint(ctx context.Context, statuses []wire.PeerStatus, isReplayImpossible bool) {
	defer s.download.Store(nil)
	for index := range statuses {
		if statuses[index].FinalizedHorizon <= s.node.GetView().FinalizedHorizon {
			continue
		}
		var anchor *types.CheckpointAnchor
		err := s.runFetch(ctx, &statuses[index], func(f *fetch) (err error) {
			anchor, err = f.fetchAnchor()
			return err
		})
		if err != nil || !inspect(s, func(tree *chain.Chain) bool { return tree.CanAdoptAnchor(anchor.GetAnchorHeader(), isReplayImpossible) }) {
			continue
		}
		s.logger.Info("joining from a checkpoint", "slot", anchor.GetAnchorHeader().Slot, "chunks", anchor.Manifest.GetChunkCount())
		block := s.fetchAnchorBlock(ctx, anchor)
		if block == nil {
			continue
		}
		data := s.fetchChunks(ctx, anchor)
		if data != nil {
			s.adoptAnchor(anchor, block, data, isReplayImpossible)
			return
		}
	}
}

func (s *Syncer) adoptAnchor(anchor *types.CheckpointAnchor, block *types.SignedBlock, data []byte, isReplayImpossible bool) {
	_ = s.node.UpdateChain(func(tree *chain.Chain) error {
		isAdopted, err := tree.AdoptAnchor(&anchor.Record, block, state.NewFromChunks(&anchor.Manifest, data), isReplayImpossible)
		if isAdopted {
			s.importCount.Add(1)
		}
		return err
	})
	s.node.ExitOnError(s.store.DeleteDownloadedChunks())
}

func (f *fetch) fetchAnchor() (*types.CheckpointAnchor, error) {
	anchor, err := requestOne[types.CheckpointAnchor](f, wire.RequestAnchor, nil)
	if err != nil {
		return nil, err
	}
	return anchor, cmp.Or(proof.VerifyAnchorState(&f.verifier.Config, anchor), f.verifyRecord(&anchor.Record, anchor.Headers...))
}

// partitionByHead separates the peers whose head has reached anchorSlot from those that are joining too.
func partitionByHead(statuses []wire.PeerStatus, anchorSlot uint64) (complete, joining []wire.PeerStatus) {
	for _, status := range statuses {
		if status.Head.Slot >= anchorSlot {
			complete = append(complete, status)
		} else {
			joining = append(joining, status)
		}
	}
	return complete, joining
}

func (s *Syncer) fetchAnchorBlock(ctx context.Context, anchor *types.CheckpointAnchor) *types.SignedBlock {
	request := &wire.AncestorsRequest{Root: anchor.GetAnchorHeader().ComputeRoot(), Count: 1}
	for _, status := range slices.Concat(partitionByHead(s.listUsable(), anchor.GetAnchorHeader().Slot)) {
		var block *types.SignedBlock
		err := s.runFetch(ctx, &status, func(f *fetch) (err error) {
			block, err = requestOne[types.SignedBlock](f, wire.RequestAncestors, request)
			if err != nil {
				return err
			}
			return proof.VerifyAnchorBlock(s.verifier, anchor, block)
		})
		if err == nil {
			return block
		}
	}
	return nil
}

// AwaitPinnedHeader calls handle once a peer has supplied the pinned block's header, which a bundle
// lacked. It must precede Run.
func (s *Syncer) AwaitPinnedHeader(handle func(*types.BlockHeader)) { s.handlePinnedHeader = handle }

func (s *Syncer) fetchPinnedHeader(ctx context.Context, status *wire.PeerStatus) {
	if s.handlePinnedHeader == nil {
		return
	}
	root, isPending := s.node.GetPendingPin()
	if !isPending {
		s.handlePinnedHeader = nil
		return
	}
	var pinned *types.BlockHeader
	err := s.runFetch(ctx, status, func(f *fetch) (err error) {
		pinned, err = f.fetchHeader(root, nil)
		return err
	})
	if err == nil {
		s.handlePinnedHeader(pinned)
		s.handlePinnedHeader = nil
	}
}
