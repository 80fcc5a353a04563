package node

import (
	"strconv"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/grid"
	"puddlewick.example/puddlewick/clients/heron/internal/pool"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// SendOnLink implements core.Environment.
func (n *node) SendOnLink(key types.EdKey, frame wire.Frame) { n.direct.Links.SendFrame(key, frame) }

// BanOrigin implements core.Environment.
func (n *node) BanOrigin(origin grid.Origin, cause error) { n.direct.BanOrigin(origin, cause) }

// SetVoteTimer implements core.Environment.
func (n *node) SetVoteTimer(wait time.Duration) {
	if wait < 0 {
		n.voteTimer.Stop()
	} else {
		n.voteTimer.Reset(wait)
	}
}

// RequestBuilderParts implements core.Environment.
func (n *node) RequestBuilderParts(builder wire.RouteNode, parts *wire.PartSet) {
	n.direct.Forwarder.RequestBuilderParts(builder, parts)
}

// OnAssemblyStarted implements core.Environment.
func (n *node) OnAssemblyStarted() { n.ScheduleParts() }

// OnVoteActions implements core.Environment.
func (n *node) OnVoteActions(actions *grid.Actions) { n.metrics.CountVoteActions(actions) }

// OnChainChange implements core.Environment.
func (n *node) OnChainChange(previous, current *chain.View, imported *chain.Import) {
	if imported != nil {
		block := imported.Block
		transferCount := max(uint64(len(block.Body.Transfers)), imported.PostState.Core.SlotTransferCount)
		n.collector.recordBlock(block.Header.GetSlot(), transferCount, current.IsHeadBulk(n.core.Config))
		n.metrics.ImportedBlocks.Inc()
		n.metrics.ImportedTransfers.Add(float64(len(block.Body.Transfers)))
		n.metrics.ImportedBlockBytes.Add(float64(ssz.GetSize(&block.SignedBlock)))
		n.metrics.ImportSeconds.Observe(imported.Duration.Seconds())
		log := n.logger.Debug
		if n.core.IsReady() {
			log = n.logger.Info
		}
		log("imported a block", "slot", block.Header.GetSlot(), "position", block.Header.Position, "root", block.Root, "transfers", len(block.Body.Transfers),
			"duration", imported.Duration.Round(10*time.Microsecond), "justified_slot", block.Header.JustifiedPosition.GetSlot(),
			"finalized_slot", current.Finalized.Header.GetSlot())
	}
	if finalized := &current.Finalized.Header; finalized.Position != previous.Finalized.Header.Position {
		slot := finalized.GetSlot()
		n.logger.Debug("finalized a block", "slot", slot, "position", finalized.Position,
			"slot_offset_ms", n.core.Chain.Clock.NowMs()-n.core.Config.SlotStartMs(int64(slot)))
	}
	if current.ReorgCount != previous.ReorgCount {
		if isOrphaned, _ := n.core.Chain.IsOrphaned(previous.Head, current.ForkPosition); isOrphaned {
			n.metrics.Reorgs.Inc()
			n.logger.Info("the head moved to another branch",
				"old_slot", previous.Head.Header.GetSlot(), "new_slot", current.Head.Header.GetSlot(), "fork_slot", current.ForkPosition.GetSlot())
		}
	}
	n.api.HandleChainChange(previous, current, imported)
}

// OnFailedBlock implements core.Environment.
func (n *node) OnFailedBlock() { n.metrics.FailedBlocks.Inc() }

// reportOmission implements the warning and the metric of SEGMENT-OMIT-1.
func (n *node) reportOmission(omission *pool.Omission) {
	members := n.core.Chain.GetView().HeadState.Core.Members
	if omission.Member >= uint64(len(members)) { // A reorg has removed the member.
		return
	}
	name := members[omission.Member].FormatName()
	n.metrics.OmittingSlots.WithLabelValues(strconv.FormatUint(omission.Member, 10), name).Inc()
	n.logger.Warn("a proposer omits transfers", "rule", "SEGMENT-OMIT-1", "slot", omission.Slot,
		"member", omission.Member, "name", name, "sender", omission.Sender)
}
