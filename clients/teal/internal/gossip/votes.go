package gossip

import (
	"slices"

	"puddlewick.example/puddlewick/clients/teal/internal/bls"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const maxUnattached = 4

// measure selects one of the two weights of an aggregate.
type measure int

const (
	signerWeight measure = iota
	commitWeight
)

var measures = [...]measure{commitWeight, signerWeight}

// part is one aggregate of a certificate, with its signature as a curve point.
type part struct {
	bits      ssz.Bitlist
	signature bls.Signature
}

// partial is a verified aggregate of one subnet's votes.
type partial struct {
	commit, plain part
	weights       [len(measures)]uint64
}

// tally is what the node has for one subnet and vote data.
type tally struct {
	subnet uint64
	data   types.VoteData
	voters *committee.Committee
	// kept has the heaviest accepted aggregate in each measure; both or neither are nil.
	kept [len(measures)]*partial
	// keptOrder orders the tallies by when their data was first kept. It is 0 before that.
	keptOrder uint64
	// candidate is the sum of the counted votes (AGG-2), or nil.
	candidate *partial
	// timerStartMs is when the timer of AGG-2 started, or 0 if it is not running.
	timerStartMs int64
}

// slotVotes is what the node has for one slot.
type slotVotes struct {
	tallies   []*tally
	keptCount uint64
	// isOwn has the groups that voted through this node, and counted the counted groups by subnet.
	isOwn   map[uint64]bool
	counted map[uint64][]uint64
}

func (v *Validator) getSlot(slot uint64) *slotVotes {
	if v.slots[slot] == nil {
		v.slots[slot] = &slotVotes{isOwn: map[uint64]bool{}, counted: map[uint64][]uint64{}}
	}
	return v.slots[slot]
}

func (s *slotVotes) findTally(subnet uint64, data *types.VoteData) *tally {
	if index := slices.IndexFunc(s.tallies, func(t *tally) bool { return t.subnet == subnet && t.data == *data }); index >= 0 {
		return s.tallies[index]
	}
	return nil
}

func (v *Validator) openTally(subnet uint64, data *types.VoteData, voters *committee.Committee) *tally {
	current := v.getSlot(data.Slot)
	found := current.findTally(subnet, data)
	if found == nil {
		found = &tally{subnet: subnet, data: *data, voters: voters}
		current.tallies = append(current.tallies, found)
	}
	return found
}

// GetSubnet returns the subnet of a member's groups and nodes.
func GetSubnet(config *types.Config, member uint64) uint64 { return member % config.VoteSubnetCount }

// checkVote implements GOSSIP-VOTE-1 to GOSSIP-VOTE-5 and returns the voter's committee index.
func (v *Validator) checkVote(vote SubnetVote, nowMs int64) (*committee.Committee, int, error) {
	voters, err := v.checkVoteData("GOSSIP-VOTE", &vote.Vote.Data, nowMs)
	if err != nil {
		return nil, 0, err
	}
	index, found := voters.FindIndex(vote.GroupID)
	if !found || GetSubnet(&v.verifier.Config, voters.Entries[index].Member) != vote.Subnet {
		return nil, 0, types.Reject("GOSSIP-VOTE-4", types.CodeWrongSubnet, "group_id=%d is not a committee entry of subnet=%d", vote.GroupID, vote.Subnet)
	}
	if accepted := v.votes[groupSlot{vote.GroupID, vote.Vote.Data.Slot}]; len(accepted) == 2 || len(accepted) == 1 && accepted[0].Vote == vote.Vote {
		return nil, 0, Ignore("GOSSIP-VOTE-5", types.CodeDuplicate, "this vote or two others of group_id=%d were accepted for slot=%d", vote.GroupID, vote.Vote.Data.Slot)
	}
	return voters, index, nil
}

func (v *Validator) validateVote(vote SubnetVote, nowMs int64) error {
	voters, index, err := v.checkVote(vote, nowMs)
	if err != nil {
		return err
	}
	entry := &voters.Entries[index]
	if !v.verifier.VerifyVote(&entry.PublicKey, vote.SignedVote) {
		return types.Reject("GOSSIP-VOTE-6", types.CodeBadVoteSignature, "the signature does not verify under the key of group_id=%d", vote.GroupID)
	}
	key := groupSlot{vote.GroupID, vote.Vote.Data.Slot}
	v.votes[key] = append(v.votes[key], *vote.SignedVote)
	if accepted := v.votes[key]; len(accepted) == 2 {
		v.discovered = append(v.discovered, Publication{TopicVoteEvidence, &types.VoteEvidence{First: accepted[0], Second: accepted[1]}})
		return nil
	}
	if v.Aggregation == nil {
		return nil
	}
	current := v.openTally(vote.Subnet, &vote.Vote.Data, voters)
	counted := v.getSlot(key.slot).counted
	counted[vote.Subnet] = append(counted[vote.Subnet], vote.GroupID)
	if current.candidate == nil {
		current.candidate = &partial{commit: part{bits: ssz.NewBitlist(len(voters.Entries))}, plain: part{bits: ssz.NewBitlist(len(voters.Entries))}}
	} else if v.Aggregation.GetMode() == ModeDishonest {
		return nil
	}
	target := &current.candidate.plain
	current.candidate.weights[signerWeight] += entry.Stake
	if vote.Vote.Commit {
		target = &current.candidate.commit
		current.candidate.weights[commitWeight] += entry.Stake
	}
	target.bits.Set(index)
	target.signature = *bls.SumSignatures([]bls.Signature{target.signature, *v.verifier.GetSignature(&vote.Signature)})
	if current.timerStartMs == 0 {
		current.timerStartMs = nowMs
	}
	return v.combineSubnets(current, nowMs)
}

// checkAggregate implements GOSSIP-AGGREGATE-1 to GOSSIP-AGGREGATE-5 and returns the weights.
func (v *Validator) checkAggregate(aggregate *wire.SubnetAggregate, nowMs int64) (*committee.Committee, *partial, error) {
	certificate := &aggregate.Certificate
	voters, err := v.checkVoteData("GOSSIP-AGGREGATE", &certificate.Data, nowMs)
	if err != nil {
		return nil, nil, err
	}
	result := &partial{commit: part{bits: certificate.Commit.Bits}, plain: part{bits: certificate.Plain.Bits}}
	isValid := voters.HasWellFormedBits(certificate)
	weigh := func(bits ssz.Bitlist) (weight uint64) {
		for index := range bits.Indices() {
			weight += voters.Entries[index].Stake
			isValid = isValid && GetSubnet(&v.verifier.Config, voters.Entries[index].Member) == aggregate.Subnet
		}
		return weight
	}
	if isValid {
		result.weights[commitWeight] = weigh(result.commit.bits)
		result.weights[signerWeight] = result.weights[commitWeight] + weigh(result.plain.bits)
	}
	if !isValid || result.weights[signerWeight] == 0 {
		return nil, nil, types.Reject("GOSSIP-AGGREGATE-4", types.CodeWrongCertificateBits, "expected two disjoint lists of %d bits with signers, all of subnet=%d", len(voters.Entries), aggregate.Subnet)
	}
	if improves, _ := v.checkImprovement(aggregate.Subnet, &certificate.Data, result); !improves {
		return nil, nil, Ignore("GOSSIP-AGGREGATE-5", types.CodeNoImprovement, "signer weight=%d does not improve subnet=%d", result.weights[signerWeight], aggregate.Subnet)
	}
	return voters, result, nil
}

func (v *Validator) isAttached(data *types.VoteData) bool {
	entry := v.chain.GetEntry(data.BlockRoot)
	return entry != nil && entry.Header.Height > 0 && entry.GetVoteData() == *data
}

// checkImprovement implements GOSSIP-AGGREGATE-5 and returns the tally that would be displaced.
func (v *Validator) checkImprovement(subnet uint64, data *types.VoteData, offered *partial) (improves bool, displaced *tally) {
	current := v.slots[data.Slot]
	if current == nil {
		return true, nil
	}
	if existing := current.findTally(subnet, data); existing != nil && existing.kept[signerWeight] != nil {
		return offered.weights[signerWeight] > existing.getKeptWeight(signerWeight) || offered.weights[commitWeight] > existing.getKeptWeight(commitWeight), nil
	}
	if v.isAttached(data) {
		return true, nil
	}
	unattachedCount := 0
	for _, other := range current.tallies {
		if other.subnet != subnet || other.kept[signerWeight] == nil || v.isAttached(&other.data) {
			continue
		}
		unattachedCount++
		if weight := other.getKeptWeight(signerWeight); displaced == nil || weight < displaced.getKeptWeight(signerWeight) ||
			weight == displaced.getKeptWeight(signerWeight) && other.keptOrder < displaced.keptOrder {
			displaced = other
		}
	}
	if unattachedCount < maxUnattached {
		return true, nil
	}
	return offered.weights[signerWeight] > displaced.getKeptWeight(signerWeight), displaced
}

func (t *tally) getKeptWeight(by measure) uint64 { return t.kept[by].weights[by] }

func (v *Validator) getCertificateClaims(voters *committee.Committee, certificate *types.Certificate) (claims []committee.Claim) {
	for index, aggregate := range []*types.Aggregate{&certificate.Plain, &certificate.Commit} {
		if key := v.verifier.SumKeys(voters, aggregate.Bits); key != nil {
			signingRoot := v.verifier.VoteDomain.ComputeSigningRoot(&types.Vote{Data: certificate.Data, Commit: index == 1})
			claims = append(claims, committee.Claim{Key: key, SigningRoot: signingRoot, Signature: &aggregate.Signature})
		}
	}
	return claims
}

func (v *Validator) validateAggregate(aggregate *wire.SubnetAggregate, nowMs int64) error {
	certificate := &aggregate.Certificate
	voters, accepted, err := v.checkAggregate(aggregate, nowMs)
	if err != nil {
		return err
	}
	if !v.verifier.VerifyBothAggregates(voters, certificate) {
		return types.Reject("GOSSIP-AGGREGATE-6", types.CodeBadCertificateSignature, "an aggregate of subnet=%d does not verify", aggregate.Subnet)
	}
	accepted.commit.signature = *v.verifier.GetSignature(&certificate.Commit.Signature)
	accepted.plain.signature = *v.verifier.GetSignature(&certificate.Plain.Signature)
	slot := v.getSlot(certificate.Data.Slot)
	if _, displaced := v.checkImprovement(aggregate.Subnet, &certificate.Data, accepted); displaced != nil {
		clear(displaced.kept[:])
		slot.tallies = slices.DeleteFunc(slot.tallies, func(t *tally) bool { return t == displaced && t.candidate == nil })
	}
	current := v.openTally(aggregate.Subnet, &certificate.Data, voters)
	if current.kept[signerWeight] == nil {
		slot.keptCount++
		current.keptOrder = slot.keptCount
	}
	for _, by := range measures {
		if current.kept[by] == nil || accepted.weights[by] > current.getKeptWeight(by) {
			current.kept[by] = accepted
		}
	}
	current.timerStartMs = 0
	if v.isImproving(current) {
		current.timerStartMs = nowMs
	}
	return v.combineSubnets(current, nowMs)
}

// combineSubnets implements AGG-4 for the data of changed.
func (v *Validator) combineSubnets(changed *tally, nowMs int64) error {
	for _, by := range measures {
		var selected []*partial
		var bitlists []ssz.Bitlist
		for _, other := range v.slots[changed.data.Slot].tallies {
			best := other.kept[by]
			if other.candidate != nil && (best == nil || other.candidate.weights[by] > best.weights[by]) {
				best = other.candidate
			}
			if other.data != changed.data || best == nil {
				continue
			}
			selected, bitlists = append(selected, best), append(bitlists, best.commit.bits)
			if by == signerWeight {
				bitlists = append(bitlists, best.plain.bits)
			}
		}
		if changed.voters.IsQuorum(bitlists...) {
			return v.chain.AddCertificate(changed.buildCertificate(selected...), changed.voters, nowMs)
		}
	}
	return nil
}

// buildCertificate adds partials of different subnets.
func (t *tally) buildCertificate(partials ...*partial) *types.Certificate {
	sumParts := func(getPart func(*partial) *part) types.Aggregate {
		sum := t.voters.NewEmptyAggregate()
		signatures := make([]bls.Signature, len(partials))
		for index, current := range partials {
			signatures[index] = getPart(current).signature
			for position, octet := range getPart(current).bits {
				sum.Bits[position] |= octet
			}
		}
		sum.Signature = types.BLSSignature(bls.SumSignatures(signatures).Compress())
		return sum
	}
	return &types.Certificate{Data: t.data, Commit: sumParts(func(p *partial) *part { return &p.commit }), Plain: sumParts(func(p *partial) *part { return &p.plain })}
}
