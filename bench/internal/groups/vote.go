package groups

import (
	"context"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

type subnet struct {
	groupIDs []uint64
	// key is the sum of the groups' keys, so its signature is their aggregate.
	key *bls.SecretKey
}

func (e *Emulator) buildSubnets() (err error) {
	e.subnets = make([]subnet, e.Config.VoteSubnetCount)
	keys := make([][]*bls.SecretKey, len(e.subnets))
	for _, entry := range e.committee {
		index := entry.Member % e.Config.VoteSubnetCount
		e.subnets[index].groupIDs, keys[index] = append(e.subnets[index].groupIDs, entry.GroupID), append(keys[index], e.groupKeys[entry.GroupID])
	}
	for index := 0; index < len(keys) && err == nil; index++ {
		e.subnets[index].key, err = bls.SumSecretKeys(keys[index])
	}
	return err
}

// publishVotes sends each node its subnet's votes as they are signed, and one step (AGG-1) later the aggregates.
func (e *Emulator) publishVotes(ctx context.Context, vote types.Vote) error {
	err := parallel.Run(ctx, len(e.nodes), func(node int) error {
		index := e.nodes[node].Member % e.Config.VoteSubnetCount
		for _, groupID := range slices.DeleteFunc(slices.Clone(e.subnets[index].groupIDs), e.hasSigner) {
			signed := types.SignedVote{Vote: vote, GroupID: groupID, Signature: types.SignBLS(e.groupKeys[groupID], vote, e.GenesisRoot)}
			if err := e.peers[node].Publish(fmt.Sprint("vote_", index), ssz.MarshalUnchecked(&signed)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = sdk.Sleep(ctx, e.getSlotDuration()/24)
	}
	for index := 0; index < len(e.subnets) && err == nil; index++ {
		commit := types.Aggregate{Bits: make([]ssz.Bit, len(e.committee)), Signature: types.SignBLS(e.subnets[index].key, vote, e.GenesisRoot)}
		for _, groupID := range e.subnets[index].groupIDs {
			commit.Bits[groupID] = true
		}
		certificate := types.Certificate{Data: vote.Data, Commit: commit, Plain: consensus.NewEmptyAggregate(len(e.committee))}
		err = e.peers[index%len(e.peers)].Publish("aggregate", ssz.MarshalUnchecked(&subnetAggregate{Subnet: uint64(index), Certificate: certificate}))
	}
	return err
}

type subnetAggregate struct {
	Subnet      uint64
	Certificate types.Certificate
}
