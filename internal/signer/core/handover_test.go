package core

import (
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
)

func (h *harness) requestStop() {
	h.post(func() []Action { return h.core.HandleStopRequest(h.readTime()) })
}

// listProposalSlots makes the nodes list those of schedule that SERVE-1 covers in the present slot.
func (h *harness) listProposalSlots(schedule []uint64) {
	for _, node := range h.nodes {
		node.proposalSlots = slices.DeleteFunc(slices.Clone(schedule), func(slot uint64) bool { return slot < h.getSlot() || slot > h.getSlot()+4 })
	}
	h.sendStatuses()
}

// SIGNER-STOP-1, for every schedule of the next six slots. The next process starts at the last moment that the rule allows for.
func TestRestartAfterHandoverMissesNoProposal(t *testing.T) {
	const firstSlot, slotCount = 14, 6
	for bits := range 1 << slotCount {
		var schedule []uint64
		for index := range uint64(slotCount) {
			if bits>>index&1 == 1 {
				schedule = append(schedule, firstSlot+index)
			}
		}
		if len(schedule) > 4 {
			continue
		}
		h := newVotingHarness(t, 3, 3)
		h.listProposalSlots(schedule)
		h.requestStop()
		for !h.core.IsHandoverComplete() {
			h.produceBlocks(1)
			h.listProposalSlots(schedule)
		}
		h.timeMs += (restartSlots+1)*testSlotMs - 1
		h.restartSigner()
		h.advanceTime(1)
		for h.getSlot() < firstSlot+slotCount {
			h.listProposalSlots(schedule)
			h.produceBlocks(1)
		}
		var signedSlots []uint64
		for _, entry := range h.logged {
			if entry.Header != nil {
				signedSlots = append(signedSlots, entry.Header.Header.Position.GetSlot())
			}
		}
		if !slices.Equal(signedSlots, schedule) {
			t.Errorf("signed slots=%v, expected %v", signedSlots, schedule)
		}
	}
}

func TestHandoverEndsAtTheFirstSlotThatIsFree(t *testing.T) {
	for name, test := range map[string]struct {
		schedule         []uint64
		expectedExitSlot uint64
	}{
		"no_proposal":           {nil, 13},
		"proposal_after_fence":  {[]uint64{17}, 13},
		"proposal_within_fence": {[]uint64{16}, 17},
		"own_slot":              {[]uint64{13}, 14},
		"timeout":               {[]uint64{14, 17, 20, 23, 26}, 13 + maxHandoverSlots},
		"only_proposer":         {[]uint64{13, 14, 15, 16, 17}, 13},
	} {
		h := newVotingHarness(t, 3, 3)
		h.listProposalSlots(test.schedule)
		h.requestStop()
		for !h.core.IsHandoverComplete() {
			h.produceBlocks(1)
			h.listProposalSlots(test.schedule)
		}
		if h.getSlot() != test.expectedExitSlot {
			t.Errorf("%s: exit slot=%d, expected %d", name, h.getSlot(), test.expectedExitSlot)
		}
	}
}

func TestHandoverEndsWhenTheNodesStop(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.scheduleProposal(15)
	h.requestStop()
	for index, isExpected := range []bool{false, true} {
		h.killNode(index)
		if h.core.IsHandoverComplete() != isExpected {
			t.Fatalf("is_complete=%t after node %d has stopped, expected %t", !isExpected, index, isExpected)
		}
	}
}

// A backup's later proposal slot can be given to another group, while it is still continuing this slot's block.
func TestBackupFinishesItsSlotBeforeItStops(t *testing.T) {
	h := newStreamingHarness(t, testRoundMs, streamingSlot+1)
	h.advanceTime(testSilenceMs)
	h.answerRequest(0, h.extendHeadAt(1, 1))
	h.answerPoll(h.newUnboundAnswer(), testTotalStake)
	h.listProposalSlots(nil)
	h.requestStop()
	h.advanceTo(streamingSlot+1, -1)
	if h.core.IsHandoverComplete() {
		t.Fatal("is_complete=true in the backup's slot, expected false")
	}
	h.advanceTime(1)
	if !h.core.IsHandoverComplete() {
		t.Fatal("is_complete=false after the backup's slot, expected true")
	}
}

// SIGNER-NODES-3, bug 412.
func TestNodeThatCannotBeDialledBuildsLast(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	for _, isDialable := range []bool{false, true} {
		h.sendMessage(0, &direct.Reachability{IsDialable: isDialable})
		h.scheduleProposal(h.getSlot() + 1)
		h.produceBlocks(1)
	}
	h.requireBuilders(1, 0)
	if route := listReceived[*direct.SubmitRoute](h.nodes[0])[0].Route; route.Nodes[0].PublicKey != h.config.Nodes[1].PublicKey {
		t.Fatalf("route=%+v, expected node 1 first", route)
	}
}
