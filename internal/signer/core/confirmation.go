package core

import (
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// confirmedTransfersPerMs extends the wait for a confirmation by 10 µs for each transfer.
const confirmedTransfersPerMs = 100

// publication is the latest signed header, kept for the nodes that confirm its block late.
type publication struct {
	header            direct.PublishHeader
	root              types.Root
	pendingConfirmers []*connection
	builder           *connection
	// intervalIndex counts the slot's segment intervals before the one that the block has used.
	intervalIndex    int64
	arrivalMs        int64
	isFullViewChange bool
	// isConfirmedInTime is true once a confirmation has arrived by confirmationDeadlineMs, even if the signer did not wait for it.
	isConfirmedInTime      bool
	confirmationDeadlineMs int64
}

func (c *Core) startConfirmation(p *proposal, block *types.Proposal, builder *connection) {
	p.block, p.root, p.intervalIndex, p.arrivalMs = block, block.Manifest.Block.Root(), c.getUsedIntervalIndex(p), c.now.MonotonicMs
	p.holders, p.pendingConfirmers, p.hasMismatch = []*connection{builder}, nil, false
	if c.config.RequiredClients == 1 {
		return
	}
	p.pendingConfirmers = filterConnections(c.connections, func(other *connection) bool { return other.list != builder.list && c.isUsable(other) })
	waitMs := c.schedule.scaleDuration(segmentConfirmationMs)
	// Confirmers in other sites take two more round trips to fetch parts, and a backup can replace a wrong segment.
	if p.isInitial() && (hasAllParts(block) || c.schedule.segmentLimit == 1 || builder.hasBuiltMismatch) {
		waitMs = c.slotMs / 6
	}
	p.deadlineMs = c.now.MonotonicMs + waitMs + int64(block.Manifest.TransferCount/confirmedTransfersPerMs)
	c.sendMessage(&direct.ConfirmRequest{Proposal: *block, Builder: builder.routeNode}, p.pendingConfirmers...)
}

func (c *Core) handleConfirmResponse(conn *connection, response *direct.ConfirmResponse) {
	published := &c.publication
	if response.BlockRoot == published.root && slices.Contains(published.pendingConfirmers, conn) {
		published.pendingConfirmers = excludeConnection(published.pendingConfirmers, conn)
		if response.Verdict == direct.VerdictConfirmed {
			published.isConfirmedInTime = published.isConfirmedInTime || c.now.MonotonicMs <= published.confirmationDeadlineMs
			c.sendMessage(new(published.header), conn)
		}
		if response.Verdict == direct.VerdictMismatch {
			c.recordMismatch(published.header.Header.Position.GetSlot(), published.builder, conn)
		}
	}
	p := c.proposal
	if p == nil || p.block == nil || response.BlockRoot != p.root || !slices.Contains(p.pendingConfirmers, conn) {
		return
	}
	p.pendingConfirmers = excludeConnection(p.pendingConfirmers, conn)
	switch {
	case !c.isUsable(conn):
	case response.Verdict == direct.VerdictConfirmed:
		p.holders = append(p.holders, conn)
	case response.Verdict == direct.VerdictMismatch:
		p.hasMismatch = true
		c.recordMismatch(p.slot, p.holders[0], conn)
	}
}

func (c *Core) recordMismatch(slot uint64, builder, confirmer *connection) {
	builder.hasBuiltMismatch = true
	c.logger.Warn("SIGNER-BLOCK-2: clients disagree on a block", "slot", slot, "builder", c.describeNode(builder), "node", c.describeNode(confirmer))
}

// isConfirmationExpected is false if the confirmation of the parent, by the same nodes, has missed its deadline.
func (c *Core) isConfirmationExpected(p *proposal) bool {
	return p.plan.position.GetNumber() < 2 || c.publication.isConfirmedInTime || p.holders[0].hasBuiltMismatch
}

// advanceConfirmation signs unless another client has found a mismatch (SIGNER-BLOCK-2). An
// unconfirmed wrong block costs only its slot, as proposing nothing would.
func (c *Core) advanceConfirmation(p *proposal) {
	isConfirmed := len(p.holders) > 1
	if !isConfirmed && slices.ContainsFunc(p.pendingConfirmers, isOpen) && c.isConfirmationExpected(p) && !c.hasReached(p.deadlineMs) {
		return
	}
	if !isConfirmed && p.hasMismatch {
		p.block, p.rejectedLists = nil, append(p.rejectedLists, p.holders[0].list)
		return
	}
	if len(c.listUsableConnections()) == 0 {
		return // SIGNER-CLOCK-1: no node confirms the clock at the moment.
	}
	if isViewChange(p.plan.position) && !c.maySignViewChange(p) {
		return
	}
	c.proposal = nil
	header := &p.block.Manifest.Block.Header
	if !p.isInitial() && c.now.MonotonicMs >= c.getSignatureDeadlineMs(header.Position) {
		return // The next slot's builder would probably leave it out.
	}
	block := protection.BlockID{Position: header.Position, Root: p.root}
	isAllowed := c.protection.RecordBlock(block, header.ParentRoot)
	if !isAllowed {
		return
	}
	c.persistForSignature()
	signed := c.signBlock(*p.block, p.holders)
	c.activity.Blocks.recordSlot(p.slot)
	c.logger.Info("signed block", "slot", p.slot, "view", header.Position.GetView(),
		"number", header.Position.GetNumber(), "root", p.root, "transfers", signed.Manifest.TransferCount,
		"builder", c.describeNode(p.holders[0]), "is_confirmed", isConfirmed, "pacing_delay_ms", c.getPacingDelayMs(),
		"request_ms", p.requestMs-c.getSlotStartMs(int64(p.slot)), "build_ms", p.arrivalMs-p.requestMs, "confirmation_ms", c.now.MonotonicMs-p.arrivalMs)
	if isViewChange(header.Position) {
		c.selectSegment(block)
	}
	isDiverted := c.divertBlock(signed, p.holders)
	if !isDiverted {
		c.publishBlock(signed, p.holders)
		c.publication = publication{
			header: direct.PublishHeader(signed.Manifest.Block.SignedHeader()), root: p.root,
			pendingConfirmers: p.pendingConfirmers, builder: p.holders[0], intervalIndex: p.intervalIndex, arrivalMs: p.arrivalMs,
			isConfirmedInTime: isConfirmed, confirmationDeadlineMs: p.deadlineMs,
			isFullViewChange: isViewChange(header.Position) && p.block.Manifest.TransferCount >= maxViewChangeTransferCount,
		}
	}
}

func (c *Core) signBlock(proposed types.Proposal, witnesses []*connection) *types.Proposal {
	block := &proposed.Manifest.Block
	block.Signature = types.SignBLS(c.config.Key, block.Header, c.config.GenesisRoot)
	c.emitAction(LogSignature{Header: new(block.SignedHeader()), Nodes: listNodeIndices(witnesses)})
	return &proposed
}

// publishBlock sends the header to the holders. One that is no longer ready drops it (SERVE-1), so
// without a usable holder that would publish it the other nodes get the whole block, if the signer has it.
func (c *Core) publishBlock(signed *types.Proposal, holders []*connection) {
	publishers := holders
	if signed.Manifest.Block.Header.Position.GetNumber() > 1 {
		publishers = holders[:1] // SEGMENT-PUSH-1: only the builder sends it on.
	}
	if !slices.ContainsFunc(publishers, c.isUsable) && hasAllParts(signed) {
		c.sendMessage((*direct.PublishBlock)(signed), c.listUsableConnections()...)
	}
	c.sendMessage(new(direct.PublishHeader(signed.Manifest.Block.SignedHeader())), filterConnections(holders, isOpen)...)
}

func hasAllParts(block *types.Proposal) bool {
	return len(block.Parts) == len(block.Manifest.PartRoots)
}
