package grid

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// Delays in ticks.
const (
	relayDelayTicks            = 2
	developmentRelayDelayTicks = 5
	seenVoteDelayTicks         = 2
)

const maxVotesPerOrigin = 2

// groupPosition identifies what one group may sign once. position is that of vote data, with the offset of finalize data.
type groupPosition struct {
	groupID  uint64
	position types.Position
}

// vote is all the equal copies of a vote.
type vote struct {
	wire.PointVote
	key     *types.BLSKey
	origins []*Origin
	// signed is not nil once the vote has verified by itself.
	signed *types.SignedVote
}

// relay is a signer's vote that this node has sent to the links that isTarget selects.
type relay struct {
	vote     *vote
	isTarget func(*Origin) bool
}

func (v *vote) isWithdrawn() bool { return v.signed == nil && len(v.origins) == 0 }

func (p *Pool) receiveVote(current *round, origin *Origin, received *wire.PointVote, isCarrier bool) error {
	index, found := current.voters.FindIndex(received.GroupID)
	if !found {
		return types.Reject("GRID-FRAME-4", types.CodeWrongCertificateBits, "group_id=%d is not in the committee", received.GroupID)
	}
	entry := &current.voters.Entries[index]
	isOwn := entry.Member == p.Self.Member && p.isOwn(origin)
	if !isOwn && !p.Verifier.IsDevelopment {
		return types.Reject("GRID-FRAME-5", types.CodeWrongMember, "a vote of member=%d came from member=%d, expected %d for both",
			entry.Member, origin.Entry.Member, p.Self.Member)
	}
	kept := p.keepVote(origin, received, &entry.PublicKey)
	if kept == nil {
		return nil
	}
	hasGroup := func(other *claim) bool { return other.vote != nil && other.vote.GroupID == kept.GroupID }
	switch {
	case isOwn && !slices.ContainsFunc(current.ownVotes, hasGroup) && len(current.ownVotes) < p.GetVoteLimit():
		current.ownVotes = append(current.ownVotes, p.newVoteClaim(current, kept, index))
		current.ownSum, current.hasUnflushedVotes = nil, true
	case !isOwn && !slices.ContainsFunc(current.claims, hasGroup):
		current.addClaim(p.newVoteClaim(current, kept, index))
	}
	if origin.IsSigner {
		p.scheduleRelay(current, kept, isOwn, isCarrier)
	}
	return nil
}

// keepVote stores a received vote (GRID-VOTE-2). It returns nil for a vote that is invalid or past the origin's quota.
func (p *Pool) keepVote(origin *Origin, received *wire.PointVote, groupKey *types.BLSKey) *vote {
	key := groupPosition{received.GroupID, received.Vote.Data.Position}
	var kept *vote
	originCount := 0
	for _, other := range p.votes[key] {
		if other.PointVote == *received {
			kept = other
		} else if slices.Contains(other.origins, origin) {
			originCount++
		}
	}
	switch {
	case originCount >= maxVotesPerOrigin:
		return nil
	case kept == nil:
		kept = &vote{PointVote: *received, key: groupKey, origins: []*Origin{origin}}
		p.votes[key] = append(p.votes[key], kept)
		p.resolveConflict(key, kept)
		p.reportToSigners(kept)
	case !slices.Contains(kept.origins, origin):
		kept.origins = append(kept.origins, origin)
	}
	if origin.IsSigner && !origin.hasValidVote { // A wrong keystore shows here, before its votes reach other nodes.
		p.verifyVote(kept)
		origin.hasValidVote = kept.signed != nil
	}
	if kept.isWithdrawn() {
		return nil
	}
	return kept
}

// resolveConflict verifies a group's differing votes singly. Valid signatures are unique, so two
// that remain are evidence.
func (p *Pool) resolveConflict(key groupPosition, added *vote) {
	if len(p.votes[key]) < 2 {
		return
	}
	for _, candidate := range slices.Clone(p.votes[key]) {
		p.verifyVote(candidate)
	}
	if valid := p.votes[key]; len(valid) == 2 && valid[1] == added {
		p.actions = append(p.actions, EvidenceFound{&types.VoteEvidence{First: *valid[0].signed, Second: *added.signed}})
	}
}

// verifyVote verifies a vote singly, and drops it if that fails.
func (p *Pool) verifyVote(candidate *vote) {
	if candidate.signed != nil || candidate.isWithdrawn() {
		return
	}
	signature, isPoint := compressPoint(&candidate.Signature)
	signed := &types.SignedVote{Vote: candidate.Vote, GroupID: candidate.GroupID, Signature: signature}
	p.verificationCount++
	if isPoint && p.Verifier.VerifyVote(candidate.key, signed) {
		candidate.signed = signed
	} else {
		p.dropInvalidVote(candidate)
	}
}

// dropInvalidVote bans a vote's origins, except own links, which relay their signers' votes unverified.
func (p *Pool) dropInvalidVote(invalid *vote) {
	cause := types.Reject("GRID-VERIFY-1", types.CodeBadVoteSignature, "the vote of group_id=%d for slot=%d does not verify",
		invalid.GroupID, invalid.Vote.Data.GetBlockSlot())
	origins := invalid.origins
	invalid.origins = nil
	if slices.ContainsFunc(origins, p.isOwn) {
		p.becomeCautious()
	}
	p.dropWithdrawn()
	for _, origin := range origins {
		if p.isOwn(origin) && !origin.IsSigner {
			p.actions = append(p.actions, LogInvalidVote{origin, cause})
		} else {
			p.banOrigin(origin, cause)
		}
	}
}

// reportToSigners lets a signer detect another copy of itself (SERVE-7).
func (p *Pool) reportToSigners(kept *vote) {
	for _, signer := range p.signers {
		if signer.GroupID == kept.GroupID && !kept.Vote.Data.IsFinalize() {
			isObsolete := func() bool { return kept.isWithdrawn() || slices.Contains(kept.origins, signer) }
			p.scheduleTask(seenVoteDelayTicks, isObsolete, func() { p.sendFrame(wire.KindSeenVote, &kept.PointVote, signer) })
		}
	}
}

// scheduleRelay sends a signer's vote on: to the own links (GRID-VOTE-1), or straight to the
// collectors if no sum of this node will contain it (GRID-DEVELOPMENT-1).
func (p *Pool) scheduleRelay(current *round, kept *vote, isOwn, isCarrier bool) {
	planned, delayTicks := relay{vote: kept, isTarget: p.isOwn}, time.Duration(relayDelayTicks)
	isRedundant := func() bool {
		return slices.ContainsFunc(kept.origins, func(origin *Origin) bool { return !origin.IsSigner && p.isOwn(origin) })
	}
	if !isOwn {
		planned, delayTicks = relay{kept, func(link *Origin) bool { return link.isCollector(current) }}, developmentRelayDelayTicks
		isRedundant = func() bool { return current.certificate != nil }
	}
	if isCarrier {
		delayTicks = 0
	}
	isObsolete := func() bool {
		isSent := slices.ContainsFunc(current.relays, func(other relay) bool { return other.vote == kept })
		return isSent || kept.isWithdrawn() || !isCarrier && isRedundant()
	}
	p.scheduleTask(delayTicks, isObsolete, func() {
		current.relays = append(current.relays, planned)
		p.sendFrame(wire.KindPointVote, &kept.PointVote, p.selectLinks(planned.isTarget)...)
	})
}
