package grid

import (
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

// FrameKind is the kind of a frame on a link.
type FrameKind uint8

// The frames of spec/grid.md.
const (
	KindLinkState FrameKind = iota + 17
	KindVote
	KindSum
	KindCertificate
	KindCertificateRequest
	KindSumRequest
)

const (
	maxLeadSlots = 4
	// A segment that is not initial is voted on only within its slot.
	maxLaterSegmentAgeSlots  = 2
	maxLaterSegmentLeadSlots = 1
	// maxForeignRoundsPerSegment bounds the vote data that a foreign origin names for a slot: two rounds of two blocks for each segment.
	maxForeignRoundsPerSegment = 4
	// The vote data that one origin may name for a position. Two cover an equivocating proposer.
	maxForeignRounds = 2
	maxOwnRounds     = 8
)

// Verdict is the outcome of the checks of a frame. The zero value accepts it.
type Verdict struct {
	// Cause is the *rule.Error for which the frame is not accepted.
	Cause error
	// IsViolation is true if the link is banned for it.
	IsViolation bool
}

// String returns "ok", "drop:<code>" or "violation:<code>".
func (v Verdict) String() string {
	_, code := rule.Identify(v.Cause)
	switch {
	case v.Cause == nil:
		return "ok"
	case v.IsViolation:
		return "violation:" + string(code)
	}
	return "drop:" + string(code)
}

type frame struct {
	link int
	kind FrameKind
	data types.VoteData
	vote types.PointVote
	// sum has no member in a frame of KindCertificate.
	sum types.MemberSum
}

// HandleFrame takes a frame of a round from a link that is not banned.
func (n *Node) HandleFrame(link int, kind FrameKind, payload []byte) Verdict {
	defer n.flushDueRounds()
	f := frame{link: link, kind: kind}
	err := f.decodePayload(payload)
	if err != nil {
		n.banLink(link)
		return Verdict{rule.Errorf("GRID-FRAME-1", rule.Malformed, "%v", err), true}
	}
	if position := f.data.GetBlockPosition(); !n.isNearClock(position) {
		return Verdict{Cause: rule.Errorf("GRID-FRAME-2", rule.WrongSlot, "block position=%d of slot=%d at clock_slot=%d", position, position.GetSlot(),
			n.getClockSlot())}
	}
	err = n.countNamedData(f)
	if err != nil {
		return Verdict{Cause: err}
	}
	return n.processFrame(f)
}

func (n *Node) isNearClock(position types.Position) bool {
	slot, clockSlot := position.GetSlot(), n.getClockSlot()
	if position.IsInitial() {
		return slot+types.MaxCertificateAge >= clockSlot && slot <= clockSlot+maxLeadSlots
	}
	return slot+maxLaterSegmentAgeSlots >= clockSlot && slot <= clockSlot+maxLaterSegmentLeadSlots
}

func (f *frame) decodePayload(payload []byte) (err error) {
	switch f.kind {
	case KindVote:
		err = ssz.Unmarshal(payload, &f.vote)
		f.data = f.vote.Vote.Data
	case KindSum:
		err = ssz.Unmarshal(payload, &f.sum)
		f.data = f.sum.Votes.Data
	case KindCertificate:
		err = ssz.Unmarshal(payload, &f.sum.Votes)
		f.data = f.sum.Votes.Data
	default:
		err = ssz.Unmarshal(payload, &f.data)
	}
	if err != nil || !f.data.IsFinalize() {
		return err
	}
	hasPlainVote := f.kind == KindVote && !f.vote.Vote.Commit || slices.Contains(f.sum.Votes.Plain.Bits, true)
	if hasPlainVote || f.data.Source != (types.Justified{Position: f.data.GetBlockPosition(), Root: f.data.BlockRoot}) {
		return fmt.Errorf("finalize data=%v, expected its own block as the source and only commit votes", f.data)
	}
	return nil
}

func (n *Node) hasRound(data types.VoteData) bool {
	return slices.ContainsFunc(n.rounds, func(r *round) bool { return r.data == data }) ||
		slices.ContainsFunc(n.deferred, func(f frame) bool { return f.data == data })
}

func (n *Node) countNamedData(f frame) error {
	// A foreign member chooses the data of a relayed sum, and must not use up the relay's limit.
	if f.kind == KindSum && n.linkMembers[f.link] == n.member && f.sum.Member != n.member {
		if !n.hasRound(f.data) {
			return rule.Errorf("GRID-FRAME-3", rule.TooManyRounds, "a relayed sum of member=%d has no round", f.sum.Member)
		}
		return nil
	}
	key := linkAndSlot{f.link, f.data.GetBlockPosition().GetSlot()}
	if slices.Contains(n.namedData[key], f.data) {
		return nil
	}
	positionCount, positionLimit := 0, maxOwnRounds
	for _, named := range n.namedData[key] {
		if named.Position == f.data.Position {
			positionCount++
		}
	}
	if n.linkMembers[f.link] != n.member && !n.Config.IsDevelopment {
		positionLimit = maxForeignRounds
		if slotCount := uint64(len(n.namedData[key])); slotCount >= maxForeignRoundsPerSegment*n.segmentLimit {
			return rule.Errorf("GRID-FRAME-3", rule.TooManyRounds, "link=%d has named %d other vote data with block slot=%d", f.link, slotCount, key.slot)
		}
	}
	if positionCount >= positionLimit {
		return rule.Errorf("GRID-FRAME-3", rule.TooManyRounds, "link=%d has named %d other vote data with data.slot=%d", f.link, positionCount, f.data.Position)
	}
	n.namedData[key] = append(n.namedData[key], f.data)
	return nil
}

// processFrame checks a frame against its sets and applies it, or defers it.
func (n *Node) processFrame(f frame) Verdict {
	sets, isKnown := n.knownSets[f.data.SetsRoot]
	if isKnown {
		if err := n.checkSigners(f, sets); err != nil {
			n.banLink(f.link)
			return Verdict{err, true}
		}
	}
	if !isKnown || n.Config.IsFutureSlot(f.data.GetBlockPosition().GetSlot(), n.nowMs) {
		n.deferred = append(n.deferred, f)
		return Verdict{}
	}
	r := n.openRound(f.data, sets)
	switch f.kind {
	case KindVote:
		n.addVote(r, f.link, f.vote)
	case KindSum:
		n.addClaim(r, &term{MemberSum: f.sum, link: f.link, isClaim: true})
	case KindCertificate:
		n.addCertificate(r, f.link, f.sum.Votes)
	case KindSumRequest:
		n.answerSumRequest(r, f.link)
	}
	return Verdict{}
}

func (n *Node) checkSigners(f frame, sets types.Sets) error {
	committee, linkMember := consensus.GetCommittee(sets), n.linkMembers[f.link]
	switch f.kind {
	case KindVote:
		index, found := consensus.FindEntry(committee, f.vote.GroupID)
		if !found {
			return rule.Errorf("GRID-FRAME-4", rule.WrongCertificateBits, "group=%d, expected a committee entry", f.vote.GroupID)
		}
		if !n.Config.IsDevelopment && (committee[index].Member != n.member || linkMember != n.member) {
			return rule.Errorf("GRID-FRAME-5", rule.WrongMember, "a vote of member=%d from member=%d, expected %d for both",
				committee[index].Member, linkMember, n.member)
		}
	case KindSum, KindCertificate:
		if err := checkBits(f, sets); err != nil {
			return rule.Errorf("GRID-FRAME-4", rule.WrongCertificateBits, "%v", err)
		}
		if f.kind == KindSum && linkMember != n.member && f.sum.Member != linkMember {
			return rule.Errorf("GRID-FRAME-5", rule.WrongMember, "member=%d, expected the link's member=%d", f.sum.Member, linkMember)
		}
	}
	return nil
}

func checkBits(f frame, sets types.Sets) error {
	committee, certificate := consensus.GetCommittee(sets), compressVotes(f.sum.Votes)
	if err := transition.CheckCertificateBits(committee, certificate); err != nil {
		return err
	}
	signers := consensus.GetSigners(committee, certificate.Commit, certificate.Plain)
	if len(signers) == 0 || f.kind == KindCertificate && !signers.AreQuorum(sets) {
		return fmt.Errorf("signer count=%d, expected a signer in a sum and a quorum in a certificate", len(signers))
	}
	for _, entry := range committee {
		if f.kind == KindSum && signers[entry.GroupID] && entry.Member != f.sum.Member {
			return fmt.Errorf("group=%d has member=%d, expected %d", entry.GroupID, entry.Member, f.sum.Member)
		}
	}
	return nil
}

// compressVotes turns an invalid point into a signature that never verifies.
func compressVotes(votes types.PointCertificate) types.Certificate {
	certificate, _ := votes.Compress()
	return certificate
}
