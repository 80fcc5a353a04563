package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

// proposal is the state of SIGNER-BLOCK-1 and SIGNER-BLOCK-2 for one slot. It is building while
// block is nil, and confirming otherwise.
type proposal struct {
	slot       uint64
	deadlineMs int64
	// asked are the connections that were asked to build; unanswered are those that still may answer.
	asked, unanswered []*connection
	// rejectedLists are the clients whose block was invalid or had a mismatch.
	rejectedLists []*failoverList

	block *types.SignedBlock
	root  types.Root
	// holders have the block's body: the builder, then the nodes that confirmed it.
	holders           []*connection
	pendingConfirmers []*connection
	hasMismatch       bool
}

// getProposalTimeoutMs is a sixth of a slot plus 20 µs for each of max_transfers_per_block.
func (c *Core) getProposalTimeoutMs() int64 {
	return c.slotMs/6 + int64(c.config.Chain.MaxTransfersPerBlock)/50
}

func (c *Core) advanceProposal() {
	// A proposal that is late may finish during the next slot, unless the group proposes that one too.
	if p := c.proposal; p != nil && (c.clockSlot > int64(p.slot)+1 || !protection.IsSlotSignable(p.slot, c.clockSlot)) {
		c.abandonProposal()
	}
	if c.isProposalDue() {
		if c.proposal != nil {
			c.abandonProposal()
		}
		c.lastProposalSlot = uint64(c.clockSlot)
		c.proposal = &proposal{slot: c.lastProposalSlot}
	}
	if p := c.proposal; p != nil && p.block != nil {
		c.advanceConfirmation(p)
	}
	if p := c.proposal; p != nil && p.block == nil {
		c.advanceBuild(p)
	}
}

func (c *Core) abandonProposal() {
	c.logger.Warn("SIGNER-BLOCK-1: no block proposed", "slot", c.proposal.slot, "asked_nodes", len(c.proposal.asked),
		"rejected_clients", len(c.proposal.rejectedLists))
	c.proposal = nil
}

func (c *Core) isProposalDue() bool {
	if !c.isFenced || c.clockSlot <= int64(c.protection.LastBlockSlot) || c.clockSlot == int64(c.lastProposalSlot) {
		return false
	}
	return slices.ContainsFunc(c.connections, func(conn *connection) bool {
		return c.isUsable(conn) && slices.Contains(conn.status.ProposalSlots, uint64(c.clockSlot))
	})
}

// advanceBuild asks the next node once the last one has answered, disconnected or timed out.
func (c *Core) advanceBuild(p *proposal) {
	if len(p.asked) > 0 {
		if last := p.asked[len(p.asked)-1]; slices.Contains(p.unanswered, last) && !last.isClosed && !c.hasReached(p.deadlineMs) {
			return
		}
	}
	if c.clockSlot != int64(p.slot) {
		return
	}
	eligible := filterConnections(c.connections, func(conn *connection) bool {
		return c.isUsable(conn) && c.hasReportedAgreedHead(conn) && !slices.Contains(p.asked, conn) && !slices.Contains(p.rejectedLists, conn.list)
	})
	if len(eligible) == 0 {
		return // A later event may make a node eligible.
	}
	// Another node of a client that was already asked is the last resort.
	builder := eligible[max(0, slices.IndexFunc(eligible, func(conn *connection) bool {
		return !slices.ContainsFunc(p.asked, func(asked *connection) bool { return asked.list == conn.list })
	}))]
	p.asked, p.unanswered = append(p.asked, builder), append(p.unanswered, builder)
	p.deadlineMs = c.now.MonotonicMs + c.getProposalTimeoutMs()
	c.setTimer(p.deadlineMs)
	c.sendMessage(&direct.BuildRequest{Slot: p.slot}, builder)
}

// handleBuildResponse takes the first block that arrives, even from a node that has timed out.
func (c *Core) handleBuildResponse(conn *connection, response *direct.BuildResponse) {
	c.handleFaultyBuildResponse(conn, response)
	p := c.proposal
	if p == nil || response.Slot != p.slot || !slices.Contains(p.unanswered, conn) {
		return
	}
	p.unanswered = withoutConnection(p.unanswered, conn)
	if len(response.Blocks) == 0 || !c.isUsable(conn) || slices.Contains(p.rejectedLists, conn.list) {
		return
	}
	if p.block != nil {
		p.asked = withoutConnection(p.asked, conn) // It can be asked again if the block in hand has a mismatch.
		return
	}
	block := &response.Blocks[0]
	if err := c.checkBlock(block, p.slot); err != nil {
		c.logger.Warn("SIGNER-BLOCK-1: invalid block", "node", c.describeNode(conn), "error", err)
		p.rejectedLists = append(p.rejectedLists, conn.list)
		return
	}
	p.block, p.root, p.holders, p.hasMismatch, p.pendingConfirmers = block, block.Root(), []*connection{conn}, false, nil
	if c.config.RequiredClients > 1 {
		p.pendingConfirmers = filterConnections(c.connections, func(other *connection) bool { return other.list != conn.list && c.isUsable(other) })
		p.deadlineMs = c.now.MonotonicMs + c.getProposalTimeoutMs()
		c.sendMessage(&direct.ConfirmRequest{Block: types.SignedBlock{Header: block.Header, Body: block.Body}}, p.pendingConfirmers...)
	}
}

func (c *Core) checkBlock(block *types.SignedBlock, slot uint64) error {
	header := &block.Header
	if header.Slot != slot || header.Proposer != c.config.GroupID {
		return fmt.Errorf("slot=%d proposer=%d, expected %d and %d", header.Slot, header.Proposer, slot, c.config.GroupID)
	}
	if root := ssz.HashTreeRoot(&block.Body); root != header.BodyRoot {
		return fmt.Errorf("body_root=%s, expected root(body)=%s", header.BodyRoot, root)
	}
	return nil
}

func (c *Core) handleConfirmResponse(conn *connection, response *direct.ConfirmResponse) {
	p := c.proposal
	if p == nil || p.block == nil || response.BlockRoot != p.root || !slices.Contains(p.pendingConfirmers, conn) {
		return
	}
	p.pendingConfirmers = withoutConnection(p.pendingConfirmers, conn)
	switch {
	case !c.isUsable(conn):
	case response.Verdict == direct.VerdictConfirmed:
		p.holders = append(p.holders, conn)
	case response.Verdict == direct.VerdictMismatch:
		p.hasMismatch = true
		c.logger.Warn("SIGNER-BLOCK-2: clients disagree on a block", "slot", p.slot, "builder", c.describeNode(p.holders[0]), "node", c.describeNode(conn))
	}
}

// advanceConfirmation implements SIGNER-BLOCK-2.
func (c *Core) advanceConfirmation(p *proposal) {
	isConfirmed := len(p.holders) > 1
	if !isConfirmed && slices.ContainsFunc(p.pendingConfirmers, isOpen) && !c.hasReached(p.deadlineMs) {
		return
	}
	if !isConfirmed && p.hasMismatch {
		p.block, p.rejectedLists = nil, append(p.rejectedLists, p.holders[0].list)
		return
	}
	if len(c.listUsableConnections()) == 0 {
		return // SIGNER-CLOCK-1: no node confirms the clock at the moment.
	}
	c.proposal = nil
	if !c.protection.RecordBlock(p.slot) {
		return
	}
	c.emit(Persist{Record: c.protection.Record, IsForSignature: true})
	signed := c.signBlock(p.block, p.holders)
	c.logger.Info("signed block", "slot", p.slot, "root", p.root, "transfers", len(signed.Body.Transfers),
		"builder", c.describeNode(p.holders[0]), "is_confirmed", isConfirmed)
	if !c.divertBlock(signed, p.holders) {
		c.publishBlock(signed, p.holders)
	}
}

func (c *Core) signBlock(block *types.SignedBlock, witnesses []*connection) *types.SignedBlock {
	signed := &types.SignedBlock{Header: block.Header, Body: block.Body, Signature: types.SignBLS(c.config.Key, block.Header, c.config.GenesisRoot)}
	header := signed.SignedHeader()
	c.emit(LogSignature{Header: &header, Nodes: listNodeIndices(witnesses)})
	return signed
}

// publishBlock implements the second sentence of SIGNER-BLOCK-3.
func (c *Core) publishBlock(block *types.SignedBlock, holders []*connection) {
	if holders = filterConnections(holders, isOpen); len(holders) > 0 {
		header := direct.PublishHeader(block.SignedHeader())
		c.sendMessage(&header, holders...)
	}
	// A holder that is no longer ready drops the header (SERVE-1).
	if !slices.ContainsFunc(holders, c.isUsable) {
		c.sendMessage((*direct.PublishBlock)(block), c.listUsableConnections()...)
	}
}

func isOpen(conn *connection) bool { return !conn.isClosed }

func withoutConnection(connections []*connection, removed *connection) []*connection {
	return filterConnections(connections, func(conn *connection) bool { return conn != removed })
}
