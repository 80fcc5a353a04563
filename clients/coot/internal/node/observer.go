package node

import (
	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/grid"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

// HandleUpdate implements chain.Observer. Signers come first, because their votes are on the critical path.
func (n *core) HandleUpdate(update *chain.Update) {
	n.signers.HandleUpdate(update)
	old, view := update.Old, update.New
	if block := update.Imported; block != nil {
		if block.Header.Position.IsInitial() {
			n.pushes.noteInitialImport(block.Root, n.clock.Elapsed())
			if n.IsReady() {
				n.updateBuildLimit(block)
			}
		}
		n.pool.NoteImport(block, update.ImportedState)
		n.noteSegment(update)
		for _, imported := range update.ListImported() {
			n.noteImportedBlock(imported)
		}
		n.passImportToGrid(update)
		n.metrics.ImportSeconds.Observe(update.ImportDuration.Seconds())
		n.logger.Debug("imported a block", "slot", block.Header.GetSlot(), "root", block.Root, "transfer_count", len(block.Body.Transfers),
			"duration", update.ImportDuration)
	}
	if view.ReorgCount != old.ReorgCount && !update.IsCheckpointSync {
		n.metrics.Reorgs.Inc()
		n.logger.Info("reorg", "old_head_slot", old.Head.Header.GetSlot(), "head_slot", view.Head.Header.GetSlot(), "fork_slot", update.Fork.GetSlot())
	}
	if epoch := n.chain.Network.GetEpoch(view.Source.GetSlot()); epoch != n.chain.Network.GetEpoch(old.Source.GetSlot()) {
		n.logger.Info("finalized an epoch", "epoch", epoch, "root", view.Checkpoint.Root, "head_slot", view.Head.Header.GetSlot())
	}
	n.events.HandleUpdate(n.chain, update, n.RefreshState() == syncer.Ready)
	if view.Finalized.Root != old.Finalized.Root || view.Horizon != old.Horizon {
		n.measureFinality(update)
	}
	if view.Head.Root != old.Head.Root {
		n.proposer.headChangedAt.Store(int64(n.clock.Elapsed()))
		if view.Head.Header.GetSlot() == old.Head.Header.GetSlot() && n.chain.GetSegmentLimit() > 1 || n.pool.IsStreaming() {
			n.SendStatusToNextPeer()
		} else {
			n.BroadcastStatus()
		}
		n.scheduleEcho(view.Head)
		n.validator.ExpireMessages()
		n.forwardSignal.Notify() // The pool follows the head at its next use, so an import never reads the held log.
	}
	n.proposer.signal.Notify()
	if view.Waiting != nil {
		n.syncer.Signal.Notify()
	}
	if !n.chain.IsPinEstablished() {
		n.backfillSignal.Notify()
	}
}

// noteImportedBlock does what needs no post-state.
func (n *core) noteImportedBlock(block *types.Block) {
	n.validator.PoolIncludedEvidence(&block.Body)
	n.exchange.HandleImport(block)
	n.reportEquivocation(block.GetSignedHeader())
	n.metrics.ImportedBlocks.Inc()
	n.importedTransfers.Add(uint64(len(block.Body.Transfers)))
	n.metrics.ImportedTransfers.Add(float64(len(block.Body.Transfers)))
	n.metrics.ImportedBlockBytes.Add(float64(block.CountBytes()))
}

func (n *core) passImportToGrid(update *chain.Update) {
	if !n.IsReady() {
		return
	}
	block := update.Imported
	data := update.ImportedState.GetVoteData(block.Root)
	if int64(data.GetSlot()) >= n.getClockSlot() {
		n.StartJob(func() { n.chain.Processor.PrepareVote(data) })
	}
	n.votes.applyEvent(func(votes *grid.Pool) {
		votes.HandleImport(&data)
		if block.Root == update.New.Head.Root && len(block.Body.Certificates) > 0 && update.ImportedState.SlotSegmentCount <= 1 {
			votes.HandleHeadCertificates(block.Body.Certificates)
		}
	})
}

// HandleFailedBlock implements chain.Observer.
func (n *core) HandleFailedBlock(failure *chain.Failure) {
	n.exchange.StopRequests(failure.Root)
	n.reportEquivocation(types.SignedBlockHeader{Header: failure.Header, Signature: failure.Signature})
	n.metrics.FailedBlocks.Inc()
	n.logger.Warn("a correctly signed block failed", "root", failure.Root, "slot", failure.Header.GetSlot(), "error", failure.Cause)
}

// HandleDivergence implements chain.Observer and the report of FC-DIVERGE-2.
func (n *core) HandleDivergence(failure *chain.Failure) {
	n.logger.Error("diverged: a block that fails on this node has a certificate", "root", failure.Root, "slot", failure.Header.GetSlot(),
		"position", failure.Header.Position.Encoded, "code", types.GetCode(failure.Cause), "error", failure.Cause)
	n.stateSignal.Notify()
	n.StartJob(func() {
		if err := n.SaveDivergence(failure); err != nil {
			n.logger.Error("cannot save the divergence", "error", err)
		}
	})
}
