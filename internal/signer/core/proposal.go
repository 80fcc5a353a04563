package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// proposal is the state of SIGNER-BLOCK-1 and SIGNER-BLOCK-2 for one block. It is building while
// block is nil, and confirming otherwise.
type proposal struct {
	slot uint64
	// plan is zero for the slot's initial block.
	plan       segmentPlan
	deadlineMs int64
	// asked are the connections that were asked to build; unanswered are those that still may answer.
	asked, unanswered []*connection
	// headAtFirstRequest is the proposal head when asked[0] was asked.
	headAtFirstRequest types.BlockHeader
	// rejectedLists are the clients whose block was invalid or had a mismatch.
	rejectedLists []*failoverList

	block         *types.Proposal
	root          types.Root
	intervalIndex int64
	// requestMs and arrivalMs are the monotonic times of the latest request and of block.
	requestMs, arrivalMs int64
	// holders have the block's body: the builder, then the nodes that confirmed it.
	holders           []*connection
	pendingConfirmers []*connection
	hasMismatch       bool
}

func (p *proposal) isInitial() bool { return p.plan == segmentPlan{} }

// getRequestID returns the slot field of the BuildResponse that answers p.
func (p *proposal) getRequestID() uint64 {
	if p.isInitial() {
		return p.slot
	}
	return p.plan.position.Encode()
}

// mayBeAnsweredBy allows for the answer to a replaced request: a view change has the same position on every parent.
func (p *proposal) mayBeAnsweredBy(conn *connection, response *direct.BuildResponse) bool {
	if isViewChange(p.plan.position) && len(response.Proposals) > 0 {
		return slices.Contains(p.asked, conn) && response.Proposals[0].Manifest.Block.Header.ParentRoot == p.plan.parent.Root
	}
	return slices.Contains(p.unanswered, conn)
}

// getBuildTimeoutMs leaves a second builder time before the first backup polls.
func (c *Core) getBuildTimeoutMs() int64 {
	return min(c.slotMs/3, c.schedule.intervalMs/2+c.getBlockRoundMs()+c.getPacingDelayMs())
}

func (c *Core) advanceProposal() {
	if c.proposal != nil && c.proposal.isInitial() && (c.isExpired(c.proposal) || c.isProposalDue()) {
		c.logger.Warn("SIGNER-BLOCK-1: no block proposed", "slot", c.proposal.slot, "asked_nodes", len(c.proposal.asked),
			"rejected_clients", len(c.proposal.rejectedLists))
		c.proposal = nil
	}
	if c.isProposalDue() {
		c.startInitialProposal()
	}
	if c.proposal == nil || !c.proposal.isInitial() {
		c.followSegmentPlan()
	}
	if c.proposal != nil && c.proposal.block != nil {
		c.advanceConfirmation(c.proposal)
	}
	switch {
	case c.proposal == nil || c.proposal.block != nil:
	case c.proposal.isInitial():
		c.advanceBuild(c.proposal)
	default:
		c.requestSegment(c.proposal)
	}
}

// startInitialProposal proposes in the schedule's slot, skips that slot, or leaves the decision to a later event.
func (c *Core) startInitialProposal() {
	slot, interval := uint64(c.schedule.slot), c.getProposalInterval()
	switch {
	case slot%interval != 0:
		c.logger.Warn("SIGNER-BLOCK-4: no block proposed, because recent blocks arrived after their slots", "slot", slot, "proposal_interval", interval)
	case !c.isEarlierBlockInProgress():
		c.proposal = &proposal{slot: slot}
	case c.hasReached(c.getSlotStartMs(c.schedule.slot) + c.slotMs/3):
		// A later block might not reach the next proposer within this slot.
		c.logger.Warn("SEGMENT-PACE-2: no block proposed, because an earlier one is still in progress", "slot", slot, "block_round_ms", c.getBlockRoundMs())
	default:
		return
	}
	c.lastProposalSlot = slot
}

// followSegmentPlan discards the proposal of a segment that the signer may no longer sign, and starts the next.
func (c *Core) followSegmentPlan() {
	switch plan := c.planSegment(); {
	case plan == segmentPlan{}:
		c.proposal = nil
	case c.proposal == nil || c.proposal.plan != plan:
		c.proposal = &proposal{slot: plan.position.GetSlot(), plan: plan}
	}
}

// isExpired gives a builder, which may wait for its parent until the slot's end (FC-BUILD-4), a sixth
// of a slot more. A confirmation may finish during the next slot.
func (c *Core) isExpired(p *proposal) bool {
	if p.block == nil && c.now.UnixMs > c.config.Chain.SlotStartMs(p.slot+1)+c.slotMs/6 {
		return true
	}
	return c.clockSlot > int64(p.slot)+1 || !protection.IsSlotSignable(p.slot, c.clockSlot)
}

func (c *Core) isProposalDue() bool {
	slot := c.schedule.slot
	return c.isFenced && c.isClockConfirmed() && slot > int64(c.protection.LastBlockSlot) && slot != int64(c.lastProposalSlot) && c.isProposalSlot(uint64(slot))
}

func (c *Core) isProposalSlot(slot uint64) bool {
	return slices.ContainsFunc(c.connections, func(conn *connection) bool {
		return c.isUsable(conn) && slices.Contains(conn.status.ProposalSlots, slot)
	})
}

// advanceBuild asks the next node once the last one has answered, disconnected or timed out.
func (c *Core) advanceBuild(p *proposal) {
	if len(p.asked) > 0 {
		last := p.asked[len(p.asked)-1]
		if slices.Contains(p.unanswered, last) && !last.isClosed && !c.hasReached(p.deadlineMs) {
			return
		}
	}
	head := c.findProposalHead()
	if c.schedule.slot != int64(p.slot) || head == nil {
		return
	}
	builder := c.chooseBuilder(p, head)
	if builder == nil && *head != p.headAtFirstRequest {
		// The group may be the proposer on the new head, so the nodes that gave no block are asked again.
		p.asked, p.headAtFirstRequest = slices.Clone(p.unanswered), *head
		builder = c.chooseBuilder(p, head)
	}
	if builder == nil {
		return // A later event may make a node eligible.
	}
	if len(p.asked) == 0 {
		p.headAtFirstRequest = *head
	}
	p.asked, p.unanswered = append(p.asked, builder), append(p.unanswered, builder)
	p.requestMs, p.deadlineMs = c.now.MonotonicMs, c.now.MonotonicMs+c.getBuildTimeoutMs()
	c.setTimer(p.deadlineMs)
	c.sendMessage(&direct.BuildRequest{Slot: p.slot}, builder)
}

// findProposalHead returns the header that a builder must have reported, or nil (SIGNER-BLOCK-1). With too
// few clients for an agreement, one node's report suffices: a wrong block costs only this slot.
func (c *Core) findProposalHead() *types.BlockHeader {
	usable := c.listUsableConnections()
	if len(usable) == 0 || c.hasRequiredClients(usable) {
		return c.agreedHead
	}
	return &slices.MaxFunc(usable, func(a, b *connection) int { return a.status.Head.Rank().Compare(b.status.Head.Rank()) }).status.Head
}

// chooseBuilder returns nil if no node is left. Another node of a client that was already asked comes last.
func (c *Core) chooseBuilder(p *proposal, head *types.BlockHeader) *connection {
	eligible := filterConnections(c.preferRoute(c.listUsableConnections(), p.slot), func(conn *connection) bool {
		return conn.findReport(head) != nil && !slices.Contains(p.asked, conn) && !slices.Contains(p.rejectedLists, conn.list)
	})
	for _, conn := range eligible {
		if !slices.ContainsFunc(p.asked, func(asked *connection) bool { return asked.list == conn.list }) {
			return conn
		}
	}
	if len(eligible) == 0 {
		return nil
	}
	return eligible[0]
}

// handleBuildResponse takes the first block that arrives, even from a node that has timed out.
func (c *Core) handleBuildResponse(conn *connection, response *direct.BuildResponse) {
	c.handleFaultyBuildResponse(conn, response)
	p := c.proposal
	if p == nil || response.Slot != p.getRequestID() || c.isExpired(p) || !p.mayBeAnsweredBy(conn, response) {
		return
	}
	p.unanswered = excludeConnection(p.unanswered, conn)
	c.logger.Debug("a builder has answered", "slot", p.slot, "builder", c.describeNode(conn), "block_count", len(response.Proposals))
	if len(response.Proposals) == 0 || !c.isUsable(conn) || slices.Contains(p.rejectedLists, conn.list) {
		return
	}
	if p.block != nil {
		p.asked = excludeConnection(p.asked, conn) // It can be asked again if the current block has a mismatch.
		return
	}
	block := &response.Proposals[0]
	if err := c.checkManifest(&block.Manifest, p); err != nil {
		c.logger.Warn("SIGNER-BLOCK-1: invalid block", "node", c.describeNode(conn), "error", err)
		p.rejectedLists = append(p.rejectedLists, conn.list)
		return
	}
	c.startConfirmation(p, block, conn)
}

func (c *Core) checkManifest(manifest *types.BlockManifest, p *proposal) error {
	header := &manifest.Block.Header
	position := header.Position
	isRequested := position == p.plan.position && header.ParentRoot == p.plan.parent.Root
	if p.isInitial() {
		isRequested = position.Encode() < types.MaxSlot && position.GetSlot() == p.slot && position.IsInitial()
	}
	if !isRequested || header.Proposer != c.config.GroupID {
		return fmt.Errorf("position=%d parent_root=%s proposer=%d, expected the block of request=%d and proposer=%d",
			position, header.ParentRoot, header.Proposer, p.getRequestID(), c.config.GroupID)
	}
	if manifest.TransferCount > types.MaxTransfers {
		return fmt.Errorf("transfer_count=%d, expected at most %d", manifest.TransferCount, types.MaxTransfers)
	}
	if root := manifest.ComputeBodyRoot(); root != header.BodyRoot {
		return fmt.Errorf("body_root=%s, expected the manifest's %s", header.BodyRoot, root)
	}
	return nil
}
