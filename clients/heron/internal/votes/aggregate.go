package votes

import (
	"slices"

	"puddlewick.example/puddlewick/clients/heron/internal/bls"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/transition"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// AddAggregate implements GOSSIP-AGGREGATE-1 to GOSSIP-AGGREGATE-6, and then AGG-4.
func (p *Pool) AddAggregate(aggregate *wire.SubnetAggregate, verify VerifyFunc) error {
	certificate, data := &aggregate.Certificate, &aggregate.Certificate.Data
	committee, err := p.checkData("GOSSIP-AGGREGATE", data)
	if err != nil {
		return err
	}
	offered := p.weighAggregate(aggregate, committee)
	if offered == nil {
		return rule.Reject(rule.NewError("GOSSIP-AGGREGATE-4", rule.CodeWrongCertificateBits, "expected two disjoint lists of %d bits with signers, all of subnet=%d", len(committee.Entries), aggregate.Subnet))
	}
	p.mutex.Lock()
	_, isImproving := p.testImprovement(data, aggregate.Subnet, offered.weights)
	isVerified := isImproving && p.adoptCandidate(aggregate, offered)
	p.mutex.Unlock()
	if !isImproving {
		return newNoImprovementError(aggregate)
	}
	if !isVerified && !p.verifyParts(certificate, committee, offered, verify) {
		return rule.Reject(rule.NewError("GOSSIP-AGGREGATE-6", rule.CodeBadCertificateSignature, "the aggregate of subnet=%d in slot=%d does not verify", aggregate.Subnet, data.Slot))
	}
	combined, err := p.acceptAggregate(aggregate, committee, offered)
	p.holdCombined(data, committee, combined)
	return err
}

func newNoImprovementError(aggregate *wire.SubnetAggregate) error {
	return rule.NewError("GOSSIP-AGGREGATE-5", rule.CodeNoImprovement, "subnet=%d has an aggregate at least as heavy in slot=%d", aggregate.Subnet, aggregate.Certificate.Data.Slot)
}

// weighAggregate returns a tally without signatures, or nil if GOSSIP-AGGREGATE-4 fails.
func (p *Pool) weighAggregate(aggregate *wire.SubnetAggregate, committee *state.Committee) *tally {
	certificate := &aggregate.Certificate
	if !transition.HasWellFormedBits(committee, certificate) {
		return nil
	}
	offered := &tally{commit: part{bits: certificate.Commit.Bits}, plain: part{bits: certificate.Plain.Bits}}
	signers := offered.getSigners()
	for index := range signers.Indices() {
		if GetSubnet(p.config, committee.Entries[index].Member) != aggregate.Subnet {
			return nil
		}
		offered.addWeight(committee.Entries[index].Stake, offered.commit.bits.Has(index))
	}
	if signers.Count() == 0 {
		return nil
	}
	return offered
}

// adoptCandidate reports whether an aggregate is the sum of exactly the votes that this node has
// verified for its subnet, and then stores their signatures in offered. It needs no pairing check.
func (p *Pool) adoptCandidate(aggregate *wire.SubnetAggregate, offered *tally) bool {
	certificate := &aggregate.Certificate
	votes := p.getSlot(certificate.Data.Slot).findSubnet(&certificate.Data, aggregate.Subnet)
	if votes == nil || votes.candidate == nil || !votes.candidate.commit.sumsTo(&certificate.Commit) || !votes.candidate.plain.sumsTo(&certificate.Plain) {
		return false
	}
	offered.commit.signatures, offered.plain.signatures = slices.Clip(votes.candidate.commit.signatures), slices.Clip(votes.candidate.plain.signatures)
	return true
}

// verifyParts verifies both parts (SET-4) and stores their signatures in offered.
func (p *Pool) verifyParts(certificate *types.Certificate, committee *state.Committee, offered *tally, verify VerifyFunc) bool {
	var checks []bls.Check
	for index, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
		if aggregate.Bits.Count() == 0 {
			if aggregate.Signature != bls.InfinitySignature() {
				return false
			}
			continue
		}
		signature := bls.ParseSignature(&aggregate.Signature)
		offered.getPart(index == 0).signatures = []*bls.Signature{signature}
		checks = append(checks, bls.Check{Message: p.Chain.Rules.ComputeVoteMessage(&certificate.Data, index == 0), Key: committee.SumKeys(aggregate.Bits), Signature: signature})
	}
	return !slices.Contains(verify(checks), false)
}

// testImprovement implements GOSSIP-AGGREGATE-5. It also returns the data that would be replaced.
func (p *Pool) testImprovement(data *types.VoteData, subnet uint64, offered weights) (replaced *subnetVotes, isImproving bool) {
	slot := p.getSlot(data.Slot)
	if votes := slot.findSubnet(data, subnet); votes != nil && votes.best[bySigners] != nil {
		return nil, offered[bySigners] > votes.best[bySigners].weights[bySigners] || offered[byCommit] > votes.best[byCommit].weights[byCommit]
	}
	if len(slot.kept[subnet]) < maxUnattachedData || p.Chain.States.IsVoteDataInTree(data) {
		return nil, true
	}
	unattachedCount := 0
	for _, kept := range slot.kept[subnet] {
		if p.Chain.States.IsVoteDataInTree(&kept.data) {
			continue
		}
		unattachedCount++
		if replaced == nil || kept.best[bySigners].weights[bySigners] < replaced.best[bySigners].weights[bySigners] {
			replaced = kept
		}
	}
	if unattachedCount < maxUnattachedData {
		return nil, true
	}
	return replaced, offered[bySigners] > replaced.best[bySigners].weights[bySigners]
}

func (p *Pool) acceptAggregate(aggregate *wire.SubnetAggregate, committee *state.Committee, offered *tally) (*tally, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	data, subnet := &aggregate.Certificate.Data, aggregate.Subnet
	replaced, isImproving := p.testImprovement(data, subnet, offered.weights)
	if !isImproving {
		return nil, newNoImprovementError(aggregate)
	}
	slot := p.getSlot(data.Slot)
	if replaced != nil {
		slot.forgetAggregates(replaced)
	}
	votes := slot.getSubnet(data, committee, subnet)
	if votes.best[bySigners] == nil {
		slot.kept[subnet] = append(slot.kept[subnet], votes)
	}
	for measure, best := range votes.best {
		if best == nil || offered.weights[measure] > best.weights[measure] {
			votes.best[measure] = offered
		}
	}
	votes.timerStart = p.Chain.Clock.Monotonic() // AGG-2
	return votes.combine(), nil
}

func (s *slotVotes) forgetAggregates(votes *subnetVotes) {
	votes.best = [2]*tally{}
	s.kept[votes.subnet] = slices.DeleteFunc(s.kept[votes.subnet], func(kept *subnetVotes) bool { return kept == votes })
	if votes.candidate == nil {
		delete(votes.subnets, votes.subnet)
	}
	if len(votes.subnets) == 0 {
		delete(s.data, votes.data)
	}
}

// combine implements AGG-4. It returns nil without a quorum.
func (d *dataVotes) combine() *tally {
	combineBy := func(measure int) *tally {
		combined := newTally(d.committee)
		for _, votes := range d.subnets {
			chosen := votes.best[measure]
			if votes.candidate != nil && (chosen == nil || votes.candidate.weights[measure] > chosen.weights[measure]) {
				chosen = votes.candidate
			}
			if chosen != nil {
				combined.merge(chosen)
			}
		}
		return combined
	}
	if combined := combineBy(byCommit); d.committee.IsQuorum(combined.commit.bits) {
		return combined
	}
	if combined := combineBy(bySigners); d.committee.IsQuorum(combined.getSigners()) {
		return combined
	}
	return nil
}

// holdCombined passes a certificate to the chain, and records that its aggregates are valid, so
// that a block with the same certificate needs no pairing check.
func (p *Pool) holdCombined(data *types.VoteData, committee *state.Committee, combined *tally) {
	if combined == nil {
		return
	}
	certificate, rules := combined.toCertificate(data), p.Chain.Rules
	for index, aggregate := range []*types.Aggregate{&certificate.Commit, &certificate.Plain} {
		if aggregate.Signature != bls.InfinitySignature() {
			rules.BLS.MarkValid(transition.NewAggregateClaim(rules.ComputeVoteMessage(data, index == 0), aggregate))
		} else if aggregate.Bits.Count() > 0 {
			return // The signers' keys sum to infinity, so nobody would accept it (CRYPTO-BLS-1).
		}
	}
	p.Chain.AddCertificate(certificate, committee)
}

// AssumeValid is the VerifyFunc for an aggregate that this node has summed from verified votes.
// Only keys that sum to infinity can fail it.
func AssumeValid(checks []bls.Check) []bool {
	results := make([]bool, len(checks))
	for i, check := range checks {
		results[i] = check.Key != nil
	}
	return results
}
