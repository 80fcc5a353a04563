package core

import (
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/fixture"
	"puddlewick.example/puddlewick/clients/heron/internal/gossip"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// pollTest has the backup's signer, an own link, and two links of the backup's member. Each group's id is its member's.
type pollTest struct {
	*streamTest
	attempt               wire.Attempt
	own, foreign, sibling grid.Origin
}

func newPollTest(t *testing.T) *pollTest {
	s := newStreamTest(t, 4096)
	p := &pollTest{streamTest: s, own: newOrigin(0, 1)}
	p.attempt = wire.Attempt{Slot: 1, Round: 1, Parent: wire.BlockID{Position: s.first.Header.Position, Root: s.first.Root}}
	for p.attempt.GroupID == 0 {
		p.attempt.View++
		p.attempt.GroupID = s.first.State.GetSchedule().GetBackup(s.Chain.Rules.GenesisRoot, 1+p.attempt.View)
	}
	s.signer.Disconnect()
	s.signer = attachSigner(t, s.testNode, p.attempt.GroupID, p.attempt.GroupID)
	p.foreign, p.sibling = newOrigin(byte(p.attempt.GroupID), 0), newOrigin(byte(p.attempt.GroupID), 1)
	for _, origin := range []grid.Origin{p.own, p.foreign, p.sibling} {
		s.Links.OpenLink(origin, 1)
	}
	s.Config.IsDevelopment = false
	return p
}

func (p *pollTest) deliverFrame(origin grid.Origin, kind byte, message any) {
	if origin.IsSigner() {
		p.signer.submitFrame(kind, message)
		return
	}
	_, err := p.Links.HandleFrame(origin, wire.NewFrame(kind, message))
	fixture.CheckError(p.t, err)
}

// checkRelay delivers poll, and checks whether the signer gets it and which links do.
func (p *pollTest) checkRelay(origin grid.Origin, poll wire.Poll, isExpectedAtSigner bool, expectedLinks ...grid.Origin) {
	p.t.Helper()
	p.deliverFrame(origin, wire.KindPoll, &poll)
	var expectedKeys []byte
	for _, expected := range expectedLinks {
		expectedKeys = append(expectedKeys, expected.Key[0])
	}
	checkEqual(p.t, "links", p.takeLinkKeys(wire.KindPoll), expectedKeys...)
	if received := takeFrame[wire.Poll](p.streamTest, wire.KindPoll); (received != nil) != isExpectedAtSigner || received != nil && *received != poll {
		p.t.Fatalf("the signer got %+v of %+v, expected is_received=%t", received, poll, isExpectedAtSigner)
	}
}

func (p *pollTest) deliverAnswers(origin grid.Origin, groupIDs ...uint64) {
	message := &wire.Answers{Attempt: p.attempt}
	for _, groupID := range groupIDs {
		message.Answers = append(message.Answers, wire.Answer{GroupID: groupID, Vote: p.attempt.Parent})
	}
	p.deliverFrame(origin, wire.KindAnswers, message)
}

// POLL-RELAY-1, and step 4 of POLL-CHECK-1.
func TestPollAndSelectionAreEachRelayedOnce(t *testing.T) {
	p := newPollTest(t)
	poll, selection := wire.Poll{Attempt: p.attempt}, wire.Poll{Attempt: p.attempt, Selection: p.attempt.Parent}
	for _, frame := range []wire.Poll{poll, selection} {
		p.checkRelay(p.signer.Origin, frame, true, p.own, p.foreign, p.sibling)
		p.checkRelay(p.signer.Origin, frame, false)
		p.checkRelay(p.own, frame, false)
	}
	poll.Attempt.Round, selection.Attempt.Round = 2, 2
	for _, frame := range []wire.Poll{poll, selection} {
		p.checkRelay(p.own, frame, true)
		p.checkRelay(p.signer.Origin, frame, false, p.own, p.foreign, p.sibling)
		p.checkRelay(p.signer.Origin, frame, false)
	}
	poll.Attempt.Round, selection.Attempt.Round = 3, 3
	p.checkRelay(p.foreign, selection, true, p.own)
	p.checkRelay(p.sibling, poll, false)
	selection.Selection.Root[0]++
	p.checkRelay(p.sibling, selection, false)
}

// Steps 1 to 3 of POLL-CHECK-1.
func TestInvalidPollIsDroppedAndAMalformedOneIsAViolation(t *testing.T) {
	p := newPollTest(t)
	for _, edit := range []func(*wire.Attempt){
		func(a *wire.Attempt) { a.Slot = 3 }, func(a *wire.Attempt) { a.Slot = 1<<64 - 1 },
		func(a *wire.Attempt) { a.View = 0 }, func(a *wire.Attempt) { a.View = 4 },
		func(a *wire.Attempt) { a.Round = 0 }, func(a *wire.Attempt) { a.Round = 9 },
		func(a *wire.Attempt) { a.GroupID = (a.GroupID + 1) % 12 }, func(a *wire.Attempt) { a.GroupID = 1<<64 - 1 },
	} {
		poll := wire.Poll{Attempt: p.attempt}
		edit(&poll.Attempt)
		for _, origin := range []grid.Origin{p.signer.Origin, p.own, p.foreign} {
			p.checkRelay(origin, poll, false)
		}
	}
	other := newOrigin(byte(p.attempt.GroupID%11+1), 0)
	p.Links.OpenLink(other, 1)
	p.checkRelay(other, wire.Poll{Attempt: p.attempt}, false)
	unknownParent := wire.Poll{Attempt: p.attempt}
	unknownParent.Attempt.Parent.Root[0]++
	p.checkRelay(p.signer.Origin, unknownParent, false)
	p.checkRelay(p.foreign, unknownParent, true, p.own)
	checkEqual(t, "banned", p.banned)

	_, _ = p.Links.HandleFrame(p.foreign, wire.Frame{Kind: wire.KindPoll, Payload: []byte{1}})
	_, _ = p.Links.HandleFrame(p.sibling, wire.Frame{Kind: wire.KindAnswers, Payload: []byte{1}})
	_, _ = p.signer.HandleFrame(wire.KindPoll, nil)
	checkEqual(t, "banned", p.banned, p.foreign.Key, p.sibling.Key, p.signer.Origin.Key)
}

// Step 5 of POLL-CHECK-1.
func TestAttemptsAreBoundedAndExpire(t *testing.T) {
	p := newPollTest(t)
	for index := range byte(maxAttemptsPerBackup + 1) {
		poll := wire.Poll{Attempt: p.attempt}
		poll.Attempt.Parent.Root = types.Root{index}
		p.checkRelay(p.own, poll, index < maxAttemptsPerBackup)
	}
	var isKept []bool
	for range 2 {
		p.advanceClock(p.Config.Slots(1))
		isKept = append(isKept, p.Polls.getUsage().Bytes > 0)
	}
	checkEqual(t, "is_kept", isKept, true, false)
}

// POLL-ANSWER-1.
func TestAnswersReturnToTheSourceOnceAndArePaced(t *testing.T) {
	p := newPollTest(t)
	backupID := p.attempt.GroupID
	p.deliverAnswers(p.own, 0) // The attempt is not kept yet.
	p.checkRelay(p.foreign, wire.Poll{Attempt: p.attempt}, true, p.own)
	p.deliverAnswers(p.signer.Origin, 0)
	p.deliverAnswers(p.own, backupID, 0, 0, 12, 1<<64-1)
	expected := &wire.Answers{Attempt: p.attempt, Answers: []wire.Answer{{Vote: p.attempt.Parent}}}
	checkEqual(t, "payload", p.linkFrames[0].Payload, ssz.Marshal(expected)...)
	checkEqual(t, "links", p.takeLinkKeys(wire.KindAnswers), p.foreign.Key[0])

	p.checkRelay(p.signer.Origin, wire.Poll{Attempt: p.attempt}, false, p.own, p.foreign, p.sibling)
	otherID, timerSignal := backupID%11+1, p.Signals.Answers.Next()
	p.Links.OpenLink(newOrigin(byte(otherID), 0), 1)
	p.deliverAnswers(p.own, 0)
	p.deliverAnswers(p.signer.Origin, backupID)
	p.deliverAnswers(newOrigin(byte(otherID), 0), otherID)
	wait := p.Polls.SendDueAnswers()
	select {
	case <-timerSignal:
	default:
		t.Fatal("Signals.Answers was not raised for a waiting answer")
	}
	if wait != 10*time.Millisecond || takeFrame[wire.Tally](p.streamTest, wire.KindTally) != nil {
		t.Fatalf("wait=%s, expected 10ms and no tally before that", wait)
	}
	p.advanceClock(wait)
	checkEqual(t, "wait", []time.Duration{p.Polls.SendDueAnswers()}, 0)
	tally, stake := takeFrame[wire.Tally](p.streamTest, wire.KindTally), p.first.State.Core.Sets.Active[0].Stake
	checkEqual(t, "totals", []uint64{tally.ActiveTotal, tally.PendingTotal}, 12*stake, 0)
	checkEqual(t, "answers", tally.Answers,
		wire.WeightedAnswer{Answer: wire.Answer{GroupID: backupID, Vote: p.attempt.Parent}, ActiveStake: stake},
		wire.WeightedAnswer{Answer: wire.Answer{GroupID: otherID, Vote: p.attempt.Parent}, ActiveStake: stake})
	checkEqual(t, "links", p.takeLinkKeys(wire.KindAnswers))
}

func TestAnswersAreSplitAtTheirListsLimit(t *testing.T) {
	p := newPollTest(t)
	p.checkRelay(p.own, wire.Poll{Attempt: p.attempt}, true)
	p.Polls.attempts[0].unsent = make([]wire.Answer, wire.MaxAnswers+1)
	p.Polls.SendDueAnswers()
	var answerCounts []int
	for _, frame := range p.linkFrames {
		message, err := ssz.Decode[wire.Answers](frame.Payload)
		fixture.CheckError(t, err)
		answerCounts = append(answerCounts, len(message.Answers))
	}
	checkEqual(t, "answer counts", answerCounts, wire.MaxAnswers, 1)
}

// checkEcho runs the echo, and checks its wait and the topics on which it publishes.
func (s *streamTest) checkEcho(expectedWait time.Duration, expectedTopics ...string) {
	s.t.Helper()
	clear(s.published)
	checkEqual(s.t, "wait", []time.Duration{s.Echo.GossipIfDue()}, expectedWait)
	checkEqual(s.t, "topics", slices.DeleteFunc(gossip.ListTopics(), func(topic string) bool { return s.published[topic] == nil }), expectedTopics...)
}

// POLL-ECHO-1: the timeout is max(I, 1.5 * t), and only for an uncertified head that was not gossiped.
func TestUncertifiedHeadIsGossipedAfterTimeout(t *testing.T) {
	for _, initialRound := range []time.Duration{0, 1200 * time.Millisecond} {
		s := newStreamTest(t, 16)
		s.checkEcho(s.Chain.GetSegmentInterval())
		s.advanceClock(initialRound)
		s.certifyBlock(s.first)
		timeout := max(s.Chain.GetSegmentInterval(), initialRound*3/2)
		s.checkEcho(0)

		certified := s.network.ContinueSlot(s.first)
		fixture.ImportBlocks(t, s.Chain, certified)
		s.checkEcho(timeout)
		s.certifyBlock(certified)
		s.advanceClock(timeout)
		s.checkEcho(0)

		uncertified := s.network.ContinueSlot(certified)
		fixture.ImportBlocks(t, s.Chain, uncertified)
		s.checkEcho(timeout)
		s.advanceClock(timeout - time.Millisecond)
		s.checkEcho(time.Millisecond)
		s.advanceClock(time.Millisecond)
		s.checkEcho(0, gossip.TopicBlock)
		s.checkEcho(0)

		message, err := s.ValidateGossip(types.EdKey{}, gossip.TopicBlock, s.network.ContinueSlot(uncertified).GetEncoding())
		fixture.CheckError(t, err)
		s.ImportAccepted(message.Block)
		s.checkEcho(0)
	}
}

// POLL-ECHO-1, step 2.
func TestAttemptOnItsParentGossipsTheHeadAtOnce(t *testing.T) {
	for _, isPollFirst := range []bool{true, false} {
		p := newPollTest(t)
		segment := p.network.ContinueSlot(p.first, p.network.MakeTransfers(1, nil, 1025, 1)...)
		steps := []func(){
			func() { p.checkRelay(p.own, wire.Poll{Attempt: p.attempt}, true) },
			func() { fixture.ImportBlocks(t, p.Chain, segment) },
		}
		p.certifyBlock(p.first)
		expectedWait := time.Duration(0)
		if !isPollFirst {
			slices.Reverse(steps)
			expectedWait = p.Chain.GetSegmentInterval()
		}
		steps[0]()
		p.checkEcho(expectedWait)
		steps[1]()
		p.checkEcho(0, gossip.TopicManifest)
		checkEqual(t, "served parts", p.Parts.CopyKnownParts(segment.BuildManifest().AllocateBlock()), 0, 1)
	}
}
