package node

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

func (s *signerSession) keepBlock(block *types.SignedBlock) {
	s.kept = slices.DeleteFunc(s.kept, func(other *types.SignedBlock) bool { return other.Header.Slot != block.Header.Slot })
	if len(s.kept) == 4*maxRequestsPerSlot {
		s.kept = slices.Delete(s.kept, 0, 1)
	}
	s.kept = append(s.kept, block)
}

// findKeptBlock returns the kept block with that header and adds the signature, or returns nil.
func (s *signerSession) findKeptBlock(signed *types.SignedBlockHeader) *types.SignedBlock {
	if index := slices.IndexFunc(s.kept, func(block *types.SignedBlock) bool { return block.Header == signed.Header }); index >= 0 {
		return &types.SignedBlock{Header: signed.Header, Signature: signed.Signature, Body: s.kept[index].Body}
	}
	return nil
}

// answerBuild implements SERVE-4.
func (n *Node) answerBuild(session *signerSession, request *wire.BuildRequest) {
	response, slot, clockSlot := wire.BuildResponse{Slot: request.Slot}, request.Slot, n.GetClockSlot()
	if session.takeQuota(wire.KindBuildRequest, clockSlot) && n.isReady() && slot < types.MaxSlot && max(int64(slot)-clockSlot, clockSlot-int64(slot)) <= 1 {
		if block := n.buildBlock(session.groupID, slot); block != nil {
			session.keepBlock(block)
			response.Blocks = append(response.Blocks, *block)
		}
	}
	session.send(wire.EncodeFrame(wire.KindBuildResponse, &response))
}

func (n *Node) buildBlock(groupID, slot uint64) *types.SignedBlock {
	parent := n.chain.SelectParent(slot, n.GetTimeMs())
	if parent == nil {
		return nil
	}
	if voters := n.chain.GetCommittee(parent.Header.SetsRoot); voters != nil && voters.GetProposer(n.Network.GenesisRoot, slot).GroupID != groupID {
		return nil
	}
	n.flushCandidates()
	candidates := n.gossip.GetCandidates()
	candidates.SelectTransfers = func(parentState *state.State) types.Transfers {
		return n.pool.SelectTransfers(parentState, slot, n.Faults.IsCensored)
	}
	block, err := n.chain.BuildBlock(parent, slot, candidates)
	n.CheckFatal(err)
	if block.Header.Proposer != groupID {
		return nil
	}
	return block
}

// answerConfirm implements SERVE-5. It waits for a missing parent without the mutex.
func (n *Node) answerConfirm(session *signerSession, request *wire.ConfirmRequest) {
	block, isAllowed := &request.Block, session.takeQuota(wire.KindConfirmRequest, n.GetClockSlot())
	answer := func() {
		response := wire.ConfirmResponse{BlockRoot: block.Header.ComputeRoot(), Verdict: wire.VerdictCannotTell}
		if parent := n.chain.GetEntry(block.Header.ParentRoot); parent != nil && isAllowed && n.isReady() && n.chain.IsNearHead(parent) {
			response.Verdict = wire.VerdictConfirmed
			if err := n.keepRejection(n.chain.ConfirmBlock(parent, block)); err != nil {
				n.Logger.Warn("a signer's unsigned block fails here", "slot", block.Header.Slot, "error", err)
				response.Verdict = wire.VerdictMismatch
			} else {
				session.keepBlock(block)
			}
		}
		session.send(wire.EncodeFrame(wire.KindConfirmResponse, &response))
	}
	if !isAllowed || !n.isReady() || n.chain.GetEntry(block.Header.ParentRoot) != nil {
		answer()
		return
	}
	go func() {
		n.waitForBlock(block.Header.ParentRoot, n.Network.GetDuration(1)/parentWaitDivisor)
		n.runLocked(answer)
	}()
}

func (n *Node) waitForBlock(root types.Root, timeout time.Duration) {
	for expired := time.After(timeout); ; {
		var replaced <-chan struct{}
		n.ReadChain(func(tree *chain.Chain, snapshot *Snapshot) {
			if tree.GetEntry(root) == nil {
				replaced = snapshot.replaced
			}
		})
		if replaced == nil {
			return
		}
		select {
		case <-expired:
			return
		case <-replaced:
		}
	}
}

func (n *Node) submitHeader(session *signerSession, signed *types.SignedBlockHeader) {
	if block := session.findKeptBlock(signed); block != nil {
		n.submitBlock(session, block)
	}
}

// submitBlock implements SERVE-6.
func (n *Node) submitBlock(session *signerSession, block *types.SignedBlock) {
	nowMs, clockSlot := n.GetTimeMs(), n.GetClockSlot()
	if n.Network.IsFuture(block.Header.Slot, nowMs) {
		if block.Header.Slot == uint64(clockSlot+1) && n.isReady() && session.takeQuota(wire.KindPublishBlock, clockSlot) {
			delay := time.Duration(n.Network.GetSlotStartMs(clockSlot+1)-types.ClockToleranceMs-nowMs+1) * time.Millisecond
			time.AfterFunc(delay, func() { n.runLocked(func() { n.submitBlock(session, block) }) })
		}
	} else if n.isReady() {
		n.publishBlock(session, block)
	}
}

// unsignedBlockLifeSlots covers a signer that submits a block late.
const unsignedBlockLifeSlots = 8

// expireKeptBlocks releases the blocks that a signer can no longer usefully publish.
func (n *Node) expireKeptBlocks(nowMs int64) {
	for session := range n.signers {
		session.kept = slices.DeleteFunc(session.kept, func(block *types.SignedBlock) bool {
			return n.Network.IsOlderThan(block.Header.Slot, unsignedBlockLifeSlots, nowMs) || n.chain.GetEntry(block.Header.ComputeRoot()) != nil
		})
	}
}
