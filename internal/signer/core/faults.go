//go:build faults

package core

import (
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

const withholdSlots = 3

// Faults selects the misbehaviour of spec/faults.md that concerns decisions.
type Faults struct {
	Equivocate     bool `json:"equivocate"`
	WithholdBlocks bool `json:"withhold_blocks"`
}

// SetFaults applies from the next event on.
func (c *Core) SetFaults(faults Faults) { c.faults.Faults = faults }

type faultState struct {
	Faults
	equivocation *equivocation
	withheld     []signedBlock
}

// signedBlock is a block with the nodes that have its body.
type signedBlock struct {
	*types.Proposal
	holders []*connection
}

func (b signedBlock) getHeader() *types.BlockHeader { return &b.Manifest.Block.Header }

// equivocation is a signed block that waits for another node to build a second one.
type equivocation struct {
	first      signedBlock
	builder    *connection
	deadlineMs int64
}

func (c *Core) isEquivocating() bool { return c.faults.Equivocate }

func (c *Core) signFaultyVote(vote types.Vote, header *types.BlockHeader, witnesses []*connection) {
	if c.faults.Equivocate {
		vote.Commit = !vote.Commit
		c.blockVotes = append(c.blockVotes, c.signVote(vote, header, witnesses))
	}
}

// divertBlock reports whether a fault takes over the publication of block.
func (c *Core) divertBlock(block *types.Proposal, holders []*connection) bool {
	first := signedBlock{block, holders}
	switch {
	case c.faults.Equivocate:
		c.startEquivocation(first)
	case c.faults.WithholdBlocks:
		c.faults.withheld = append(c.faults.withheld, first)
	default:
		return false
	}
	return true
}

func (c *Core) startEquivocation(first signedBlock) {
	c.finishEquivocation(nil)
	pending := &equivocation{first: first, builder: first.holders[0]}
	c.faults.equivocation = pending
	others := excludeConnection(c.listUsableConnections(), first.holders[0])
	if len(others) == 0 || !first.getHeader().Position.IsInitial() {
		c.finishEquivocation(nil)
		return
	}
	pending.builder, pending.deadlineMs = others[len(others)-1], c.now.MonotonicMs+c.getBuildTimeoutMs()
	c.sendMessage(&direct.BuildRequest{Slot: first.getHeader().Position.GetSlot()}, pending.builder)
}

func (c *Core) handleFaultyBuildResponse(conn *connection, response *direct.BuildResponse) {
	pending := c.faults.equivocation
	if pending == nil || conn != pending.builder || response.Slot != pending.first.getHeader().Position.GetSlot() {
		return
	}
	var second *types.Proposal
	for _, built := range response.Proposals {
		if built.Manifest.Block.Header != *pending.first.getHeader() && c.checkManifest(&built.Manifest, &proposal{slot: response.Slot}) == nil {
			second = &built
		}
	}
	c.finishEquivocation(second)
}

// alterStateRoot returns a copy of block with another header.
func alterStateRoot(block types.Proposal) *types.Proposal {
	block.Manifest.Block.Header.StateRoot[0] ^= 1
	block.Parts = slices.Clone(block.Parts)
	for index := range block.Parts {
		block.Parts[index].BlockRoot = block.Manifest.Block.Root()
	}
	return &block
}

// finishEquivocation signs built, or if it is nil the first block with another state_root, and publishes both.
func (c *Core) finishEquivocation(built *types.Proposal) {
	pending := c.faults.equivocation
	if pending == nil {
		return
	}
	c.faults.equivocation = nil
	first, builders := pending.first, []*connection{pending.builder}
	if built == nil {
		built = alterStateRoot(*first.Proposal)
	}
	second := signedBlock{c.signBlock(*built, builders), builders}
	if c.faults.WithholdBlocks {
		c.faults.withheld = append(c.faults.withheld, first, second)
		return
	}
	if len(first.holders) > 1 {
		first.holders = excludeConnection(first.holders, pending.builder)
	}
	c.publishBlock(first.Proposal, first.holders)
	if !c.isUsable(pending.builder) {
		builders = c.listUsableConnections()
	}
	c.publishWholeBlock(second, builders)
}

// publishWholeBlock does not rely on a kept body, unless the block is too large for the signer to have it.
func (c *Core) publishWholeBlock(block signedBlock, recipients []*connection) {
	if hasAllParts(block.Proposal) {
		c.sendMessage((*direct.PublishBlock)(block.Proposal), recipients...)
	} else {
		c.publishBlock(block.Proposal, block.holders)
	}
}

func (c *Core) advanceFaults() {
	pending := c.faults.equivocation
	if pending != nil && (pending.builder.isClosed || c.hasReached(pending.deadlineMs)) {
		c.finishEquivocation(nil)
	}
	for len(c.faults.withheld) > 0 && c.clockSlot >= int64(c.faults.withheld[0].getHeader().Position.GetSlot())+withholdSlots {
		c.publishWholeBlock(c.faults.withheld[0], c.listUsableConnections())
		c.faults.withheld = c.faults.withheld[1:]
	}
}
