package core

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/types"
)

// signedVote is a block vote or a finalize vote of this process.
type signedVote struct {
	types.PointVote
	hasCarrier bool
	// proposer and delaySlots are set for a block vote: the block's proposer, and its age when the vote was signed.
	proposer   uint64
	delaySlots int64
}

// castVotes signs and submits every vote that is due. A finalize vote is possible only while the
// lock is at its slot, so it is tested before and after each change of the lock.
func (c *Core) castVotes() {
	if !c.isFenced || c.isReadingBacklog() {
		return
	}
	c.expireLastRank()
	usable := c.listUsableConnections()
	c.castFinalizeVote(usable, filterConnections(usable, hasSentCertified))
	for {
		offer, witnesses := c.findAgreedOffer(c.mayVote, c.isOfferPreferred)
		if offer == nil {
			break
		}
		c.signBlockVote(offer, witnesses)
		c.submitBlockVotes(usable)
		c.castFinalizeVote(usable, witnesses)
	}
	c.submitBlockVotes(usable)
	c.lockEarly(usable)
}

// expireLastRank lets the signer leave a branch that its nodes no longer have (SIGNER-VOTE-4).
func (c *Core) expireLastRank() {
	if c.agreedHead != nil && c.clockSlot > int64(c.protection.LastVoteSlot)+reportLifetimeSlots && c.agreedHead.Rank().Compare(c.protection.LastRank) < 0 {
		c.protection.LastRank = c.agreedHead.Rank()
	}
}

// isOfferPreferred puts the earlier position first, so that a vote for a later block does not forfeit it, and
// at one position the better rank. A slow disk leaves time for only one vote, which goes to the best rank.
func (c *Core) isOfferPreferred(header, other *types.BlockHeader) bool {
	if header.Position == other.Position || c.isDiskSlow() {
		return header.Outranks(*other)
	}
	return header.Position.IsBefore(other.Position)
}

// mayVote implements SIGNER-VOTE-1, SIGNER-CLOCK-1 and SIGNER-CLOCK-3.
func (c *Core) mayVote(offer *direct.Offer) bool {
	header := &offer.Header
	return !c.isClockAhead && protection.IsSlotSignable(header.Position.GetSlot(), c.clockSlot) &&
		c.protection.CheckVote(header.Rank(), header.ParentRoot) == protection.Allowed && c.isVoteUncontested(offer)
}

func (c *Core) signBlockVote(offer *direct.Offer, witnesses []*connection) {
	commit, refusal := c.protection.RecordVote(newProtectionBlock(offer), c.config.Chain.SlotsPerCheckpoint)
	if refusal != protection.Allowed {
		panic(fmt.Sprintf("SIGNER-VOTE-1: refusal=%d for slot=%d, which mayVote allowed", refusal, offer.Header.Position.GetSlot()))
	}
	c.persistForSignature()
	c.lastVoteParentRoot = offer.Header.ParentRoot
	c.blockVotes = slices.DeleteFunc(c.blockVotes, func(signed *signedVote) bool { return c.isVoteForgotten(signed.Vote.Data.Position.GetSlot()) })
	vote := types.Vote{Data: offer.Data, Commit: commit}
	signed := c.signVote(vote, &offer.Header, witnesses)
	signed.proposer, signed.delaySlots = offer.Header.Proposer, c.clockSlot-int64(offer.Header.Position.GetSlot())
	c.blockVotes = append(c.blockVotes, signed)
	c.signFaultyVote(vote, &offer.Header, witnesses)
	c.activity.Votes.recordSlot(offer.Header.Position.GetSlot())
	c.lastVoteTimeMs = c.now.MonotonicMs
}

// signVote takes the voted header for the log, or nil for a finalize vote.
func (c *Core) signVote(vote types.Vote, header *types.BlockHeader, witnesses []*connection) *signedVote {
	uncompressed := types.PointVote{Vote: vote, GroupID: c.config.GroupID, Signature: c.computeVoteSignature(vote)}
	signed, err := uncompressed.Compress()
	if err != nil {
		panic(fmt.Sprintf("compress a new signature: %v", err))
	}
	c.emitAction(LogSignature{Vote: &signed, VotedHeader: header, Nodes: listNodeIndices(witnesses)})
	c.logger.Debug("signed vote", "slot", vote.Data.GetBlockPosition().GetSlot(), "is_finalize", vote.Data.IsFinalize(),
		"source_slot", vote.Data.Source.Position.GetSlot(), "commit", vote.Commit)
	return &signedVote{PointVote: uncompressed}
}

// voteSignature is a computed signature, which may not have been released.
type voteSignature struct {
	vote      types.Vote
	signature bls.Point
}

// computeVoteSignature caches its latest result, which PrecomputeFinalizeVote relies on.
func (c *Core) computeVoteSignature(vote types.Vote) bls.Point {
	if c.cachedSignature == nil || c.cachedSignature.vote != vote {
		signingRoot := types.ComputeSigningRoot(vote, c.config.GenesisRoot)
		c.cachedSignature = &voteSignature{vote, c.config.Key.SignUncompressed(signingRoot[:])}
	}
	return c.cachedSignature.signature
}

// submitBlockVotes sends each vote through every node that has offered its block, including one
// that does so after the vote was signed (SIGNER-VOTE-3).
func (c *Core) submitBlockVotes(usable []*connection) {
	for _, conn := range usable {
		for _, reported := range conn.reports {
			if reported.offer == nil || reported.isVoteSubmitted {
				continue
			}
			first, _ := slices.BinarySearchFunc(c.blockVotes, reported.header.Position, func(signed *signedVote, position types.Position) int {
				return signed.Vote.Data.Position.Compare(position)
			})
			for _, signed := range c.blockVotes[first:] {
				if signed.Vote.Data == reported.offer.Data {
					reported.isVoteSubmitted = true
					c.submitVote(signed, conn)
				}
			}
		}
	}
}

// submitVote makes the first recipient the carrier, so callers take the nodes in order of preference.
func (c *Core) submitVote(signed *signedVote, conn *connection) {
	c.sendMessage(&direct.SubmitVote{Vote: signed.PointVote, IsCarrier: !signed.hasCarrier}, conn)
	signed.hasCarrier = true
}
