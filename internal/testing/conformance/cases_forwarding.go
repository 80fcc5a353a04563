package conformance

import (
	"net"
	"slices"
	"time"

	"puddlewick.example/puddlewick/internal/direct"
	"puddlewick.example/puddlewick/protocol/types"
)

// backlogBlockLimit exceeds every queue of these cases, so that it limits nothing.
const backlogBlockLimit = 16_000

// minBacklogLimit is the least limit of FORWARD-3, step 7.
const minBacklogLimit = 256

func getForwardingCases() []testCase {
	return []testCase{
		{"direct/forwarding_backlog", "FORWARD-3", checkBacklogForwarding},
		{"direct/forwarding_absent_proposers", "FORWARD-3", checkAbsentProposerForwarding},
		{"direct/forwarding_repeat", "FORWARD-3", func(h *harness) { checkRepeatedForwarding(h, slotDuration) }},
		{"segments/forwarding_repeat", "FORWARD-3 SEGMENT-FORWARD-1", func(h *harness) { checkRepeatedForwarding(h, slotDuration/10) }},
		{"direct/forwarding_slow_reader", "FORWARD-3", checkSlowForwardingReader},
		{"direct/build_limit", "FORWARD-5 FORWARD-6", checkBuildLimit},
	}
}

// listBatches returns the batches that the server has read on any connection, for firstSlot and later ones.
func (s *directServer) listBatches(firstSlot uint64) (batches []*direct.TransferBatch) {
	for _, client := range s.getClients() {
		batches = append(batches, getMessages[*direct.TransferBatch](client)...)
	}
	return slices.DeleteFunc(batches, func(batch *direct.TransferBatch) bool { return batch.Slot < firstSlot })
}

// waitForBatch announces server as every proposer's node until it has a batch for firstSlot or a later one, and returns that slot.
func (h *harness) waitForBatch(server *directServer, firstSlot uint64) uint64 {
	h.waitUntil("the node forwards its queue", func() bool {
		h.publishValue(h.peer, "route", h.buildRoute(h.getClockSlot()+2, server.key, server.address))
		return len(server.listBatches(firstSlot)) > 0
	})
	return server.listBatches(firstSlot)[0].Slot
}

func (h *harness) submitPending(sender uint64, count int) []types.SignedTransfer {
	transfers := h.buildTransfers(sender, count)
	h.expectSubmission("of a queue", transfers, slices.Repeat([]string{"pending"}, count)...)
	return transfers
}

// checkRepeatedForwarding has blocks that never include the node's transfer.
func checkRepeatedForwarding(h *harness, segmentInterval time.Duration) {
	h.startReadyNodeOn(networkOptions{clockSlot: 3, segmentIntervalMs: uint64(segmentInterval.Milliseconds())})
	h.isPlaying = true
	server := h.startDirectServer(h.newMemberOptions(unstakedMember))
	h.submitPending(1, 1)
	h.waitForBatch(server, h.waitForBatch(server, 0)+4)
	for _, client := range server.getClients() {
		batches := getMessages[*direct.TransferBatch](client)
		for index := 1; index < len(batches); index++ {
			h.expectTrue(batches[index].Slot != batches[index-1].Slot+1, "the node sent a transfer on one connection for slot=%d and for slot=%d, "+
				"expected a slot between them", batches[index-1].Slot, batches[index].Slot)
		}
	}
}

// waitForEndNonce waits until the node has sent all that it sends for some slot from firstSlot on, and returns the highest forwarded
// nonce plus 1. That shows the limit, whatever the node leaves out.
func (h *harness) waitForEndNonce(server *directServer, firstSlot uint64) (endNonce uint64) {
	h.waitForBatch(server, h.waitForBatch(server, firstSlot)+1)
	for _, batch := range server.listBatches(firstSlot) {
		for _, signed := range batch.Transfers {
			endNonce = max(endNonce, signed.Transfer.Nonce+1)
		}
	}
	return endNonce
}

// checkBacklogForwarding has a late block, which sets a build limit, and then one block in a long stall.
func checkBacklogForwarding(h *harness) {
	const lateCount, includedCount = 2000, 1000
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 2 * time.Second, maxTransfersPerBlock: backlogBlockLimit})
	h.connectVoucher()
	lateSlot := h.waitForNewSlot()
	lateChain := h.chain.ExtendCertified(lateSlot, types.BlockBody{Transfers: h.buildTransfers(2, lateCount)})
	h.waitForSlot(lateSlot + 1)
	h.setChain(lateChain)
	h.waitUntilSynced()
	server := h.startDirectServer(h.newMemberOptions(unstakedMember))
	transfers := h.submitPending(1, 5*includedCount)
	expectEqual(h, "count of transfers that are forwarded after four slots without a block", h.waitForEndNonce(server, h.getClockSlot()+5), minBacklogLimit)

	slot := h.waitForNewSlot()
	h.setChain(h.chain.ExtendCertified(slot, types.BlockBody{Transfers: transfers[:includedCount]}))
	h.waitUntilSynced()
	expectEqual(h, "count of transfers that are forwarded two slots after a block", h.waitForEndNonce(server, h.getClockSlot()+3)-includedCount, minBacklogLimit)
	limit := h.waitForEndNonce(server, slot+1) - includedCount
	h.expectTrue(minBacklogLimit < limit && limit <= 2*includedCount, "the node forwarded %d transfers for a slot after a block, expected %d to %d",
		limit, minBacklogLimit+1, 2*includedCount)
}

// checkAbsentProposerForwarding has no late block, so only slots with a block can start a backlog.
func checkAbsentProposerForwarding(h *harness) {
	const queuedCount = 2000
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 2 * time.Second, maxTransfersPerBlock: backlogBlockLimit})
	h.connectVoucher()
	server := h.startDirectServer(h.newMemberOptions(unstakedMember))
	h.submitPending(1, queuedCount)
	expectEqual(h, "count of transfers that are forwarded after four slots without a block", h.waitForEndNonce(server, h.getClockSlot()+5), queuedCount)
	for range 4 {
		h.extendAt(h.waitForNewSlot())
		h.waitUntilSynced()
		h.waitForSlot(h.getClockSlot() + 1)
	}
	expectEqual(h, "count of transfers that are forwarded after four empty blocks", h.waitForEndNonce(server, h.getClockSlot()+2), minBacklogLimit)
}

// checkSlowForwardingReader has a proposer's node that reads nothing before its slot.
func checkSlowForwardingReader(h *harness) {
	const readBufferBytes, maxBatchLength, maxBufferedCount = 64 << 10, 256, 3000
	h.startReadyNodeOn(networkOptions{clockSlot: 3, slotDuration: 3 * time.Second, maxTransfersPerBlock: backlogBlockLimit})
	h.isPlaying = true
	h.submitPending(1, 10_000)
	slot := h.getClockSlot() + 2
	server := h.startDelayedDirectServer(h.newMemberOptions(unstakedMember), func(socket *net.TCPConn) {
		h.expectTrue(socket.SetReadBuffer(readBufferBytes) == nil, "set the read buffer")
		time.Sleep(time.Until(time.UnixMilli(h.Config.SlotStartMs(slot) + 100)))
	})
	h.waitForBatch(server, slot+1)
	count := 0
	for _, batch := range server.listBatches(0) {
		h.expectTrue(len(batch.Transfers) <= maxBatchLength, "a batch has %d transfers, expected at most %d", len(batch.Transfers), maxBatchLength)
		if batch.Slot == slot {
			count += len(batch.Transfers)
		}
	}
	h.expectTrue(count <= maxBufferedCount, "%d transfers arrived after their slot's start, expected at most the %d that sockets hold", count, maxBufferedCount)
}

// checkBuildLimit has a block arrive after its slot, and the next in time. With N = 1, SEGMENT-SHARE-1 limits nothing.
func checkBuildLimit(h *harness) {
	const clockSlot, lateCount = 5, 4000
	h.startReadyNodeOn(networkOptions{
		clockSlot: clockSlot, slotDuration: longSlotDuration, segmentIntervalMs: uint64(longSlotDuration.Milliseconds()), maxTransfersPerBlock: backlogBlockLimit,
	})
	signers := h.attachAllSigners()
	h.submitPending(2, 10_000)
	// importBlock returns the bounds of FORWARD-6's t.
	importBlock := func(slot uint64, transfers []types.SignedTransfer) (minDelay, maxDelay float64) {
		getDelay := func() float64 {
			return time.Since(time.UnixMilli(h.Config.SlotStartMs(slot))).Seconds() / longSlotDuration.Seconds()
		}
		chain := h.chain.ExtendCertified(slot, types.BlockBody{Transfers: transfers})
		minDelay = getDelay()
		h.setChain(chain)
		h.waitUntilSynced()
		h.waitSlots(1) // The API may show the head first.
		return minDelay, getDelay()
	}
	expectBuild := func(description string, slot uint64, minCount, maxCount float64) {
		proposals := exchangeFrames[*direct.BuildResponse](h, signers[h.getProposer(slot)], &direct.BuildRequest{Slot: slot}).Proposals
		h.requireTrue(len(proposals) == 1, "SERVE-4: proposal count=%d, expected 1", len(proposals))
		count := float64(proposals[0].Manifest.TransferCount)
		h.expectTrue(minCount-4 <= count && count <= maxCount+4, "transfer count=%.0f %s, expected %.0f to %.0f", count, description, minCount, maxCount)
	}
	minDelay, maxDelay := importBlock(clockSlot-1, h.buildTransfers(1, lateCount))
	minLimit, maxLimit := lateCount/maxDelay, lateCount/minDelay
	expectBuild("after a late block", clockSlot, minLimit, maxLimit)
	minDelay, maxDelay = importBlock(clockSlot, nil)
	expectBuild("after a block in time", clockSlot+1, minLimit/max(maxDelay, 0.5), maxLimit/max(minDelay, 0.5))
}
