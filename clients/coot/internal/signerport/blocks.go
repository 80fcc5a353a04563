package signerport

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/broadcast"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

const (
	// keptBlockSlots is how long a block waits for its signature.
	keptBlockSlots = 8
	// maxKeptBlocks bounds the built and confirmed blocks of all connections together.
	maxKeptBlocks = 16
)

// keptBlock is an unsigned block that a signer may ask the node to publish (SERVE-6).
type keptBlock struct {
	*types.Block
	session *Session
	isBuilt bool
}

// buildBlock answers a BuildRequest (SERVE-4).
func (s *Session) buildBlock(request *types.BuildRequest) {
	defer s.port.startBuild()()
	var block *types.Block
	if s.admitRequest(direct.KindBuildRequest, request.Slot) {
		block = s.port.node.BuildBlock(request.Slot, s.groupID)
	}
	s.sendProposal(request.Slot, block)
}

func (p *Port) startBuild() (finish func()) {
	p.runningBuildCount.Add(1)
	return func() { p.runningBuildCount.Add(-1) }
}

// StopBuilding gives every open and later request an empty answer, so that its signer asks another node at once.
func (p *Port) StopBuilding() {
	p.isStopping.Store(true)
	p.BuildInputs.Notify()
}

// HasUnpublishedBuild reports whether a signer may yet need this node to publish a block. Nodes that only confirmed it would not push it.
func (p *Port) HasUnpublishedBuild() bool {
	if p.runningBuildCount.Load() > 0 {
		return true
	}
	head := p.chain.GetView().Head.Header.Position
	return p.findKept(func(kept keptBlock) bool { return kept.isBuilt && kept.Header.Position.IsAfter(head) }) != nil
}

// sendProposal answers the request for a slot or a position. block may be nil.
func (s *Session) sendProposal(requested uint64, block *types.Block) {
	response := &types.BuildResponse{Slot: requested}
	if block != nil {
		s.port.keepBlock(keptBlock{block, s, true})
		response.Proposals = []types.Proposal{newProposal(block)}
	}
	s.connection.Send(wire.NewFrame(direct.KindBuildResponse, response))
}

func newProposal(block *types.Block) types.Proposal {
	proposal := types.Proposal{Manifest: *types.NewManifest(block)}
	if len(block.PartRoots) > types.MaxInlineParts {
		return proposal
	}
	for transfers := range slices.Chunk(block.Body.Transfers, types.PartTransfers) {
		proposal.Parts = append(proposal.Parts, types.BlockPart{BlockRoot: block.Root, Index: uint64(len(proposal.Parts)), Transfers: transfers})
	}
	return proposal
}

// openProposal returns a draft with a proposal's own parts.
func openProposal(proposal *types.Proposal) (*broadcast.Draft, error) {
	if err := proposal.Manifest.CheckForm(); err != nil {
		return nil, err
	}
	draft := broadcast.NewDraft(&proposal.Manifest)
	for _, part := range proposal.Parts {
		if err := draft.AddPart(&types.EncodedPart{Index: part.Index, Transfers: types.ViewEncoding(part.Transfers)}); err != nil {
			return nil, err
		}
	}
	return draft, nil
}

func (p *Port) keepBlock(added keptBlock) {
	defer p.lock()()
	p.kept = slices.DeleteFunc(p.kept, func(kept keptBlock) bool {
		return kept.session == added.session && kept.Header.GetSlot() < added.Header.GetSlot()
	})
	if len(p.kept) == maxKeptBlocks {
		p.kept = slices.Delete(p.kept, 0, 1)
	}
	p.kept = append(p.kept, added)
}

func (p *Port) findKept(matches func(keptBlock) bool) *types.Block {
	defer p.lock()()
	if index := slices.IndexFunc(p.kept, matches); index >= 0 {
		return p.kept[index].Block
	}
	return nil
}

// FindBuiltBlock returns a block that this node has built and still keeps, or nil.
func (p *Port) FindBuiltBlock(root types.Root) *types.Block {
	return p.findKept(func(kept keptBlock) bool { return kept.isBuilt && kept.Root == root })
}

func (s *Session) publishKept(signed *types.SignedBlockHeader) {
	if block := s.port.findKept(func(kept keptBlock) bool { return kept.Header == signed.Header }); block != nil {
		s.publishBlock(block.WithSignature(signed.Signature), s.port.FindBuiltBlock(block.Root) != nil)
	}
}

func (s *Session) publishProposal(proposal *types.Proposal) {
	draft, err := openProposal(proposal)
	if err != nil || !draft.IsComplete() {
		s.port.logger.Warn("a signer's block is malformed or lacks parts", "slot", proposal.Manifest.Block.Header.GetSlot(), "error", err)
		return
	}
	s.publishBlock(draft.GetBlock(), true)
}

// publishBlock delays the block of a signer whose clock is ahead, because peers would ignore it.
func (s *Session) publishBlock(block *types.Block, isSource bool) {
	p := s.port
	if nextSlot := p.getClockSlot() + 1; int64(block.Header.GetSlot()) == nextSlot {
		p.clock.Wait(nil, p.chain.Network.GetSlotStart(nextSlot).Sub(p.clock.Now())-(types.ClockToleranceMs-1)*time.Millisecond)
	}
	if p.isReady() {
		p.node.SubmitBlock(block, isSource)
	}
}
