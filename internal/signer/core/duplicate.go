package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/types"
)

const voteMemorySlots = 64

// isVoteForgotten measures age from last_vote_slot, which unlike the clock never decreases.
func (c *Core) isVoteForgotten(slot uint64) bool {
	return slot < c.protection.LastVoteSlot && c.protection.LastVoteSlot-slot > voteMemorySlots
}

// mayHaveSigned reports whether this process or an earlier one of this signer may have signed vote.
func (c *Core) mayHaveSigned(vote types.Vote) bool {
	return !c.isFenced || vote.Data.IsFinalize() || vote.Data.Position.GetSlot() <= c.inheritedVoteSlot || c.isVoteForgotten(vote.Data.Position.GetSlot()) ||
		slices.ContainsFunc(c.blockVotes, func(signed *signedVote) bool { return signed.Vote == vote })
}

// handleObservedVote stops the signer on a valid vote that it did not sign (SIGNER-DUPLICATE-1).
// Nodes pass votes on unverified, so an invalid one is not this node's fault.
func (c *Core) handleObservedVote(conn *connection, observed *types.PointVote) error {
	if observed.GroupID != c.config.GroupID {
		return fmt.Errorf("SERVE-7: vote has group_id=%d, expected %d", observed.GroupID, c.config.GroupID)
	}
	if c.mayHaveSigned(observed.Vote) || c.isEquivocating() {
		return nil
	}
	signed, err := observed.Compress()
	if err != nil || !types.VerifyBLS(c.publicKey, signed.Vote, c.config.GenesisRoot, signed.Signature) {
		c.warnAboutNode(conn, "SIGNER-DUPLICATE-1: ignoring a reported vote with an invalid signature", "slot", signed.Vote.Data.Position.GetSlot())
		return nil
	}
	c.logger.Error("SIGNER-DUPLICATE-1: a node reports a valid vote that this process did not sign",
		"node", c.describeNode(conn), "slot", signed.Vote.Data.Position.GetSlot())
	c.isStopped = true
	c.emitAction(Stop{Vote: signed})
	return nil
}
