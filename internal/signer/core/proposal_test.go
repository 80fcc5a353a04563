package core

import (
	"bytes"
	"slices"
	"testing"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// SIGNER-BLOCK-1 to SIGNER-BLOCK-3. Each case proposes in slot 14 with one node of each client.
func TestProposal(t *testing.T) {
	const none = -1
	editBuild := func(node *mockNode, edit func(*direct.BuildResponse)) {
		build := node.build
		node.build = func(slot uint64) *direct.BuildResponse {
			response := build(slot)
			edit(response)
			return response
		}
	}
	for name, test := range map[string]struct {
		prepare func(*harness)
		builder int
		delayMs int64
		headers []int // the number of signed headers that each node gets
	}{
		"confirmed":           {func(*harness) {}, 0, 0, []int{1, 1, 1}},
		"own_node_down":       {func(h *harness) { h.killNode(0) }, 1, 0, []int{0, 1, 1}},
		"builder_silent":      {func(h *harness) { h.nodes[0].build = neverBuild }, 1, buildTimeoutMs, []int{1, 1, 1}},
		"two_builders_silent": {func(h *harness) { h.nodes[0].build, h.nodes[1].build = neverBuild, neverBuild }, 2, 2 * buildTimeoutMs, []int{1, 1, 1}},
		"empty_response":      {func(h *harness) { editBuild(h.nodes[0], func(r *direct.BuildResponse) { r.Proposals = nil }) }, 1, 0, []int{1, 1, 1}},
		"wrong_slot": {func(h *harness) {
			editBuild(h.nodes[0], func(r *direct.BuildResponse) {
				r.Proposals[0].Manifest.Block.Header.Position = types.NewPlainPosition(r.Proposals[0].Manifest.Block.Header.Position.GetSlot() + 1)
			})
		}, 1, 0, []int{1, 1, 1}},
		"wrong_proposer": {func(h *harness) {
			editBuild(h.nodes[0], func(r *direct.BuildResponse) { r.Proposals[0].Manifest.Block.Header.Proposer++ })
		}, 1, 0, []int{1, 1, 1}},
		"wrong_body_root": {func(h *harness) {
			editBuild(h.nodes[0], func(r *direct.BuildResponse) { r.Proposals[0].Manifest.Block.Body.Results = []uint8{0} })
		}, 1, 0, []int{1, 1, 1}},
		"own_node_lacks_agreed_head": {func(h *harness) {
			h.killNode(0)
			h.nodes[0].isDown, h.nodes[0].head = false, h.head.Parent
			h.advanceTime(testSlotMs / 2)
		}, 1, 0, []int{1, 1, 1}},
		"one_mismatch_one_confirmation": {func(h *harness) { h.nodes[1].confirm = answerWith(direct.VerdictMismatch) }, 0, 0, []int{1, 0, 1}},
		"builder_diverges":              {func(h *harness) { setDivergentClient(h, 0) }, 1, 0, []int{0, 1, 1}},
		"mismatch_and_silence": {func(h *harness) {
			h.nodes[1].confirm, h.nodes[2].confirm = answerWith(direct.VerdictMismatch), neverConfirm
		}, 1, confirmTimeoutMs, []int{1, 1, 0}},
		"every_block_mismatches": {func(h *harness) {
			for _, node := range h.nodes {
				node.confirm = answerWith(direct.VerdictMismatch)
			}
		}, none, 0, []int{0, 0, 0}},
		"no_answer": {func(h *harness) { h.nodes[1].confirm, h.nodes[2].confirm = neverConfirm, neverConfirm }, 0, confirmTimeoutMs, []int{1, 0, 0}},
		"cannot_tell": {func(h *harness) {
			h.nodes[1].confirm, h.nodes[2].confirm = answerWith(direct.VerdictCannotTell), answerWith(direct.VerdictCannotTell)
		}, 0, 0, []int{1, 0, 0}},
		"confirmation_of_another_block": {func(h *harness) {
			h.nodes[1].confirm = func(types.Root) *direct.ConfirmResponse { return &direct.ConfirmResponse{} }
			h.nodes[2].confirm = neverConfirm
		}, 0, confirmTimeoutMs, []int{1, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newVotingHarness(t, 3, 3)
			h.scheduleProposal(14)
			test.prepare(h)
			h.advanceTime(h.config.Chain.SlotStartMs(14) + test.delayMs - 1 - h.timeMs)
			h.requireBuilders()
			expected := slices.DeleteFunc([]int{test.builder}, func(builder int) bool { return builder == none })
			h.advanceTime(1)
			h.requireBuilders(expected...)
			h.advanceTime(3 * testSlotMs)
			h.requireBuilders(expected...)
			requireCounts[*direct.PublishHeader](h, test.headers...)
			requireCounts[*direct.PublishBlock](h, 0, 0, 0)
		})
	}
}

// setDivergentClient makes one node and the others report a mismatch for each other's blocks of slot 14.
func setDivergentClient(h *harness, divergentIndex int) {
	divergentRoot := h.nodes[divergentIndex].build(14).Proposals[0].Manifest.Block.Root()
	for index, node := range h.nodes {
		node.confirm = func(root types.Root) *direct.ConfirmResponse {
			if index == divergentIndex || root == divergentRoot {
				return answerWith(direct.VerdictMismatch)(root)
			}
			return answerWith(direct.VerdictConfirmed)(root)
		}
	}
}

func TestSingleClientSignsWithoutConfirmation(t *testing.T) {
	h := newVotingHarness(t, 2, 1)
	h.scheduleProposal(14)
	h.advanceTime(testSlotMs)
	requireCounts[*direct.ConfirmRequest](h, 0, 0)
	requireCounts[*direct.PublishHeader](h, 1, 0)
	if signed := listReceived[*direct.PublishHeader](h.nodes[0])[0]; !types.VerifyBLS(h.config.Key.PublicKey(),
		signed.Header, h.config.GenesisRoot, signed.Signature) {
		t.Fatal("the block's signature does not verify")
	}
}

func TestBuilderThatDiesIsReplacedWithinSlot(t *testing.T) {
	h := newVotingHarness(t, 2, 1)
	h.nodes[0].build = neverBuild
	h.scheduleProposal(14)
	h.advanceTime(testSlotMs + 10)
	h.killNode(0)
	h.requireBuilders(1)
}

func TestLateBlockIsUsedUntilASixthAfterItsSlot(t *testing.T) {
	for delayMs, expected := range map[int64][]int{7000: {0}, 7001: nil} {
		h := newVotingHarness(t, 1, 1)
		response := h.nodes[0].build(14)
		h.nodes[0].build = neverBuild
		h.scheduleProposal(14)
		h.advanceTime(testSlotMs + delayMs)
		h.sendMessage(0, response)
		h.requireBuilders(expected...)
	}
}

func TestEmptyAnswersAreRetriedWhenTheHeadChanges(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	parent := h.head.ExtendCertified(14, 0)
	for _, node := range h.nodes {
		build := node.build
		node.build = func(slot uint64) *direct.BuildResponse {
			if node.head != parent {
				return &direct.BuildResponse{Slot: slot}
			}
			return build(slot)
		}
	}
	h.scheduleProposal(15)
	h.advanceTime(2*testSlotMs + 3000)
	requireCounts[*direct.BuildRequest](h, 1, 1, 1)
	h.importBlock(parent, 0, 1, 2)
	h.requireBuilders(0)
}

func TestLargeBlockIsSignedFromItsManifest(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	response := h.nodes[0].build(14)
	manifest := &response.Proposals[0].Manifest
	manifest.TransferCount, manifest.PartRoots = 50_000, make([]types.Root, 49)
	manifest.Block.Header.BodyRoot = manifest.ComputeBodyRoot()
	h.nodes[0].build = func(uint64) *direct.BuildResponse { return response }
	h.nodes[1].confirm, h.nodes[2].confirm = neverConfirm, neverConfirm
	h.scheduleProposal(14)
	h.advanceTime(testSlotMs + confirmTimeoutMs + 499)
	if builder := listReceived[*direct.ConfirmRequest](h.nodes[1])[0].Builder; string(builder.DirectAddress) != "public0:9001" {
		t.Fatalf("builder address=%q, expected the one in its Hello", builder.DirectAddress)
	}
	h.killNode(0)
	h.requireBuilders()
	h.advanceTime(1)
	h.requireBuilders(0)
	h.sendMessage(2, &direct.ConfirmResponse{BlockRoot: manifest.Block.Root()})
	requireCounts[*direct.PublishHeader](h, 0, 0, 1)
	requireCounts[*direct.PublishBlock](h, 0, 0, 0)
}

func TestWholeBlockIsSentIfNoHolderIsConnected(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.nodes[1].confirm, h.nodes[2].confirm = neverConfirm, neverConfirm
	h.scheduleProposal(14)
	h.advanceTime(testSlotMs)
	h.killNode(0)
	h.advanceTime(confirmTimeoutMs)
	h.requireBuilders(0)
	requireCounts[*direct.PublishBlock](h, 0, 1, 1)
}

func TestSlotListedLateIsProposedOnlyDuringThatSlot(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.advanceTime(2*testSlotMs - 1)
	h.scheduleProposal(13)
	h.requireBuilders()
	h.scheduleProposal(14)
	h.requireBuilders(0)
}

func TestUnsolicitedBlockIsNotSigned(t *testing.T) {
	h := newVotingHarness(t, 1, 1)
	h.advanceTime(testSlotMs)
	h.sendMessage(0, h.nodes[0].build(14))
	h.requireBuilders()
}

// SIGNER-CLOCK-1: nothing is signed on the word of a node that has stopped being usable.
func TestAnswersOfUnusableNodesDoNotCount(t *testing.T) {
	startProposal := func(prepare func(*harness)) *harness {
		h := newVotingHarness(t, 3, 3)
		h.nodes[1].confirm, h.nodes[2].confirm = neverConfirm, neverConfirm
		prepare(h)
		h.scheduleProposal(14)
		h.advanceTime(testSlotMs)
		return h
	}
	setDiverged := func(h *harness, indices ...int) {
		for _, index := range indices {
			h.nodes[index].state = direct.StateDiverged
		}
		h.sendStatuses()
	}

	h := startProposal(func(h *harness) { h.nodes[0].build = neverBuild })
	setDiverged(h, 0)
	h.sendMessage(0, h.head.ExtendCertified(14, 100).NewBuildResponse())
	h.advanceTime(testSlotMs)
	h.requireBuilders(1)

	h = startProposal(func(*harness) {})
	setDiverged(h, 1)
	h.sendMessage(1, &direct.ConfirmResponse{BlockRoot: h.core.proposal.root})
	h.requireBuilders()
	setDiverged(h, 0, 2)
	h.advanceTime(3 * testSlotMs)
	h.requireBuilders()
}

func TestClockSteppedBackAbandonsProposal(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.nodes[1].confirm, h.nodes[2].confirm = neverConfirm, neverConfirm
	h.scheduleProposal(14)
	h.advanceTime(testSlotMs)
	h.skewMs = -2 * testSlotMs
	h.advanceTime(confirmTimeoutMs)
	h.requireBuilders()
}

func TestReturnToEarlierNodeWaitsForProposal(t *testing.T) {
	h := newVotingHarness(t, 2, 1)
	response := h.nodes[1].build(14)
	h.nodes[1].build = neverBuild
	h.advanceTime(confirmTimeoutMs / 2)
	h.killNode(0)
	h.nodes[0].isDown = false // The probe comes one slot later, while node 1 is building.
	h.scheduleProposal(14)
	h.advanceTime(testSlotMs + 1)
	h.requireCurrentNodes(1)
	h.sendMessage(1, response)
	h.requireBuilders(1)
	h.requireCurrentNodes(0)
}

func TestCrashAtEachActionOfProposalSignsAtMostOnce(t *testing.T) {
	var signatureCounts []int
	for actionCount := 1; actionCount <= 12; actionCount++ {
		h := newVotingHarness(t, 3, 3)
		h.scheduleProposal(14)
		h.actionsUntilCrash = actionCount
		h.advanceTime(2 * testSlotMs)
		signatureCounts = append(signatureCounts, len(h.logged)-1)
	}
	// The actions are BuildRequest, three SignerStatus and SignerClock, ConfirmRequest, Persist, LogSignature and PublishHeader.
	if expected := []int{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1}; !slices.Equal(signatureCounts, expected) {
		t.Fatalf("block signatures by crash point=%v, expected %v", signatureCounts, expected)
	}
}

func TestRoutes(t *testing.T) {
	h := newVotingHarness(t, 6, 3)
	requireLastRoute := func(count int, expectedNodes ...int) {
		t.Helper()
		routes := listReceived[*direct.SubmitRoute](h.nodes[1])
		last := routes[len(routes)-1]
		var nodes []int
		for _, node := range last.Route.Nodes {
			nodes = append(nodes, int(node.PublicKey[0]))
			if !bytes.HasPrefix(node.DirectAddress, []byte("public")) {
				t.Fatalf("address=%q, expected the one in the node's Hello", node.DirectAddress)
			}
		}
		if len(routes) != count || !slices.Equal(nodes, expectedNodes) || last.Route.Slot != 17 ||
			!types.VerifyBLS(h.config.Key.PublicKey(), last.Route, h.config.GenesisRoot, last.Signature) {
			t.Fatalf("%d routes, the last %+v; expected %d, the last signed, for slot 17, with nodes %v", len(routes), last.Route, count, expectedNodes)
		}
		for index := 1; index < len(routes); index++ {
			if routes[index].Route.Sequence <= routes[index-1].Route.Sequence {
				t.Fatalf("route %d does not raise the sequence", index)
			}
		}
	}
	h.scheduleProposal(17)
	h.produceBlocks(1)
	requireCounts[*direct.SubmitRoute](h, 0, 0, 0, 0, 0, 0)
	h.produceBlocks(1)
	requireLastRoute(1, 0, 1, 2)
	requireCounts[*direct.SubmitRoute](h, 1, 1, 1, 0, 0, 0)
	h.killNode(0)
	requireLastRoute(1, 0, 1, 2) // This clock slot already has a route.
	h.produceBlocks(1)
	requireLastRoute(2, 1, 2, 3)
	h.killNode(2) // It is not the builder.
	h.produceBlocks(1)
	requireLastRoute(2, 1, 2, 3)
}

func TestRouteOfOneNodeIsReplaced(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.nodes[1].state, h.nodes[2].state = direct.StateSyncing, direct.StateSyncing
	h.sendStatuses()
	h.scheduleProposal(15)
	h.nodes[1].state = direct.StateReady
	h.produceBlocks(1)
	requireCounts[*direct.SubmitRoute](h, 2, 1, 0)
}

func TestRouteFromBeforeTheGenesisIsPublishedAgain(t *testing.T) {
	h := newHarness(t, 3, 3, func(h *harness) { h.timeMs = h.config.Chain.SlotStartMs(0) - 3*testSlotMs })
	h.scheduleProposal(1)
	h.advanceTime(3*testSlotMs - 1)
	requireCounts[*direct.SubmitRoute](h, 1, 1, 1)
	h.advanceTime(testSlotMs)
	requireCounts[*direct.SubmitRoute](h, 2, 2, 2)
}

func TestSignerWithOneUsableClientProposesButDoesNotVote(t *testing.T) {
	h := newVotingHarness(t, 3, 3)
	h.killNode(0)
	h.killNode(1)
	h.scheduleProposal(14)
	h.produceBlocks(2)
	requireCounts[*direct.PublishHeader](h, 0, 0, 1)
	h.requireVoteSlots(13)
}
