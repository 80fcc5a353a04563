package gossip

import (
	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// slotVotes has the votes and aggregates of one slot.
type slotVotes struct {
	byGroup   map[uint64][]*types.SignedVote
	voteCount int
	byData    map[types.VoteData]*dataVotes
	// isOwn has the groups whose signers have voted through this node, and countedGroups the counted ones of each subnet.
	isOwn         map[uint64]bool
	countedGroups map[uint64][]uint64
	// keptCount numbers the data in the order in which they were kept.
	keptCount int
}

// dataVotes has the aggregates of one vote data.
type dataVotes struct {
	data      types.VoteData
	committee *state.Committee
	subnets   map[uint64]*subnetVotes
}

func (v *Validator) getSlotVotes(slot uint64) *slotVotes {
	if v.votes[slot] == nil {
		v.votes[slot] = &slotVotes{
			byGroup: map[uint64][]*types.SignedVote{}, byData: map[types.VoteData]*dataVotes{},
			isOwn: map[uint64]bool{}, countedGroups: map[uint64][]uint64{},
		}
	}
	return v.votes[slot]
}

// findSubnetVotes returns nil if there is neither an aggregate nor a candidate.
func (s *slotVotes) findSubnetVotes(data *types.VoteData, subnet uint64) *subnetVotes {
	if votes := s.byData[*data]; votes != nil {
		return votes.subnets[subnet]
	}
	return nil
}

func (s *slotVotes) getSubnetVotes(data *types.VoteData, committee *state.Committee, subnet uint64) (*dataVotes, *subnetVotes) {
	votes := s.byData[*data]
	if votes == nil {
		votes = &dataVotes{*data, committee, map[uint64]*subnetVotes{}}
		s.byData[*data] = votes
	}
	if votes.subnets[subnet] == nil {
		votes.subnets[subnet] = new(subnetVotes)
	}
	return votes, votes.subnets[subnet]
}

// checkVoteData implements the first three rules of votes and aggregates.
func (v *Validator) checkVoteData(rulePrefix string, data *types.VoteData) (*state.Committee, error) {
	if err := v.checkSlot(rulePrefix, data.Slot); err != nil {
		return nil, err
	}
	committee := v.chain.States.GetCommittee(data.SetsRoot)
	if committee == nil {
		return nil, types.Reject(rulePrefix+"-3", "unknown_sets", "sets_root=%s is not known", data.SetsRoot)
	}
	return committee, nil
}

// checkNewVote implements GOSSIP-VOTE-5.
func (v *Validator) checkNewVote(signed *types.SignedVote) error {
	earlier := v.getSlotVotes(signed.Vote.Data.Slot).byGroup[signed.GroupID]
	if len(earlier) == 2 || len(earlier) == 1 && earlier[0].Vote == signed.Vote {
		return types.Reject("GOSSIP-VOTE-5", "duplicate", "this vote or two others were accepted for group=%d", signed.GroupID)
	}
	return nil
}

// FindVoteSubnet returns the subnet of a vote's group, if its sets are known and have it.
func (v *Validator) FindVoteSubnet(signed *types.SignedVote) (subnet uint64, isFound bool) {
	if committee := v.chain.States.GetCommittee(signed.Vote.Data.SetsRoot); committee != nil {
		if index, isFound := state.FindEntry(committee.Entries, signed.GroupID); isFound {
			return v.chain.Network.GetSubnet(committee.Entries[index].Member), true
		}
	}
	return 0, false
}

func (v *Validator) validateVote(signed *types.SignedVote, subnet uint64) Result {
	data := &signed.Vote.Data
	committee, err := v.checkVoteData("GOSSIP-VOTE", data)
	if err != nil {
		return ignore(err)
	}
	index, isFound := state.FindEntry(committee.Entries, signed.GroupID)
	if !isFound || v.chain.Network.GetSubnet(committee.Entries[index].Member) != subnet {
		return reject(types.Reject("GOSSIP-VOTE-4", "wrong_subnet", "group=%d is not a committee entry of subnet=%d", signed.GroupID, subnet))
	}
	unlock := v.lock()
	err = v.checkNewVote(signed)
	unlock()
	if err != nil {
		return ignore(err)
	}
	item, isValid := v.chain.Processor.Prepare([]types.BLSKey{committee.Entries[index].PublicKey}, v.chain.Processor.GetVoteSigningRoot(&signed.Vote), signed.Signature)
	if !isValid || !v.host.VerifyBatched([]bls.Item{item}) {
		return reject(types.Reject("GOSSIP-VOTE-6", "bad_vote_signature", "the signature of group=%d at slot=%d does not verify", signed.GroupID, data.Slot))
	}

	defer v.lock()()
	if err := v.checkNewVote(signed); err != nil {
		return ignore(err)
	}
	slot := v.getSlotVotes(data.Slot)
	earlier := slot.byGroup[signed.GroupID]
	slot.byGroup[signed.GroupID] = append(earlier, signed)
	slot.voteCount++
	var certificate *types.Certificate
	var isFirstCounted bool
	if len(earlier) == 0 && v.subnets[subnet] {
		votes, own := slot.getSubnetVotes(data, committee, subnet)
		if isFirstCounted = own.candidate == nil; isFirstCounted {
			own.candidate = newAggregate(committee)
		}
		own.candidate.addVote(index, committee.Entries[index].Stake, signed.Vote.Commit, item.Signature)
		slot.countedGroups[subnet] = append(slot.countedGroups[subnet], signed.GroupID)
		if own.timerStart == 0 && v.isCandidateImproving(votes, subnet) {
			own.timerStart = v.clock.Elapsed()
		}
		certificate = votes.combine()
	}
	return Result{Verdict: Accept, Effect: func() {
		v.host.HandleVote(signed, isFirstCounted)
		if certificate != nil {
			v.chain.HandleCertificate(certificate, committee)
		}
		if len(earlier) > 0 {
			v.host.Submit(TopicVoteEvidence, types.Encode(&types.VoteEvidence{First: *earlier[0], Second: *signed}))
		}
	}}
}
