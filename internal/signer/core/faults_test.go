//go:build faults

package core

import (
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
)

func TestEquivocatingSignerSubmitsBothCommitBits(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.core.SetFaults(Faults{Equivocate: true})
	h.produceBlocks(1)
	h.core.SetFaults(Faults{})
	votes := h.listVotes()
	h.requireVoteSlots(13, 14, 14)
	if votes[1].Vote.Data != votes[2].Vote.Data || votes[1].Vote.Commit == votes[2].Vote.Commit {
		t.Fatalf("votes=%+v, expected the same data with both commit bits", votes[1:])
	}
	requireCounts[*direct.SubmitVote](h, 3, 3, 3)
	for index := range h.nodes {
		h.sendMessage(index, (*direct.ObservedVote)(&listReceived[*direct.SubmitVote](h.nodes[0])[2].Vote))
	}
	if h.stop != nil {
		t.Fatal("the signer's own second vote stopped it")
	}
}

func TestEquivocatingSignerSendsTwoBlocksToDifferentNodes(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount int
		prepare   func(*harness)
		builders  []int // 1 stands for node 0's block with another state_root
	}{
		"second_valid_block": {3, func(*harness) {}, []int{0, 2}},
		"identical_block":    {3, func(h *harness) { h.nodes[2].build = h.nodes[0].build }, []int{0, 1}},
		"no_answer":          {3, func(h *harness) { h.nodes[2].build = neverBuild }, []int{0, 1}},
		"one_node":           {1, func(*harness) {}, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVotingHarness(t, test.nodeCount, test.nodeCount)
			test.prepare(h)
			h.core.SetFaults(Faults{Equivocate: true})
			h.scheduleProposal(14)
			h.advanceTime(testSlotMs + buildTimeoutMs)
			h.requireBuilders(test.builders...)
			first := listReceived[*direct.PublishHeader](h.nodes[0])[0]
			second := listReceived[*direct.PublishBlock](h.nodes[test.nodeCount-1])[0].Manifest.Block
			if second.Header == first.Header || second.Header.Position.GetSlot() != 14 || second.Header.BodyRoot != ssz.HashTreeRoot(&second.Body) ||
				!types.VerifyBLS(h.config.Key.PublicKey(), second.Header, h.config.GenesisRoot, second.Signature) {
				t.Fatalf("second block=%+v, expected another correctly signed block for slot 14", second)
			}
		})
	}
}

func TestWithheldBlockIsSubmittedThreeSlotsLate(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.core.SetFaults(Faults{WithholdBlocks: true})
	h.scheduleProposal(14)
	h.advanceTime(4*testSlotMs - 1)
	h.requireBuilders(0)
	requireCounts[*direct.SubmitRoute](h, 1, 1, 1)
	requireCounts[*direct.PublishHeader](h, 0, 0, 0)
	requireCounts[*direct.PublishBlock](h, 0, 0, 0)
	h.advanceTime(1)
	requireCounts[*direct.PublishBlock](h, 1, 1, 1)
}
