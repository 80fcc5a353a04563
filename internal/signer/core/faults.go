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
	withheld     []*types.SignedBlock
}

// equivocation is a signed block that waits for another node to build a second one.
type equivocation struct {
	first        *types.SignedBlock
	firstHolders []*connection
	builder      *connection
	deadlineMs   int64
}

func (c *Core) isEquivocating() bool { return c.faults.Equivocate }

func (c *Core) signFaultyVote(vote types.Vote, witnesses []*connection) {
	if c.faults.Equivocate {
		vote.Commit = !vote.Commit
		c.addSignedVote(vote, witnesses)
	}
}

// divertBlock reports whether a fault takes over the publication of block.
func (c *Core) divertBlock(block *types.SignedBlock, holders []*connection) bool {
	if !c.faults.Equivocate {
		return c.withholdBlock(block)
	}
	c.finishEquivocation(nil)
	pending := &equivocation{first: block, firstHolders: holders, builder: holders[0]}
	c.faults.equivocation = pending
	others := withoutConnection(c.listUsableConnections(), holders[0])
	if len(others) == 0 {
		c.finishEquivocation(nil)
		return true
	}
	pending.builder, pending.deadlineMs = others[len(others)-1], c.now.MonotonicMs+c.getProposalTimeoutMs()
	c.sendMessage(&direct.BuildRequest{Slot: block.Header.Slot}, pending.builder)
	return true
}

func (c *Core) withholdBlock(block *types.SignedBlock) bool {
	if c.faults.WithholdBlocks {
		c.faults.withheld = append(c.faults.withheld, block)
	}
	return c.faults.WithholdBlocks
}

func (c *Core) handleFaultyBuildResponse(conn *connection, response *direct.BuildResponse) {
	pending := c.faults.equivocation
	if pending == nil || conn != pending.builder || response.Slot != pending.first.Header.Slot {
		return
	}
	var second *types.SignedBlock
	if len(response.Blocks) > 0 && response.Blocks[0].Header != pending.first.Header && c.checkBlock(&response.Blocks[0], response.Slot) == nil {
		second = &response.Blocks[0]
	}
	c.finishEquivocation(second)
}

// finishEquivocation signs second, or if it is nil the first block with another state_root, and publishes both.
func (c *Core) finishEquivocation(second *types.SignedBlock) {
	pending := c.faults.equivocation
	if pending == nil {
		return
	}
	c.faults.equivocation = nil
	if second == nil {
		second = &types.SignedBlock{Header: pending.first.Header, Body: pending.first.Body}
		second.Header.StateRoot[0] ^= 1
	}
	second = c.signBlock(second, []*connection{pending.builder})
	if c.withholdBlock(pending.first) && c.withholdBlock(second) {
		return
	}
	firstHolders := pending.firstHolders
	if len(firstHolders) > 1 {
		firstHolders = withoutConnection(firstHolders, pending.builder)
	}
	c.publishBlock(pending.first, firstHolders)
	if c.isUsable(pending.builder) {
		c.sendMessage((*direct.PublishBlock)(second), pending.builder)
	} else {
		c.publishBlock(second, nil)
	}
}

func (c *Core) advanceFaults() {
	if pending := c.faults.equivocation; pending != nil && (pending.builder.isClosed || c.hasReached(pending.deadlineMs)) {
		c.finishEquivocation(nil)
	}
	c.faults.withheld = slices.DeleteFunc(c.faults.withheld, func(block *types.SignedBlock) bool {
		isDue := c.clockSlot >= int64(block.Header.Slot)+withholdSlots
		if isDue {
			c.publishBlock(block, nil)
		}
		return isDue
	})
}
