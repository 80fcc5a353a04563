package grid

import (
	"cmp"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func (p *Pool) addSum(r *round, l *link, sum *wire.MemberSum, isUnvouched bool) error {
	if isUnvouched && p.getNow() < p.refusedUntil[l.Member] {
		p.sendRefusal(l)
		return nil
	}
	if err := checkBits(r, &sum.Votes); err != nil {
		return err
	}
	for index := range sum.Votes.Commit.Bits.Union(sum.Votes.Plain.Bits).Indices() {
		if entry := &r.committee.Entries[index]; entry.Member != sum.Member {
			return newViolation("GRID-FRAME-4", rule.CodeWrongCertificateBits, "the sum of member=%d has group=%d of member=%d", sum.Member, entry.GroupID,
				entry.Member)
		}
	}
	isForeign := !p.isOwn(l.Origin)
	if isForeign && sum.Member != l.Member {
		return newViolation("GRID-FRAME-5", rule.CodeWrongMember, "the sum has member=%d, expected the link's %d", sum.Member, l.Member)
	}
	claim, err := parseTerm(r, &sum.Votes)
	if err != nil && isUnvouched {
		p.refuseMember(l.Member)
		return nil
	} else if err != nil {
		return err
	}
	claim.isUnvouched = isUnvouched
	r.replaceClaim(l.Origin, claim)
	if isForeign {
		p.recordSum(l, r.blockSlot)

		p.relayRepairSum(r, claim)
	}
	p.collectClaims(r)
	return nil
}

// insertClaim keeps the claims in the order of GRID-COLLECT-1. Different members' claims share no
// group, so one order for all of them gives the same selection as one for each.
func (r *round) insertClaim(claim *term) {
	index := sort.Search(len(r.claims), func(i int) bool {
		return cmp.Or(cmp.Compare(r.claims[i].weight, claim.weight), cmp.Compare(r.claims[i].commitWeight, claim.commitWeight)) < 0
	})
	r.claims = slices.Insert(r.claims, index, claim)
}

// replaceClaim makes sum the origin's claim for sum's member. Claims are kept by origin, so that a
// forged one never displaces a real one.
func (r *round) replaceClaim(origin Origin, sum *term) {
	r.claims = slices.DeleteFunc(r.claims, func(claim *term) bool {
		return claim.member == sum.member && claim.vote == nil && slices.Contains(claim.origins, origin)
	})
	sum.origins = []Origin{origin}
	r.insertClaim(sum)
}

// combineClaims returns the verified sum of the best disjoint claims, or nil if they are no quorum (GRID-COLLECT-1).
func (p *Pool) combineClaims(r *round, needsCommitQuorum bool) *term {
	for {
		bitCount := len(r.committee.Entries)
		signers, commitSigners := ssz.NewBitlist(bitCount), ssz.NewBitlist(bitCount)
		taken := make([]*term, 0, len(r.claims))
		for _, claim := range r.claims {
			if signers.CountCommon(claim.signers) == 0 {
				signers.Merge(claim.signers)
				commitSigners.Merge(claim.commit.bits)
				taken = append(taken, claim)
			}
		}
		if !r.committee.IsQuorum(signers) || needsCommitQuorum && !r.committee.IsQuorum(commitSigners) {
			return nil
		}
		if r.combined == nil || !slices.Equal(taken, r.combinedClaims) {
			r.combined, r.combinedClaims = p.addAndVerify(r, taken), taken
		}
		if r.combined != nil {
			return r.combined
		}
	}
}

func (p *Pool) collectClaims(r *round) {
	if r.isComplete {
		return
	}
	if certificate := p.combineClaims(r, r.certificate != nil); certificate != nil {
		p.acceptCertificate(r, certificate, false)
	}
}

// RequestSums asks every link for all of its member's votes, late ones included (GRID-PROPOSER-1).
func (p *Pool) RequestSums(data *types.VoteData) {
	if p.isInWindow(data.Position) {
		p.requestSums(p.getRound(data, p.Self.Member), p.links)
	}
}

func (p *Pool) requestSums(r *round, links []*link) {
	r.hasRequestedSums = true
	p.sendToLinks(links, wire.NewFrame(wire.KindSumRequest, &r.data))
}

// CollectAgain returns a certificate of all the votes for data that this node has, or nil if they are
// no quorum. A block includes it, since a round's first certificate leaves out the slowest third.
func (p *Pool) CollectAgain(data *types.VoteData) *types.Certificate {
	r := p.findRound(data)
	if r == nil || r.committee == nil {
		return nil
	}
	p.sumOwnVotes(r)
	sum := p.combineClaims(r, false)
	if sum == nil {
		return nil
	}
	if r.isImprovedBy(sum.commit.bits) {
		p.acceptCertificate(r, sum, false)
	}
	return p.exportCertificate(r, sum)
}
