package conformance

import (
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/consensus"
	"puddlewick.example/puddlewick/protocol/types"
)

// stakedMemberCount members own the genesis groups: member m has groups m and m + stakedMemberCount.
const stakedMemberCount = 3

func getPollCases() []testCase {
	return []testCase{
		{"polls/refusals", "POLL-CHECK-1", checkPollRefusals},
		{"polls/relay", "POLL-CHECK-1 POLL-RELAY-1", checkPollRelay},
		{"polls/backup", "POLL-CHECK-1 POLL-RELAY-1 POLL-ANSWER-1", checkBackupPoll},
		{"polls/answers", "POLL-ANSWER-1", checkAnswerRelay},
		{"polls/tally", "POLL-ANSWER-1", checkTally},
		{"polls/timed_echo", "POLL-ECHO-1", checkTimedEcho},
		{"polls/echo", "POLL-ECHO-1", checkEchoForAttempt},
	}
}

func getBlockID(block consensus.Snapshot) types.BlockID {
	return types.BlockID{Position: block.Block.Header.Position, Root: block.Block.Root()}
}

// buildPoll returns a poll for view 1 on parent, in parent's slot.
func (h *harness) buildPoll(parent consensus.Snapshot, round uint64) *direct.Poll {
	slot := parent.Block.Header.Position.GetSlot()
	groupID := h.GetViewProposer(&parent.State.Core, slot, 1)
	return &direct.Poll{Attempt: types.Attempt{Slot: slot, Round: round, View: 1, GroupID: groupID, Parent: getBlockID(parent)}}
}

func buildSelection(poll *direct.Poll, root types.Root) *direct.Poll {
	return &direct.Poll{Attempt: poll.Attempt, Selection: types.BlockID{Position: poll.Attempt.Parent.Position.GetSuccessor(), Root: root}}
}

func buildAnswers(poll *direct.Poll, groupIDs ...uint64) *direct.Answers {
	answers, parent := &direct.Answers{Attempt: poll.Attempt}, poll.Attempt.Parent
	for _, groupID := range groupIDs {
		answers.Answers = append(answers.Answers, types.Answer{GroupID: groupID, Vote: parent, LockPosition: parent.Position})
	}
	return answers
}

// createPollNetwork creates a real network whose clock slot, 4, lasts for the whole case.
func (h *harness) createPollNetwork() {
	h.createNetwork(networkOptions{clockSlot: 4, slotDuration: longSlotDuration, segmentIntervalMs: uint64(streamingInterval.Milliseconds()), isProduction: true})
	h.extendBy(3)
}

// startPollNode starts a node of the member that is memberOffset after the member of the head's first backup, and returns the latter.
func (h *harness) startPollNode(memberOffset uint64) (backupMember uint64) {
	backupMember = h.getState().Core.Groups[h.buildPoll(h.chain.GetHead(), 1).Attempt.GroupID].Member
	h.nodeMember = (backupMember + memberOffset) % stakedMemberCount
	h.joinNetwork("--assume-synced")
	h.waitUntilSynced()
	return backupMember
}

// sendInOrder returns once the node has read the frames, so that it reads another connection's next one after them.
func (h *harness) sendInOrder(link *directClient, messages ...direct.Message) {
	for _, message := range messages {
		h.sendFrame(link, message)
	}
	h.waitForPong(link)
}

// expectPolls waits until each of receivers has as many frames 53 as expected, and expects no other.
func (h *harness) expectPolls(description string, expected []*direct.Poll, receivers ...*directClient) {
	for _, receiver := range receivers {
		h.waitUntil(description, func() bool { return len(getMessages[*direct.Poll](receiver)) >= len(expected) })
	}
	h.waitSlots(1)
	for _, receiver := range receivers {
		var indices, expectedIndices []int
		for _, poll := range getMessages[*direct.Poll](receiver) {
			indices = append(indices, slices.IndexFunc(expected, func(other *direct.Poll) bool { return *other == *poll }))
		}
		for index := range expected {
			expectedIndices = append(expectedIndices, index)
		}
		expectEqual(h, description+": indices among the expected polls", indices, expectedIndices)
		h.expectTrue(!receiver.isClosed(), "%s: the node closed the connection", description)
	}
}

func checkPollRefusals(h *harness) {
	const maxAttemptCount = 32
	h.createPollNetwork()
	head := h.extendAt(4)
	backupMember := h.startPollNode(1)
	signer, sibling := h.attachSigner(h.nodeMember), h.dialLink(h.nodeMember)
	h.sendInOrder(h.dialLink((backupMember+2)%stakedMemberCount), h.buildPoll(head, 2))
	for _, edit := range []func(*types.Attempt){
		func(a *types.Attempt) { a.Slot -= 2 }, func(a *types.Attempt) { a.Slot += 3 },
		func(a *types.Attempt) { a.View = 0 }, func(a *types.Attempt) { a.View = 4 },
		func(a *types.Attempt) { a.Round = 0 }, func(a *types.Attempt) { a.Round = types.MaxPollRound + 1 },
	} {
		poll := h.buildPoll(head, 1)
		edit(&poll.Attempt)
		poll.Attempt.GroupID = h.getProposer(poll.Attempt.Slot + poll.Attempt.View)
		h.sendFrame(sibling, poll)
	}
	otherGroup := h.buildPoll(head, 1)
	otherGroup.Attempt.GroupID ^= 1
	h.sendFrame(sibling, otherGroup)
	var polls []*direct.Poll
	for index := range byte(maxAttemptCount + 2) { // A link may name a parent that the node lacks.
		poll := h.buildPoll(head, types.MaxPollRound)
		poll.Attempt.Parent.Root[0] ^= index
		polls = append(polls, poll)
		h.sendFrame(sibling, poll)
	}
	h.expectPolls("the node relays only the backup's first 32 valid attempts", polls[:maxAttemptCount], signer)
	h.expectTrue(!sibling.isClosed(), "the node closed a link for its dropped polls")
}

func checkPollRelay(h *harness) {
	h.createPollNetwork()
	head := h.extendAt(4)
	backupMember := h.startPollNode(1)
	signers := []*directClient{h.attachSigner(h.nodeMember), h.attachSigner(h.nodeMember + stakedMemberCount)}
	siblings := []*directClient{h.dialLink(h.nodeMember), h.dialLink(h.nodeMember)}
	source, foreign := h.dialLink(backupMember), h.dialLink((backupMember+2)%stakedMemberCount)
	first, second, third := h.buildPoll(head, 1), h.buildPoll(head, 2), h.buildPoll(head, 3)
	expected := []*direct.Poll{first, buildSelection(first, types.Root{1}), buildSelection(second, types.Root{1})}
	h.sendInOrder(source, first, first, expected[1], expected[1], buildSelection(first, types.Root{2}), expected[2], second)
	h.expectPolls("signers get an attempt's first frame and first selection", expected, signers...)
	h.sendInOrder(siblings[0], first, third)
	h.expectPolls("signers get an own link's poll", append(expected, third), signers...)
	h.expectPolls("own links get only a foreign link's frames", expected, siblings...)
	h.expectPolls("foreign links get no frame of a link", nil, source, foreign)
}

// checkBackupPoll has the backup's signer poll through the node. One of its polls arrives on a link first.
func checkBackupPoll(h *harness) {
	h.createPollNetwork()
	head := h.extendAt(4)
	foreignMember := (h.startPollNode(0) + 1) % stakedMemberCount
	first, second, unknownParent := h.buildPoll(head, 1), h.buildPoll(head, 2), h.buildPoll(head, 3)
	unknownParent.Attempt.Parent.Root[0] ^= 1
	backupID := first.Attempt.GroupID
	backup, other := h.attachSigner(backupID), h.attachSigner((backupID+stakedMemberCount)%(2*stakedMemberCount))
	links := []*directClient{h.dialLink(h.nodeMember), h.dialLink(foreignMember), h.dialLink(foreignMember), h.dialLink(unstakedMember)}
	h.sendFrame(other, h.buildPoll(head, 4))
	expected := []*direct.Poll{first, buildSelection(first, types.Root{1})}
	for _, poll := range []*direct.Poll{unknownParent, first, first, expected[1]} {
		h.sendFrame(backup, poll)
	}
	h.expectPolls("every signer and link gets the backup's frames once", expected, append(links, backup, other)...)

	h.sendInOrder(links[0], second)
	waitForEqualFrame(h, "the backup gets its poll from a link", backup, second)
	h.sendFrame(backup, second)
	h.sendFrame(backup, second)
	h.expectPolls("the node sends the backup's poll also after a link's copy", append(expected, second), append(links, backup, other)...)
	h.sendFrame(links[1], buildAnswers(second, foreignMember))
	waitForFrame(h, "the backup has become the attempt's source", backup, func(tally *direct.Tally) bool { return tally.Attempt == second.Attempt })
	expectEqual(h, "count of frames 54 to the former source", len(getMessages[*direct.Answers](links[0])), 0)
}

func checkAnswerRelay(h *harness) {
	h.createPollNetwork()
	head := h.extendAt(4)
	backupMember := h.startPollNode(1)
	signerID, siblingID, poll := h.nodeMember, h.nodeMember+stakedMemberCount, h.buildPoll(head, 1)
	signer, sibling, source, second := h.attachSigner(signerID), h.dialLink(h.nodeMember), h.dialLink(backupMember), h.dialLink(backupMember)
	h.sendFrame(source, poll)
	waitForEqualFrame(h, "POLL-RELAY-1: the signer gets the poll", signer, poll)
	h.sendInOrder(second, poll)
	listAnswers := func() (answers []types.Answer) {
		for _, frame := range getMessages[*direct.Answers](source) {
			expectEqual(h, "attempt of frame 54", frame.Attempt, poll.Attempt)
			answers = append(answers, frame.Answers...)
		}
		return answers
	}
	h.sendFrame(signer, buildAnswers(h.buildPoll(head, 2), signerID))
	h.sendFrame(signer, buildAnswers(poll, siblingID, signerID))
	h.waitUntil("the source gets the signer's answer", func() bool { return len(listAnswers()) > 0 })
	h.sendFrame(sibling, buildAnswers(poll, backupMember, signerID, 1000, siblingID, siblingID))
	h.waitUntil("the source gets an own link's answer", func() bool { return len(listAnswers()) > 1 })
	h.waitSlots(1)
	expectEqual(h, "relayed answers", listAnswers(), buildAnswers(poll, signerID, siblingID).Answers)
	expectEqual(h, "count of frames 54 to other links", len(getMessages[*direct.Answers](sibling))+len(getMessages[*direct.Answers](second)), 0)
}

// checkTally has a pending set that adds group 6, with twice a group's stake.
func checkTally(h *harness) {
	const groupStake, addedID, addedStake = 10, 6, 20
	h.createPollNetwork()
	h.extendWithOperation(0, types.ChangeSet{Added: []types.NewGroup{h.Keys.NewGroup(unstakedMember, addedStake)}})
	foreignID, poll := (h.startPollNode(0)+1)%stakedMemberCount, h.buildPoll(h.chain.GetHead(), 1)
	backup, foreign, added := h.attachSigner(poll.Attempt.GroupID), h.dialLink(foreignID), h.dialLink(unstakedMember)
	h.sendFrame(backup, poll)
	waitForEqualFrame(h, "POLL-RELAY-1: the backup gets its poll", backup, poll)
	h.sendFrame(backup, buildAnswers(poll, poll.Attempt.GroupID))
	h.sendFrame(foreign, buildAnswers(poll, foreignID, foreignID, (foreignID+1)%stakedMemberCount))
	h.sendFrame(added, buildAnswers(poll, addedID))
	expected := map[types.WeightedAnswer]int{}
	for index, answer := range buildAnswers(poll, poll.Attempt.GroupID, foreignID, addedID).Answers {
		stakes := [][2]uint64{{groupStake, groupStake}, {groupStake, groupStake}, {0, addedStake}}[index]
		expected[types.WeightedAnswer{Answer: answer, ActiveStake: stakes[0], PendingStake: stakes[1]}] = 1
	}
	compareAnswers := func() error {
		counts := map[types.WeightedAnswer]int{}
		for _, tally := range getMessages[*direct.Tally](backup) {
			expectEqual(h, "attempt and totals of a tally", []any{tally.Attempt, tally.ActiveTotal, tally.PendingTotal},
				[]any{poll.Attempt, uint64(6 * groupStake), uint64(6*groupStake + addedStake)})
			for _, answer := range tally.Answers {
				counts[answer]++
			}
		}
		return compareValues("counts of weighted answers", counts, expected)
	}
	h.waitUntilNoError("the backup gets each answer with its stakes", compareAnswers)
	h.waitSlots(1)
	h.requireNoError(compareAnswers(), "the backup gets no further answer")
}

// pushSegment returns the head's successor, with transferCount transfers, once the node has imported it from link.
func (h *harness) pushSegment(link *directClient, transferCount int) consensus.Snapshot {
	h.chain = h.chain.ExtendAt(h.chain.GetHead().Block.Header.Position.GetSuccessor(), types.BlockBody{Transfers: h.buildTransfers(1, transferCount)})
	h.sendFrame(link, (*direct.PushedBlock)(h.chain.GetHead().Block))
	h.waitUntilSynced()
	return h.chain.GetHead()
}

func checkTimedEcho(h *harness) {
	h.startStreamingNode()
	observer, link, pushTime := h.connectPeer("block"), h.dialLink(1), time.Now()
	h.waitForMessage("the node gossips a pushed segment that gets no certificate", observer, "block", h.pushSegment(link, 1).Block)
	h.expectTrue(time.Since(pushTime) >= streamingInterval, "the node gossiped a pushed segment after %s, expected at least interval=%s",
		time.Since(pushTime), streamingInterval)
}

// checkEchoForAttempt has a long interval, before whose end only an attempt causes gossip.
func checkEchoForAttempt(h *harness) {
	const interval = longSlotDuration / 4
	h.startReadyNodeOn(networkOptions{
		clockSlot: 4, slotDuration: longSlotDuration, maxTransfersPerBlock: streamingBlockLimit, segmentIntervalMs: uint64(interval.Milliseconds()),
	})
	initial := h.extendAt(4)
	h.waitUntilSynced()
	signer, observer, link := h.attachSigner(0), h.connectPeer("block", "manifest"), h.dialLink(0)
	sendPoll := func(parent consensus.Snapshot) {
		h.sendFrame(link, h.buildPoll(parent, 1))
		waitForEqualFrame(h, "POLL-RELAY-1: the signer gets the poll", signer, h.buildPoll(parent, 1))
	}
	certified := h.pushSegment(link, 1)
	h.sendCertificate(link, h.CertifyAll(certified))
	h.waitForCertified("for the second segment", signer, certified)
	sendPoll(initial)
	h.waitSlots(1)
	pushTime := time.Now()
	third := h.pushSegment(link, 1)
	h.waitSlots(1)
	expectEqual(h, "count of gossiped segments that have a certificate or no attempt on their parent",
		countMessages(observer, "block", certified.Block)+countMessages(observer, "block", third.Block), 0)
	sendPoll(certified)
	h.waitForMessage("the node gossips its head after an attempt on the parent", observer, "block", third.Block)

	sendPoll(third)
	var large splitBlock
	large.manifest, large.parts = types.SplitBlock(h.pushSegment(link, types.TransfersPerPart+1).Block)
	large.root = large.manifest.Block.Root()
	h.waitForMessage("the node gossips a segment that follows an attempt on its parent", observer, "manifest", large.manifest)
	h.expectTrue(time.Since(pushTime) < interval, "the node gossiped both segments after %s, expected before interval=%s", time.Since(pushTime), interval)
	reader := h.wrapPartPeer(large, observer)
	reader.waitForHave(0, 1)
	reader.requestParts(0, 1)
	reader.waitForParts(0, 1)
}
