package simulation

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// groupHistory is what one group has signed.
type groupHistory struct {
	// voted has the blocks of its block votes, oldest first.
	voted                          []*block
	lastVoteSlot, lastFinalizeSlot uint64
	// lock is the lowest source.slot that its votes so far allow.
	lock types.Position
	// lastSigned is its latest block, or nil.
	lastSigned *block
	// hasLostRecord is true if an old or empty disk may have lowered its lock.
	hasLostRecord bool
}

// signersByData has the groups that signed each vote data.
type signersByData map[types.VoteData]consensus.Signers

func (s signersByData) addVote(signed *types.SignedVote) {
	if s[signed.Vote.Data] == nil {
		s[signed.Vote.Data] = consensus.Signers{}
	}
	s[signed.Vote.Data][signed.GroupID] = true
}

// recordVote checks P3, and P1 for every finality proof that could be assembled from the released votes.
func (w *world) recordVote(signed *types.SignedVote) {
	h, data, group := &w.history, signed.Vote.Data, &w.history.groups[signed.GroupID]
	w.writeTrace("signer%d votes for %s: is_finalize=%t source_slot=%d commit=%t",
		signed.GroupID, h.describeBlock(data.BlockRoot), data.IsFinalize(), data.Source.Position.GetSlot(), signed.Vote.Commit)
	key := groupPosition{signed.GroupID, data.Position}
	if earlier, exists := h.signedVotes[key]; exists && earlier.Vote != signed.Vote {
		w.reportViolation("P3", "group=%d signed two votes for position=%d: %+v and %+v", key.groupID, key.position, earlier.Vote, signed.Vote)
	}
	// The source of a finalize vote is its own block, so this also checks the early lock.
	if data.Source.Position.IsBefore(group.lock) && !group.hasLostRecord {
		w.reportViolation("P3", "group=%d voted with source.slot=%d, expected at least its lock_slot=%d", key.groupID, data.Source.Position, group.lock)
	}
	h.signedVotes[key], group.lock = *signed, data.Source.Position
	target := h.blocks[data.BlockRoot]
	if target == nil || data != target.GetVoteData() && signed.Vote != types.NewFinalizeVote(target.header).Encode() {
		w.reportViolation("P2", "group=%d voted for %+v, expected the reference's vote data of a signed block", key.groupID, data)
		return
	}
	if data.IsFinalize() {
		w.checkFinalizeVote(signed.GroupID, target)
		group.lastFinalizeSlot = target.header.Position.GetSlot()
	} else {
		if len(group.voted) > 0 {
			w.checkOneChain(signed.GroupID, group.voted[len(group.voted)-1], target)
		}
		group.voted, group.lastVoteSlot = append(group.voted, target), target.header.Position.GetSlot()
	}
	h.voters.addVote(signed)
	if signed.Vote.Commit {
		h.committers.addVote(signed)
	}
	if h.committers[data].AreQuorum(target.State.Core.Sets) {
		w.recordProof(types.FinalityProof{Data: data})
	}
}

// checkOneChain checks P3 for two blocks that a group signed, or voted for, in a row. earlier may be nil.
func (w *world) checkOneChain(groupID uint64, earlier, later *block) {
	if earlier != nil && earlier.header.Position.GetSlot() == later.header.Position.GetSlot() && !later.descendsFrom(earlier) {
		w.reportViolation("P3", "group=%d signed for %s and then %s, expected one chain in a slot",
			groupID, w.history.describeBlock(earlier.root), w.history.describeBlock(later.root))
	}
}

func (w *world) checkFinalizeVote(groupID uint64, target *block) {
	voted := w.history.groups[groupID].voted
	index := slices.Index(voted, target)
	if index < 0 || slices.ContainsFunc(voted[index:], func(later *block) bool { return !later.descendsFrom(target) }) {
		w.reportViolation("SIGNER-FINALIZE-1", "group=%d signed a finalize vote for %s, expected a block that it voted for and that its later votes descend from",
			groupID, w.history.describeBlock(target.root))
	}
}

func (w *world) recordProof(proof types.FinalityProof) {
	h := &w.history
	h.provenHorizon = types.MaxPosition(h.provenHorizon, proof.GetHorizon(w.chain.Config))
	if source := h.blocks[proof.Data.Source.Root]; source.descendsFrom(h.proven) {
		h.proven = source
	} else if !h.proven.descendsFrom(source) {
		w.reportViolation("P1", "quorums committed to the conflicting blocks %s and %s", h.describeBlock(source.root), h.describeBlock(h.proven.root))
	}
}
