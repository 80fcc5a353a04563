package node

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/state"
	"puddlewick.example/puddlewick/clients/teal/internal/testchain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

// pollFixture is a streaming node with an own link, a foreign link and the signer of the head's first backup.
type pollFixture struct {
	*fixture
	attempt                  wire.Attempt
	ownOrigin, foreignOrigin *grid.Origin
	signer, own, foreign     *frameRecorder
}

func (f *fixture) newAttempt(view uint64) wire.Attempt {
	head, backup := &f.builder.Block.Header, f.builder.Fork()
	backup.ExtendAt(types.NewSegmentPosition(head.GetSlot(), view, 1), state.Candidates{Certificates: backup.CertifyBlock()}, nil)
	parent := wire.BlockID{Position: head.Position, Root: head.ComputeRoot()}
	return wire.Attempt{Slot: head.GetSlot(), Round: 1, View: view, GroupID: backup.Block.Header.Proposer, Parent: parent}
}

func newPollFixture(t *testing.T) *pollFixture {
	f := &pollFixture{fixture: newStreamingFixture(t, 2000)}
	f.attempt = f.newAttempt(1)
	f.signer = f.attachGroup(t, f.attempt.GroupID)
	f.ownOrigin, f.own = f.openLink(0, 1)
	f.foreignOrigin, f.foreign = f.openLink(1, 2)
	synctest.Wait()
	return f
}

// deliverFrame passes a frame from origin, or from the signer if that is nil.
func (f *pollFixture) deliverFrame(origin *grid.Origin, kind uint8, message any) {
	if origin == nil {
		f.signer.inbound <- wire.EncodeFrame(kind, message)
	} else {
		f.Votes.HandleLinkFrame(origin, kind, ssz.Encode(message))
	}
	synctest.Wait()
}

// expectRelay delivers poll, and compares the numbers of copies to the signer, the own link and the foreign link.
func (f *pollFixture) expectRelay(t *testing.T, description string, origin *grid.Origin, poll wire.Poll, expected [3]int) {
	t.Helper()
	f.deliverFrame(origin, wire.KindPoll, &poll)
	var actual [3]int
	for index, recorder := range []*frameRecorder{f.signer, f.own, f.foreign} {
		for _, relayed := range takeMessages[wire.Poll](t, recorder, wire.KindPoll) {
			if *relayed == poll {
				actual[index]++
			}
		}
	}
	if actual != expected {
		t.Errorf("%s: copies to the signer, the own and the foreign link=%v, expected %v", description, actual, expected)
	}
}

func (f *pollFixture) deliverAnswers(origin *grid.Origin, groupIDs ...uint64) {
	message := &wire.Answers{Attempt: f.attempt}
	for _, groupID := range groupIDs {
		message.Answers = append(message.Answers, wire.Answer{GroupID: groupID, Vote: f.attempt.Parent})
	}
	f.deliverFrame(origin, wire.KindAnswers, message)
}

func TestPollIsRelayedWhileTheChainIsLocked(t *testing.T) {
	f := newStreamingFixture(t, 100)
	attempt, signer := f.newAttempt(1), newScriptedSigner(0, 0)
	f.segmentLinks.openLink(&grid.Origin{Endpoint: signer})
	f.Chain.mutex.Lock()
	defer f.Chain.mutex.Unlock()
	origin := &grid.Origin{Endpoint: signer, IsSigner: true, GroupID: attempt.GroupID}
	testchain.Check(t, f.polls.receiveFrame(origin, wire.KindPoll, ssz.Encode(&wire.Poll{Attempt: attempt})))
	answers := &wire.Answers{Attempt: attempt, Answers: []wire.Answer{{GroupID: attempt.GroupID}}}
	testchain.Check(t, f.polls.receiveFrame(origin, wire.KindAnswers, ssz.Encode(answers)))
	if len(signer.kinds) != 2 || <-signer.kinds != wire.KindPoll || <-signer.kinds != wire.KindTally {
		t.Error("expected a poll and a tally")
	}
}

func TestPollAndSelectionAreEachRelayedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPollFixture(t)
		for _, test := range []struct {
			name                      string
			origin                    *grid.Origin
			expected, expectedOfRetry [3]int
		}{
			{"signer", nil, [3]int{1, 1, 1}, [3]int{}},
			{"own link", f.ownOrigin, [3]int{1, 0, 0}, [3]int{0, 1, 1}},
			{"foreign link", f.foreignOrigin, [3]int{1, 1, 0}, [3]int{0, 1, 1}},
		} {
			f.attempt.Round++
			for _, poll := range []wire.Poll{{Attempt: f.attempt}, {Attempt: f.attempt, Selection: f.attempt.Parent}} {
				f.expectRelay(t, test.name, test.origin, poll, test.expected)
				f.expectRelay(t, "a link's copy after the "+test.name, f.foreignOrigin, poll, [3]int{})
				f.expectRelay(t, "the signer's copy after the "+test.name, nil, poll, test.expectedOfRetry)
				f.expectRelay(t, "the signer's second copy after the "+test.name, nil, poll, [3]int{})
			}
		}
		f.attempt.Round++
		f.expectRelay(t, "a first selection", f.foreignOrigin, wire.Poll{Attempt: f.attempt, Selection: f.attempt.Parent}, [3]int{1, 1, 0})
		f.expectRelay(t, "a poll after its selection", f.foreignOrigin, wire.Poll{Attempt: f.attempt}, [3]int{})
	})
}

func TestInvalidPollIsDroppedAndAMalformedOneBans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPollFixture(t)
		for name, edit := range map[string]func(*wire.Attempt){
			"slot=3": func(a *wire.Attempt) { a.Slot = 3 }, "slot=max": func(a *wire.Attempt) { a.Slot = 1<<64 - 1 },
			"view=0": func(a *wire.Attempt) { a.View = 0 }, "view=4": func(a *wire.Attempt) { a.View = 4 },
			"round=0": func(a *wire.Attempt) { a.Round = 0 }, "round=9": func(a *wire.Attempt) { a.Round = 9 },
			"group_id=max": func(a *wire.Attempt) { a.GroupID = 1<<64 - 1 },
		} {
			poll := wire.Poll{Attempt: f.attempt}
			edit(&poll.Attempt)
			f.expectRelay(t, name+" from the signer", nil, poll, [3]int{})
			f.expectRelay(t, name+" from a link", f.foreignOrigin, poll, [3]int{})
		}
		poll := wire.Poll{Attempt: f.attempt}
		poll.Attempt.Parent.Root[0]++
		f.expectRelay(t, "an unknown parent from the signer", nil, poll, [3]int{})
		f.Network.IsDevelopment = false
		backupMember := f.snapshot.Load().HeadCore.Groups[f.attempt.GroupID].Member
		otherOrigin, _ := f.openLink(backupMember+1, 3)
		f.expectRelay(t, "another member's link", otherOrigin, poll, [3]int{})
		f.expectRelay(t, "an unknown parent from an own link", f.ownOrigin, poll, [3]int{1, 0, 0})
		f.foreign.expectKinds(t)
		f.Votes.HandleLinkFrame(f.foreignOrigin, wire.KindAnswers, []byte{1})
		f.foreign.expectKinds(t, wire.KindGoodbye)
	})
}

func TestKeptAttemptsAreBoundedAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPollFixture(t)
		poll := wire.Poll{Attempt: f.attempt}
		for range maxKeptAttempts {
			poll.Attempt.Parent.Root[0]++
			f.expectRelay(t, "within the limit", f.ownOrigin, poll, [3]int{1, 0, 0})
		}
		f.expectRelay(t, "past the limit", nil, wire.Poll{Attempt: f.attempt}, [3]int{})
		for index, expectedCount := range []int{1, 0} {
			f.clockSlot.Store(int64(2 + index))
			f.polls.expireAttempts()
			if len(f.polls.attempts) != expectedCount {
				t.Errorf("clock_slot=%d: backup_count=%d, expected %d", 2+index, len(f.polls.attempts), expectedCount)
			}
		}
	})
}

func TestAnswersReturnToTheSourceOnceAndInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPollFixture(t)
		interval := f.Network.GetDuration(1) / answerIntervalsPerSlot
		expectGroups := func(description string, expected ...uint64) {
			t.Helper()
			var actual []uint64
			for _, message := range expectCount(t, description, takeMessages[wire.Answers](t, f.own, wire.KindAnswers), min(len(expected), 1)) {
				for _, answer := range message.Answers {
					actual = append(actual, answer.GroupID)
				}
			}
			if !slices.Equal(actual, expected) {
				t.Errorf("%s: group_ids=%v, expected %v", description, actual, expected)
			}
		}
		f.deliverAnswers(f.foreignOrigin, 1)
		f.deliverFrame(f.ownOrigin, wire.KindPoll, &wire.Poll{Attempt: f.attempt})
		expectGroups("before the poll")
		f.Network.IsDevelopment = false
		f.deliverAnswers(f.foreignOrigin, 0, 1, 1, 2, 1<<40)
		expectGroups("one link", 1)
		f.Network.IsDevelopment = true
		f.deliverAnswers(f.foreignOrigin, 1, 2)
		f.deliverAnswers(f.foreignOrigin, 0)
		time.Sleep(interval - 1)
		expectGroups("within the interval")
		time.Sleep(time.Nanosecond)
		expectGroups("after the interval", 2, 0)
		time.Sleep(interval)
		f.Votes.CloseLink(f.ownOrigin)
		f.deliverAnswers(f.foreignOrigin, 3)
		expectGroups("after the source has closed")
	})
}

func TestSignerThatALinkOvertookGetsTheTally(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newPollFixture(t)
		f.deliverFrame(f.ownOrigin, wire.KindPoll, &wire.Poll{Attempt: f.attempt})
		f.deliverFrame(nil, wire.KindPoll, &wire.Poll{Attempt: f.attempt})
		f.deliverAnswers(nil, 0, 1, 2, 3)
		tally, voters := expectCount(t, "tallies", takeMessages[wire.Tally](t, f.signer, wire.KindTally), 1)[0], f.snapshot.Load().HeadSchedule
		expected := wire.WeightedAnswer{Answer: wire.Answer{GroupID: f.attempt.GroupID, Vote: f.attempt.Parent}, ActiveStake: voters.Entries[f.attempt.GroupID].Stake}
		if tally.Attempt != f.attempt || tally.ActiveTotal != voters.GetActiveStake() || tally.PendingTotal != 0 ||
			!slices.Equal(tally.Answers, []wire.WeightedAnswer{expected}) {
			t.Errorf("tally=%+v, expected only the attached group's answer=%+v", tally, expected)
		}
	})
}

func TestUncertifiedHeadIsGossipedAfterAnIntervalOrAPoll(t *testing.T) {
	for _, test := range []struct {
		name                                  string
		transferCount                         int
		isPolledBefore, isPolledAfter         bool
		isInitial, isCertified, isGossiped    bool
		expectedAtOnce, expectedAfterInterval int64
	}{
		{name: "no certificate", expectedAfterInterval: 1},
		{name: "initial segment", isInitial: true, expectedAfterInterval: 1},
		{name: "manifest", transferCount: types.PartTransfers + 1, expectedAfterInterval: 1},
		{name: "poll before the import", isPolledBefore: true, expectedAtOnce: 1, expectedAfterInterval: 1},
		{name: "poll after the import", isPolledAfter: true, expectedAtOnce: 1, expectedAfterInterval: 1},
		{name: "certificate", isPolledAfter: true, isCertified: true},
		{name: "received by gossip", isPolledAfter: true, isGossiped: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			f, count := newPollFixture(t), new(atomic.Int64)
			f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
			f.Host = gossipRecorder{count: count}
			expectAfter := func(delay time.Duration, expected int64) {
				t.Helper()
				time.Sleep(delay)
				synctest.Wait()
				if count.Load() != expected {
					t.Errorf("%s: gossip_count=%d after a further %s, expected %d", test.name, count.Load(), delay, expected)
				}
			}
			if test.isPolledBefore {
				f.deliverFrame(f.foreignOrigin, wire.KindPoll, &wire.Poll{Attempt: f.attempt})
			}
			position := f.attempt.Parent.Position.GetSuccessor()
			if test.isInitial {
				f.clockSlot.Store(2)
				position = types.NewSegmentPosition(2, 0, 1)
			}
			transfers := f.builder.SignSequence(rand.New(rand.NewPCG(1, 2)), slices.Repeat([]uint64{1}, test.transferCount)...)
			block := f.builder.ExtendAt(position, state.Candidates{Certificates: f.builder.CertifyBlock()}, transfers)
			f.deliverFrame(f.foreignOrigin, wire.KindPushedSegment, block)
			if test.isCertified {
				f.Chain.addCertificate(&f.builder.CertifyBlock()[0])
			}
			if test.isGossiped {
				testchain.Check(t, f.Gossip.ValidateGossip(gossip.TopicBlock, ssz.Encode(block)))
			}
			if test.isPolledAfter {
				f.deliverFrame(f.foreignOrigin, wire.KindPoll, &wire.Poll{Attempt: f.attempt})
			}
			expectAfter(f.getSegmentInterval()-1, test.expectedAtOnce)
			expectAfter(1, test.expectedAfterInterval)
		})
	}
}
