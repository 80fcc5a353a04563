package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

const (
	// Signer v is the proposer of slot streamingSlot + v, and so the backup for view v.
	clusterSignerCount, clusterQuorum = 7, 5
	clusterStepMs                     = 5
)

// cluster runs several signers, each with its own mock nodes, on one simulated clock. Every block,
// certificate and proof takes testRoundMs, and a transfer is always waiting. It fails the test if
// finalized blocks conflict, or if a signer's votes or blocks of one slot are not one chain (P1, P3).
type cluster struct {
	t       *testing.T
	signers []*clusterSigner
	nowMs   int64
	events  []clusterEvent

	blocks      map[types.Root]*signertest.Block
	isPublished map[types.Root]bool
	voters      map[types.VoteData][]int
	// finalized is in order of finalization, and finalizedTimesMs has those times.
	finalized        []*signertest.Block
	finalizedTimesMs []int64

	// getBlockDelayMs and getCertificateDelayMs return the extra time until a signer's nodes have it.
	getBlockDelayMs, getCertificateDelayMs func(signer int, block *signertest.Block) int64
	// getFrameDelayMs returns the extra time that a poll, selection or answer takes between two signers.
	getFrameDelayMs func(sender, recipient int) int64
	// backups has the signer of each attempt.
	backups map[types.Attempt]int
}

type clusterEvent struct {
	timeMs int64
	run    func()
}

type clusterSigner struct {
	*streamingHarness
	// certified is the block of its nodes' highest certificate.
	certified *signertest.Block
	// readCounts is the number of each node's received messages that the cluster has handled.
	readCounts [3]int
	// openRequest is the SegmentRequest that may still get an answer.
	openRequest *direct.SegmentRequest
	// answerSegment returns the response of a node that has built block, or nil for none.
	answerSegment func(block *signertest.Block) *direct.BuildResponse
}

func newSegmentResponse(block *signertest.Block) *direct.BuildResponse {
	return &direct.BuildResponse{Slot: block.Header.Position.Encode(), Proposals: block.NewBuildResponse().Proposals}
}

// newCluster returns shortly before streamingSlot, in time for a last segment of the previous slot.
func newCluster(t *testing.T) *cluster {
	t.Parallel()
	getNoDelayMs := func(int, *signertest.Block) int64 { return 0 }
	c := &cluster{t: t, blocks: map[types.Root]*signertest.Block{}, isPublished: map[types.Root]bool{}, voters: map[types.VoteData][]int{},
		getBlockDelayMs: getNoDelayMs, getCertificateDelayMs: getNoDelayMs,
		getFrameDelayMs: func(int, int) int64 { return 0 }, backups: map[types.Attempt]int{}}
	for index := range uint64(clusterSignerCount) {
		h := prepareStreaming(newVotingHarness(t, 3, 3), testRoundMs, streamingSlot+index)
		h.advanceTo(streamingSlot, -2*signatureMarginMs)
		h.sendStatuses()
		s := &clusterSigner{streamingHarness: h, certified: h.head, answerSegment: newSegmentResponse}
		for nodeIndex, node := range h.nodes {
			s.readCounts[nodeIndex] = len(node.received)
			node.build = func(slot uint64) *direct.BuildResponse {
				return c.buildBlock(s.certified, types.NewSegmentPosition(slot, 0, 1), 0).NewBuildResponse()
			}
		}
		c.signers, c.nowMs, c.blocks[h.head.Root] = append(c.signers, s), h.timeMs, h.head
	}
	return c
}

func (c *cluster) buildBlock(parent *signertest.Block, position types.Position, variant byte) *signertest.Block {
	block := parent.ExtendAt(position, parent.Header.Position, variant)
	c.blocks[block.Root] = block
	return block
}

func (c *cluster) getTimeMs(slot uint64, offsetMs int64) int64 {
	return c.signers[0].config.Chain.SlotStartMs(slot) + offsetMs
}

func (c *cluster) schedule(delayMs int64, run func()) {
	c.events = append(c.events, clusterEvent{c.nowMs + delayMs, run})
}

func (c *cluster) step() {
	c.nowMs += clusterStepMs - c.nowMs%clusterStepMs
	for _, s := range c.signers {
		s.advanceTime(c.nowMs - s.timeMs)
	}
	events := c.events
	c.events = nil
	for _, event := range events {
		if event.timeMs <= c.nowMs {
			event.run()
		} else {
			c.events = append(c.events, event)
		}
	}
	for index, s := range c.signers {
		for nodeIndex, node := range s.nodes {
			for ; s.readCounts[nodeIndex] < len(node.received); s.readCounts[nodeIndex]++ {
				c.handleMessage(index, nodeIndex, node.received[s.readCounts[nodeIndex]])
			}
		}
	}
}

func (c *cluster) handleMessage(signer, node int, message direct.Message) {
	switch s := c.signers[signer]; message := message.(type) {
	case *direct.SegmentRequest:
		s.openRequest = message
		c.schedule(int64(min(message.WaitMs, message.TimeoutMs)), func() {
			if s.openRequest != message || message.WaitMs > message.TimeoutMs {
				return
			}
			if response := s.answerSegment(c.buildBlock(c.blocks[message.ParentRoot], message.Position, 0)); response != nil {
				s.sendMessage(node, response)
			}
		})
	case *direct.PublishHeader:
		c.publishBlock(c.blocks[message.Header.Root()])
	case *direct.SubmitVote:
		c.countVote(signer, message.Vote.Vote.Data)
	case *direct.Poll:
		c.backups[message.Attempt] = signer
		for index, recipient := range c.signers {
			c.schedule(testRoundMs+c.getFrameDelayMs(signer, index), func() { recipient.sendMessage(node, message) })
		}
	case *direct.Answers:
		// All signers of the harness have group 0.
		weighted, backup := types.WeightedAnswer{Answer: message.Answers[0], ActiveStake: 1}, c.backups[message.Attempt]
		weighted.Answer.GroupID = uint64(signer)
		tally := &direct.Tally{Attempt: message.Attempt, ActiveTotal: clusterSignerCount, Answers: []types.WeightedAnswer{weighted}}
		c.schedule(testRoundMs+c.getFrameDelayMs(signer, backup), func() { c.signers[backup].sendMessage(node, tally) })
	}
}

func (c *cluster) publishBlock(block *signertest.Block) {
	if c.isPublished[block.Root] {
		return
	}
	c.isPublished[block.Root] = true
	for index, s := range c.signers {
		c.schedule(testRoundMs+c.getBlockDelayMs(index, block), func() {
			// A segment has its parent's certificate.
			s.reportCertificate(block.Parent)
			s.importBlock(block, 0, 1, 2)
		})
	}
}

func (s *clusterSigner) reportCertificate(block *signertest.Block) {
	if block.Header.Position.IsAfter(s.certified.Header.Position) {
		s.certified = block
		s.sendToAll(block.NewCertified())
	}
}

func (c *cluster) countVote(signer int, data types.VoteData) {
	if slices.Contains(c.voters[data], signer) {
		return
	}
	c.voters[data] = append(c.voters[data], signer)
	if len(c.voters[data]) != clusterQuorum {
		return
	}
	block := c.blocks[data.BlockRoot]
	if data.IsFinalize() {
		c.finalizeBlock(block)
		return
	}
	for index, s := range c.signers {
		c.schedule(testRoundMs+c.getCertificateDelayMs(index, block), func() { s.reportCertificate(block) })
	}
}

func isAncestor(ancestor, block *signertest.Block) bool {
	for block.Header.Position.IsAfter(ancestor.Header.Position) {
		block = block.Parent
	}
	return block.Root == ancestor.Root
}

func (c *cluster) finalizeBlock(block *signertest.Block) {
	for _, other := range c.finalized {
		if !isAncestor(other, block) && !isAncestor(block, other) {
			c.t.Fatalf("P1: the blocks at position=%v and position=%v are finalized, expected one chain", other.Header.Position, block.Header.Position)
		}
	}
	c.finalized, c.finalizedTimesMs = append(c.finalized, block), append(c.finalizedTimesMs, c.nowMs)
	c.schedule(testRoundMs, func() {
		for _, s := range c.signers {
			s.status.FinalizedPosition = types.MaxPosition(s.status.FinalizedPosition, block.Header.Position)
			s.sendToAll(&s.status)
		}
	})
}

func (c *cluster) runUntil(timeMs int64) {
	for c.nowMs < timeMs {
		c.step()
	}
}

// waitForFinalized returns the first finalized block whose position is at least position, or fails at deadlineMs.
func (c *cluster) waitForFinalized(position types.Position, deadlineMs int64) *signertest.Block {
	c.t.Helper()
	for ; c.nowMs <= deadlineMs; c.step() {
		index := slices.IndexFunc(c.finalized, func(block *signertest.Block) bool { return !block.Header.Position.IsBefore(position) })
		if index >= 0 {
			c.requireOneChainInEachSlot()
			return c.finalized[index]
		}
	}
	c.t.Fatalf("no block from position=%v on is finalized %d ms after the start of slot %d", position, deadlineMs-c.getTimeMs(streamingSlot, 0), streamingSlot)
	return nil
}

func (c *cluster) requireOneChainInEachSlot() {
	for index, s := range c.signers {
		var lastVoted, lastSigned types.BlockHeader
		for _, entry := range s.logged {
			last, header := &lastVoted, entry.VotedHeader
			if entry.Header != nil {
				last, header = &lastSigned, &entry.Header.Header
			}
			if header == nil {
				continue
			}
			if last.Position.GetSlot() == header.Position.GetSlot() && header.ParentRoot != last.Root() {
				c.t.Fatalf("P3: signer %d signed for position=%v and then position=%v, expected a child", index, last.Position, header.Position)
			}
			*last = *header
		}
	}
}

// killSigner restarts it at once. Its fence keeps it silent for three slots.
func (c *cluster) killSigner(index int) { c.signers[index].restartSigner() }
