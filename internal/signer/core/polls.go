package core

import (
	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/protection"
	"puddlewick.example/puddlewick/protocol/types"
)

// holdMicrosecondsPerTransfer is the time that a named segment gets to spread, for each transfer that it may have.
const holdMicrosecondsPerTransfer = 150

// ownPoll is the latest poll of this signer as a backup.
type ownPoll struct {
	types.Attempt
	startTimeMs int64
	// answers is by group, and nil once the poll has its selection.
	answers                   map[uint64]types.WeightedAnswer
	activeTotal, pendingTotal uint64
}

func (c *Core) handleTally(conn *connection, tally *direct.Tally) {
	poll := &c.ownPoll
	if tally.Attempt != poll.Attempt || poll.answers == nil || !c.isUsable(conn) {
		return
	}
	poll.activeTotal, poll.pendingTotal = tally.ActiveTotal, tally.PendingTotal
	for _, weighted := range tally.Answers {
		groupID := weighted.Answer.GroupID
		if _, isKnown := poll.answers[groupID]; !isKnown && groupID < types.MaxGroups {
			poll.answers[groupID] = weighted
		}
	}
}

// advancePolls follows castVotes, so that an answer has the latest vote.
func (c *Core) advancePolls() {
	c.answerPoll()
	if offer := c.findSelectableOffer(); offer != nil {
		c.selectSegment(protection.BlockID{Position: offer.Header.Position, Root: offer.Data.BlockRoot})
	}
	position, isBackup := c.findViewChangePosition()
	if !isBackup || !c.hasReasonToPoll() {
		return
	}
	if dueMs, round := c.getNextPoll(position); round <= types.MaxPollRound && c.hasReached(dueMs) {
		c.startPoll(position, round)
		nextDueMs, _ := c.getNextPoll(position)
		c.setTimer(nextDueMs)
	}
}

// findBuiltViewChange returns the view change that waits for its selection, or nil.
func (c *Core) findBuiltViewChange() *types.Proposal {
	if c.proposal == nil || !isViewChange(c.proposal.plan.position) {
		return nil
	}
	return c.proposal.block
}

func (c *Core) hasReasonToPoll() bool {
	child, _ := c.findAgreedOffer(func(offer *direct.Offer) bool {
		return offer.Header.ParentRoot == c.pacing.highest.Root && int64(offer.Header.Position.GetSlot()) == c.schedule.slot
	}, isRankedHigher)
	return child != nil || c.findBuiltViewChange() != nil
}

// getStepDelayMs orders the backups that would poll at the same time, for the view change at position.
func (c *Core) getStepDelayMs(position types.Position) int64 {
	return int64(position.GetView()-getViewInSlot(c.pacing.highest.Position, position.GetSlot())) * c.schedule.intervalMs / 2
}

// getPollDelayMs returns delay of POLL-START-1. It covers a proposer that is merely pacing itself, but an error costs only time.
func (c *Core) getPollDelayMs(position types.Position) int64 {
	boundMs, halfIntervalMs := c.getCycleBoundMs(), c.schedule.intervalMs/2
	cycleMs := min(boundMs+halfIntervalMs, max(c.slotMs/3, boundMs/2))
	if c.pacing.highest.Position.GetSlot() < position.GetSlot() {
		cycleMs = boundMs/2 + halfIntervalMs // The initial segment has no pacing delay.
	}
	return max(c.getMinSilenceMs(), cycleMs) + c.getStepDelayMs(position) - halfIntervalMs
}

// getHoldMs returns how long a backup waits for a segment that an answer names.
func (c *Core) getHoldMs() int64 {
	holdMs := 2 * c.schedule.intervalMs
	if built := c.findBuiltViewChange(); built != nil {
		holdMs += int64(built.Manifest.TransferCount) * holdMicrosecondsPerTransfer / 1000
	}
	return holdMs
}

// getNextPoll returns the monotonic time and the round of the backup's next poll for the view change at position (POLL-START-1).
func (c *Core) getNextPoll(position types.Position) (dueMs int64, round uint64) {
	stepDelayMs := c.getStepDelayMs(position)
	dueMs, round = c.getProgressMs()+c.getPollDelayMs(position), 1
	if block := c.pacing.latestImport; block.position.IsAfter(c.protection.LastVote.Position) && block.position.IsBefore(position) {
		dueMs = max(dueMs, block.endMs+stepDelayMs)
	}
	waitForAttempt := func(open types.Attempt, frameTimeMs int64) {
		dueMs = max(dueMs, frameTimeMs+stepDelayMs+(c.getHoldMs()+2*c.getBlockRoundMs())<<(open.Round-1))
		round = max(round, open.Round+1)
	}
	if highest := c.findHighestAttempt(); highest != nil {
		waitForAttempt(highest.Attempt, highest.frameTimeMs)
	}
	// The nodes report no poll of a group that is only a possible proposer.
	if c.isAttemptOpen(c.ownPoll.Attempt) {
		waitForAttempt(c.ownPoll.Attempt, c.ownPoll.startTimeMs)
	}
	return dueMs, round
}

func (c *Core) startPoll(position types.Position, round uint64) {
	attempt := types.Attempt{
		Slot: position.GetSlot(), Round: round, View: position.GetView(), GroupID: c.config.GroupID, Parent: types.BlockID(c.pacing.highest.BlockID),
	}
	c.ownPoll = ownPoll{Attempt: attempt, startTimeMs: c.now.MonotonicMs, answers: map[uint64]types.WeightedAnswer{}}
	c.logger.Info("polling the signers", "slot", attempt.Slot, "view", attempt.View, "round", attempt.Round)
	c.sendMessage(&direct.Poll{Attempt: attempt}, c.listUsableConnections()...)
}

// maySelect reports whether the signer's own attempt is the highest open one, and has no selection.
func (c *Core) maySelect() bool {
	highest := c.findHighestAttempt()
	return c.ownPoll.answers != nil && highest != nil && highest.Attempt == c.ownPoll.Attempt
}

// isAllowedByQuorum reports whether the groups that can still vote for header, or have, are a quorum (POLL-SELECT-1).
func (p *ownPoll) isAllowedByQuorum(header *types.BlockHeader, root types.Root) bool {
	var activeStake, pendingStake uint64
	for _, weighted := range p.answers {
		if protection.IsAllowedByAnswer(weighted.Answer, header.Rank(), root, header.ParentRoot) {
			activeStake, pendingStake = activeStake+weighted.ActiveStake, pendingStake+weighted.PendingStake
		}
	}
	return activeStake > 0 && 3*activeStake >= 2*p.activeTotal && 3*pendingStake >= 2*p.pendingTotal
}

// findSelectableOffer returns the offer of step 1 of POLL-SELECT-1, or nil.
func (c *Core) findSelectableOffer() *direct.Offer {
	if !c.maySelect() {
		return nil
	}
	offer, _ := c.findAgreedOffer(func(offer *direct.Offer) bool {
		return isContested(c.ownPoll.Attempt, offer.Header.Position) && c.ownPoll.isAllowedByQuorum(&offer.Header, offer.Data.BlockRoot)
	}, isRankedHigher)
	return offer
}

// maySignViewChange implements step 2 of POLL-SELECT-1.
func (c *Core) maySignViewChange(p *proposal) bool {
	poll := &c.ownPoll
	if !c.maySelect() || !poll.isAllowedByQuorum(&p.block.Manifest.Block.Header, p.root) || c.findSelectableOffer() != nil {
		return false
	}
	for _, weighted := range poll.answers {
		if isContested(poll.Attempt, weighted.Answer.Vote.Position) || isContested(poll.Attempt, weighted.Answer.SignedPosition) {
			return c.hasReached(poll.startTimeMs + c.getHoldMs())
		}
	}
	return true
}

func (c *Core) selectSegment(block protection.BlockID) {
	poll := &c.ownPoll
	c.logger.Info("selected a segment", "slot", poll.Slot, "round", poll.Round, "view", block.Position.GetView(),
		"number", block.Position.GetNumber(), "root", block.Root, "answer_count", len(poll.answers), "poll_ms", c.now.MonotonicMs-poll.startTimeMs)
	poll.answers = nil
	c.sendMessage(&direct.Poll{Attempt: poll.Attempt, Selection: types.BlockID(block)}, c.listUsableConnections()...)
}
