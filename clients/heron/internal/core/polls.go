package core

import (
	"math/big"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/bounded"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/state"
	"puddlewick.example/puddlewick/clients/heron/internal/timing"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Limits of POLL-CHECK-1.
const (
	maxPollRound = 8
	// maxAttemptsPerBackup counts the attempts of one slot and group.
	maxAttemptsPerBackup = 32
	// maxAttempts is what three slots admit on one head state. It only sizes the reported limit.
	maxAttempts = 3 * (types.ViewCount - 1) * types.MaxProposerDraws * maxAttemptsPerBackup
	// attemptBytes is the memory of an attempt without its bit for each group.
	attemptBytes = 320
)

// PollRelay passes a backup's polls to every signer, and their answers back (polls.md). It takes none of the
// locks that an import, an fsync or a pairing holds.
type PollRelay struct {
	core *Core

	// mutex guards attempts and their fields. No other lock is taken under it.
	mutex sync.Mutex
	// attempts is ordered by age.
	attempts []*keptAttempt
}

type keptAttempt struct {
	wire.Attempt
	source       grid.Origin
	hasSelection bool
	// isPollSentToForeign and isSelectionSentToForeign record step 3 of POLL-RELAY-1.
	isPollSentToForeign, isSelectionSentToForeign bool
	// answeredGroups has a bit for each group id whose answer was taken. unsent holds those that wait for nextSendAt.
	answeredGroups big.Int
	unsent         []wire.Answer
	nextSendAt     time.Duration
}

// pollRecipients are the three steps of POLL-RELAY-1.
type pollRecipients struct{ hasSigners, hasOwnLinks, hasForeignLinks bool }

// handlePoll implements POLL-CHECK-1 and POLL-RELAY-1. signerGroupID is the attached group if origin is a signer.
func (r *PollRelay) handlePoll(origin grid.Origin, signerGroupID uint64, payload []byte) error {
	return wire.DecodeOrReject(payload, func(poll *wire.Poll) error {
		c := r.core
		if !r.isAcceptable(origin, signerGroupID, &poll.Attempt) {
			return nil
		}
		recipients, frame := r.recordPoll(origin, poll), wire.Frame{Kind: wire.KindPoll, Payload: payload}
		if recipients.hasSigners {
			for _, signer := range c.Signers.listSigners() {
				signer.connection.Send(frame)
			}
			c.Signals.Polls.Notify()
		}
		if recipients.hasOwnLinks {
			c.Links.sendFrame(c.Links.listOwnLinks(), frame)
		}
		if recipients.hasForeignLinks {
			c.Links.sendFrame(c.Links.listLinks(func(member uint64) bool { return member != c.Member }), frame)
		}
		return nil
	})
}

// isAcceptable implements steps 1 to 3 of POLL-CHECK-1.
func (r *PollRelay) isAcceptable(origin grid.Origin, signerGroupID uint64, attempt *wire.Attempt) bool {
	c, headState := r.core, r.core.Chain.GetView().HeadState
	if c.Chain.GetSegmentLimit() == 1 || !c.isCurrentSlot(attempt.Slot) || attempt.View < 1 || attempt.View >= types.ViewCount ||
		attempt.Round < 1 || attempt.Round > maxPollRound || !c.IsReady() {
		return false
	}
	if origin.IsSigner() {
		return attempt.GroupID == signerGroupID && r.isBackupOnParent(attempt)
	}
	if origin.Member != c.Member && !r.isGroupOfLink(headState, attempt.GroupID, origin) {
		return false
	}
	return headState.GetSchedule().IsPossibleProposer(c.Chain.Rules.GenesisRoot, attempt.Slot+attempt.View, attempt.GroupID) || r.isBackupOnParent(attempt)
}

func (r *PollRelay) isBackupOnParent(attempt *wire.Attempt) bool {
	c, position := r.core.Chain, types.NewSegmentPosition(attempt.Slot, attempt.View, 1)
	parent := c.FindInTree(attempt.Parent.Root)
	if parent == nil || parent.Header.Position != attempt.Parent.Position || !position.IsAfter(parent.Header.Position) {
		return false
	}
	schedule := c.States.FindSchedule(parent)
	return schedule != nil && schedule.GetSegmentProposer(c.Rules.GenesisRoot, position) == attempt.GroupID
}

// isGroupOfLink is always true on a development network, where a signer may use a foreign node.
func (r *PollRelay) isGroupOfLink(headState *state.State, groupID uint64, origin grid.Origin) bool {
	groups := headState.Core.Groups
	return r.core.Config.IsDevelopment || groupID < uint64(len(groups)) && groups[groupID].Member == origin.Member
}

// recordPoll implements steps 4 and 5 of POLL-CHECK-1, and returns who gets the frame.
func (r *PollRelay) recordPoll(origin grid.Origin, poll *wire.Poll) (recipients pollRecipients) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isSelection, kept := poll.Selection != wire.BlockID{}, r.findAttempt(&poll.Attempt)
	isAccepted := kept == nil || isSelection && !kept.hasSelection
	if kept == nil {
		if r.countAttemptsOfBackup(&poll.Attempt) >= maxAttemptsPerBackup {
			return recipients
		}
		kept = &keptAttempt{Attempt: poll.Attempt, source: origin}
		r.attempts = append(r.attempts, kept)
	}
	kept.hasSelection = kept.hasSelection || isSelection
	if !origin.IsSigner() {
		return pollRecipients{hasSigners: isAccepted, hasOwnLinks: isAccepted && origin.Member != r.core.Member}
	}
	if !isAccepted {
		kept.source = origin
	}
	isSentToForeign := &kept.isPollSentToForeign
	if isSelection {
		isSentToForeign = &kept.isSelectionSentToForeign
	}
	recipients = pollRecipients{hasSigners: isAccepted, hasOwnLinks: !*isSentToForeign, hasForeignLinks: !*isSentToForeign}
	*isSentToForeign = true
	return recipients
}

// findAttempt first drops the expired attempts. The caller holds r.mutex.
func (r *PollRelay) findAttempt(attempt *wire.Attempt) *keptAttempt {
	r.dropExpiredAttempts()
	if index := slices.IndexFunc(r.attempts, func(kept *keptAttempt) bool { return kept.Attempt == *attempt }); index >= 0 {
		return r.attempts[index]
	}
	return nil
}

// dropExpiredAttempts also drops those that a backward step of the clock has left in the future. The caller holds r.mutex.
func (r *PollRelay) dropExpiredAttempts() {
	clockSlot := r.core.Chain.GetClockSlot()
	r.attempts = slices.DeleteFunc(r.attempts, func(kept *keptAttempt) bool { return !isWithinOneSlot(kept.Slot, clockSlot) })
}

func (r *PollRelay) countAttemptsOfBackup(attempt *wire.Attempt) (attemptCount int) {
	for _, kept := range r.attempts {
		if kept.Slot == attempt.Slot && kept.GroupID == attempt.GroupID {
			attemptCount++
		}
	}
	return attemptCount
}

// hasAttemptOn reports whether a kept attempt has the parent with root.
func (r *PollRelay) hasAttemptOn(root types.Root) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropExpiredAttempts()
	return slices.ContainsFunc(r.attempts, func(kept *keptAttempt) bool { return kept.Parent.Root == root })
}

// handleAnswers implements POLL-ANSWER-1. signerGroupID is the attached group if origin is a signer.
func (r *PollRelay) handleAnswers(origin grid.Origin, signerGroupID uint64, payload []byte) error {
	return wire.DecodeOrReject(payload, func(message *wire.Answers) error {
		headState := r.core.Chain.GetView().HeadState
		message.Answers = slices.DeleteFunc(message.Answers, func(answer wire.Answer) bool {
			if origin.IsSigner() {
				return !headState.Committee.HasGroup(answer.GroupID) || answer.GroupID != signerGroupID
			}
			return !headState.Committee.HasGroup(answer.GroupID) || !r.isGroupOfLink(headState, answer.GroupID, origin)
		})
		isNewBatch := r.takeAnswers(message)
		if isNewBatch && r.SendDueAnswers() > 0 {
			r.core.Signals.Answers.Notify()
		}
		return nil
	})
}

// takeAnswers reports whether the attempt now has unsent answers and had none before.
func (r *PollRelay) takeAnswers(message *wire.Answers) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	kept := r.findAttempt(&message.Attempt)
	if kept == nil {
		return false
	}
	wasEmpty := len(kept.unsent) == 0
	for _, answer := range message.Answers {
		if kept.answeredGroups.Bit(int(answer.GroupID)) == 0 {
			kept.answeredGroups.SetBit(&kept.answeredGroups, int(answer.GroupID), 1)
			kept.unsent = append(kept.unsent, answer)
		}
	}
	return wasEmpty && len(kept.unsent) > 0
}

// SendDueAnswers follows Signals.Answers, and returns the time until it is due again, or 0.
func (r *PollRelay) SendDueAnswers() (wait time.Duration) {
	type batch struct {
		source grid.Origin
		wire.Answers
	}
	var batches []batch
	r.mutex.Lock()
	now := r.core.Chain.Clock.Monotonic()
	for _, kept := range r.attempts {
		switch {
		case len(kept.unsent) == 0:
		case now >= kept.nextSendAt:
			batches = append(batches, batch{kept.source, wire.Answers{Attempt: kept.Attempt, Answers: kept.unsent}})
			kept.unsent, kept.nextSendAt = nil, now+timing.AnswerInterval.Get(r.core.Config)
		case wait == 0 || kept.nextSendAt-now < wait:
			wait = kept.nextSendAt - now
		}
	}
	r.mutex.Unlock()
	for _, due := range batches {
		for answers := range slices.Chunk(due.Answers.Answers, wire.MaxAnswers) {
			r.sendAnswers(due.source, &wire.Answers{Attempt: due.Attempt, Answers: answers})
		}
	}
	return wait
}

func (r *PollRelay) sendAnswers(source grid.Origin, message *wire.Answers) {
	c := r.core
	if !source.IsSigner() {
		c.Environment.SendOnLink(source.Key, wire.NewFrame(wire.KindAnswers, message))
		return
	}
	committee, tally := c.Chain.GetView().HeadState.Committee, &wire.Tally{Attempt: message.Attempt}
	tally.ActiveTotal, tally.PendingTotal = committee.GetTotalStakes()
	for _, answer := range message.Answers {
		activeStake, pendingStake := committee.GetGroupStakes(answer.GroupID)
		tally.Answers = append(tally.Answers, wire.WeightedAnswer{Answer: answer, ActiveStake: activeStake, PendingStake: pendingStake})
	}
	c.Signers.sendIfReady(source, wire.NewFrame(wire.KindTally, tally))
}

func (r *PollRelay) getUsage() bounded.Usage {
	groupCount := len(r.core.Chain.GetView().HeadState.Core.Groups)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dropExpiredAttempts()
	return bounded.NewUsage("poll_attempts", len(r.attempts), maxAttempts, attemptBytes+groupCount/8)
}
