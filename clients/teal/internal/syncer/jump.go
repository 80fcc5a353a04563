package syncer

import (
	"context"
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// jump implements SYNC-JUMP-2 with the first anchor that a peer serves and that can be completed.
func (s *Syncer) jump(ctx context.Context, statuses []wire.PeerStatus) {
	defer s.download.Store(nil)
	for index := range statuses {
		key, headSlot := statuses[index].Key, s.node.GetView().GetHead().Header.Slot
		if statuses[index].FinalizedBoundary <= headSlot {
			continue
		}
		anchor, err := s.fetchAnchor(ctx, key)
		s.handleFailure(key, err)
		if err != nil || anchor.GetAnchorHeader().Slot <= headSlot {
			continue
		}
		s.logger.Info("joining from a checkpoint", "slot", anchor.GetAnchorHeader().Slot, "chunks", anchor.Manifest.GetChunkCount())
		if block := s.fetchAnchorBlock(ctx, anchor); block != nil {
			if data := s.fetchChunks(ctx, anchor); data != nil {
				s.adoptAnchor(anchor, block, data)
				return
			}
		}
	}
}

func (s *Syncer) adoptAnchor(anchor *types.CheckpointAnchor, block *types.SignedBlock, data []byte) {
	_ = s.node.UpdateChain(func(tree *chain.Chain) error {
		hasJumped, err := tree.Jump(&anchor.Record, block, state.NewFromChunks(&anchor.Manifest, data))
		if hasJumped {
			s.importCount++
		}
		return err
	})
	s.node.CheckFatal(s.store.DeleteDownloadedChunks())
}

func (s *Syncer) fetchAnchor(ctx context.Context, key types.EdKey) (*types.CheckpointAnchor, error) {
	anchor, err := requestOne[types.CheckpointAnchor](ctx, s.peers, key, wire.RequestAnchor, nil)
	if err != nil {
		return nil, err
	}
	if err := s.fetchHandoffs(ctx, key, anchor.Record.SetNumber); err != nil {
		return nil, err
	}
	sets := inspect(s, (*chain.Chain).GetSetHistory)
	return anchor, sets.VerifyAnchor(anchor)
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
		block, err := requestOne[types.SignedBlock](ctx, s.peers, status.Key, wire.RequestAncestors, request)
		if err == nil {
			err = proof.VerifyAnchorBlock(s.verifier, anchor, block)
		}
		s.handleFailure(status.Key, err)
		if err == nil {
			return block
		}
	}
	return nil
}
