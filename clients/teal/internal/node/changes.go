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

func (l *Ledger) publishSnapshot() *Snapshot {
	n := l.node
	old, clockSlot := n.snapshot.Load(), n.GetClockSlot()
	snapshot := &Snapshot{
		Reader: history.Reader{View: l.chain.GetView(), Store: n.store, Config: &n.Network.Config},
		State:  l.machine.State, StateSince: time.Now(), IsPinned: l.isPinned,
	}
	isSamePeriod := old != nil && old.State == snapshot.State && !l.hasPausedWhileSyncing()
	if isSamePeriod {
		snapshot.StateSince = old.StateSince
	}
	if old != nil {
		snapshot.updateRemovalTimes(old)
	}
	n.snapshot.Store(snapshot)
	if !isSamePeriod && snapshot.State == syncer.StateSyncing {
		n.lastTickSlot.Store(clockSlot)
	}
	return snapshot
}

// publishChanges tells every service what has changed in the chain or the sync state, those that
// advance finality first.
func (l *Ledger) publishChanges() {
	n := l.node
	l.updateHalt()
	l.updateTargets()
	old, chainEvents := n.snapshot.Load(), l.chain.TakeEvents()
	if len(chainEvents) == 0 && old.State == l.machine.State && old.IsPinned == l.isPinned && l.chain.IsCurrent(old.View) {
		if l.hasPausedWhileSyncing() {
			l.publishSnapshot() // Starts a new period of syncing (SYNC-ROUND-4).
		}
		return
	}
	current := l.publishSnapshot()
	hasNewState, hasNewHead := old.State != current.State, old.GetHead() != current.GetHead()
	n.Votes.updateChain(current)
	if !slices.EqualFunc(old.HeadCore.Members, current.HeadCore.Members, func(a, b types.Member) bool { return a.IsActive == b.IsActive }) {
		n.Host.CheckPeers(true, n.GetTimeMs()) // By the scheduler's next check, sync may be far past a removal (CRED-6).
	}
	n.signers.reportChanges(old, current, chainEvents)
	if hasNewState {
		l.handleNewState(current)
	}
	if hasNewState || old.HeadSchedule.Root != current.HeadSchedule.Root {
		l.updateLinks(current)
	}
	for _, event := range chainEvents {
		l.handleChainEvent(event)
	}
	if l.publishedHead == current.GetHead() {
		l.publishedChain = current.Entries
	}
	l.reportFinality(old, current)
	if hasNewHead {
		l.pool.HasStallBacklog = l.chain.HasStallBacklog()
		n.ExitOnError(l.pool.UpdateHead(l.chain.GetHeadState(), findAncestorHeight(old.GetHead(), chainEvents)))
		l.validator.ExpireOperations(n.GetTimeMs())
	}
	if hasNewState || hasNewHead {
		n.Host.BroadcastStatus()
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

func (l *Ledger) handleNewState(current *Snapshot) {
	n := l.node
	n.Logger.Info("sync state changed", "state", current.State.String(), "head_slot", current.GetHead().Header.Slot, "clock_slot", n.GetClockSlot())
	if !current.State.IsHalted() { // A halted node keeps what it had, to learn routes.
		n.ExitOnError(n.Host.SetSubscribed(current.IsReady()))
	}
	if current.IsReady() {
		n.Host.CheckPeers(false, n.GetTimeMs()) // Disconnects the unverified peers.
		n.clearRefusingMembers()
	}
	n.Syncer.Wake()
}

func (l *Ledger) updateLinks(current *Snapshot) {
	var members []uint64
	if current.IsReady() {
		members = current.HeadSchedule.ListStakedMembers()
	}
	l.node.Links.SetMembers(members)
}

func (l *Ledger) reportFinality(old, current *Snapshot) {
	n := l.node
	if current.IsPinned {
		n.Events.PublishFinality(old.View, current.View)
	}
	if current.GetFinalized() != old.GetFinalized() {
		n.Logger.Debug("block finalized", "slot", current.GetFinalized().Header.Slot)
	}
	if current.FinalizedEpoch > old.FinalizedEpoch {
		n.Logger.Info("epoch finalized", "epoch", current.FinalizedEpoch, "slot", current.Checkpoint.Slot, "state_root", fmt.Sprintf("%#x", current.Checkpoint.StateRoot))
	}
}

func (l *Ledger) handleChainEvent(event chain.Event) {
	n := l.node
	switch typed := event.(type) {
	case chain.ImportEvent:
		l.handleImport(typed)
	case chain.HeadEvent:
		if typed.IsReorg() {
			n.Metrics.reorgs.Inc()
			n.Logger.Info("reorg", "old_head_slot", typed.Old.Header.Slot, "new_head_slot", typed.New.Header.Slot, "ancestor_slot", typed.Ancestor.Header.Slot)
		}
		if l.isReady() {
			l.publishHead(typed)
		}
	case chain.FailureEvent:
		n.Metrics.failedBlocks.Inc()
		n.Logger.Warn("a correctly signed block failed (FC-DIVERGE-1)", describeFailure(typed.Failure)...)
		n.Gossip.compareHeader(typed.Failure.Block)
	}
}

// publishHead describes a head change relative to the previous head event, which precedes any period of syncing.
func (l *Ledger) publishHead(event chain.HeadEvent) {
	n := l.node
	if l.publishedHead != nil && l.publishedHead != event.Old {
		ancestor, err := n.snapshot.Load().FindCommonAncestor(l.publishedChain)
		if errors.Is(err, history.ErrUnavailable) { // After a checkpoint sync the node cannot tell.
			n.Events.CloseReorgStreams()
		} else {
			n.ExitOnError(err)
		}
		event.Old, event.Ancestor = l.publishedHead, ancestor
	}
	l.publishedHead = event.New
	n.Events.PublishHead(event)
}

// minHighThroughputTransfers is the average block size from which faster verification is worth its memory.
const minHighThroughputTransfers = 16_384

func (l *Ledger) handleImport(event chain.ImportEvent) {
	n, slot := l.node, event.Entry.Header.Slot
	n.Metrics.countImport(event.Block)
	if n.Metrics.recentBlockBytes.Load() >= minHighThroughputTransfers*types.TransferSize {
		edverify.EnableHighThroughput()
	}
	n.Transfers.partRoots.Put(event.Entry.Root, event.Block.Body.GetPartRoots())
	l.lastImportedSlot = max(l.lastImportedSlot, slot)
	n.previews.expirePreviews()
	n.Gossip.compareHeader(event.Block)
	l.validator.PoolBlockEvidence(&event.Block.Body)
	if event.Entry == l.chain.GetHead() {
		l.pool.NoteHeadBlock(event.Block.Body.Transfers.Len())
	}
	if event.Signers != nil && event.Entry == l.chain.GetHead() {
		n.Votes.handleEvent(grid.VotersObserved{BlockSlot: event.Block.Body.Certificates[0].Data.Slot, GroupIDs: event.Signers, Committee: event.ParentCommittee})
	}
	if l.isReady() {
		n.Votes.handleEvent(grid.BlockImported{Data: event.Entry.GetVoteData()})
		go n.Votes.hashExpectedVotes(event.Entry)
		n.Events.PublishImport(event.Entry)
	}
	n.Logger.Debug("block imported", "slot", slot, "transfers", event.Block.Body.Transfers.Len())
}

func describeFailure(failure *chain.Failure) []any {
	return []any{"block_root", fmt.Sprintf("%#x", failure.Root), "slot", failure.Block.Header.Slot, "code", types.GetCode(failure.Err), "error", failure.Err}
}

// updateHalt enters and leaves the states diverged (FC-DIVERGE-2, FC-DIVERGE-3) and upgrade_required (FC-UPGRADE-1).
func (l *Ledger) updateHalt() {
	failure := l.chain.GetDivergence()
	if failure != nil && failure != l.divergence {
		l.exportDivergence(failure)
	}
	l.divergence = failure
	switch {
	case l.chain.IsUpgradeRequired(l.node.GetTimeMs()):
		l.machine.State = syncer.StateUpgradeRequired
	case failure != nil:
		l.machine.State = syncer.StateDiverged
	case l.machine.State.IsHalted():
		l.machine.State = syncer.StateSyncing
	}
}

func (l *Ledger) exportDivergence(failure *chain.Failure) {
	n := l.node
	directory := filepath.Join(n.Options.DataDirectory, "diverged", fmt.Sprintf("%#x", failure.Root))
	n.Logger.Error("diverged: the network certified a block that fails here (FC-DIVERGE-2)", append(describeFailure(failure), "directory", directory)...)
	preState, postState, err := l.chain.ExportDivergence()
	n.ExitOnError(errors.Join(err, os.MkdirAll(directory, 0o700)))
	for name, data := range map[string][]byte{"pre_state.ssz": preState, "block.ssz": ssz.Encode(failure.Block), "post_state.ssz": postState} {
		n.ExitOnError(os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
}
