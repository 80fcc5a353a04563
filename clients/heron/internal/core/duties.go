package core

import (
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/votes"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

const (
	proposalLeadSlots = 4
	maxOfferAgeSlots  = 4
)

// buildNodeStatus implements SERVE-1.
func (c *Core) buildNodeStatus(groupID uint64) *wire.NodeStatus {
	syncState, view := c.Sync.GetState(), c.Chain.GetView()
	status := &wire.NodeStatus{State: uint8(syncState), PeerClockMs: uint64(max(c.Sync.GetPeerClockMs(), 0)), Head: view.Head.Header}
	clockSlot := uint64(max(c.Chain.GetClockSlot(), 0))
	for slot := max(clockSlot, 1); syncState == syncer.Ready && slot <= clockSlot+proposalLeadSlots; slot++ {
		if view.HeadState.Committee.GetProposer(c.Chain.Rules.GenesisRoot, slot) == groupID {
			status.ProposalSlots = append(status.ProposalSlots, slot)
		}
	}
	return status
}

// offer is an Offer and the committee whose groups get it.
type offer struct {
	message   wire.Offer
	committee *state.Committee
}

// buildOffer implements SERVE-2; it returns nil if the block is not offered. The caller syncs the
// store before it sends the offer.
func (c *Core) buildOffer(header *types.BlockHeader, postState *state.State) *offer {
	if header.Slot == 0 || types.IsOlder(header.Slot, c.Chain.GetClockSlot(), maxOfferAgeSlots) || !c.IsReady() {
		return nil
	}
	return &offer{wire.Offer{Header: *header, Data: postState.GetVoteData(header.Root()), RecentRoots: postState.Core.RecentRoots}, postState.Committee}
}

// buildBlock implements SERVE-4; it returns nil if there is no block.
func (c *Core) buildBlock(slot, groupID uint64) *types.Block {
	if clockSlot := c.Chain.GetClockSlot(); !c.IsReady() || slot >= types.MaxSlot || max(int64(slot)-clockSlot, clockSlot-int64(slot)) > 1 {
		return nil
	}
	c.Chain.WaitForImport()
	parent, parentState := c.Chain.Proposals.ChooseParent(slot)
	if parent == nil || parentState.Committee.GetProposer(c.Chain.Rules.GenesisRoot, slot) != groupID {
		return nil
	}
	proposal := &transition.Proposal{Operations: c.Gossip.Operations.List(slot)}
	c.Gossip.Evidence.AddTo(proposal)
	c.Pool.SelectTransfers(parentState, slot, c.isCensored, proposal)
	return c.Chain.Proposals.Build(parent, parentState, slot, proposal)
}

// confirmBlock implements SERVE-5, except for the wait for the parent.
func (c *Core) confirmBlock(block *types.Block) (verdict uint8) {
	if !c.IsReady() {
		return wire.VerdictCannotTell
	}
	switch err := c.Chain.Proposals.Confirm(block); {
	case err == nil:
		return wire.VerdictConfirmed
	case rule.GetCode(err) == rule.CodeUnknownParent:
		return wire.VerdictCannotTell
	default:
		c.Chain.Logger.Warn("a block that a signer asked to confirm is invalid", "slot", block.Header.Slot, "error", err)
		return wire.VerdictMismatch
	}
}

// getGroupSubnet returns the subnet of a group that the head state registers.
func (c *Core) getGroupSubnet(groupID uint64) (subnet uint64, isRegistered bool) {
	groups := c.Chain.GetView().HeadState.Core.Groups
	if groupID >= uint64(len(groups)) {
		return 0, false
	}
	return votes.GetSubnet(c.Config, groups[groupID].Member), true
}

// SubmitVote implements SERVE-3 for a vote.
func (c *Core) SubmitVote(vote *types.SignedVote, origin *Signer) error {
	subnet, _ := c.getGroupSubnet(vote.GroupID)
	if committee := c.Chain.States.FindCommittee(vote.Vote.Data.SetsRoot); committee != nil {
		if index, isFound := committee.FindGroup(vote.GroupID); isFound {
			subnet = votes.GetSubnet(c.Config, committee.Entries[index].Member)
		}
	}
	return c.Submit(gossip.GetVoteTopic(subnet), ssz.Marshal(vote), origin)
}
