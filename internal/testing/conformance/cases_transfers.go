package conformance

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"puddlewick.example/puddlewick/protocol/rule"
	"puddlewick.example/puddlewick/protocol/ssz"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/reference/builder"
	"puddlewick.example/puddlewick/sdk"
)

func getTransferCases() []testCase {
	return []testCase{
		{"transfers/malformed", "SUBMIT-1 API-JSON-1", checkMalformedTransfers},
		{"transfers/refusals", "SUBMIT-2 SUBMIT-3 SUBMIT-4 SUBMIT-5 SUBMIT-6 SUBMIT-7 SUBMIT-8", checkRefusals},
		{"transfers/pool_full", "SUBMIT-9", checkPoolLimit},
		{"transfers/resubmission", "SUBMIT-3 SUBMIT-5 STATUS-1 API-FEED-1", checkResubmission},
		{"transfers/durability", "HOLD-1 HOLD-2 NODE-STORE-2", checkDurability},
		{"transfers/superseded", "HOLD-3 STATUS-1", checkSuperseded},
		{"transfers/stale_limit", "SUBMIT-9 HOLD-4", checkStaleLimit},
		{"transfers/bulk_sender", "SUBMIT-9", checkBulkSender},
		{"transfers/unfinalized_recipient", "SUBMIT-10", checkUnfinalizedRecipient},
		{"transfers/stale_key", "HOLD-4 SUBMIT-4", checkStaleKey},
		{"transfers/superseded_stale", "HOLD-3 SUBMIT-9", checkSupersededStale},
		{"transfers/superseded_predecessor", "HOLD-5 HOLD-3", checkSupersededPredecessor},
	}
}

// buildTransfers returns the next count transfers of sender on the head.
func (h *harness) buildTransfers(sender uint64, count int) []types.SignedTransfer {
	return h.ChainTransfers(h.getState(), slices.Repeat([]types.Transfer{builder.NewTransfer(sender, sender+1, 5)}, count)...)
}

// alterTransfer returns a correctly signed variant of a transfer.
func (h *harness) alterTransfer(original types.SignedTransfer, edit func(*types.Transfer)) types.SignedTransfer {
	edit(&original.Transfer)
	return h.SignTransfer(h.getState(), original.Transfer)
}

func raiseAmount(transfer *types.Transfer) { transfer.Amount++ }

func flattenTransfer(signed types.SignedTransfer) map[string]any {
	t := signed.Transfer
	return map[string]any{
		"sender": fmt.Sprint(t.Sender), "recipient": fmt.Sprint(t.Recipient), "amount": fmt.Sprint(t.Amount), "nonce": fmt.Sprint(t.Nonce),
		"previous_hash": ssz.FormatHex(t.PreviousHash[:]), "expiry_slot": fmt.Sprint(t.ExpirySlot),
		"reference": ssz.FormatHex(t.Reference[:]), "signature": ssz.FormatHex(signed.Signature[:]),
	}
}

// describeStatuses returns each answer's status, reason and error, joined by slashes.
func describeStatuses(statuses []sdk.TransferStatus) (descriptions []string) {
	for _, status := range statuses {
		descriptions = append(descriptions, strings.Join(strings.Fields(fmt.Sprint(status.Status, " ", status.Reason, " ", string(status.Code))), "/"))
	}
	return descriptions
}

func (h *harness) expectSubmission(description string, transfers []types.SignedTransfer, expected ...string) []sdk.TransferStatus {
	statuses := requireValue(h.node.SubmitTransfers(h.ctx, transfers))(h)
	expectEqual(h, "submission "+description, describeStatuses(statuses), expected)
	return statuses
}

func (h *harness) getStatuses(transfers []types.SignedTransfer) []sdk.TransferStatus {
	var ids []types.TransferID
	for _, transfer := range transfers {
		ids = append(ids, transfer.Transfer.ID())
	}
	return requireValue(h.node.GetTransferStatuses(h.ctx, ids))(h)
}

func (h *harness) expectStatuses(description string, transfers []types.SignedTransfer, expected ...string) []sdk.TransferStatus {
	statuses := h.getStatuses(transfers)
	expectEqual(h, "STATUS-1: statuses "+description, describeStatuses(statuses), expected)
	return statuses
}

func checkMalformedTransfers(h *harness) {
	h.startReadyNode(0)
	transfers := h.buildTransfers(1, 1)
	valid := flattenTransfer(transfers[0])
	submit := func(item map[string]any, expected string) {
		answer := h.node.sendPost(transfersPath, jsonType, requireValue(json.Marshal([]any{item}))(h))
		var response struct{ Data []sdk.TransferStatus }
		h.requireNoError(json.Unmarshal(answer.body, &response), "decode the answer")
		h.expectTrue(slices.Equal(describeStatuses(response.Data), []string{expected}), "item=%v: answer=%s, expected %s", item, answer.body, expected)
	}
	replaceField := func(field string, value any) map[string]any {
		item := maps.Clone(valid)
		item[field] = value
		return item
	}
	for field := range valid {
		item := maps.Clone(valid)
		delete(item, field)
		submit(item, string(sdk.ErrMalformedTransfer))
		submit(replaceField(field, nil), string(sdk.ErrMalformedTransfer))
	}
	for _, amount := range []any{5, "", "-5", "+5", "5.0", "5e0", " 5", "0x5", []any{"5"}} {
		submit(replaceField("amount", amount), string(sdk.ErrMalformedTransfer))
	}
	for _, reference := range []string{"0x00", strings.Repeat("0", 32), "0X" + strings.Repeat("0", 32),
		"0x" + strings.Repeat("g", 32), "0x" + strings.Repeat("0", 34)} {
		submit(replaceField("reference", reference), string(sdk.ErrMalformedTransfer))
	}
	submit(replaceField("nonce", "18446744073709551616"), string(sdk.ErrMalformedTransfer))
	submit(replaceField("amount", "18446744073709551616"), string(sdk.ErrAmountOverflow))
	submit(replaceField("amount", strings.Repeat("9", 100)), string(sdk.ErrAmountOverflow))
	h.expectStatuses("after malformed items", transfers, string(sdk.ErrTransferNotFound))
	valid["signature"] = "0x" + strings.ToUpper(valid["signature"].(string)[2:])
	submit(replaceField("unknown_field", json.RawMessage(`[true, {"size": 1e999}]`)), "pending")
}

func checkRefusals(h *harness) {
	h.startReadyNode(10)
	// Account 1's nonce 0 is finalized, 1 is included, 2 is pending and 3 is next.
	transfers := h.buildTransfers(1, 5)
	h.extendWith(types.BlockBody{Transfers: transfers[:1]})
	h.extendBy(2)
	h.extendWith(types.BlockBody{Transfers: transfers[1:2]})
	h.waitUntilSynced()
	h.expectSubmission("of the next transfer", transfers[2:3], "pending")
	next := transfers[3]
	unsigned, foreign := h.alterTransfer(next, raiseAmount), h.alterTransfer(next, raiseAmount)
	unsigned.Signature[0] ^= 1
	foreign.Signature = types.SignEd(h.Keys.GetEdKey(h.Genesis.Accounts[1].PublicKey), foreign.Transfer, types.Root{1})
	for _, refusal := range []struct {
		transfer     types.SignedTransfer
		code, status string
	}{
		{h.alterTransfer(next, func(t *types.Transfer) { t.Sender = 16 }), string(sdk.ErrUnknownSender), string(sdk.ErrTransferNotFound)},
		{h.alterTransfer(transfers[0], raiseAmount), string(sdk.ErrNonceReused), "rejected/superseded"},
		{unsigned, string(sdk.ErrBadSignature), string(sdk.ErrTransferNotFound)},
		{foreign, string(sdk.ErrBadSignature), string(sdk.ErrTransferNotFound)},
		{h.alterTransfer(transfers[1], raiseAmount), string(sdk.ErrNonceConflict), string(sdk.ErrTransferNotFound)},
		{h.alterTransfer(transfers[2], raiseAmount), string(sdk.ErrNonceConflict), string(sdk.ErrTransferNotFound)},
		{h.alterTransfer(transfers[4], func(t *types.Transfer) { t.Recipient = 16 }), string(sdk.ErrUnknownRecipient), string(sdk.ErrTransferNotFound)},
		{transfers[4], string(sdk.ErrNonceGap), string(sdk.ErrTransferNotFound)},
		{h.alterTransfer(next, func(t *types.Transfer) { t.PreviousHash[0] ^= 1 }), string(sdk.ErrWrongPreviousHash), string(sdk.ErrTransferNotFound)},
	} {
		batch := []types.SignedTransfer{refusal.transfer}
		status := h.expectSubmission("that breaks a rule", batch, refusal.code)[0]
		if refusal.code == string(sdk.ErrNonceGap) {
			expectEqual(h, "SUBMIT-7: expected_nonce", status.ExpectedNonce, 3)
		}
		h.expectStatuses("after "+refusal.code, append(batch, transfers[:4]...), refusal.status, "settled", "included", "pending", string(sdk.ErrTransferNotFound))
	}
	h.waitForMetric("puddlewick_pending_transfers", 1)
	h.expectAccount(requireValue(h.node.GetHeadAccount(h.ctx, 1))(h), h.chain.GetHead(), false)
	h.expectSubmission("of a mixed batch", []types.SignedTransfer{unsigned, next, next, h.alterTransfer(next, raiseAmount), transfers[4]},
		string(sdk.ErrBadSignature), "pending", "pending", string(sdk.ErrNonceConflict), "pending")
}

func checkPoolLimit(h *harness) {
	h.startReadyNode(5, "--pool-transfers", "4")
	first, second, third := h.buildTransfers(1, 3), h.buildTransfers(2, 2), h.buildTransfers(3, 1)
	h.expectSubmission("past a member's half", first, "pending", "pending", string(sdk.ErrPoolFull))
	h.expectSubmission("past the whole pool", append(second, third...), "pending", "pending", string(sdk.ErrPoolFull))
	h.expectSubmission("again into a full pool", first[:2], "pending", "pending")
	h.expectStatuses("after pool_full", append(third, first[2]), string(sdk.ErrTransferNotFound), string(sdk.ErrTransferNotFound))
	h.extendWith(types.BlockBody{Transfers: first[:2]})
	h.waitUntilSynced()
	h.expectSubmission("after the queue drained", append(third, first[2]), "pending", "pending")
}

func checkResubmission(h *harness) {
	h.startReadyNode(10)
	expired := builder.NewTransfer(1, 2, 5)
	expired.ExpirySlot = 1
	transfers := h.ChainTransfers(h.getState(), builder.NewTransfer(1, 2, 5), expired, builder.NewTransfer(1, 2, 2*initialBalance), builder.NewTransfer(1, 1, 0))
	expectTwice := func(stage string, expected ...string) []sdk.TransferStatus {
		h.expectSubmission(stage, transfers, expected...)
		submitted := h.expectSubmission(stage+", again", transfers, expected...)
		expectEqual(h, "statuses "+stage, h.getStatuses(transfers), submitted)
		expectEqual(h, "GET of a status "+stage, requireValue(h.node.GetTransferStatus(h.ctx, transfers[2].Transfer.ID()))(h), submitted[2])
		return submitted
	}
	expectTwice("before inclusion", slices.Repeat([]string{"pending"}, 4)...)
	h.waitForMetric("puddlewick_pending_transfers", 4)
	h.expectBytes("/puddlewick/v1/accounts/1/queue", encodeTransfers(transfers), false)
	h.expectBytes("/puddlewick/v1/accounts/1/queue?from_nonce=3", encodeTransfers(transfers[3:]), false)
	h.expectBytes("/puddlewick/v1/accounts/2/queue", nil, false)
	block := h.extendWith(types.BlockBody{Transfers: transfers}).Block
	h.waitUntilSynced()
	included := expectTwice("after inclusion", slices.Repeat([]string{"included"}, 4)...)
	expectEqual(h, "unfinalized transfers in the feed", len(requireValue(h.node.GetFeedPage(h.ctx, 1, sdk.Cursor{}, 10))(h).Items), 0)
	h.finalizeHead()
	final := expectTwice("after finality", "settled", "expired", "rejected/insufficient_funds", "settled")
	var items []sdk.FeedItem
	for index, transfer := range transfers {
		items = append(items, sdk.NewFeedItem(transfer.Transfer, block.Header, uint64(index), block.Body.Results[index]))
		items[index].ChainID = sdk.NewChainID(h.GenesisRoot)
		expectEqual(h, "final status", final[index], items[index].TransferStatus)
		expectEqual(h, "block and finalized of an included transfer", []any{included[index].BlockRoot, included[index].Finalized}, []any{block.Root(), false})
	}
	h.waitForMetric("puddlewick_pending_transfers", 0)
	expectEqual(h, "balance after resubmissions", requireValue(h.node.GetAccount(h.ctx, 1))(h).Balance, initialBalance-5)

	end := sdk.Cursor{Position: block.Header.Position.GetSuccessor(), ChainID: sdk.NewChainID(h.GenesisRoot)}
	expectedPage := sdk.FeedPage{Items: items, NextCursor: end, IsComplete: true}
	expectedPage.FinalizedPosition, expectedPage.FinalizedSlot = block.Header.Position, block.Header.Position.GetSlot()
	expectEqual(h, "the sender's feed", requireValue(h.node.GetFeedPage(h.ctx, 1, sdk.Cursor{}, 10))(h), expectedPage)
	expectEqual(h, "the recipient's feed", requireValue(h.node.GetFeedPage(h.ctx, 2, sdk.Cursor{}, 10))(h).Items, []sdk.FeedItem{items[0], items[2]})
	page := requireValue(h.node.GetFeedPage(h.ctx, 1, sdk.Cursor{}, 3))(h)
	expectEqual(h, "a feed in two pages", append(page.Items, requireValue(h.node.GetFeedPage(h.ctx, 1, page.NextCursor, 3))(h).Items...), items)
}

func checkDurability(h *harness) {
	h.startReadyNode(10)
	transfers := h.buildTransfers(1, 3)
	h.expectSubmission("before SIGKILL", transfers, "pending", "pending", "pending")
	restart := func() {
		h.node.killProcess()
		h.node.startProcess()
		h.waitUntilSynced()
	}
	restart()
	h.expectStatuses("after SIGKILL", transfers, "pending", "pending", "pending")
	parent := h.chain
	h.setChain(parent.Extend(4, types.BlockBody{Transfers: transfers[:2]}))
	h.waitUntilSynced()
	restart()
	h.expectStatuses("after inclusion and SIGKILL", transfers, "included", "included", "pending")
	h.setChain(parent.Extend(5, types.BlockBody{}))
	h.finalizeHead()
	h.expectStatuses("after a reorg", transfers, "pending", "pending", "pending")
	h.waitForMetric("puddlewick_pending_transfers", 3)
}

func checkSuperseded(h *harness) {
	h.startReadyNode(10)
	held := h.buildTransfers(1, 3)
	h.expectSubmission("of a chain", held, "pending", "pending", "pending")
	competing := []types.SignedTransfer{h.alterTransfer(held[0], raiseAmount)}
	h.extendWith(types.BlockBody{Transfers: competing})
	h.waitUntilSynced()
	h.expectStatuses("while the competing transfer is not finalized", append(competing, held...), "included", "pending", "pending", "pending")
	h.finalizeHead()
	const superseded = "rejected/superseded"
	h.waitUntilNoError("HOLD-3", func() error {
		return compareValues("statuses", describeStatuses(h.getStatuses(append(competing, held...))), []string{"settled", superseded, superseded, superseded})
	})
	h.node.stopProcess()
	h.node.startProcess()
	h.waitUntilSynced()
	h.expectStatuses("after a restart", held, superseded, superseded, superseded)
	h.expectSubmission("that continues the competing transfer", h.buildTransfers(1, 1), "pending")
}

func checkStaleKey(h *harness) {
	h.startReadyNode(10)
	old := h.buildTransfers(1, 1)
	h.expectSubmission("under the old key", old, "pending")
	rotation := h.BuildOperation(h.getState(), 1, types.RotateAccountKey{Account: 1, PublicKey: h.Keys.NewEdKey()})
	for range 2 {
		expectEqual(h, "root of a submitted operation", requireValue(h.node.SubmitOperation(h.ctx, rotation))(h), ssz.HashTreeRoot(&rotation.Operation))
	}
	h.extendWith(types.BlockBody{Operations: []types.SignedOperation{rotation}})
	h.waitUntilSynced()
	h.expectStatuses("after the rotation", old, "pending/stale_key")
	h.expectSubmission("under the replaced key", old, string(sdk.ErrBadSignature))
	h.expectSubmission("under the new key", h.buildTransfers(1, 1), "pending")
	h.expectStatuses("after signing again", old, "pending")
	foreign := h.BuildOperation(h.getState(), 2, types.RotateAccountKey{Account: 1, PublicKey: h.Keys.NewEdKey()})
	h.expectError(h.node.sendPost("/puddlewick/v1/operations", sszType, ssz.MarshalUnchecked(&foreign)), http.StatusBadRequest, sdk.Code(rule.NotAccountOwner))
}

func encodeTransfers(transfers []types.SignedTransfer) (body []byte) {
	for _, transfer := range transfers {
		body = transfer.AppendSSZ(body)
	}
	return body
}

// checkStaleLimit fills a member's half of the pool, and then makes those transfers stale.
func checkStaleLimit(h *harness) {
	h.startReadyNode(5, "--pool-transfers", "4")
	stale := h.buildTransfers(1, 2)
	h.expectSubmission("under the old key", stale, "pending", "pending")
	h.extendWithOperation(1, types.RotateAccountKey{Account: 1, PublicKey: h.Keys.NewEdKey()})
	h.waitUntilSynced()
	h.expectStatuses("after the rotation", stale, "pending/stale_key", "pending/stale_key")
	h.expectSubmission("of the same member and of another", append(h.buildTransfers(5, 1), h.buildTransfers(2, 1)...), string(sdk.ErrPoolFull), "pending")
	h.expectSubmission("of the stale transfers with new signatures", h.buildTransfers(1, 2), "pending", "pending")
}

func checkBulkSender(h *harness) {
	const memberLimit, bulkLimit = 2048, 2048 * 7 / 8
	h.startReadyNode(0, "--pool-transfers", fmt.Sprint(2*memberLimit))
	statuses := describeStatuses(requireValue(h.node.SubmitTransfers(h.ctx, h.buildTransfers(1, bulkLimit+1)))(h))
	expectEqual(h, "last statuses of a bulk file", statuses[bulkLimit-1:], []string{"pending", string(sdk.ErrPoolFull)})
	h.expectSubmission("of the same member's other account", h.buildTransfers(5, 1), "pending")
}

func checkUnfinalizedRecipient(h *harness) {
	h.startReadyNode(5)
	h.extendWithOperation(2, types.OpenAccounts{PublicKeys: []types.EdKey{h.Keys.NewEdKey()}})
	h.waitUntilSynced()
	transfers := h.ChainTransfers(h.getState(), builder.NewTransfer(1, signingAccountCount, 5))
	h.expectSubmission("to an account that only the head has", transfers, string(sdk.ErrRecipientNotFinalized))
	h.finalizeHead()
	h.expectSubmission("once that account is finalized", transfers, "pending")
}

// checkSupersededStale fills a member's half of the pool with transfers that become stale and then superseded.
func checkSupersededStale(h *harness) {
	const superseded = "rejected/superseded"
	h.startReadyNode(10, "--pool-transfers", "8")
	old := h.buildTransfers(1, 4)
	h.expectSubmission("under the old key", old, slices.Repeat([]string{"pending"}, 4)...)
	h.extendWithOperation(1, types.RotateAccountKey{Account: 1, PublicKey: h.Keys.NewEdKey()})
	h.waitUntilSynced()
	h.extendWith(types.BlockBody{Transfers: []types.SignedTransfer{h.alterTransfer(old[0], raiseAmount)}})
	h.waitUntilSynced()
	h.finalizeHead()
	h.waitForStatuses("HOLD-3", old, slices.Repeat([]string{superseded}, 4)...)
	others := h.buildTransfers(5, 4)
	h.expectSubmission("beside superseded transfers", others[:2], "pending", "pending")
	h.node.stopProcess()
	h.node.startProcess("--pool-transfers", "8", "--assume-synced")
	h.waitUntilSynced()
	h.expectSubmission("beside superseded transfers, after a restart", others[2:], "pending", "pending")
}

// checkSupersededPredecessor submits a transfer whose predecessors the node has only in a block that is then orphaned.
func checkSupersededPredecessor(h *harness) {
	h.startReadyNode(10)
	parent, transfers := h.chain, h.buildTransfers(1, 4)
	competing := h.alterTransfer(transfers[0], raiseAmount)
	h.setChain(parent.Extend(4, types.BlockBody{Transfers: transfers[:3]}))
	h.waitUntilSynced()
	h.expectSubmission("after included predecessors", transfers[3:], "pending")
	h.setChain(parent.Extend(5, types.BlockBody{Transfers: []types.SignedTransfer{competing}}))
	h.finalizeHead()
	h.waitForStatuses("HOLD-5", transfers[3:], "rejected/superseded")
}

func (h *harness) waitForStatuses(description string, transfers []types.SignedTransfer, expected ...string) {
	h.waitUntilNoError(description, func() error { return compareValues("statuses", describeStatuses(h.getStatuses(transfers)), expected) })
}
