package gossip

import (
	"cmp"
	"slices"

	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// maxUnattachedData is how many unattached vote data are kept for one slot and subnet (GOSSIP-AGGREGATE-5).
const maxUnattachedData = 4

type slotAndSubnet struct{ slot, subnet uint64 }

type weightedAggregate struct {
	types.Certificate
	signerWeight, commitWeight uint64
}

// keptAggregates are the best accepted aggregates for one subnet and vote data.
type keptAggregates struct{ bySigners, byCommits weightedAggregate }

func (n *Node) validateAggregate(message *types.SubnetAggregate) Verdict {
	candidate, data := weightedAggregate{Certificate: message.Certificate}, message.Certificate.Data
	sets, verdict := n.checkVoteData("GOSSIP-AGGREGATE", data)
	if verdict.Cause != nil {
		return verdict
	}

	committee := consensus.GetCommittee(sets)
	if err := transition.CheckCertificateBits(committee, candidate.Certificate); err != nil {
		return Verdict{Cause: cite("GOSSIP-AGGREGATE-4", err), IsRejected: true}
	}
	for index, entry := range committee {
		if !candidate.Commit.Bits[index] && !candidate.Plain.Bits[index] {
			continue
		}
		if subnet := GetSubnet(n.Store.Config, entry); subnet != message.Subnet {
			return reject("GOSSIP-AGGREGATE-4", rule.WrongCertificateBits, "group=%d has subnet=%d, expected %d", entry.GroupID, subnet, message.Subnet)
		}
		candidate.signerWeight += entry.Stake
		if candidate.Commit.Bits[index] {
			candidate.commitWeight += entry.Stake
		}
	}
	if candidate.signerWeight == 0 {
		return reject("GOSSIP-AGGREGATE-4", rule.WrongCertificateBits, "no bit is set")
	}

	key := slotAndSubnet{data.Slot, message.Subnet}
	kept := n.findKept(key, data)
	unattached := slices.DeleteFunc(slices.Clone(n.aggregates[key]), func(other *keptAggregates) bool { return n.isAttached(other.bySigners.Data) })
	var replaced *keptAggregates
	if kept == nil && !n.isAttached(data) && len(unattached) >= maxUnattachedData {
		replaced = slices.MinFunc(unattached, func(a, b *keptAggregates) int { return cmp.Compare(a.bySigners.signerWeight, b.bySigners.signerWeight) })
	}
	if kept != nil && candidate.signerWeight <= kept.bySigners.signerWeight && candidate.commitWeight <= kept.byCommits.commitWeight ||
		replaced != nil && candidate.signerWeight <= replaced.bySigners.signerWeight {
		return ignore("GOSSIP-AGGREGATE-5", rule.NoImprovement, "signer weight=%d and commit weight=%d are not above those kept", candidate.signerWeight, candidate.commitWeight)
	}
	if err := transition.CheckCertificateSignatures(n.Store.Chain, sets, candidate.Certificate); err != nil {
		return Verdict{Cause: cite("GOSSIP-AGGREGATE-6", err), IsRejected: true}
	}

	if kept == nil {
		kept = &keptAggregates{candidate, candidate}
		n.aggregates[key] = append(slices.DeleteFunc(n.aggregates[key], func(other *keptAggregates) bool { return other == replaced }), kept)
	}
	if candidate.signerWeight > kept.bySigners.signerWeight {
		kept.bySigners = candidate
	}
	if candidate.commitWeight > kept.byCommits.commitWeight {
		kept.byCommits = candidate
	}
	n.combineSubnets(sets, data)
	return Verdict{}
}

// isAttached reports whether data is the vote data of a block in the tree. The genesis block has none.
func (n *Node) isAttached(data types.VoteData) bool {
	block, found := n.Store.FindBlock(data.BlockRoot)
	return found && data.Slot > 0 && block.GetVoteData() == data
}

func (n *Node) findKept(key slotAndSubnet, data types.VoteData) *keptAggregates {
	for _, kept := range n.aggregates[key] {
		if kept.bySigners.Data == data {
			return kept
		}
	}
	return nil
}

// combineSubnets implements AGG-4.
func (n *Node) combineSubnets(sets types.Sets, data types.VoteData) {
	committee := consensus.GetCommittee(sets)
	empty := consensus.NewEmptyAggregate(len(committee))
	byCommits := types.Certificate{Data: data, Commit: empty, Plain: empty}
	bySigners := byCommits
	for subnet := range n.Store.Config.VoteSubnetCount {
		if kept := n.findKept(slotAndSubnet{data.Slot, subnet}, data); kept != nil {
			byCommits, bySigners = addCertificates(byCommits, kept.byCommits.Certificate), addCertificates(bySigners, kept.bySigners.Certificate)
		}
	}
	if consensus.ContainsFinalityProof(sets, byCommits) {
		n.Store.HoldCertificate(sets, byCommits)
	} else if consensus.GetSigners(committee, bySigners.Commit, bySigners.Plain).AreQuorum(sets) {
		n.Store.HoldCertificate(sets, bySigners)
	}
}

// addCertificates adds two verified certificates for one vote data that have no signer in common.
func addCertificates(a, b types.Certificate) types.Certificate {
	return types.Certificate{Data: a.Data, Commit: addAggregates(a.Commit, b.Commit), Plain: addAggregates(a.Plain, b.Plain)}
}

func addAggregates(a, b types.Aggregate) types.Aggregate {
	signature, err := bls.AggregateSignatures([]types.BLSSignature{a.Signature, b.Signature})
	if err != nil {
		panic(err) // Both signatures were verified.
	}
	sum := types.Aggregate{Bits: slices.Clone(a.Bits), Signature: signature}
	for index, bit := range b.Bits {
		sum.Bits[index] = sum.Bits[index] || bit
	}
	return sum
}
