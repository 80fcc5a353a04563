package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/internal/signer/signertest"
	"puddlewick.example/puddlewick/protocol/types"
)

func (h *harness) certifyBlock(block *signertest.Block, indices ...int) {
	for _, index := range indices {
		h.sendMessage(index, block.NewCertified())
	}
}

func (h *harness) requireFinalizeVotes(expectedLockSlot uint64, expectedSlots ...uint64) {
	h.t.Helper()
	var slots []uint64
	for _, entry := range h.logged {
		if entry.Vote != nil && !types.VerifyBLS(h.config.Key.PublicKey(), entry.Vote.Vote, h.config.GenesisRoot, entry.Vote.Signature) {
			h.t.Fatalf("the signature of %+v does not verify", entry.Vote.Vote)
		}
		if entry.Vote != nil && entry.Vote.Vote.Data.IsFinalize() {
			slots = append(slots, entry.Vote.Vote.Data.GetBlockPosition().GetSlot())
		}
	}
	if !slices.Equal(slots, expectedSlots) || h.disk.LockPosition.GetSlot() != expectedLockSlot {
		h.t.Fatalf("finalize votes for slots %v and lock_slot=%d, expected %v and %d", slots, h.disk.LockPosition.GetSlot(), expectedSlots, expectedLockSlot)
	}
}

func TestTwoClientsCauseOneFinalizeVoteWithOneCarrier(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.certifyBlock(h.head, 2, 2)
	h.certifyBlock(h.head.Parent.ExtendCertified(13, 1), 0)
	h.requireFinalizeVotes(12)
	h.certifyBlock(h.head, 1, 0)
	h.requireFinalizeVotes(13, 13)
	for index, expected := range [][]bool{{true}, {false, true}, {false, false}} {
		var carriers []bool
		for _, submitted := range listReceived[*direct.SubmitVote](h.nodes[index]) {
			carriers = append(carriers, submitted.IsCarrier)
		}
		if !slices.Equal(carriers, expected) || h.disk.LastVoteSlot != 13 {
			t.Errorf("node %d: is_carrier=%v last_vote_slot=%d, expected %v and 13", index, carriers, h.disk.LastVoteSlot, expected)
		}
	}
}

func TestPrecomputedFinalizeVoteWaitsForTheLock(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.certifyBlock(h.head, 0, 1)
	h.produceBlocks(1)
	if cached, expected := h.core.cachedSignature.vote, types.NewFinalizeVote(h.head.Header).Encode(); cached != expected {
		t.Fatalf("cached vote=%+v, expected %+v", cached, expected)
	}
	h.requireFinalizeVotes(13, 13)
	requireCounts[*direct.SubmitVote](h, 3, 3, 2)
	h.certifyBlock(h.head, 0, 1)
	h.requireFinalizeVotes(14, 13, 14)
}

func TestVersion1HasNoFinalizeVotes(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.certifyBlock(h.head, 0) // One client cannot start them.
	h.produceBlocks(3)
	h.requireFinalizeVotes(15)
}

func TestCertificateMayPrecedeTheVote(t *testing.T) {
	h := newHarness(t, 3, 3)
	h.produceBlocks(2)
	h.certifyBlock(h.head.ExtendCertified(13, 0), 0, 1)
	h.requireFinalizeVotes(0)
	h.produceBlocks(1)
	h.requireFinalizeVotes(13, 13)
}

func TestLateCertificateGivesTheFinalizeVoteWithTheNextBlock(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.advanceTime(3999)
	h.certifyBlock(h.head, 0, 1)
	h.requireFinalizeVotes(13, 13)
	h.produceBlocks(1)
	h.advanceTime(1)
	h.certifyBlock(h.head, 0, 1)
	h.requireFinalizeVotes(13, 13)
	h.produceBlocks(1)
	h.requireFinalizeVotes(14, 13, 14)
}

func TestEarlyLockRefusesABlockWithoutTheCertificateAfterRestart(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.certifyBlock(h.head, 0, 1)
	h.restartSigner()
	h.advanceTime(4 * testSlotMs)
	h.importBlock(h.head.Extend(16, 12, 0), 0, 1, 2)
	h.importBlock(h.head.ExtendCertified(17, 0), 0, 1, 2)
	h.requireVoteSlots(13, 17)
}

func TestNoFinalizeVoteAfterAVoteOnAnotherBranch(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.importBlock(h.head.Parent.ExtendCertified(14, 0), 0, 1, 2)
	h.certifyBlock(h.head, 0, 1, 2)
	h.requireFinalizeVotes(12)
	h.advanceTime(2 * testSlotMs)
	h.importBlock(h.head.ExtendCertified(15, 0), 0, 1, 2)
	h.requireVoteSlots(13, 14, 15)
	h.requireFinalizeVotes(13)
}

func TestRestartBetweenTheTwoVotesGivesNoFinalizeVote(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.restartSigner()
	h.certifyBlock(h.head, 0, 1, 2)
	h.requireFinalizeVotes(12)
}

func TestFenceRestoresALostEarlyLock(t *testing.T) {
	h := newHarness(t, 3, 3, func(h *harness) {
		for _, node := range h.nodes {
			node.state = direct.StateSyncing
		}
	})
	for index, slot := range []uint64{500, 9} {
		h.sendMessage(index, &direct.Certified{Position: types.NewPlainPosition(slot)})
		h.nodes[index].state = direct.StateReady
	}
	h.sendStatuses()
	h.requireFinalizeVotes(9)
}
