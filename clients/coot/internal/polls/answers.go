package polls

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/clock"
	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/state"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// answerBatch is what an attempt's source gets at one time.
type answerBatch struct {
	types.Answers
	receiver grid.Origin
}

// handleAnswers applies POLL-ANSWER-1.
func (r *Relay) handleAnswers(sender Sender, message *types.Answers) {
	entries := r.chain.GetView().HeadState.Committee.Entries
	message.Answers = slices.DeleteFunc(message.Answers, func(answer types.Answer) bool {
		index, isFound := state.FindEntry(entries, answer.GroupID)
		if sender.IsSigner() {
			return !isFound || answer.GroupID != sender.GroupID
		}
		return !isFound || entries[index].Member != sender.Member && !r.chain.Network.IsDevelopment
	})
	if batch := r.recordAnswers(message); batch != nil {
		r.sendAnswers(batch)
	}
}

// recordAnswers returns the batch that is due at once, or nil.
func (r *Relay) recordAnswers(message *types.Answers) *answerBatch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	kept := r.findAttempt(&message.Attempt)
	if kept == nil || !r.isCurrentSlot(kept.Slot) {
		return nil
	}
	isScheduled := len(kept.unsent) > 0
	for _, answer := range message.Answers {
		if !kept.answeredGroupIDs[answer.GroupID] {
			kept.answeredGroupIDs[answer.GroupID] = true
			kept.unsent = append(kept.unsent, answer)
		}
	}
	batch := r.takeDueBatch(kept)
	if len(kept.unsent) > 0 && !isScheduled {
		r.Signal.Notify()
	}
	return batch
}

// takeDueBatch returns nil if the attempt has no unsent answer, or must wait. The caller holds mutex.
func (r *Relay) takeDueBatch(kept *keptAttempt) *answerBatch {
	now := r.clock.Elapsed()
	if len(kept.unsent) == 0 || now < kept.nextSendAt {
		return nil
	}
	batch := &answerBatch{types.Answers{Attempt: kept.Attempt, Answers: kept.unsent}, kept.source}
	kept.unsent, kept.nextSendAt = nil, now+r.chain.Network.GetSegmentDuration(timing.AnswerInterval)
	return batch
}

// Step sends the answers that are due, and returns the time after which to call it again.
func (r *Relay) Step() time.Duration {
	var batches []*answerBatch
	nextAt := clock.Never
	r.mutex.Lock()
	for _, kept := range r.attempts {
		if batch := r.takeDueBatch(kept); batch != nil {
			batches = append(batches, batch)
		} else if len(kept.unsent) > 0 {
			nextAt = min(nextAt, kept.nextSendAt)
		}
	}
	r.mutex.Unlock()
	for _, batch := range batches {
		r.sendAnswers(batch)
	}
	return nextAt - r.clock.Elapsed()
}

func (r *Relay) sendAnswers(batch *answerBatch) {
	for answers := range slices.Chunk(batch.Answers.Answers, types.MaxFrameAnswers) {
		message := &types.Answers{Attempt: batch.Attempt, Answers: answers}
		if batch.receiver.IsSigner() {
			r.host.SendFrame(batch.receiver, wire.NewFrame(direct.KindTally, weighAnswers(r.chain.GetView().HeadState.Committee, message)))
		} else {
			r.host.SendFrame(batch.receiver, wire.NewFrame(direct.KindAnswers, message))
		}
	}
}

func weighAnswers(committee *state.Committee, message *types.Answers) *types.Tally {
	tally := &types.Tally{Attempt: message.Attempt, ActiveTotal: committee.GetTotalStake()}
	for _, entry := range committee.Pending {
		tally.PendingTotal += entry.Stake
	}
	for _, answer := range message.Answers {
		tally.Answers = append(tally.Answers, types.WeightedAnswer{
			Answer: answer, ActiveStake: getStake(committee.Active, answer.GroupID), PendingStake: getStake(committee.Pending, answer.GroupID),
		})
	}
	return tally
}

func getStake(set []types.SetEntry, groupID uint64) uint64 {
	if index, isFound := state.FindEntry(set, groupID); isFound {
		return set[index].Stake
	}
	return 0
}
