package node

import (
	"maps"
	"math/big"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	// The limits of POLL-CHECK-1. maxKeptAttempts applies to one slot and group.
	maxPollRound    = 8
	maxKeptAttempts = 32
	// answerIntervalsPerSlot makes the interval of POLL-ANSWER-1 a fifth of a tick.
	answerIntervalsPerSlot = 600
)

type backupSlot struct{ groupID, slot uint64 }

// keptAttempt is the relay state of one attempt.
type keptAttempt struct {
	wire.Attempt
	// source gets the answers. It is nil once it has disconnected.
	source       *grid.Origin
	hasSelection bool
	// hasSentPoll and hasSentSelection tell which frames have gone to the foreign links.
	hasSentPoll, hasSentSelection bool

	// answeredGroups has a bit for each group id whose answer was taken.
	answeredGroups big.Int
	// unsent is empty unless a timer is due to send it.
	unsent []wire.Answer
	sentAt time.Time
}

// pollService relays a backup's polls and the signers' answers (polls.md). It knows the chain only from snapshots, so that
// a failover waits for no import and no fsync.
type pollService struct {
	node *Node

	mutex    sync.Mutex // Guards attempts, and orders the frames.
	attempts map[backupSlot][]*keptAttempt
}

// receiveLinkFrame takes frame 53 or 54.
func (p *pollService) receiveLinkFrame(origin *grid.Origin, kind uint8, payload []byte) {
	if err := p.receiveFrame(origin, kind, payload); err != nil {
		p.node.segmentLinks.banLink(origin, err)
	}
}

// receiveFrame takes frame 53 or 54. Its error is a violation.
func (p *pollService) receiveFrame(origin *grid.Origin, kind uint8, payload []byte) error {
	if kind == wire.KindPoll {
		return handleDecoded(payload, func(poll *wire.Poll) error {
			if p.isValidAttempt(origin, &poll.Attempt) {
				p.relayPoll(origin, poll)
			}
			return nil
		})
	}
	return handleDecoded(payload, func(answers *wire.Answers) error {
		p.takeAnswers(origin, answers)
		return nil
	})
}

func (p *pollService) isOwnLink(origin *grid.Origin) bool {
	return !origin.IsSigner && origin.Entry.Member == p.node.GetHello().GetMember()
}

// isValidAttempt applies steps 1 to 3 of POLL-CHECK-1.
func (p *pollService) isValidAttempt(origin *grid.Origin, attempt *wire.Attempt) bool {
	n, snapshot := p.node, p.node.loadSnapshot()
	if !snapshot.IsReady() || snapshot.HeadSchedule.SegmentLimit == 1 || !n.isCurrentSlot(attempt.Slot) ||
		attempt.View == 0 || attempt.View > types.MaxView || attempt.Round == 0 || attempt.Round > maxPollRound {
		return false
	}
	schedule := snapshot.FindSchedule(attempt.Parent.Root, attempt.Parent.Position)
	isBackup := schedule != nil && types.NewSegmentPosition(attempt.Slot, attempt.View, 1).IsAfter(attempt.Parent.Position) &&
		schedule.GetBackup(n.Network.GenesisRoot, attempt.Slot, attempt.View).GroupID == attempt.GroupID
	if origin.IsSigner {
		return isBackup && attempt.GroupID == origin.GroupID
	}
	groups := snapshot.HeadCore.Groups
	if !p.isOwnLink(origin) && !n.Network.IsDevelopment && (attempt.GroupID >= uint64(len(groups)) || groups[attempt.GroupID].Member != origin.Entry.Member) {
		return false
	}
	return isBackup || slices.Contains(snapshot.HeadSchedule.ListPossibleProposers(n.Network.GenesisRoot, attempt.Slot+attempt.View), attempt.GroupID)
}

// findAttempt requires the mutex. It returns nil for an attempt that is not kept.
func (p *pollService) findAttempt(attempt *wire.Attempt) *keptAttempt {
	for _, kept := range p.attempts[backupSlot{attempt.GroupID, attempt.Slot}] {
		if kept.Attempt == *attempt {
			return kept
		}
	}
	return nil
}

// relayPoll implements steps 4 and 5 of POLL-CHECK-1, and POLL-RELAY-1.
func (p *pollService) relayPoll(origin *grid.Origin, poll *wire.Poll) {
	n, key, isSelection := p.node, backupSlot{poll.Attempt.GroupID, poll.Attempt.Slot}, poll.Selection != wire.BlockID{}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kept := p.findAttempt(&poll.Attempt)
	isAccepted := kept == nil || isSelection && !kept.hasSelection
	if !isAccepted && !origin.IsSigner || kept == nil && len(p.attempts[key]) == maxKeptAttempts {
		return
	}
	if kept == nil {
		kept = &keptAttempt{Attempt: poll.Attempt, source: origin}
		p.attempts[key] = append(p.attempts[key], kept)
		defer n.echoes.noteAttempt()
	}
	if !isAccepted { // A link's copy has overtaken the signer's.
		kept.source = origin
	}
	kept.hasSelection = kept.hasSelection || isSelection
	frame, hasSent := wire.EncodeFrame(wire.KindPoll, poll), &kept.hasSentPoll
	if isSelection {
		hasSent = &kept.hasSentSelection
	}
	if isAccepted {
		for _, session := range n.signers.listSessions() {
			session.SendFrame(frame)
		}
	}
	if *hasSent || p.isOwnLink(origin) {
		return
	}
	if origin.IsSigner {
		*hasSent = true
		n.segmentLinks.sendToLinks(frame, false)
	}
	n.segmentLinks.sendToLinks(frame, true)
}

// takeAnswers implements POLL-ANSWER-1.
func (p *pollService) takeAnswers(origin *grid.Origin, received *wire.Answers) {
	n, voters := p.node, p.node.snapshot.Load().HeadSchedule.Committee
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kept := p.findAttempt(&received.Attempt)
	if kept == nil || !n.isCurrentSlot(kept.Slot) {
		return
	}
	hasTimer := len(kept.unsent) > 0
	for _, answer := range received.Answers {
		index, isVoter := voters.FindIndex(answer.GroupID)
		if isVoter && p.canAnswerFor(origin, &voters.Entries[index]) && kept.answeredGroups.Bit(int(answer.GroupID)) == 0 {
			kept.answeredGroups.SetBit(&kept.answeredGroups, int(answer.GroupID), 1)
			kept.unsent = append(kept.unsent, answer)
		}
	}
	if hasTimer || len(kept.unsent) == 0 {
		return
	}
	delay := n.Network.GetDuration(1)/answerIntervalsPerSlot - time.Since(kept.sentAt)
	if delay <= 0 {
		p.sendAnswers(kept)
		return
	}
	time.AfterFunc(delay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.sendAnswers(kept)
	})
}

func (p *pollService) canAnswerFor(origin *grid.Origin, group *types.SetEntry) bool {
	if origin.IsSigner {
		return group.GroupID == origin.GroupID
	}
	return group.Member == origin.Entry.Member || p.node.Network.IsDevelopment
}

// sendAnswers requires the mutex.
func (p *pollService) sendAnswers(kept *keptAttempt) {
	for answers := range slices.Chunk(kept.unsent, wire.MaxAnswers) {
		switch {
		case kept.source == nil:
		case kept.source.IsSigner:
			kept.source.Endpoint.SendFrame(wire.EncodeFrame(wire.KindTally, newTally(p.node.snapshot.Load().HeadSchedule.Committee, &kept.Attempt, answers)))
		default:
			kept.source.Endpoint.SendFrame(wire.EncodeFrame(wire.KindAnswers, &wire.Answers{Attempt: kept.Attempt, Answers: answers}))
		}
	}
	kept.unsent, kept.sentAt = nil, time.Now()
}

func newTally(voters *committee.Committee, attempt *wire.Attempt, answers []wire.Answer) *wire.Tally {
	tally := &wire.Tally{Attempt: *attempt, ActiveTotal: voters.GetActiveStake(), PendingTotal: voters.GetPendingStake()}
	for _, answer := range answers {
		weighted := wire.WeightedAnswer{Answer: answer}
		weighted.ActiveStake, weighted.PendingStake = voters.GetGroupStakes(answer.GroupID)
		tally.Answers = append(tally.Answers, weighted)
	}
	return tally
}

// hasAttemptOn reports whether a kept attempt has the block with parentRoot as its parent.
func (p *pollService) hasAttemptOn(parentRoot types.Root) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, attempts := range p.attempts {
		if slices.ContainsFunc(attempts, func(kept *keptAttempt) bool { return kept.Parent.Root == parentRoot }) {
			return true
		}
	}
	return false
}

func (p *pollService) removeOrigin(origin *grid.Origin) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, attempts := range p.attempts {
		for _, kept := range attempts {
			if kept.source == origin {
				kept.source = nil
			}
		}
	}
}

func (p *pollService) expireAttempts() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.attempts, func(key backupSlot, _ []*keptAttempt) bool { return !p.node.isCurrentSlot(key.slot) })
}
