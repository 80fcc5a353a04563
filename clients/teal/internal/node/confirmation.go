package node

import (
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

var errCannotTell = errors.New("the node is not ready, or lacks the parent or a part")

// proposalBody collects the verified parts of a proposal.
type proposalBody struct {
	manifest  *types.BlockManifest
	transfers types.Transfers
	hashes    []types.Root
	missing   map[uint64]bool
}

// newProposalBody checks a proposal's form and its own parts, and allows at most maxTransfers.
func newProposalBody(proposal *wire.Proposal, maxTransfers uint64) (*proposalBody, error) {
	manifest := &proposal.Manifest
	if err := manifest.CheckForm(0); err != nil {
		return nil, err
	}
	if manifest.TransferCount > maxTransfers {
		return nil, types.Reject("STF-TRANSFER-1", types.CodeTooManyTransfers, "transfer_count=%d, expected at most %d", manifest.TransferCount, maxTransfers)
	}
	body := &proposalBody{manifest, make(types.Transfers, manifest.TransferCount*types.TransferSize),
		make([]types.Root, manifest.TransferCount), map[uint64]bool{}}
	for index := range manifest.PartRoots {
		body.missing[uint64(index)] = true
	}
	for index := range proposal.Parts {
		if err := body.verifyPart(&proposal.Parts[index]); err != nil {
			return nil, err
		}
	}
	return body, nil
}

func (b *proposalBody) verifyPart(part *wire.BlockPart) error {
	if !b.missing[part.Index] {
		return nil
	}
	hashes, err := b.manifest.VerifyPart(int(part.Index), part.Transfers)
	if err == nil {
		b.storePart(part.Index, part.Transfers, hashes)
	}
	return err
}

// storePart takes a part that has the root at index, unless it has another size.
func (b *proposalBody) storePart(index uint64, transfers types.Transfers, hashes []types.Root) {
	if target := b.transfers.GetPart(int(index)); len(target) == len(transfers) {
		copy(target, transfers)
		copy(b.hashes[index*types.PartTransfers:], hashes)
		delete(b.missing, index)
	}
}

// assembleProposal returns the block of a proposal that has all its parts.
func assembleProposal(proposal *wire.Proposal) (*types.SignedBlock, error) {
	body, err := newProposalBody(proposal, uint64(len(proposal.Parts))*types.PartTransfers)
	if err != nil {
		return nil, err
	}
	if len(body.missing) > 0 {
		return nil, errCannotTell
	}
	return body.manifest.BuildBlock(body.transfers, body.hashes), nil
}

// confirmation receives a builder's parts of the block with root.
type confirmation struct {
	root  types.Root
	parts chan *wire.BlockPart
}

// confirmProposal returns a valid proposal's block, a rejection, or errCannotTell (SERVE-5).
func (p *proposalService) confirmProposal(request *wire.ConfirmRequest) (*types.SignedBlock, error) {
	n, parentRoot := p.node, request.Proposal.Manifest.Block.Header.ParentRoot
	schedule := p.waitForSchedule(parentRoot)
	if schedule == nil {
		return nil, errCannotTell
	}
	body, err := newProposalBody(&request.Proposal, uint64(schedule.GetTransferRoom(request.Proposal.Manifest.Block.Header.GetSlot())))
	if err != nil {
		return nil, err
	}
	if err := p.fetchParts(body, request.Builder); err != nil {
		return nil, err
	}
	n.candidates.verifyCollected()
	block, err := body.manifest.BuildBlock(body.transfers, body.hashes), errCannotTell
	n.cachePossessionProofs(block.Body.Operations...)
	n.verifier.CacheClaims(n.verifier.ListCertificateClaims(schedule.Committee, block))
	noteCheck := n.Chain.checkTransferSignatures(block)
	n.Chain.ReadChain(func(tree *chain.Chain, snapshot *Snapshot) {
		noteCheck()
		if parent := tree.GetEntry(parentRoot); parent != nil && snapshot.IsReady() {
			err = tree.ConfirmBlock(parent, block)
			n.exitUnlessRejection(err)
		}
	})
	return block, err
}

// waitForSchedule returns the schedule after a block, or nil if the block does not arrive or is far from the head.
func (p *proposalService) waitForSchedule(root types.Root) (schedule *committee.Schedule) {
	n := p.node
	deadline := time.Now().Add(n.getSlotDuration(confirmParentTimeout))
	n.imports.waitWhile(func() (remaining time.Duration) {
		isPending := n.imports.isPending(root)
		n.Chain.ReadChain(func(tree *chain.Chain, _ *Snapshot) {
			switch entry := tree.GetEntry(root); {
			case entry == nil && isPending:
				remaining = n.Network.GetDuration(1)
			case entry == nil:
				remaining = time.Until(deadline)
			case tree.IsNearHead(entry):
				var err error
				schedule, err = tree.LoadSchedule(entry)
				n.ExitOnError(err)
			}
		})
		return remaining
	})
	return schedule
}

// fetchParts completes body from previews, and then from the builder (PART-CONFIRM-1).
func (p *proposalService) fetchParts(body *proposalBody, builder wire.RouteNode) error {
	n, manifest := p.node, body.manifest
	set := &wire.PartSet{BlockRoot: manifest.Block.Header.ComputeRoot(), Parts: ssz.NewBitlist(len(manifest.PartRoots))}
	for index := range body.missing {
		transfers, hashes := n.Host.FindPart(manifest.PartRoots[index])
		body.storePart(index, transfers, hashes)
		if body.missing[index] {
			set.Parts.Set(int(index))
		}
	}
	if len(body.missing) == 0 {
		return nil
	}
	waiting := &confirmation{set.BlockRoot, make(chan *wire.BlockPart, len(body.missing))}
	p.addConfirmation(waiting)
	defer p.removeConfirmation(waiting)
	n.Forwarder.RequestParts(builder, set)
	timeout, deadline := n.getSlotDuration(confirmPartTimeout), time.Now().Add(n.getSlotDuration(maxConfirmTimeout))
	for timer := time.NewTimer(timeout); len(body.missing) > 0; {
		select {
		case <-timer.C:
			return errCannotTell
		case part := <-waiting.parts:
			wasMissing := body.missing[part.Index]
			if err := body.verifyPart(part); err != nil {
				return err
			}
			if wasMissing {
				timer.Reset(min(timeout, time.Until(deadline)))
			}
		}
	}
	return nil
}

func (p *proposalService) addConfirmation(waiting *confirmation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.confirmations = append(p.confirmations, waiting)
}

func (p *proposalService) removeConfirmation(waiting *confirmation) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.confirmations = slices.DeleteFunc(p.confirmations, func(other *confirmation) bool { return other == waiting })
}

// receivePart passes a builder's frame 25 to the confirmations that wait for it.
func (p *proposalService) receivePart(payload []byte) error {
	part, err := types.Decode[wire.BlockPart](payload)
	if err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, waiting := range p.confirmations {
		if waiting.root == part.BlockRoot && len(waiting.parts) < cap(waiting.parts) {
			waiting.parts <- part
		}
	}
	return nil
}
