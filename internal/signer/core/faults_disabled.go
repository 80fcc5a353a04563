//go:build !faults

package core

import (
	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// The production build has no misbehaviour (spec/faults.md), so every hook is empty.
type faultState struct{}

func (c *Core) isEquivocating() bool                                         { return c.faults != faultState{} }
func (c *Core) signFaultyVote(types.Vote, *types.BlockHeader, []*connection) {}
func (c *Core) divertBlock(*types.Proposal, []*connection) bool              { return false }
func (c *Core) handleFaultyBuildResponse(*connection, *direct.BuildResponse) {}
func (c *Core) advanceFaults()                                               {}
