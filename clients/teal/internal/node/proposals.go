package node

import (
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// sumRequest describes a request for the votes on the build parent of slot. Each different one is sent.
type sumRequest struct {
	slot        uint64
	data        types.VoteData
	isCertified bool
}

// proposalService builds and confirms blocks for signers.
type proposalService struct {
	node *Node

	// The ChainService's lock guards the next two fields.
	lastSumRequest sumRequest
	buildLimit     buildLimit

	mutex sync.Mutex
	// confirmations are waiting for their builders' parts.
	confirmations []*confirmation
}

// noteImport requires the ChainService's lock, and a ready node.
func (p *proposalService) noteImport(block *types.SignedBlock) {
	if n, slot := p.node, block.Header.GetSlot(); block.Header.Position.IsInitial() {
		delaySlots := -n.getTimeUntil(int64(slot), slotStart).Seconds() / n.Network.GetDuration(1).Seconds()
		p.buildLimit.noteImport(slot, block.Body.Transfers.Len(), n.Chain.chain.GetBlockLimit(), delaySlots)
	}
}

// findBuildParent returns the build parent for slot and the proposer on it, or nil. It requires the ChainService's lock.
func (p *proposalService) findBuildParent(slot uint64) (parent *chain.Entry, groupID uint64) {
	n := p.node
	parent = n.Chain.chain.SelectParent(slot, n.GetTimeMs())
	if parent == nil || !n.Chain.isReady() || n.isHandingOver.Load() {
		return nil, 0
	}
	schedule, err := n.Chain.chain.LoadSchedule(parent)
	n.ExitOnError(err)
	return parent, schedule.GetProposer(n.Network.GenesisRoot, slot).GroupID
}

// requestSums asks all links for their late votes if an attached signer proposes next (GRID-PROPOSER-1).
// It requires the ChainService's lock.
func (p *proposalService) requestSums() {
	n, clockSlot := p.node, p.node.GetClockSlot()
	if clockSlot < 1 || n.getTimeUntil(clockSlot, forwardDeadline) > 0 {
		return
	}
	slot := uint64(clockSlot + 1)
	parent, groupID := p.findBuildParent(slot)
	if parent == nil || parent.Header.Height == 0 || !n.signers.hasGroup(groupID) {
		return
	}
	request := sumRequest{slot, parent.GetVoteData(), n.Chain.chain.HasCertificate(parent.GetVoteData())}
	first := parent.FindFirstInSlot()
	if first != nil { // Slow members have had the whole slot to vote on its first segment (GRID-PROPOSER-2).
		request = sumRequest{slot: slot, data: *first}
	}
	if request == p.lastSumRequest {
		return
	}
	p.lastSumRequest = request
	n.Votes.handleEvent(grid.SumsNeeded{Data: request.data})
	if first != nil { // The verifier caches the result, so the build needs no pairing unless another sum arrives.
		time.AfterFunc(n.getTimeUntil(clockSlot, attendanceTime), func() { p.recollectVotes(*first) })
	}
}

// listAwaitedBlocks returns the blocks that a block for slot would orphan, each with the offset in the
// slot until which a builder waits for it (FC-BUILD-4).
func (p *proposalService) listAwaitedBlocks(slot uint64) map[types.Root]slotTimer {
	n, awaited := p.node, map[types.Root]slotTimer{}
	// A block moves from its assembly through the queue into the tree, so they are read in that order.
	assembling := n.Host.ListAssembling()
	pending, _ := n.imports.listPending()
	n.Chain.ReadChain(func(tree *chain.Chain, _ *Snapshot) {
		addHeader := func(header *types.BlockHeader, deadline slotTimer) {
			if root := header.ComputeRoot(); header.GetSlot() < slot && header.Outranks(&tree.GetHead().Header) &&
				!tree.IsProcessed(root) && tree.CountFailures(header.Position) == 0 {
				awaited[root] = deadline
			}
		}
		for index := range assembling {
			addHeader(&assembling[index], assemblyDeadline)
		}
		for _, block := range pending {
			addHeader(&block.Header, slotEnd)
		}
		for _, data := range tree.ListMissingCertified() {
			if data.GetBlockSlot() < slot && data.GetBlockSlot()+2 >= slot {
				awaited[data.BlockRoot] = slotEnd
			}
		}
	})
	return awaited
}

// waitForParent considers only the blocks that are known when it starts, so that new ones cannot prolong the wait.
func (p *proposalService) waitForParent(slot uint64) {
	known := p.listAwaitedBlocks(slot)
	p.node.imports.waitWhile(func() (remaining time.Duration) {
		for root, deadline := range p.listAwaitedBlocks(slot) {
			if known[root] > 0 {
				remaining = max(remaining, p.node.getTimeUntil(int64(slot), deadline))
			}
		}
		return remaining
	})
}

// recollectVotes returns the certificate of all the votes for data that have arrived, or none without a quorum.
func (p *proposalService) recollectVotes(data types.VoteData) []types.Certificate {
	certificate := p.node.Votes.handleEvent(grid.ProposalStarted{Data: data})
	if certificate == nil {
		return nil
	}
	return []types.Certificate{*certificate}
}

// collectCandidates returns what a child of parent in slot may include. It requires the ChainService's lock.
func (p *proposalService) collectCandidates(parent *chain.Entry, slot uint64, isViewChange bool) (candidates state.Candidates) {
	n, draft := p.node, p.node.previews.newDraft(slot)
	if slot > parent.Header.GetSlot() { // FC-BUILD-3
		candidates, draft = n.Chain.validator.GetCandidates(slot), n.previews.getDraft(slot)
		if first := parent.FindFirstInSlot(); first != nil {
			candidates.Attendance = p.recollectVotes(*first)
		} else {
			candidates.Certificates = p.recollectVotes(parent.GetVoteData())
		}
	}
	maxCount := p.buildLimit.getMaxCount()
	if isViewChange { // It must be small enough to be pushed (SEGMENT-BUILD-1).
		draft, maxCount = n.previews.newDraft(slot), min(maxCount, gossip.MaxPushedTransfers)
	}
	n.segments.limitExcess(draft, parent)
	candidates.SelectTransfers = func(parentState *state.State, limit int) types.HashedTransfers {
		return n.Chain.pool.SelectTransfers(draft, parentState, parent.Root, min(limit, maxCount))
	}
	return candidates
}

// buildBlock returns the unsigned block of groupID for slot, or nil (SERVE-4).
func (p *proposalService) buildBlock(groupID, slot uint64) (block *types.SignedBlock) {
	n, start := p.node, time.Now()
	p.waitForParent(slot)
	n.segments.delayInitialSegment(slot)
	n.candidates.verifyCollected()
	n.Chain.withLock(func() {
		parent, proposer := p.findBuildParent(slot)
		if parent == nil || proposer != groupID {
			return
		}
		var err error
		block, err = n.Chain.chain.BuildBlock(parent, slot, p.collectCandidates(parent, slot, false))
		n.ExitOnError(err)
	})
	n.Logger.Debug("build finished", "slot", slot, "has_block", block != nil, "duration", time.Since(start))
	return block
}
