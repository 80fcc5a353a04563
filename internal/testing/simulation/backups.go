package simulation

import (
	"fmt"

	"puddlewick.example/puddlewick/protocol/types"
)

// proposerLoss cuts a slot's proposer off without closing its connections, as the loss of a site does. A quorum
// then needs every other group.
type proposerLoss struct {
	slot uint64
	// cutFromMs, unless it is 0, is the time from which a push starts the loss, after recipientCount of its frames.
	cutFromMs      int64
	recipientCount int
	// builder is the node that started that push, and signer the proposer once it is lost.
	builder *nodeMachine
	signer  *signerMachine
	// isBackup is by group. It is false for the lost one, and for one that had already signed in the slot.
	isBackup [groupCount]bool
}

// planBackups loses a proposer before its slot, between two segments, and during a push.
func (w *world) planBackups() {
	const lossCount, periodSlots = 6, 5
	for index := range int64(lossCount) {
		slot := periodSlots * (index + 1)
		startMs, loss := w.getSlotStartMs(slot), &proposerLoss{slot: uint64(slot)}
		lossMs, description := startMs-maxSkewMs-1, "before its slot"
		if index > 0 {
			lossMs, description = startMs+w.drawMs(0, slotMs/4), "during its slot"
			w.scheduleAt(startMs+slotMs/12, w.banks[w.random.IntN(groupCount)].submitNewTransfer)
		}
		if index > 1 {
			loss.cutFromMs, loss.recipientCount = startMs+pickRandom[int64](w, -maxSkewMs, slotMs/12, slotMs/12), w.random.IntN(5)
			lossMs, description = startMs+slotMs/4, fmt.Sprintf("after %d frames of a push from %s on", loss.recipientCount, w.formatTime(loss.cutFromMs))
		}
		w.addFault(interval{startMs - maxSkewMs - 1, startMs + slotMs}, "the proposer is cut off "+description,
			func() { w.proposerLoss = loss }, func() { w.endProposerLoss(loss) })
		w.scheduleAt(lossMs, func() { w.loseProposer(loss) })
	}
}

// cutPush is called before a node sends a pushed segment. A node that passes one on is not the first to send it.
func (w *world) cutPush(node *nodeMachine, payload []byte) {
	loss := w.proposerLoss
	if loss == nil || loss.cutFromMs == 0 || loss.signer != nil {
		return
	}
	pushed := w.history.blocks[mustDecode[types.SignedBlock](payload).Root()]
	if loss.builder == nil && pushed.header.Position.GetSlot() == loss.slot && pushed.signedMs >= loss.cutFromMs {
		loss.builder = node
	}
	if loss.builder != node {
		return
	}
	if loss.recipientCount--; loss.recipientCount < 0 {
		w.writeTrace("%s is cut off during its push of %s", node.name, w.history.describeBlock(pushed.root))
		node.side = 1
		w.result.CutPushCount++
		w.loseProposer(loss)
	}
}

// loseProposer gives each group's first node a transfer that only a backup can include in this slot.
func (w *world) loseProposer(loss *proposerLoss) {
	if loss.signer != nil {
		return
	}
	latest := w.history.latest
	proposer := latest.header.Proposer
	if latest.header.Position.GetSlot() < loss.slot {
		proposer = w.chain.GetProposer(&latest.State.Core, loss.slot)
	}
	loss.signer = w.signers[proposer]
	loss.signer.side = 1
	w.writeTrace("%s is cut off", loss.signer.name)
	for index, bank := range w.banks[:groupCount] {
		signed := w.history.groups[index].lastSigned
		loss.isBackup[index] = index != loss.signer.index && (signed == nil || signed.header.Position.GetSlot() < loss.slot)
		w.scheduleAt(max(w.nowMs, w.getSlotStartMs(int64(loss.slot)))+2*maxSkewMs, bank.submitNewTransfer)
	}
}

// endProposerLoss checks, at the slot's end, that every node in the network has finalized a backup's segment.
func (w *world) endProposerLoss(loss *proposerLoss) {
	for _, node := range w.nodes {
		finalized := node.image.finalized
		position := finalized.header.Position
		isContinued := position.GetSlot() >= loss.slot && finalized.header.Proposer != uint64(loss.signer.index)
		if node.side == 0 && !isContinued && w.hasLiveBackup(finalized, loss) {
			w.reportViolation("SEGMENT-VIEW-1", "%s has finalized=%s at the end of slot=%d, expected a backup's segment after the loss of %s",
				node.name, w.history.describeBlock(finalized.root), loss.slot, loss.signer.name)
		}
		node.side = 0
	}
	w.proposerLoss, loss.signer.side = nil, 0
}

// hasLiveBackup reports whether a group that can still sign is drawn for a view that remains after parent.
func (w *world) hasLiveBackup(parent *block, loss *proposerLoss) bool {
	view := uint64(1)
	if position := parent.header.Position; position.GetSlot() == loss.slot {
		view += position.GetView()
	}
	for ; view < types.ViewCount; view++ {
		if loss.isBackup[w.chain.GetViewProposer(&parent.State.Core, loss.slot, view)] {
			return true
		}
	}
	return false
}
