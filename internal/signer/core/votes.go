package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	voteMemorySlots     = 64
	maxForeignVoteCount = 8
)

// castVotes signs every vote that is due, and submits each through every usable node that has
// offered its block, including one that does so after the vote was signed (SIGNER-VOTE-3).
func (c *Core) castVotes() {
	if !c.isFenced {
		return
	}
	usable := c.listUsableConnections()
	for {
		offer, witnesses := c.findNextOffer(usable)
		if offer == nil {
			break
		}
		c.signVote(offer, witnesses)
	}
	for _, conn := range usable {
		for _, reported := range conn.reports {
			if reported.offer != nil && !reported.isVoteSubmitted {
				c.submitVotes(conn, reported)
			}
		}
	}
}

// findNextOffer returns the agreed offer with the lowest slot that the rules allow a vote for, so
// that a vote for a later block does not forfeit it. Within a slot it prefers the better rank.
func (c *Core) findNextOffer(usable []*connection) (next *direct.Offer, nextWitnesses []*connection) {
	for _, conn := range usable {
		for _, reported := range conn.reports {
			offer, header := reported.offer, &reported.header
			if offer == nil || !protection.IsSlotSignable(header.Slot, c.clockSlot) ||
				c.protection.CheckVote(protection.GetRank(header)) != protection.Allowed {
				continue
			}
			if next != nil && (header.Slot > next.Header.Slot || header.Slot == next.Header.Slot && !header.Outranks(next.Header)) {
				continue
			}
			witnesses := filterConnections(usable, func(other *connection) bool { return other.findOffer(&offer.Data) != nil })
			if c.hasRequiredClients(witnesses) {
				next, nextWitnesses = offer, witnesses
			}
		}
	}
	return next, nextWitnesses
}

// signVote implements SIGNER-VOTE-1 and SIGNER-VOTE-2.
func (c *Core) signVote(offer *direct.Offer, witnesses []*connection) {
	commit, refusal := c.protection.RecordVote(newProtectionBlock(offer), c.config.Chain.SlotsPerCheckpoint)
	if refusal != protection.Allowed {
		panic(fmt.Sprintf("SIGNER-VOTE-1: refusal=%d for slot=%d, which findNextOffer allowed", refusal, offer.Header.Slot))
	}
	c.emit(Persist{Record: c.protection.Record, IsForSignature: true})
	c.signedVotes = slices.DeleteFunc(c.signedVotes, func(signed *types.SignedVote) bool { return c.isVoteForgotten(signed.Vote.Data.Slot) })
	vote := types.Vote{Data: offer.Data, Commit: commit}
	c.addSignedVote(vote, witnesses)
	c.signFaultyVote(vote, witnesses)
}

func (c *Core) addSignedVote(vote types.Vote, witnesses []*connection) {
	signed := &types.SignedVote{Vote: vote, GroupID: c.config.GroupID, Signature: types.SignBLS(c.config.Key, vote, c.config.GenesisRoot)}
	c.signedVotes = append(c.signedVotes, signed)
	c.emit(LogSignature{Vote: signed, Nodes: listNodeIndices(witnesses)})
	c.logger.Debug("signed vote", "slot", vote.Data.Slot, "source_slot", vote.Data.Source.Slot, "commit", vote.Commit)
}

func (c *Core) submitVotes(conn *connection, reported *report) {
	for _, signed := range c.signedVotes {
		if signed.Vote.Data == reported.offer.Data {
			reported.isVoteSubmitted = true
			c.sendMessage((*direct.SubmitVote)(signed), conn)
		}
	}
}

// isVoteForgotten measures age from last_vote_slot, which unlike the clock never decreases.
func (c *Core) isVoteForgotten(slot uint64) bool {
	return slot < c.protection.LastVoteSlot && c.protection.LastVoteSlot-slot > voteMemorySlots
}

// handleObservedVote implements SIGNER-DUPLICATE-1.
func (c *Core) handleObservedVote(conn *connection, observed *types.SignedVote) error {
	vote := observed.Vote
	if observed.GroupID != c.config.GroupID {
		return fmt.Errorf("SERVE-7: vote has group_id=%d, expected %d", observed.GroupID, c.config.GroupID)
	}
	if !c.isFenced || vote.Data.Slot <= c.inheritedVoteSlot || c.isVoteForgotten(vote.Data.Slot) || c.isEquivocating() ||
		slices.Contains(conn.foreignVotes, vote) ||
		slices.ContainsFunc(c.signedVotes, func(signed *types.SignedVote) bool { return signed.Vote == vote }) {
		return nil
	}
	if !types.VerifyBLS(c.publicKey, vote, c.config.GenesisRoot, observed.Signature) {
		return fmt.Errorf("SERVE-7: the signature of the vote for slot=%d does not verify under the group's key", vote.Data.Slot)
	}
	c.logger.Warn("SIGNER-DUPLICATE-1: a node reports a vote that this process did not sign", "node", c.describeNode(conn), "slot", vote.Data.Slot)
	conn.foreignVotes = append(conn.foreignVotes[max(0, len(conn.foreignVotes)+1-maxForeignVoteCount):], vote)
	if c.hasRequiredClients(filterConnections(c.connections, func(other *connection) bool { return slices.Contains(other.foreignVotes, vote) })) {
		c.isStopped = true
		c.emit(Stop{Vote: *observed})
	}
	return nil
}
