package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/edverify"
	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

func (c *ChainService) publishSnapshot() *Snapshot {
	n := c.node
	old, clockSlot := n.snapshot.Load(), n.GetClockSlot()
	snapshot := &Snapshot{
		Reader: history.Reader{View: c.chain.GetView(), Store: n.store, Config: &n.Network.Config},
		State:  c.state, StateSince: time.Now(), IsPinned: c.isPinned,
	}
	isSamePeriod := old != nil && old.State == snapshot.State && !c.hasPausedWhileSyncing()
	if isSamePeriod {
		snapshot.StateSince = old.StateSince
	}
	if old != nil {
		snapshot.updateRemovalTimes(old)
		snapshot.drainEndSlot = old.estimateDrainEndSlot(clockSlot)
	}
	n.snapshot.Store(snapshot)
	if !isSamePeriod && snapshot.State == syncer.StateSyncing {
		n.lastTickSlot.Store(clockSlot)
	}
	return snapshot
}

// publishChanges tells every service what has changed in the chain or the sync state, those that
// advance finality first.
func (c *ChainService) publishChanges() {
	n := c.node
	n.segments.notifyChange()
	c.logUpgradeWarning()
	c.updateHalt()
	c.updateTargets()
	old, chainEvents := n.snapshot.Load(), c.chain.TakeEvents()
	if len(chainEvents) == 0 && old.State == c.state && old.IsPinned == c.isPinned && c.chain.IsCurrent(old.View) {
		if c.hasPausedWhileSyncing() {
			c.publishSnapshot() // Starts a new period of syncing (SYNC-ROUND-4).
		}
		return
	}
	current := c.publishSnapshot()
	hasNewState, hasNewHead := old.State != current.State, old.GetHead() != current.GetHead()
	n.Votes.updateChain(current)
	if !slices.EqualFunc(old.HeadCore.Members, current.HeadCore.Members, func(a, b types.Member) bool { return a.IsActive == b.IsActive }) {
		n.Host.CheckPeers(true, n.GetTimeMs()) // By the scheduler's next check, sync may be far past a removal (CRED-6).
	}
	n.segmentStatus.sendChange()
	n.signers.reportChanges(old, current, chainEvents)
	if hasNewState {
		c.handleNewState(current)
	}
	if hasNewState || old.HeadSchedule.Root != current.HeadSchedule.Root {
		c.updateLinks(current)
	}
	for _, event := range chainEvents {
		c.handleChainEvent(event)
	}
	if c.publishedHead == current.GetHead() {
		c.publishedChain = current.Entries
	}
	c.reportFinality(old, current)
	if hasNewHead {
		n.segments.noteHead(current.GetHead())
		n.echoes.noteHead(current.GetHead())
		n.forwarding.noteClockSlot()
		c.pool.HasStallBacklog = c.chain.HasStallBacklog()
		n.ExitOnError(c.pool.UpdateHead(c.chain.GetHeadState(), findAncestorHeight(old.GetHead(), chainEvents)))
		n.omissions.checkHead(current)
		c.validator.ExpireOperations(n.GetTimeMs())
	}
	if hasNewState || hasNewHead {
		isNewSlot := old.GetHead().Header.GetSlot() != current.GetHead().Header.GetSlot()
		if hasNewState || n.GetSegmentLimit() == 1 || isNewSlot && !n.segments.isStreaming() { // SEGMENT-STATUS-2
			n.Host.BroadcastStatus()
		} else {
			n.Host.SendStatusInRotation()
		}
		n.forwarding.forwardTransfers(false)
		n.previews.startPublishing()
	}
	n.proposals.requestSums()
}

// findAncestorHeight returns the height up to which the old head's chain is unchanged, or 0 after a checkpoint sync.
func findAncestorHeight(oldHead *chain.Entry, chainEvents []chain.Event) uint64 {
	height := oldHead.Header.Height
	for _, event := range chainEvents {
		if head, isHead := event.(chain.HeadEvent); isHead && head.Ancestor == nil {
			return 0
		} else if isHead {
			height = min(height, head.Ancestor.Header.Height)
		}
	}
	return height
}

func (c *ChainService) handleNewState(current *Snapshot) {
	n := c.node
	n.Logger.Info("sync state changed", "state", current.State.String(), "head_slot", current.GetHead().Header.GetSlot(), "clock_slot", n.GetClockSlot())
	if !current.State.IsHalted() { // A halted node keeps what it had, to learn routes.
		n.ExitOnError(n.Host.SetSubscribed(current.IsReady()))
	}
	if current.IsReady() {
		n.Host.CheckPeers(false, n.GetTimeMs()) // Disconnects the unverified peers.
		n.clearRefusingMembers()
	}
	n.Syncer.Wake()
	n.roundTrips.wakeUp()
}

func (c *ChainService) updateLinks(current *Snapshot) {
	var members []uint64
	if current.IsReady() {
		members = current.HeadSchedule.ListStakedMembers()
	}
	c.node.Links.SetMembers(members)
}

func (c *ChainService) reportFinality(old, current *Snapshot) {
	n := c.node
	if current.IsPinned {
		n.Events.PublishFinality(old.View, current.View)
	}
	n.Metrics.finality.observeBlocks(current.View)
	if current.GetFinalized() != old.GetFinalized() {
		n.Metrics.finality.observeTransfers(c.chain.GetFinalizedState())
		n.Logger.Debug("block finalized", "slot", current.GetFinalized().Header.GetSlot())
	}
	if current.FinalizedEpoch > old.FinalizedEpoch {
		n.Logger.Info("epoch finalized", "epoch", current.FinalizedEpoch, "slot", current.Checkpoint.GetSlot(),
			"state_root", fmt.Sprintf("%#x", current.Checkpoint.StateRoot))
	}
}

func (c *ChainService) handleChainEvent(event chain.Event) {
	n := c.node
	switch typed := event.(type) {
	case chain.ImportEvent:
		c.handleImport(typed)
	case chain.HeadEvent:
		if typed.IsReorg() {
			n.Metrics.reorgs.Inc()
			n.Logger.Info("reorg", "old_head_slot", typed.Old.Header.GetSlot(), "new_head_slot", typed.New.Header.GetSlot(),
				"ancestor_slot", typed.Ancestor.Header.GetSlot())
		}
		if c.isReady() {
			c.publishHead(typed)
		}
	case chain.FailureEvent:
		n.Metrics.failedBlocks.Inc()
		n.Logger.Warn("a correctly signed block failed (FC-DIVERGE-1)", describeFailure(typed.Failure)...)
		n.Gossip.compareHeader(typed.Failure.Block)
	}
}

// publishHead describes a head change relative to the previous head event, which precedes any period of syncing.
func (c *ChainService) publishHead(event chain.HeadEvent) {
	n := c.node
	if c.publishedHead != nil && c.publishedHead != event.Old {
		ancestor, err := n.snapshot.Load().FindCommonAncestor(c.publishedChain)
		if errors.Is(err, history.ErrUnavailable) { // After a checkpoint sync the node cannot tell.
			n.Events.CloseReorgStreams()
		} else {
			n.ExitOnError(err)
		}
		event.Old, event.Ancestor = c.publishedHead, ancestor
	}
	c.publishedHead = event.New
	n.Events.PublishHead(event)
}

// minHighThroughputTransfers is the average block size from which faster verification is worth its memory.
const minHighThroughputTransfers = 16_384

func (c *ChainService) handleImport(event chain.ImportEvent) {
	n, slot := c.node, event.Entry.Header.GetSlot()
	n.Metrics.countImport(event.Block)
	n.Metrics.finality.noteImport(event.Entry)
	n.segmentStatus.noteImport(slot)
	n.forwarding.noteImport(event)
	n.omissions.noteImport(event.Entry)
	n.segmentLinks.fallback.noteImport(event.Entry)
	if n.Metrics.recentBlockBytes.Load() >= minHighThroughputTransfers*types.TransferSize {
		edverify.EnableHighThroughput()
	}
	n.Transfers.partRoots.Add(event.Entry.Root, event.Block.Body.GetPartRoots())
	c.lastImportedSlot = max(c.lastImportedSlot, slot)
	n.previews.expirePreviews()
	n.Gossip.compareHeader(event.Block)
	c.validator.PoolBlockEvidence(&event.Block.Body)
	if event.Signers != nil && event.Entry == c.chain.GetHead() {
		n.Votes.handleEvent(grid.VotersObserved{BlockSlot: event.Block.Body.Certificates[0].Data.GetBlockSlot(), GroupIDs: event.Signers,
			Committee: event.ParentCommittee})
	}
	if c.isReady() {
		n.proposals.noteImport(event.Block)
		n.Votes.handleEvent(grid.BlockImported{Data: event.Entry.GetVoteData()})
		go n.Votes.hashExpectedVotes(event.Entry)
		n.Events.PublishImport(event.Entry)
	}
	n.Logger.Debug("block imported", "slot", slot, "transfers", event.Block.Body.Transfers.Len())
}

func describeFailure(failure *chain.Failure) []any {
	return []any{
		"block_root", fmt.Sprintf("%#x", failure.Root), "slot", failure.Block.Header.GetSlot(), "position", failure.Block.Header.Position.Encoded,
		"code", types.GetCode(failure.Err), "error", failure.Err,
	}
}

// updateHalt enters and leaves the states diverged (FC-DIVERGE-2, FC-DIVERGE-3) and upgrade_required (FC-UPGRADE-1).
func (c *ChainService) updateHalt() {
	failure := c.chain.GetDivergence()
	if failure != nil && failure != c.divergence {
		c.exportDivergence(failure)
	}
	c.divergence = failure
	switch {
	case c.chain.IsUpgradeRequired(c.node.GetTimeMs()):
		c.state = syncer.StateUpgradeRequired
	case failure != nil:
		c.state = syncer.StateDiverged
	case c.state.IsHalted():
		c.state = syncer.StateSyncing
	}
}

func (c *ChainService) exportDivergence(failure *chain.Failure) {
	n := c.node
	directory := filepath.Join(n.Options.DataDirectory, "diverged", fmt.Sprintf("%#x", failure.Root))
	n.Logger.Error("diverged: the network certified a block that fails here (FC-DIVERGE-2)", append(describeFailure(failure), "directory", directory)...)
	preState, postState, err := c.chain.ExportDivergence()
	n.ExitOnError(errors.Join(err, os.MkdirAll(directory, 0o700)))
	for name, data := range map[string][]byte{"pre_state.ssz": preState, "block.ssz": ssz.Encode(failure.Block), "post_state.ssz": postState} {
		n.ExitOnError(os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
}
