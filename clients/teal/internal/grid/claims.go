package grid

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// maxClaimsPerMember bounds the sums of one member in a round, however often its links reconnect.
	maxClaimsPerMember = 64
	maxRepairedSums    = 4
)

// claim is a sum of one member's votes, with well-formed bits.
type claim struct {
	wire.MemberSum
	weight, commitWeight uint64
	arrivedAt            time.Time
	isVerified           bool
	// isSentUnverified is true for a sum of frame 29.
	isSentUnverified bool
	// A link's sum has an origin, and a single vote has vote. A sum that this node added has neither.
	origin *Origin
	vote   *vote
}

func (c *claim) isWithdrawn() bool {
	return !c.isVerified && (c.origin != nil && c.origin.isWithdrawn || c.vote != nil && c.vote.isWithdrawn())
}

func (r *round) newEmptySum(member uint64) wire.MemberSum {
	newAggregate := func() wire.PointAggregate {
		return wire.PointAggregate{Bits: ssz.NewBitlist(len(r.voters.Entries)), Signature: infinityPoint}
	}
	return wire.MemberSum{Member: member, Votes: wire.PointCertificate{Data: r.data, Commit: newAggregate(), Plain: newAggregate()}}
}

// newVoteClaim returns the claim of the single vote of the committee entry at index.
func (p *Pool) newVoteClaim(current *round, kept *vote, index int) *claim {
	entry := &current.voters.Entries[index]
	single := &claim{MemberSum: current.newEmptySum(entry.Member), weight: entry.Stake, arrivedAt: p.now.Monotonic, vote: kept}
	aggregate := &single.Votes.Plain
	if kept.Vote.Commit {
		aggregate, single.commitWeight = &single.Votes.Commit, entry.Stake
	}
	aggregate.Bits.Set(index)
	aggregate.Signature = kept.Signature
	return single
}

func (r *round) replaceClaim(added *claim, isReplaced func(*claim) bool) {
	r.claims = slices.DeleteFunc(r.claims, isReplaced)
	r.addClaim(added)
}

func (r *round) addClaim(added *claim) {
	r.claims, r.hasNewClaim = append(r.claims, added), true
	if r.claimedSigners == nil {
		r.claimedSigners = ssz.NewBitlist(len(r.voters.Entries))
	}
	r.claimedSigners.SetAll(added.Votes.Commit.Bits)
	r.claimedSigners.SetAll(added.Votes.Plain.Bits)
}

func (r *round) replaceOwnClaim(added *claim) {
	r.replaceClaim(added, func(other *claim) bool { return other.origin == nil && other.vote == nil })
}

func (r *round) checkBits(votes *wire.PointCertificate) error {
	commit, plain := votes.Commit.Bits, votes.Plain.Bits
	if size := len(r.voters.Entries); !committee.AreBitsWellFormed(commit, plain, size) || commit.Count()+plain.Count() == 0 {
		return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "bit lengths=%d and %d, expected two disjoint lists of %d with a bit set",
			commit.Len(), plain.Len(), size)
	}
	return nil
}

// weighBits returns the stake of bits, and whether they are all groups of member.
func (r *round) weighBits(bits ssz.Bitlist, member uint64) (weight uint64, isOfMember bool) {
	for index := range bits.ListIndices() {
		if r.voters.Entries[index].Member != member {
			return 0, false
		}
		weight += r.voters.Entries[index].Stake
	}
	return weight, true
}

func (p *Pool) receiveSum(current *round, origin *Origin, sum *wire.MemberSum, isSentVerified bool) error {
	if err := current.checkBits(&sum.Votes); err != nil {
		return err
	}
	commitWeight, isCommitOfMember := current.weighBits(sum.Votes.Commit.Bits, sum.Member)
	plainWeight, isPlainOfMember := current.weighBits(sum.Votes.Plain.Bits, sum.Member)
	if !isCommitOfMember || !isPlainOfMember {
		return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "the sum of member=%d has another member's group", sum.Member)
	}
	if p.isForeign(origin) && sum.Member != origin.Entry.Member {
		return types.Reject("GRID-FRAME-5", types.CodeWrongMember, "the sum is of member=%d, expected the link's member %d", sum.Member, origin.Entry.Member)
	}
	// Only a proposer reads the claims of a complete round, and only those of a block round.
	if current.isComplete() && current.data.IsFinalize() || current.countSums(sum.Member) >= maxClaimsPerMember {
		return nil
	}
	added := &claim{MemberSum: *sum, weight: commitWeight + plainWeight, commitWeight: commitWeight, origin: origin, isSentUnverified: !isSentVerified}
	current.replaceClaim(added, func(other *claim) bool { return other.origin == origin && other.Member == sum.Member })
	p.relayRepairSum(current, added)
	return nil
}

func (r *round) countSums(member uint64) (count int) {
	for _, other := range r.claims {
		if other.Member == member && other.origin != nil {
			count++
		}
	}
	return count
}

// relayRepairSum passes a sum that was sent to every link on to the own collectors (GRID-REPAIR-1).
func (p *Pool) relayRepairSum(current *round, received *claim) {
	if p.isOwn(received.origin) || current.certificate != nil || len(current.ownVotes) == 0 ||
		IsCollector(p.Self.PublicKey, p.period, current.data.GetBlockSlot()) ||
		len(current.repairedMembers) == maxRepairedSums || slices.Contains(current.repairedMembers, received.Member) {
		return
	}
	collectors := p.selectLinks(func(link *Origin) bool { return p.isOwn(link) && link.isCollector(current) })
	if len(collectors) > 0 {
		current.repairedMembers = append(current.repairedMembers, received.Member)
		p.sendSum(p.verifySum(current, []*claim{received}), collectors...)
	}
}

// selectClaims returns the disjoint claims that GRID-COLLECT-1 takes, and the certificate that they
// would give. Members have no group in common, so one order serves for all.
func (r *round) selectClaims() (taken []*claim, level certificateLevel) {
	if !r.voters.IsQuorum(r.claimedSigners) {
		return nil, levelNone
	}
	ordered := slices.Clone(r.claims)
	slices.SortStableFunc(ordered, func(a, b *claim) int {
		return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(b.commitWeight, a.commitWeight))
	})
	signers, committers := ssz.NewBitlist(len(r.voters.Entries)), ssz.NewBitlist(len(r.voters.Entries))
	for _, candidate := range ordered {
		if commit, plain := candidate.Votes.Commit.Bits, candidate.Votes.Plain.Bits; !signers.Intersects(commit) && !signers.Intersects(plain) {
			taken = append(taken, candidate)
			signers.SetAll(commit)
			signers.SetAll(plain)
			committers.SetAll(commit)
		}
	}
	switch {
	case r.voters.IsQuorum(committers):
		return taken, levelComplete
	case r.voters.IsQuorum(signers):
		return taken, levelQuorum
	}
	return nil, levelNone
}

// sumClaims returns the verified sum of the claims if it reaches minLevel, and otherwise nil.
func (p *Pool) sumClaims(current *round, minLevel certificateLevel) *claim {
	for { // A failed sum drops at least one claim.
		taken, level := current.selectClaims()
		if level < minLevel {
			return nil
		}
		if sum := p.verifySum(current, taken); sum != nil {
			return sum
		}
	}
}

func (p *Pool) collectCertificate(current *round) {
	current.hasNewClaim = false
	if current.isComplete() {
		return
	}
	if sum := p.sumClaims(current, current.level+1); sum != nil {
		p.adoptCertificate(current, &sum.Votes, nil)
	}
}

func (e SumsNeeded) applyTo(p *Pool) {
	if !p.isExpired(e.Data) {
		p.sendFrame(wire.KindSumRequest, &e.Data, p.links...)
	}
}

func (e ProposalStarted) applyTo(p *Pool) {
	current := p.roundsByData[e.Data]
	if current == nil || current.voters == nil {
		return
	}
	p.claimOwnVotes(current)
	p.touchRound(current)
	if sum := p.sumClaims(current, levelQuorum); sum != nil {
		certificate, _ := compressCertificate(&sum.Votes)
		p.actions = append(p.actions, Recollected{certificate})
	}
}
