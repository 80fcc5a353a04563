package simulation

import (
	"maps"
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/bls"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/transition"
)

func (m *model) HandleLinkOpened(int) {}
func (m *model) HandleLinkClosed(int) {}

func (m *model) sendToLinks(kind uint8, payload any) {
	for peer := range m.environment.Peers {
		m.host.SendLinkFrame(peer, Frame{Kind: kind, Payload: ssz.MarshalUnchecked(payload)})
	}
}

func (m *model) submitVote(vote types.PointVote) {
	if m.state == Ready && (!vote.Vote.Data.IsFinalize() || m.defect != "drops finalize votes") {
		m.sendToLinks(kindVote, &vote)
		m.countVote(requireValue(vote.Compress()))
	}
}

func (m *model) HandleLinkFrame(peer int, frame Frame) {
	m.setClock()
	defer m.announceChanges()
	switch direct.Kind(frame.Kind) {
	case direct.KindLinkVote:
		m.countVote(requireValue(mustDecode[types.PointVote](frame.Payload).Compress()))
	case direct.KindPoll:
		m.relayPoll(mustDecode[direct.Poll](frame.Payload), false)
	case direct.KindAnswers:
		m.relayAnswers(mustDecode[direct.Answers](frame.Payload), false)
	default:
		m.handleLinkCertificate(peer, mustDecode[types.PointCertificate](frame.Payload))
	}
}

func (m *model) handleLinkCertificate(peer int, received *types.PointCertificate) {
	sets, isKnown := m.sets[received.Data.SetsRoot]
	if !isKnown || m.getRound(received.Data).hasCertificate {
		return
	}
	if m.defect == "forwards unverified certificates" && m.environment.Index == 0 {
		m.sendToLinks(kindCertificate, received)
	}
	certificate := requireValue(received.Compress())
	if err := transition.VerifyCertificate(m.store.Chain, sets, certificate); err != nil || m.defect == "bans a link for a valid certificate" {
		m.host.BanLink(peer, err)
		return
	}
	m.cacheCertificate(sets, certificate)
}

type modelRound struct {
	votes          map[uint64]types.SignedVote
	hasCertificate bool
	certificate    types.Certificate
}

func (m *model) getRound(data types.VoteData) *modelRound {
	if m.rounds[data] == nil {
		m.rounds[data] = &modelRound{votes: map[uint64]types.SignedVote{}}
	}
	return m.rounds[data]
}

func (m *model) countVote(vote types.SignedVote) {
	round := m.getRound(vote.Vote.Data)
	sets, isKnown := m.sets[vote.Vote.Data.SetsRoot]
	isRepeated := round.hasCertificate && round.votes[vote.GroupID] == vote
	round.votes[vote.GroupID] = vote
	if !isKnown || isRepeated || len(round.votes) < groupCount-1 {
		return
	}
	size := len(consensus.GetCommittee(sets))
	certificate := types.Certificate{Data: vote.Vote.Data, Commit: consensus.NewEmptyAggregate(size), Plain: consensus.NewEmptyAggregate(size)}
	for groupID, counted := range round.votes {
		aggregate := &certificate.Plain
		if counted.Vote.Commit {
			aggregate = &certificate.Commit
		}
		aggregate.Bits[groupID] = true
		aggregate.Signature = requireValue(bls.AggregateSignatures([]bls.Signature{aggregate.Signature, counted.Signature}))
	}
	if !round.hasCertificate {
		m.sendToLinks(kindCertificate, new(requireValue(certificate.Decompress())))
	}
	m.cacheCertificate(sets, certificate)
}

func (m *model) cacheCertificate(sets types.Sets, certificate types.Certificate) {
	if !m.store.IsFutureSlot(certificate.Data.GetBlockPosition().GetSlot()) {
		round := m.getRound(certificate.Data)
		round.hasCertificate, round.certificate = true, certificate
		m.noteProof(sets, certificate)
		m.store.CacheCertificate(sets, certificate)
	}
}

// HandleCertificate leaves a certificate for an unknown block to the proposers that have that block.
func (m *model) HandleCertificate(_ int, data []byte) {
	m.setClock()
	m.cacheEncodedCertificate(data)
	m.announceChanges()
}

func (m *model) cacheEncodedCertificate(data []byte) {
	certificate := mustDecode[types.Certificate](data)
	if sets, isKnown := m.sets[certificate.Data.SetsRoot]; isKnown {
		m.cacheCertificate(sets, *certificate)
	}
}

func (m *model) sendUnincludedCertificate(peer int) {
	highest, _ := m.store.GetHighestCertificate()
	if highest.Data.Position.IsAfter(m.getHead().JustifiedPosition) &&
		int64(highest.Data.Position.GetSlot()) <= m.getClockSlot()-2 && m.defect != "does not send an unincluded certificate" {
		m.host.SendCertificate(peer, ssz.MarshalUnchecked(&highest))
	}
}

func (m *model) reportHighestCertificate() {
	highest, _ := m.store.GetHighestCertificate()
	if m.defect == "reports the head as certified" {
		highest.Data = m.store.GetHead().GetVoteData()
	}
	for _, connection := range slices.Sorted(maps.Keys(m.signers)) {
		signer := m.signers[connection]
		if m.state != Ready || !highest.Data.Position.IsAfter(signer.certifiedPosition) {
			continue
		}
		m.disk.Write("highest", ssz.MarshalUnchecked(&highest))
		if m.defect != "does not sync the highest certificate" {
			m.disk.Sync("highest")
			m.disk.Sync("block/")
		}
		signer.certifiedPosition = highest.Data.Position
		m.sendMessage(connection, &direct.Certified{Position: highest.Data.Position, BlockRoot: highest.Data.BlockRoot})
	}
}
