package gossip

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/bls"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/verify"
)

const maxUnattachedData = 4

// The two measures of an aggregate's weight.
const (
	byCommitWeight = iota
	bySignerWeight
)

// part is a verified types.Aggregate with its signature decoded.
type part struct {
	bits      types.Bits
	signature bls.Signature
}

// sumParts returns the sum of one or more disjoint parts.
func sumParts(parts []*part) part {
	var signature bls.SignatureSum
	bits := parts[0].bits
	for _, current := range parts {
		bits = bits.Union(current.bits)
		signature.Add(&current.signature)
	}
	return part{bits, signature.GetSignature()}
}

func (p *part) encode() types.Aggregate {
	return types.Aggregate{Bits: slices.Clone(p.bits), Signature: p.signature.Bytes()}
}

// aggregate is a verified set of votes for one vote data.
type aggregate struct {
	commit, plain part
	weights       [2]uint64
}

func newAggregate(committee *state.Committee) *aggregate {
	return &aggregate{commit: part{bits: types.NewBits(len(committee.Entries))}, plain: part{bits: types.NewBits(len(committee.Entries))}}
}

func (a *aggregate) addVote(index int, stake uint64, isCommit bool, signature *bls.Signature) {
	target := &a.plain
	if a.weights[bySignerWeight] += stake; isCommit {
		target = &a.commit
		a.weights[byCommitWeight] += stake
	}
	target.bits.Set(index)
	target.signature.Add(signature)
}

func (a *aggregate) encode(data *types.VoteData) *types.Certificate {
	return &types.Certificate{Data: *data, Commit: a.commit.encode(), Plain: a.plain.encode()}
}

// subnetVotes has the aggregates of one slot, subnet and vote data.
type subnetVotes struct {
	// kept has the heaviest accepted aggregate by each measure; both are nil or neither is.
	kept      [2]*aggregate
	keptOrder int
	// candidate is nil unless this node has counted a vote (AGG-2).
	candidate *aggregate
	// timerStart is a monotonic time, or zero while no timer runs.
	timerStart time.Duration
}

// getHeaviest returns the kept aggregate, or the candidate if that is heavier.
func (s *subnetVotes) getHeaviest(measure int) *aggregate {
	if kept := s.kept[measure]; s.candidate == nil || kept != nil && kept.weights[measure] >= s.candidate.weights[measure] {
		return kept
	}
	return s.candidate
}

// combine implements AGG-4. It returns nil without a quorum.
func (d *dataVotes) combine() *types.Certificate {
	for _, measure := range []int{byCommitWeight, bySignerWeight} {
		var weight uint64
		for _, subnet := range d.subnets {
			weight += subnet.getHeaviest(measure).weights[measure]
		}
		if !d.committee.CanBeQuorum(weight) {
			continue
		}
		var commitParts, plainParts []*part
		for _, subnet := range d.subnets {
			heaviest := subnet.getHeaviest(measure)
			commitParts, plainParts = append(commitParts, &heaviest.commit), append(plainParts, &heaviest.plain)
		}
		sum := aggregate{commit: sumParts(commitParts), plain: sumParts(plainParts)}
		counted := sum.commit.bits
		if measure == bySignerWeight {
			counted = counted.Union(sum.plain.bits)
		}
		if d.committee.IsQuorum(counted) {
			return sum.encode(&d.data)
		}
	}
	return nil
}

// checkImprovement implements GOSSIP-AGGREGATE-5. It returns the data that an acceptance replaces, if any.
func (v *Validator) checkImprovement(data *types.VoteData, subnet uint64, weights [2]uint64) (isImprovement bool, replaced *dataVotes) {
	slot := v.getSlotVotes(data.Slot)
	if own := slot.findSubnetVotes(data, subnet); own != nil && own.kept[0] != nil {
		return weights[byCommitWeight] > own.kept[byCommitWeight].weights[byCommitWeight] ||
			weights[bySignerWeight] > own.kept[bySignerWeight].weights[bySignerWeight], nil
	}
	var rivals []*dataVotes
	for _, votes := range slot.byData {
		if rival := votes.subnets[subnet]; rival != nil && rival.kept[0] != nil {
			rivals = append(rivals, votes)
		}
	}
	if len(rivals) < maxUnattachedData || v.chain.Tree.IsTreeVoteData(data) {
		return true, nil
	}
	if rivals = slices.DeleteFunc(rivals, func(votes *dataVotes) bool { return v.chain.Tree.IsTreeVoteData(&votes.data) }); len(rivals) < maxUnattachedData {
		return true, nil
	}
	getWeight := func(votes *dataVotes) uint64 {
		return votes.subnets[subnet].kept[bySignerWeight].weights[bySignerWeight]
	}
	lightest := slices.MinFunc(rivals, func(left, right *dataVotes) int {
		return cmp.Or(cmp.Compare(getWeight(left), getWeight(right)), cmp.Compare(left.subnets[subnet].keptOrder, right.subnets[subnet].keptOrder))
	})
	return weights[bySignerWeight] > getWeight(lightest), lightest
}

// weighAggregate implements GOSSIP-AGGREGATE-4 and returns the aggregate without its signatures.
func (v *Validator) weighAggregate(message *types.SubnetAggregate, committee *state.Committee) (*aggregate, error) {
	certificate := &message.Certificate
	signers := verify.GetSigners(committee, certificate)
	if signers == nil || signers.Count() == 0 {
		return nil, types.Reject("GOSSIP-AGGREGATE-4", "wrong_certificate_bits", "expected two disjoint parts of %d bits with a signer", len(committee.Entries))
	}
	weighed := &aggregate{commit: part{bits: certificate.Commit.Bits}, plain: part{bits: certificate.Plain.Bits}}
	for index := range signers.All {
		entry := &committee.Entries[index]
		if v.chain.Network.GetSubnet(entry.Member) != message.Subnet {
			return nil, types.Reject("GOSSIP-AGGREGATE-4", "wrong_certificate_bits", "group=%d is not in subnet=%d", entry.GroupID, message.Subnet)
		}
		if weighed.weights[bySignerWeight] += entry.Stake; certificate.Commit.Bits.Has(index) {
			weighed.weights[byCommitWeight] += entry.Stake
		}
	}
	return weighed, nil
}

// copyFromCandidate takes the signatures of the node's own candidate if the message is identical to it, which saves a verification.
func (v *Validator) copyFromCandidate(target *aggregate, message *types.SubnetAggregate) bool {
	certificate := &message.Certificate
	own := v.getSlotVotes(certificate.Data.Slot).findSubnetVotes(&certificate.Data, message.Subnet)
	if own == nil || own.candidate == nil || !slices.Equal(types.Encode(own.candidate.encode(&certificate.Data)), types.Encode(certificate)) {
		return false
	}
	target.commit.signature, target.plain.signature = own.candidate.commit.signature, own.candidate.plain.signature
	return true
}

func (v *Validator) verifySignatures(target *aggregate, committee *state.Committee, certificate *types.Certificate) bool {
	items, isValid := v.chain.Processor.PrepareCertificate(committee, certificate)
	if !isValid || !v.host.VerifyBatched(items) {
		return false
	}
	for _, current := range []*part{&target.commit, &target.plain} {
		if current.bits.Count() > 0 {
			current.signature, items = *items[0].Signature, items[1:]
		}
	}
	return true
}

func (v *Validator) validateAggregate(message *types.SubnetAggregate) Result {
	data, subnet := &message.Certificate.Data, message.Subnet
	committee, err := v.checkVoteData("GOSSIP-AGGREGATE", data)
	if err != nil {
		return ignore(err)
	}
	received, err := v.weighAggregate(message, committee)
	if err != nil {
		return reject(err)
	}
	ignoreNoImprovement := func() Result {
		return ignore(types.Reject("GOSSIP-AGGREGATE-5", "no_improvement", "commit and signer weights=%d for slot=%d subnet=%d", received.weights, data.Slot, subnet))
	}
	unlock := v.lock()
	isImprovement, _ := v.checkImprovement(data, subnet, received.weights)
	isVerified := isImprovement && v.copyFromCandidate(received, message)
	unlock()
	if !isImprovement {
		return ignoreNoImprovement()
	}
	if !isVerified && !v.verifySignatures(received, committee, &message.Certificate) {
		return reject(types.Reject("GOSSIP-AGGREGATE-6", "bad_certificate_signature", "an aggregate for slot=%d subnet=%d does not verify", data.Slot, subnet))
	}

	defer v.lock()()
	isImprovement, replaced := v.checkImprovement(data, subnet, received.weights)
	if !isImprovement {
		return ignoreNoImprovement()
	}
	slot := v.getSlotVotes(data.Slot)
	if replaced != nil {
		slot.dropKept(replaced, subnet)
	}
	votes, own := slot.getSubnetVotes(data, committee, subnet)
	if own.kept[0] == nil {
		slot.keptCount++
		own.keptOrder = slot.keptCount
	}
	for measure, kept := range own.kept {
		if kept == nil || received.weights[measure] > kept.weights[measure] {
			own.kept[measure] = received
		}
	}
	v.restartTimer(votes, subnet)
	result := Result{Verdict: Accept}
	if certificate := votes.combine(); certificate != nil {
		result.Effect = func() { v.chain.HandleCertificate(certificate, committee) }
	}
	return result
}

func (s *slotVotes) dropKept(votes *dataVotes, subnet uint64) {
	if own := votes.subnets[subnet]; own.candidate != nil {
		own.kept = [2]*aggregate{}
	} else if delete(votes.subnets, subnet); len(votes.subnets) == 0 {
		delete(s.byData, votes.data)
	}
}
