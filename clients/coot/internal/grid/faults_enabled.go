//go:build faults

package grid

import (
	"slices"

	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// injectFaults rewrites the pending actions for the aggregator fault of faults.md.
func (p *Pool) injectFaults() {
	if p.options.GetFault == nil || p.options.GetFault() == "" {
		return
	}
	fault, actions := p.options.GetFault(), p.actions
	p.actions = nil
	for _, action := range actions {
		frame, _ := action.(SendFrame)
		switch {
		case frame.Kind != KindSum && frame.Kind != KindUnverifiedSum && frame.Kind != KindCertificate:
			p.actions = append(p.actions, action)
		case fault == "forging":
			p.sendForgedFrame(frame)
		case fault == "dishonest" && frame.isAnswer:
			p.sendFirstVote(frame.Links, p.findRound(&frame.Message.(*types.MemberSum).Votes.Data))
		}
	}
	for current := range p.visitRounds {
		// A dishonest node sends no repair, so that flag can mark its one sum.
		if fault == "dishonest" && !current.flush.hasRepaired && current.completeness != complete && len(current.listOwnVotes()) > 0 {
			current.flush.hasRepaired = true
			p.sendFirstVote(p.selectLinks(func(receiver *link) bool { return !p.isOwn(receiver.Origin) && receiver.isCollector(current) }), current)
		}
	}
}

func (p *Pool) sendFirstVote(links []types.EdKey, current *round) {
	if votes := current.listOwnVotes(); len(votes) > 0 && p.verifyTerm(current, &votes[0].term) {
		p.sendSum(links, current, p.options.Member, &votes[0].term)
	}
}

func (p *Pool) sendForgedFrame(frame SendFrame) {
	var forged any
	switch message := frame.Message.(type) {
	case *types.MemberSum:
		forged = &types.MemberSum{Member: message.Member, Votes: *doubleSignatures(&message.Votes)}
	case *types.PointCertificate:
		forged = doubleSignatures(message)
	}
	for isOwn, message := range map[bool]any{true: frame.Message, false: forged} {
		p.sendFrame(p.selectLinks(func(receiver *link) bool {
			return p.isOwn(receiver.Origin) == isOwn && slices.Contains(frame.Links, receiver.Key)
		}), frame.Kind, message)
	}
}

func doubleSignatures(votes *types.PointCertificate) *types.PointCertificate {
	doubled := decodeTerm(votes, Origin{})
	doubled.commit.signature.Add(&doubled.commit.signature)
	doubled.plain.signature.Add(&doubled.plain.signature)
	return doubled.toPointCertificate(&votes.Data)
}
