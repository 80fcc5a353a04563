package conformance

import (
	"fmt"
	"net/http"

	"puddlewick.example/puddlewick/internal/testing/testpeer"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

const paymentRecipient, paymentAmount = 2, 7

func getLedgerCases() []testCase {
	return []testCase{
		{"ledger/same_slot", "STATUS-1 API-FEED-1", checkRepetitionInOneSlot},
		{"ledger/reorg", "STATUS-1 FC-HEAD-1 NODE-STORE-2", checkRepetitionAfterReorg},
		{"ledger/checkpoint_sync", "STATUS-1 SYNC-JUMP-3", checkRepetitionAfterCheckpointSync},
		{"ledger/upgrade", "STATUS-1 HOLD-2 STF-VERSION-1", checkHeldTransferAcrossUpgrade},
		{"ledger/cursors", "API-FEED-1", checkCursorRefusals},
	}
}

// buildPayment returns a transfer of one payment from sender, an account of member 1, by a writer that has read the chain to the head.
func (h *harness) buildPayment(sender uint64) []types.SignedTransfer {
	transfer := builder.NewTransfer(sender, paymentRecipient, paymentAmount)
	transfer.Reference, transfer.Writer, transfer.CheckedHeight = [16]byte{1}, uint32(sender), uint32(h.chain.GetHead().Block.Header.Height)
	return h.ChainTransfers(h.getState(), transfer)
}

func (h *harness) expectPaidOnce(payment, repetition []types.SignedTransfer) {
	h.expectStatuses("of a payment and its repetition", append(payment, repetition...), "settled", "ignored/duplicate")
	expectEqual(h, "the recipient's balance", requireValue(h.node.GetAccount(h.ctx, paymentRecipient))(h).Balance, initialBalance+paymentAmount)
	expectEqual(h, "count of the recipient's feed items", len(requireValue(h.node.GetFeedPage(h.ctx, paymentRecipient, sdk.Cursor{}, 10))(h).Items), 1)
}

func checkRepetitionInOneSlot(h *harness) {
	h.startReadyNode(10)
	payment, repetition := h.buildPayment(1), h.buildPayment(5)
	h.chain = h.chain.ExtendAt(types.NewSegmentPosition(4, 0, 1), types.BlockBody{Transfers: payment})
	h.chain = h.chain.ExtendAt(types.NewSegmentPosition(4, 0, 2), types.BlockBody{Transfers: repetition})
	h.finalizeHead()
	h.expectPaidOnce(payment, repetition)
}

// checkRepetitionAfterReorg has the transfer that paid on an orphaned branch become the repetition, across a restart.
func checkRepetitionAfterReorg(h *harness) {
	h.startReadyNode(10)
	common, orphaned, payment := h.chain, h.buildPayment(1), h.buildPayment(5)
	h.setChain(common.Extend(4, types.BlockBody{Transfers: orphaned}))
	h.waitUntilSynced()
	h.setChain(common.ExtendCertified(5, types.BlockBody{Transfers: payment}))
	h.finalizeHead()
	h.restartAfterCrash()
	h.extendWith(types.BlockBody{Transfers: orphaned})
	h.finalizeHead()
	h.expectPaidOnce(payment, orphaned)
}

// checkRepetitionAfterCheckpointSync has the node learn of the payment only from a state's window.
func checkRepetitionAfterCheckpointSync(h *harness) {
	const headSlot = 28
	h.createNetwork(networkOptions{clockSlot: headSlot + 4})
	payment, repetition := h.buildPayment(1), h.buildPayment(5)
	h.extendWith(types.BlockBody{Transfers: payment})
	h.extendBy(headSlot - 1)
	h.joinThrough(withholdBlocks(newSlotLimit(slotsPerEpoch)), "--assume-synced")
	h.expectJoined()
	h.requireTrue(countRequests(h.peer, testpeer.RequestChunks) > 0, "SYNC-JUMP-1: the node requested no chunk")
	h.extendWith(types.BlockBody{Transfers: repetition})
	h.finalizeHead()
	h.expectStatuses("of the repetition", repetition, "ignored/duplicate")
	expectEqual(h, "the recipient's balance", requireValue(h.node.GetAccount(h.ctx, paymentRecipient))(h).Balance, initialBalance+paymentAmount)
}

func checkHeldTransferAcrossUpgrade(h *harness) {
	h.startReadyNodeOn(networkOptions{clockSlot: 30, protocolVersion: types.Version2})
	held := h.buildTransfers(0, 1)
	h.expectSubmission("in version 2", held, "pending")
	h.extendWithOperation(0, types.ScheduleUpgrade{Version: types.Version3, Epoch: 2})
	h.extendBy(2 * slotsPerEpoch)
	h.expectJoined()
	h.restartAfterCrash()
	h.expectStatuses("in version 3", held, "pending")
	expectEqual(h, "results of the node's block", h.requestProposal(h.attachAllSigners()).Body.Results, []uint8{types.ResultSettled})

	payment, repetition := h.buildPayment(1), h.buildPayment(5)
	h.extendWith(types.BlockBody{Transfers: append(payment, repetition...)})
	h.finalizeHead()
	h.expectPaidOnce(payment, repetition)
}

func checkCursorRefusals(h *harness) {
	h.startReadyNode(10)
	position := h.extendWith(types.BlockBody{Transfers: h.buildTransfers(1, 2)}).Block.Header.Position
	h.finalizeHead()
	chainID, future := sdk.NewChainID(h.GenesisRoot), types.NewSegmentPosition(h.getClockSlot()+1000, 0, 1)
	for cursor, expected := range map[string]int{
		fmt.Sprint(position, "-1"):                          http.StatusOK,
		fmt.Sprint(position, "-2-", chainID):                http.StatusOK,
		fmt.Sprint(position, "-1-", sdk.ChainID{1}):         http.StatusBadRequest,
		fmt.Sprint(position, "-3-", chainID):                http.StatusBadRequest,
		fmt.Sprint(position.GetSuccessor(), "-0"):           http.StatusOK,
		fmt.Sprint(future, "-0"):                            http.StatusBadRequest,
		fmt.Sprint(future, "-0-", chainID):                  http.StatusOK,
		fmt.Sprint(types.NewSegmentPosition(3, 0, 2), "-1"): http.StatusBadRequest,
	} {
		h.expectStatus(h.node.sendGet("/puddlewick/v1/members/1/transfers?cursor="+cursor), expected)
	}
}
