package builder

import (
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/proofs"
	"puddlewick.example/puddlewick/protocol/types"
)

// GetGroupIDs returns the ids of the committee of sets.
func GetGroupIDs(sets types.Sets) (ids []uint64) {
	for _, entry := range consensus.GetCommittee(sets) {
		ids = append(ids, entry.GroupID)
	}
	return ids
}

// SignVote signs vote as a group.
func (b *Builder) SignVote(state *types.State, groupID uint64, vote types.Vote) types.SignedVote {
	return types.SignedVote{Vote: vote, GroupID: groupID, Signature: b.SignAsGroup(state, groupID, vote)}
}

// Aggregate returns the aggregate of vote by those of groupIDs that are in the committee of sets.
func (b *Builder) Aggregate(sets types.Sets, vote types.Vote, groupIDs []uint64) types.Aggregate {
	committee := consensus.GetCommittee(sets)
	aggregate := consensus.NewEmptyAggregate(len(committee))
	var keys []types.BLSKey
	for index, entry := range committee {
		if slices.Contains(groupIDs, entry.GroupID) {
			aggregate.Bits[index] = true
			keys = append(keys, entry.PublicKey)
		}
	}
	// Without keys, or with keys that cancel, the signature stays at infinity.
	if sum, err := b.Keys.sumBLSKeys(keys); err == nil {
		aggregate.Signature = types.SignBLS(sum, vote, b.GenesisRoot)
	}
	return aggregate
}

// CertifyData returns a certificate for any vote data, with the given signers of each aggregate.
func (b *Builder) CertifyData(sets types.Sets, data types.VoteData, commitIDs, plainIDs []uint64) types.Certificate {
	return types.Certificate{
		Data:   data,
		Commit: b.Aggregate(sets, types.Vote{Data: data, Commit: true}, commitIDs),
		Plain:  b.Aggregate(sets, types.Vote{Data: data}, plainIDs),
	}
}

// Certify is CertifyData for the vote data of target.
func (b *Builder) Certify(target consensus.Snapshot, commitIDs, plainIDs []uint64) types.Certificate {
	return b.CertifyData(target.State.Core.Sets, target.GetVoteData(), commitIDs, plainIDs)
}

// CertifyAll returns a certificate for target in which every group commits.
func (b *Builder) CertifyAll(target consensus.Snapshot) types.Certificate {
	return b.Certify(target, GetGroupIDs(target.State.Core.Sets), nil)
}

// BuildRecord returns the record in which commitIDs vote for target, and so finalize its justified block.
func (b *Builder) BuildRecord(target consensus.Snapshot, commitIDs []uint64) types.FinalizedRecord {
	certificate := b.Certify(target, commitIDs, nil)
	proof := types.FinalityProof{Data: certificate.Data, Commit: certificate.Commit}
	return proofs.BuildRecord(proof, must(b.GetHeader(proof.Data.Source.Root)), target.State.Core.Sets)
}

// Finalize returns the sum of the finalize votes of groupIDs for target, as the grid carries it.
func (b *Builder) Finalize(target consensus.Snapshot, groupIDs []uint64) types.Certificate {
	return b.CertifyData(target.State.Core.Sets, types.NewFinalizeVote(target.Block.Header).Encode().Data, groupIDs, nil)
}

// BuildBlockRecord returns the record with the block proof of groupIDs, which finalizes target itself.
func (b *Builder) BuildBlockRecord(target consensus.Snapshot, groupIDs []uint64) types.FinalizedRecord {
	return proofs.BuildRecord(b.Finalize(target, groupIDs).GetFinalityProof(), target.Block.Header, target.State.Core.Sets)
}

// BuildBlockEvidence returns two different headers for slot, signed by a group.
func (b *Builder) BuildBlockEvidence(state *types.State, groupID, slot uint64) types.BlockEvidence {
	first := types.BlockHeader{Position: state.Core.GetInitialPosition(slot), Proposer: groupID}
	second := types.BlockHeader{Position: state.Core.GetInitialPosition(slot), Proposer: groupID, StateRoot: types.Root{1}}
	return types.BlockEvidence{First: b.SignHeader(state, first), Second: b.SignHeader(state, second)}
}

// BuildVoteEvidence returns two votes for slot that differ only in their commit bit, signed by a group.
func (b *Builder) BuildVoteEvidence(state *types.State, groupID, slot uint64) types.VoteEvidence {
	data := types.VoteData{Position: state.Core.GetInitialPosition(slot)}
	return types.VoteEvidence{First: b.SignVote(state, groupID, types.Vote{Data: data}), Second: b.SignVote(state, groupID, types.Vote{Data: data, Commit: true})}
}
