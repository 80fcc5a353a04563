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
func (s *submitter) handleSkipStart() {
	s.gate.timing.readEndTime, s.gate.timing.passTime = time.Time{}, time.Time{}
}

// handleReadFailure implements readObserver. The first node to return may be behind.
func (s *submitter) handleReadFailure() {
	s.gate.timing.passTime = time.Time{}
	for _, q := range s.gate.gated {
		q.check.renewRequest(s.commandTime)
		q.check.isRepeated = false
	}
}

func (s *submitter) isWithinReadAge(instant time.Time) bool {
	return s.commandTime.Sub(instant) <= maxReadAgeSlots*s.slotDuration
}

func (s *submitter) hasSendCheckExpired() bool {
	return !s.writer.isActive && !s.isWithinReadAge(s.gate.timing.passTime)
}

// getSendDeadline returns the zero time if the transfers that are taken now may be submitted at any time.
func (s *submitter) getSendDeadline() time.Time {
	if s.writer.isActive {
		return time.Time{}
	}
	return s.gate.timing.passTime.Add(maxReadAgeSlots * s.slotDuration)
}

// advanceSendCheck raises q.sendableSequence as far as the proofs allow.
func (s *submitter) advanceSendCheck(q *senderQueue, member uint64) (hasAdvanced bool) {
	check, lastRead := &q.check, getLastRead(s.store.GetMember(member).NextOutgoing)
	for q.sendableSequence < q.releasedSequence {
		check.advanceRequest(q.sendableSequence, q.releasedSequence)
		// After an outage requestTime is old, so a read that has passed it may still be far from the end of the chain.
		if !s.isWithinReadAge(s.gate.timing.readEndTime) || !s.nodes.IsCurrent(lastRead, check.requestTime) {
			break
		}
		// A node that leaves a partition proves old slots first. There is one repetition only, because finality may lag by any time.
		if !check.isRepeated && !s.isWithinReadAge(check.requestTime) {
			check.renewRequest(s.commandTime)
			check.isRepeated = true
			continue
		}
		q.sendableSequence, check.isRepeated = check.requestSequence, false
		s.gate.timing.passTime, hasAdvanced = s.commandTime, true
	}
	return hasAdvanced
}
