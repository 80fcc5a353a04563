package grid

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// maxRelayedSums of a round are passed to own collectors (GRID-REPAIR-1).
const maxRelayedSums = 4

// claimSource identifies what a later claim for the same member replaces. The zero value is this node's own flush.
type claimSource struct {
	link types.EdKey
	vote *vote
}

// claim is a sum of one member's votes, normally unverified.
type claim struct {
	*term
	signers                      types.Bits
	source                       claimSource
	member, weight, commitWeight uint64
}

func (c claim) isOwnFlush() bool { return c.source == claimSource{} }

func (r *round) findClaim(member uint64, source claimSource) int {
	return slices.IndexFunc(r.claims, func(kept claim) bool { return kept.member == member && kept.source == source })
}

func (r *round) addClaim(sum *term, member uint64, source claimSource) {
	if replaced := r.findClaim(member, source); replaced >= 0 {
		r.claims = slices.Delete(r.claims, replaced, replaced+1)
	}
	added := claim{term: sum, signers: sum.getSigners(), source: source, member: member}
	if r.claimedSigners == nil {
		r.claimedSigners = types.NewBits(len(r.committee.Entries))
	}
	for _, index := range r.committee.ListMemberEntries(member) {
		if added.signers.Has(index) {
			added.weight += r.committee.Entries[index].Stake
			if !r.claimedSigners.Has(index) {
				r.claimedSigners.Set(index)
				r.claimedWeight += r.committee.Entries[index].Stake
			}
		}
		if sum.commit.bits.Has(index) {
			added.commitWeight += r.committee.Entries[index].Stake
		}
	}
	index := sort.Search(len(r.claims), func(index int) bool {
		return cmp.Or(cmp.Compare(r.claims[index].weight, added.weight), cmp.Compare(r.claims[index].commitWeight, added.commitWeight)) < 0
	})
	r.claims = slices.Insert(r.claims, index, added)
}

func (p *Pool) addSum(current *round, received *message) {
	origin := received.origin
	if received.isUnvouched && !p.admitUnverifiedSum(origin) {
		return
	}
	// Only a slot's first segment is collected again once it is complete (GRID-PROPOSER-1, GRID-PROPOSER-2).
	if current.completeness == complete && (current.data.IsFinalize() || current.data.GetPosition().GetNumber() > 1) {
		return
	}
	source := claimSource{link: origin.Key}
	if current.findClaim(received.member, source) < 0 && !p.reserveBytes(current.slot, origin.Member, p.getEntryBytes()) {
		return
	}
	sum := decodeTerm(received.votes, origin)
	sum.isUnvouched = received.isUnvouched
	current.addClaim(sum, received.member, source)
	p.collectClaims(current)
	if !p.isOwn(origin) && current.certificate == nil && !IsCollector(p.options.Key, p.collectorPeriod, current.data.GetSlot()) {
		p.relaySum(current, received.member, sum)
	}
}

// relaySum passes a repair to the own collectors.
func (p *Pool) relaySum(current *round, member uint64, sum *term) {
	if len(current.listOwnVotes()) == 0 || len(current.relayedMembers) == maxRelayedSums || slices.Contains(current.relayedMembers, member) {
		return
	}
	collectors := p.selectLinks(func(receiver *link) bool { return p.isOwn(receiver.Origin) && receiver.isCollector(current) })
	if len(collectors) == 0 {
		return
	}
	current.relayedMembers = append(current.relayedMembers, member)
	if p.verifySum(current, []*term{sum}) != nil {
		p.sendSum(collectors, current, member, sum)
	}
}

// sumClaims returns the verified sum of the heaviest disjoint claims if it is at least as complete as required, and otherwise nil (GRID-COLLECT-1).
func (p *Pool) sumClaims(current *round, required completeness) *term {
	if !current.committee.CanBeQuorum(current.claimedWeight) {
		return nil
	}
	for {
		var terms []*term
		var weight uint64
		signers, committed := types.NewBits(len(current.committee.Entries)), types.NewBits(len(current.committee.Entries))
		for _, kept := range current.claims {
			if signers.CountCommon(kept.signers) == 0 {
				signers.SetAll(kept.signers)
				committed.SetAll(kept.commit.bits)
				weight += kept.weight
				terms = append(terms, kept.term)
			}
		}
		if !current.committee.CanBeQuorum(weight) || !current.committee.IsQuorum(signers) || current.classifyCertificate(committed) < required {
			return nil
		}
		if sum := current.collected; sum != nil && bytes.Equal(sum.getSigners(), signers) && bytes.Equal(sum.commit.bits, committed) {
			return sum
		}
		if sum := p.verifySum(current, terms); sum != nil {
			current.collected = sum
			return sum
		}
	}
}

func (p *Pool) collectClaims(current *round) {
	if current.completeness == complete {
		return
	}
	if sum := p.sumClaims(current, current.completeness+1); sum != nil {
		p.adoptCertificate(current, sum, false)
	}
}

// RequestSums asks every link for all of its member's votes, so that the next block does not count slow groups as absent (GRID-PROPOSER-1).
func (p *Pool) RequestSums(data *types.VoteData) {
	if p.isInWindow(data) {
		p.sendFrame(p.selectLinks(func(*link) bool { return true }), KindSumRequest, data)
	}
}

// CollectForBlock returns a verified certificate of all the votes that the node has for data, or nil if they are no quorum.
func (p *Pool) CollectForBlock(data *types.VoteData) *types.Certificate {
	current := p.findRound(data)
	if current == nil || !p.isActive(current) {
		return nil
	}
	if own, _ := p.sumForFlush(current); own != nil {
		current.addClaim(own, p.options.Member, claimSource{})
	}
	sum := p.sumClaims(current, certified)
	if sum == nil {
		return nil
	}
	if current.classifyCertificate(sum.commit.bits) > current.completeness {
		p.adoptCertificate(current, sum, false)
	}
	certificate := sum.compressCertificate(data)
	p.options.Verifier.NoteCertificate(certificate)
	return certificate
}
