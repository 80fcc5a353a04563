package outbox

import (
	"errors"
	"time"
)

// maxReadAgeSlots is the longest time between the end of a read and a sendCheck that relies on it,
// and between that check and a submission.
const maxReadAgeSlots = 2

// errCheckExpired reports a batch that was not sent, because its sendDeadline has passed.
var errCheckExpired = errors.New("the send check expired before the submission")

// sendCheck serves only protocol versions 1 and 2, whose ledger knows no UETR. It delays a sender's payments until a current
// proof covers their release: another account of the member may have paid their UETRs since they were admitted.
type sendCheck struct {
	// The payments up to requestSequence were released by requestTime.
	requestSequence uint64
	// releaseTime is that of the last release. requestTime does not follow it, or a busy sender would never be checked.
	requestTime, releaseTime time.Time
	// isRepeated is set if the check has already passed once, for a requestTime older than maxReadAgeSlots.
	isRepeated bool
}

// advanceRequest extends the request to releasedSequence if the previous one has passed, or that needs no later proof.
func (c *sendCheck) advanceRequest(sendableSequence, releasedSequence uint64) {
	if c.requestSequence <= sendableSequence || c.requestTime.Equal(c.releaseTime) {
		c.requestSequence, c.requestTime = releasedSequence, c.releaseTime
	}
}

func (c *sendCheck) renewRequest(now time.Time) {
	c.requestTime, c.releaseTime = now, now
}

// readTiming is what the sendChecks of all senders share.
type readTiming struct {
	// readEndTime is when a read last reached the end of a node's finalized chain. It is zero during a skip to a checkpoint.
	readEndTime time.Time
	// proofAges are those of the last two reads, from the request for the proof to the end of the read.
	proofAges [2]time.Duration
	// passTime is when a sendCheck last passed. It is zero after a failure of every node, and after a skip.
	// It is shared, so that a busy sender's slow submissions cannot keep expiring another's check.
	passTime time.Time
}

// recordReadEnd sets readEndTime for a read whose proof was requested at proofTime. Only a delay that the two previous
// reads make plausible counts as part of the read, so a slow link passes a sendCheck, and an interrupted read does not.
func (t *readTiming) recordReadEnd(proofTime time.Time) {
	age := time.Since(proofTime)
	t.readEndTime = proofTime.Add(min(age, 2*t.proofAges[0], 2*t.proofAges[1]))
	t.proofAges = [2]time.Duration{age, t.proofAges[0]}
}

// handleSkipStart implements readObserver.
func (g *sendGate) handleSkipStart() {
	g.timing.readEndTime, g.timing.passTime = time.Time{}, time.Time{}
}

// handleReadFailure implements readObserver. The first node to return may be behind.
func (g *sendGate) handleReadFailure() {
	g.timing.passTime = time.Time{}
	for _, q := range g.gated {
		q.check.renewRequest(g.commandTime)
		q.check.isRepeated = false
	}
}

func (g *sendGate) isWithinReadAge(instant time.Time) bool {
	return g.commandTime.Sub(instant) <= maxReadAgeSlots*g.slotDuration
}

func (g *sendGate) hasSendCheckExpired() bool {
	return !g.writer.isActive && !g.isWithinReadAge(g.timing.passTime)
}

// getSendDeadline returns the zero time if the transfers that are taken now may be submitted at any time.
func (g *sendGate) getSendDeadline() time.Time {
	if g.writer.isActive {
		return time.Time{}
	}
	return g.timing.passTime.Add(maxReadAgeSlots * g.slotDuration)
}

// advanceSendCheck raises q.sendableSequence as far as the proofs allow.
func (g *sendGate) advanceSendCheck(q *senderQueue, member uint64) (hasAdvanced bool) {
	check, lastRead := &q.check, getLastRead(g.store.GetMember(member).NextOutgoing)
	for q.sendableSequence < q.releasedSequence {
		check.advanceRequest(q.sendableSequence, q.releasedSequence)
		// After an outage requestTime is old, so a read that has passed it may still be far from the end of the chain.
		if !g.isWithinReadAge(g.timing.readEndTime) || !g.nodes.IsCurrent(lastRead, check.requestTime) {
			break
		}
		// A node that leaves a partition proves old slots first. There is one repetition only, because finality may lag by any time.
		if !check.isRepeated && !g.isWithinReadAge(check.requestTime) {
			check.renewRequest(g.commandTime)
			check.isRepeated = true
			continue
		}
		q.sendableSequence, check.isRepeated = check.requestSequence, false
		g.timing.passTime, hasAdvanced = g.commandTime, true
	}
	return hasAdvanced
}
