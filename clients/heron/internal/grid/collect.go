package grid

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

func (p *Pool) addSum(r *round, l *link, sum *wire.MemberSum, isUnvouched bool) error {
	if isUnvouched && p.getNow() < p.refusedUntil[l.Member] {
		p.sendRefusal(l)
		return nil
	}
	// A member's nodes send equal sums, which decodeSum has made one value. The checks of its bits need not be repeated.
	originalIndex := slices.IndexFunc(r.claims, func(claim *term) bool { return claim.received == &sum.Votes })
	var claim *term
	if originalIndex >= 0 {
		claim = new(*r.claims[originalIndex])
	} else if err := checkSumBits(r, sum); err != nil {
		return err
	} else {
		claim = newReceivedTerm(r, &sum.Votes)
	}
	isForeign := !p.isOwn(l.Origin)
	if isForeign && sum.Member != l.Member {
		return newViolation("GRID-FRAME-5", rule.CodeWrongMember, "the sum has member=%d, expected the link's %d", sum.Member, l.Member)
	}
	claim.isUnvouched = isUnvouched
	previousCount := len(r.claims)
	r.replaceClaim(l.Origin, claim)
	if isForeign {
		p.recordSum(l, r.blockSlot)
		p.relayRepairSum(r, claim)
	}
	if originalIndex < 0 || len(r.claims) <= previousCount { // A copy that replaces nothing sorts after its original, and is not taken.
		p.collectClaims(r)
	}
	return nil
}

// checkSumBits implements GRID-FRAME-4 for a sum.
func checkSumBits(r *round, sum *wire.MemberSum) error {
	if err := checkBits(r, &sum.Votes); err != nil {
		return err
	}
	for _, bits := range []ssz.Bitlist{sum.Votes.Commit.Bits, sum.Votes.Plain.Bits} {
		for index := range bits.Indices() {
			if entry := &r.committee.Entries[index]; entry.Member != sum.Member {
				return newViolation("GRID-FRAME-4", rule.CodeWrongCertificateBits, "the sum of member=%d has group=%d of member=%d",
					sum.Member, entry.GroupID, entry.Member)
			}
		}
	}
	return nil
}

// decodedSum is the latest sum from a member's links, and its encoding.
type decodedSum struct {
	payload []byte
	sum     *wire.MemberSum
}

// decodeSum returns the same value again for the same payload. Nobody may modify it.
func (p *Pool) decodeSum(member uint64, payload []byte) (*wire.MemberSum, error) {
	latest := &p.latestSums[member%types.MaxMembers]
	if latest.sum == nil || !bytes.Equal(latest.payload, payload) {
		sum, err := ssz.Decode[wire.MemberSum](payload)
		if err != nil {
			return nil, rule.Reject(err)
		}
		latest.payload, latest.sum = append(latest.payload[:0], payload...), sum
	}
	return latest.sum, nil
}

// insertClaim keeps the claims in the order of GRID-COLLECT-1. Different members' claims share no
// group, so one order for all of them gives the same selection as one for each.
func (r *round) insertClaim(claim *term) {
	index := sort.Search(len(r.claims), func(i int) bool {
		return cmp.Or(cmp.Compare(r.claims[i].weight, claim.weight), cmp.Compare(r.claims[i].commitWeight, claim.commitWeight)) < 0
	})
	r.claims = slices.Insert(r.claims, index, claim)
	if r.claimedSigners == nil {
		r.claimedSigners = ssz.NewBitlist(len(r.committee.Entries))
	}
	for signer := range claim.signers.Indices() {
		if !r.claimedSigners.Has(signer) {
			r.claimedSigners.Set(signer)
			r.claimedStake += r.committee.GetActiveStake(signer)
		}
	}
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
	if activeTotal, _ := r.committee.GetTotalStakes(); !state.IsTwoThirds(r.claimedStake, activeTotal) { // Most claims end here.
		return nil
	}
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
