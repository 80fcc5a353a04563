package node

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"puddlewick.example/puddlewick/clients/coot/internal/direct"
	"puddlewick.example/puddlewick/clients/coot/internal/gossip"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/timing"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
	"puddlewick.example/puddlewick/clients/coot/internal/wire"
)

// pollFixture has two own links, then one link of each foreign member, and the signers of group 0 and of the backup.
type pollFixture struct {
	*streamingFixture
	parent        *testchain.Tip
	attempt       types.Attempt
	voter, backup *testSigner
	// backupLink is of the backup's member, and otherLink of another foreign one.
	backupLink, otherLink grid.Origin
}

func newPollFixture(t *testing.T, options ...func(*types.Genesis)) *pollFixture {
	f := &pollFixture{streamingFixture: newStreamingFixture(t, 2048, options...)}
	f.openLinks(0, 0, 1, 2, 3)
	slot := uint64(2)
	for f.core.chain.GetHeadSchedule().GetBackup(slot+1) == 0 {
		slot++
	}
	f.parent = f.importInitial(f.Genesis, slot)
	groupID := f.core.chain.GetHeadSchedule().GetBackup(slot + 1)
	f.attempt = types.Attempt{Slot: slot, Round: 1, View: 1, GroupID: groupID, Parent: types.BlockID{Position: f.parent.Header.Position, Root: f.parent.Root}}
	f.voter, f.backup = f.attachSigner(0), f.attachSigner(groupID)
	member := f.Genesis.State.Groups[groupID].Member
	f.backupLink, f.otherLink = f.links[1+member], f.links[2+member%3]
	return f
}

func (f *pollFixture) sendLinkFrame(link grid.Origin, frame wire.Frame) {
	f.core.HandleLinkFrame(link, frame.Kind, frame.Payload)
}

func newPollFrame(attempt types.Attempt, selectedRoot byte) wire.Frame {
	return wire.NewFrame(direct.KindPoll, &types.Poll{Attempt: attempt, Selection: types.BlockID{Root: types.Root{selectedRoot}}})
}

func (f *pollFixture) listAnswers(groupIDs ...uint64) (answers []types.Answer) {
	for _, groupID := range groupIDs {
		answers = append(answers, types.Answer{GroupID: groupID, Vote: f.attempt.Parent, LockPosition: types.NewSlotPosition(groupID + 1)})
	}
	return answers
}

func (f *pollFixture) newAnswersFrame(groupIDs ...uint64) wire.Frame {
	return wire.NewFrame(direct.KindAnswers, &types.Answers{Attempt: f.attempt, Answers: f.listAnswers(groupIDs...)})
}

// relayCounts are the copies of frame 53 that each signer, each own link and each foreign link gets.
type relayCounts struct{ signer, own, foreign int }

func (f *pollFixture) expectRelayed(name string, expected relayCounts) {
	f.t.Helper()
	logs := []*frameLog{&f.voter.frameLog, &f.backup.frameLog}
	for _, link := range f.links {
		logs = append(logs, f.ensureLog(link.Key))
	}
	var counts []int
	for _, log := range logs {
		counts = append(counts, len(takeMessages[types.Poll](log, direct.KindPoll)))
	}
	if !slices.Equal(counts, []int{expected.signer, expected.signer, expected.own, expected.own, expected.foreign, expected.foreign, expected.foreign}) {
		f.t.Errorf("%s: counts=%v, expected %+v", name, counts, expected)
	}
}

func TestPollIsRelayedOnceByItsOrigin(t *testing.T) {
	f := newPollFixture(t)
	sendFrom := map[string]func(wire.Frame){
		"signer":  func(frame wire.Frame) { f.backup.sendFrame(frame) },
		"own":     func(frame wire.Frame) { f.sendLinkFrame(f.links[0], frame) },
		"foreign": func(frame wire.Frame) { f.sendLinkFrame(f.backupLink, frame) },
	}
	for _, step := range []struct {
		name, origin string
		round        uint64
		selectedRoot byte
		expected     relayCounts
	}{
		{"poll", "signer", 1, 0, relayCounts{1, 1, 1}},
		{"repeated poll", "signer", 1, 0, relayCounts{}},
		{"copy", "foreign", 1, 0, relayCounts{}},
		{"selection", "signer", 1, 1, relayCounts{1, 1, 1}},
		{"second selection", "signer", 1, 2, relayCounts{}},
		{"poll", "own", 2, 0, relayCounts{signer: 1}},
		{"poll after a link's copy", "signer", 2, 0, relayCounts{0, 1, 1}},
		{"selection", "foreign", 2, 1, relayCounts{1, 1, 0}},
		{"selection after a link's copy", "signer", 2, 1, relayCounts{0, 1, 1}},
		{"selection as the first frame", "foreign", 3, 1, relayCounts{1, 1, 0}},
		{"poll after its selection", "foreign", 3, 0, relayCounts{}},
	} {
		f.attempt.Round = step.round
		sendFrom[step.origin](newPollFrame(f.attempt, step.selectedRoot))
		f.expectRelayed("POLL-RELAY-1: "+step.name+" from "+step.origin, step.expected)
	}
}

func TestUnacceptablePollIsDroppedWithoutABan(t *testing.T) {
	f := newPollFixture(t)
	for name, change := range map[string]func(*types.Attempt){
		"old slot":      func(attempt *types.Attempt) { attempt.Slot -= 2 },
		"future slot":   func(attempt *types.Attempt) { attempt.Slot += 2 },
		"highest slot":  func(attempt *types.Attempt) { attempt.Slot = 1<<64 - 1 },
		"view 0":        func(attempt *types.Attempt) { attempt.Slot, attempt.View = attempt.Slot+1, 0 },
		"view 4":        func(attempt *types.Attempt) { attempt.View = 4 },
		"round 0":       func(attempt *types.Attempt) { attempt.Round = 0 },
		"round 9":       func(attempt *types.Attempt) { attempt.Round = 9 },
		"other group":   func(attempt *types.Attempt) { attempt.GroupID = 0 },
		"unknown group": func(attempt *types.Attempt) { attempt.GroupID = 1 << 40 },
	} {
		attempt := f.attempt
		change(&attempt)
		frame := newPollFrame(attempt, 0)
		f.voter.sendFrame(frame)
		f.backup.sendFrame(frame)
		f.sendLinkFrame(f.links[0], frame)
		f.sendLinkFrame(f.backupLink, frame)
		f.expectRelayed("POLL-CHECK-1: "+name, relayCounts{})
	}
	f.voter.sendFrame(newPollFrame(f.attempt, 0))
	f.sendLinkFrame(f.otherLink, newPollFrame(f.attempt, 0))
	f.expectRelayed("POLL-CHECK-1: another group's signer, and another member's link", relayCounts{})
	for index := range byte(40) {
		f.attempt.Parent.Root = types.Root{index}
		f.backup.sendFrame(newPollFrame(f.attempt, 0))
		f.sendLinkFrame(f.backupLink, newPollFrame(f.attempt, 0))
	}
	f.expectRelayed("POLL-CHECK-1: unknown parents", relayCounts{32, 32, 0})
	f.clock.Set(f.GetSlotStart(int64(f.attempt.Slot) + 2))
	if usage := f.core.polls.GetUsage(); usage.Bytes > 0 || len(f.banned) > 0 {
		t.Errorf("usage=%+v banned=%v two slots later, expected no attempt and no ban", usage, f.banned)
	}
}

func TestMalformedPollFrameIsAViolation(t *testing.T) {
	f := newPollFixture(t)
	f.core.HandleLinkFrame(f.links[0], direct.KindPoll, []byte{1})
	f.core.HandleLinkFrame(f.links[1], direct.KindAnswers, []byte{1})
	if _, err := f.backup.session.HandleFrame(direct.KindPoll, []byte{1}); err == nil || !slices.Equal(f.banned, f.links[:2]) {
		t.Errorf("signer's error=%v banned=%v, expected an error and both links", err, f.banned)
	}
}

func TestAnswersReturnToTheSourceInBatches(t *testing.T) {
	f := newPollFixture(t)
	interval := f.GetSegmentDuration(timing.GridTick) / 5
	expectAnswers := func(name string, groupIDs ...uint64) {
		t.Helper()
		var expected []*types.Answers
		if len(groupIDs) > 0 {
			expected = append(expected, &types.Answers{Attempt: f.attempt, Answers: f.listAnswers(groupIDs...)})
		}
		if actual := takeMessages[types.Answers](f.ensureLog(f.backupLink.Key), direct.KindAnswers); !reflect.DeepEqual(actual, expected) {
			t.Errorf("POLL-ANSWER-1: %s: frames=%+v, expected the groups %v in one", name, actual, groupIDs)
		}
	}
	f.voter.sendFrame(f.newAnswersFrame(0))
	f.sendLinkFrame(f.backupLink, newPollFrame(f.attempt, 0))
	f.voter.sendFrame(f.newAnswersFrame(1, 99))
	f.sendLinkFrame(f.links[0], f.newAnswersFrame(1, 99))
	expectAnswers("before the poll, and for others' groups")
	f.voter.sendFrame(f.newAnswersFrame(0))
	expectAnswers("first answer", 0)
	f.sendLinkFrame(f.links[0], f.newAnswersFrame(0))
	f.sendLinkFrame(f.links[2], f.newAnswersFrame(1, 1))
	f.sendLinkFrame(f.links[3], f.newAnswersFrame(2))
	if wait := f.core.polls.Step(); wait != interval || len(f.core.polls.Signal) == 0 {
		t.Errorf("wait=%s, expected %s and a notification", wait, interval)
	}
	expectAnswers("within the interval")
	f.clock.advanceTime(interval)
	f.core.polls.Step()
	expectAnswers("after the interval", 1, 2)

	f.clock.advanceTime(interval)
	f.backup.sendFrame(newPollFrame(f.attempt, 0))
	f.sendLinkFrame(f.links[4], f.newAnswersFrame(3))
	expectAnswers("after the signer has become the source")
	expected := []*types.Tally{{Attempt: f.attempt, ActiveTotal: 4, Answers: []types.WeightedAnswer{{Answer: f.listAnswers(3)[0], ActiveStake: 1}}}}
	if actual := takeMessages[types.Tally](&f.backup.frameLog, direct.KindTally); !reflect.DeepEqual(actual, expected) {
		t.Errorf("POLL-ANSWER-1: tallies=%+v, expected %+v", actual, expected[0])
	}
}

func TestDevelopmentNetworkRelaysForAnyMember(t *testing.T) {
	f := newPollFixture(t, func(genesis *types.Genesis) { genesis.Config.IsDevelopment = true })
	f.sendLinkFrame(f.otherLink, newPollFrame(f.attempt, 0))
	f.expectRelayed("POLL-CHECK-1: another member's link", relayCounts{1, 1, 0})
	f.sendLinkFrame(f.links[0], f.newAnswersFrame(1, 2))
	if frames := takeMessages[types.Answers](f.ensureLog(f.otherLink.Key), direct.KindAnswers); len(frames) != 1 || len(frames[0].Answers) != 2 {
		t.Errorf("POLL-ANSWER-1: frames=%+v, expected both answers", frames)
	}
}

func (f *streamingFixture) expectEchoes(name string, delay time.Duration, expectedCount int) {
	f.t.Helper()
	f.clock.advanceTime(delay)
	f.core.echoUncertifiedHead()
	if f.publishedCount != expectedCount {
		f.t.Errorf("POLL-ECHO-1: %s: published_count=%d, expected %d", name, f.publishedCount, expectedCount)
	}
	f.publishedCount = 0
}

func TestUncertifiedHeadIsGossipedAfterTheCertificateTimeout(t *testing.T) {
	for _, certificateIntervals := range []time.Duration{0, 2} {
		f := newStreamingFixture(t, 16)
		interval := f.core.chain.GetSegmentInterval()
		timeout := max(interval, certificateIntervals*interval*3/2)
		tip := f.importInitial(f.Genesis, 1)
		f.expectEchoes("initial segment", certificateIntervals*interval, min(1, int(certificateIntervals)))
		f.deliverCertificate(f.CertifyBlock(tip))
		importSegment := func() {
			tip = f.ExtendSegment(tip)
			f.ImportBlocks(f.core.chain, tip)
		}
		importSegment()
		f.deliverCertificate(f.CertifyBlock(tip))
		f.expectEchoes("certified head", timeout, 0)
		importSegment()
		f.expectEchoes("before the timeout", timeout-time.Millisecond, 0)
		importSegment()
		if wait := f.core.echoUncertifiedHead(); wait != timeout {
			t.Errorf("wait=%s, expected %s", wait, timeout)
		}
		f.expectEchoes("timeout of the previous head", time.Millisecond, 0)
		f.expectEchoes("timeout of the head", timeout-time.Millisecond, 1)
		f.expectEchoes("after the echo", timeout, 0)
		importSegment()
		f.core.ValidateGossip(types.EdKey{}, gossip.TopicBlock, tip.Encode())
		f.expectEchoes("received by gossip", timeout, 0)
		importSegment()
		f.expectEchoes("two slots later", f.GetDuration(2), 0)
	}
}

func TestPollOnItsParentGossipsTheUncertifiedHeadAtOnce(t *testing.T) {
	for name, isPollFirst := range map[string]bool{"poll before the import": true, "poll after the import": false} {
		f := newPollFixture(t)
		child, unrelated := f.ExtendSegment(f.parent, signTransfers(f.NewSender(0), types.PartTransfers+1)...), f.attempt
		unrelated.Parent.Root = types.Root{1}
		f.sendLinkFrame(f.backupLink, newPollFrame(unrelated, 0))
		steps := []func(){
			func() { f.ImportBlocks(f.core.chain, child) },
			func() { f.sendLinkFrame(f.backupLink, newPollFrame(f.attempt, 0)) },
		}
		if isPollFirst {
			slices.Reverse(steps)
		}
		for index, step := range steps {
			f.clock.Manual.Wait(f.core.echoSignal, 0)
			step()
			if len(f.core.echoSignal) == 0 {
				t.Errorf("%s: step=%d has not notified the task", name, index)
			}
			f.expectEchoes(name, 0, index)
		}
		if !f.core.exchange.IsAssembling(child.Root) {
			t.Errorf("%s: the node has no assembly, expected one that serves the parts", name)
		}
	}
}
