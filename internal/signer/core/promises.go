package core

import (
	"slices"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// This file has the voter's side of spec/polls.md, and polls.go the backup's. Both only withhold votes, so their
// state is not stored.

// maxAttemptCount bounds the attempts that a signer keeps for one slot. A slot's backups make about three for each failure.
const maxAttemptCount = 64

// attempt is a poll that a usable node has reported.
type attempt struct {
	types.Attempt
	selection types.BlockID
	// frameTimeMs is the monotonic time at which the poll, and then its selection, first arrived.
	frameTimeMs int64
	// reporters have sent the poll. The first answeredCount of them have the signer's answer.
	reporters     []*connection
	answeredCount int
}

// isContested reports whether position is one of those between which attempt decides.
func isContested(attempt types.Attempt, position types.Position) bool {
	return position.GetSlot() == attempt.Slot && position.IsAfter(attempt.Parent.Position)
}

// handlePoll keeps c.attempts in ascending order.
func (c *Core) handlePoll(conn *connection, poll *direct.Poll) {
	if !c.isUsable(conn) || poll.Attempt.Slot > uint64(max(c.schedule.slot, 0))+1 || poll.Attempt.Round > types.MaxPollRound {
		return
	}
	index := slices.IndexFunc(c.attempts, func(kept *attempt) bool { return kept.Attempt == poll.Attempt })
	if index < 0 {
		if c.countAttempts(poll.Attempt.Slot) == maxAttemptCount {
			return
		}
		index, _ = slices.BinarySearchFunc(c.attempts, poll.Attempt, func(kept *attempt, target types.Attempt) int {
			return protection.CompareAttempts(kept.Attempt, target)
		})
		c.attempts = slices.Insert(c.attempts, index, &attempt{Attempt: poll.Attempt, frameTimeMs: c.now.MonotonicMs})
	}
	kept := c.attempts[index]
	if !slices.Contains(kept.reporters, conn) {
		kept.reporters = append(kept.reporters, conn)
	}
	if kept.selection == (types.BlockID{}) && poll.Selection != (types.BlockID{}) {
		kept.selection, kept.frameTimeMs = poll.Selection, c.now.MonotonicMs
	}
	c.attempts = slices.DeleteFunc(c.attempts, func(kept *attempt) bool { return int64(kept.Slot) < c.schedule.slot })
}

func (c *Core) countAttempts(slot uint64) (count int) {
	for _, kept := range c.attempts {
		if kept.Slot == slot {
			count++
		}
	}
	return count
}

// isAttemptOpen is false for the zero value. It is also false for an unknown parent in the attempt's slot, which no
// certificate might ever pass.
func (c *Core) isAttemptOpen(attempt types.Attempt) bool {
	certified, parent := c.pacing.highest.Position, attempt.Parent.Position
	isParentKnown := parent.GetSlot() < attempt.Slot || !parent.IsAfter(types.MaxPosition(certified, c.protection.LastVote.Position))
	return attempt.Round > 0 && int64(attempt.Slot) == c.schedule.slot && isParentKnown && !isContested(attempt, certified)
}

// findHighestAttempt returns the highest open attempt, or nil.
func (c *Core) findHighestAttempt() *attempt {
	for _, kept := range slices.Backward(c.attempts) {
		if c.isAttemptOpen(kept.Attempt) {
			return kept
		}
	}
	return nil
}

// getProgressMs returns the latest time at which the slot began, the signer voted, or the highest certificate rose.
func (c *Core) getProgressMs() int64 {
	return max(c.getSlotStartMs(c.schedule.slot), c.lastVoteTimeMs, c.pacing.highest.timeMs)
}

// getMinSilenceMs is how long after getProgressMs a working proposer's next segment has normally arrived.
func (c *Core) getMinSilenceMs() int64 { return 3 * c.schedule.intervalMs / 2 }

// isWaiting is false while a promise for attempt could keep a working proposer's segment from getting this signer's vote.
func (c *Core) isWaiting(attempt types.Attempt) bool {
	return isContested(attempt, c.protection.LastVote.Position) || c.hasReached(c.getProgressMs()+c.getMinSilenceMs())
}

// canVoteInAttempt is false if the fence or a vote on another chain excludes every segment that attempt could select.
func (c *Core) canVoteInAttempt(attempt types.Attempt) bool {
	voted := c.protection.LastVote.Position
	isOnChain := c.protection.LastVoteSlot == attempt.Slot && voted.GetSlot() == attempt.Slot && !voted.IsBefore(attempt.Parent.Position)
	return c.isFenced && !c.isClockAhead && (c.protection.LastVoteSlot < attempt.Slot || isOnChain)
}

// answerPoll implements POLL-PROMISE-1.
func (c *Core) answerPoll() {
	highest := c.findHighestAttempt()
	if highest == nil || highest.answeredCount == len(highest.reporters) || !c.canVoteInAttempt(highest.Attempt) {
		return
	}
	if c.promise != highest.Attempt && !c.isWaiting(highest.Attempt) {
		return
	}
	c.promise = highest.Attempt
	answer := types.Answer{GroupID: c.config.GroupID, Vote: types.BlockID(c.protection.LastVote),
		LockPosition: c.protection.LockPosition, SignedPosition: c.protection.LastBlock.Position}
	recipients := filterConnections(highest.reporters[highest.answeredCount:], c.isUsable)
	highest.answeredCount = len(highest.reporters)
	c.sendMessage(&direct.Answers{Attempt: highest.Attempt, Answers: []types.Answer{answer}}, recipients...)
}

// isVoteUncontested implements POLL-VOTE-1.
func (c *Core) isVoteUncontested(offer *direct.Offer) bool {
	header, certified := &offer.Header, c.pacing.highest.Position
	block := protection.BlockID{Position: header.Position, Root: offer.Data.BlockRoot}
	if !block.Position.IsInitial() && block.Position.GetSlot() < c.promise.Slot && c.isAttemptOpen(c.promise) {
		return false // The vote would raise the lock above the one in the signer's answer.
	}
	if c.schedule.segmentLimit == 1 && block.Position.IsInitial() || c.isCertified(block) {
		return true
	}
	// The header has its parent's certificate, which may not have been reported yet.
	isBinding := func(attempt types.Attempt) bool {
		return attempt.Slot == block.Position.GetSlot() && c.isAttemptOpen(attempt) && !isContested(attempt, header.JustifiedPosition)
	}
	hasPromised := isBinding(c.promise)
	for _, kept := range c.attempts {
		isSelected := kept.selection == types.BlockID(block) && isBinding(kept.Attempt) && protection.CompareAttempts(kept.Attempt, c.promise) >= 0
		if isSelected && (hasPromised || c.isWaiting(kept.Attempt)) {
			return true
		}
	}
	isBypassed := certified.GetSlot() == block.Position.GetSlot() && !block.Position.IsAfter(certified)
	return !hasPromised && !isViewChange(block.Position) && !isBypassed
}

// isCertified counts a reported child, since a segment that is not initial has its parent's certificate.
func (c *Core) isCertified(block protection.BlockID) bool {
	return block == c.pacing.highest.BlockID || slices.ContainsFunc(c.listUsableConnections(), func(conn *connection) bool {
		return slices.ContainsFunc(conn.reports, func(reported *report) bool {
			return reported.header.ParentRoot == block.Root && !reported.header.Position.IsInitial()
		})
	})
}
