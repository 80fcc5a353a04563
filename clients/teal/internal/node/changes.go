package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/ssz"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

// Limits of the holding area (SYNC-HOLD-1).
const (
	maxHeldBlocks      = 16
	heldBlockLifeSlots = 4
)

type heldBlock struct {
	block      *types.SignedBlock
	size       int
	expirySlot int64
}

func (n *Node) measureHolding() (size, limit int) {
	for _, held := range n.holding {
		size += held.size
	}
	return size, 2 * n.Network.GetMaxBlockBytes()
}

// holdBlock implements SYNC-HOLD-1. The sender's next status makes the syncer fetch its chain.
func (n *Node) holdBlock(block *types.SignedBlock) {
	index, _ := slices.BinarySearchFunc(n.holding, block.Header.Slot+1, func(held heldBlock, slot uint64) int { return int(held.block.Header.Slot - slot) })
	n.holding = slices.Insert(n.holding, index, heldBlock{block, ssz.Measure(block), n.GetClockSlot() + heldBlockLifeSlots})
	for size, limit := n.measureHolding(); len(n.holding) > maxHeldBlocks || size > limit; size, limit = n.measureHolding() {
		n.holding = slices.Delete(n.holding, len(n.holding)-1, len(n.holding))
	}
}

// importBlock imports a block and then the held blocks that it unblocks. It returns the first
// block's rejection, if any.
func (n *Node) importBlock(block *types.SignedBlock) error {
	start := time.Now()
	err := n.keepRejection(n.chain.Import(block, n.GetTimeMs()))
	if err == nil {
		n.Metrics.importSeconds.Observe(time.Since(start).Seconds())
	}
	root := block.Header.ComputeRoot()
	if n.isBlockProcessed(root) {
		n.Host.StopPartRequests(root)
	}
	for err == nil || n.chain.GetFailure(root) != nil {
		index := slices.IndexFunc(n.holding, func(held heldBlock) bool { return held.block.Header.ParentRoot == root })
		if index < 0 {
			break
		}
		child := n.holding[index].block
		n.holding = slices.Delete(n.holding, index, index+1)
		_ = n.importBlock(child)
	}
	return err
}

func (n *Node) publishSnapshot() {
	old, clockSlot := n.snapshot.Load(), n.GetClockSlot()
	snapshot := &Snapshot{
		Reader: history.Reader{View: n.chain.GetView(), Store: n.store, Config: &n.Network.Config},
		State:  n.machine.State, StateSince: time.Now(), IsPinned: n.isPinned, replaced: make(chan struct{}),
	}
	isSamePeriod := old != nil && old.State == snapshot.State && !n.hasPausedWhileSyncing()
	if isSamePeriod {
		snapshot.StateSince = old.StateSince
	}
	n.snapshot.Store(snapshot)
	if old != nil {
		close(old.replaced)
	}
	if !isSamePeriod && snapshot.State == syncer.StateSyncing {
		n.lastTickSlot.Store(clockSlot)
	}
}

// applyChanges brings everything that depends on the chain or the sync state up to date.
func (n *Node) applyChanges() {
	n.updateDivergence()
	old, chainEvents := n.snapshot.Load(), n.chain.TakeEvents()
	if len(chainEvents) == 0 && old.State == n.machine.State && old.IsPinned == n.isPinned && n.chain.IsCurrent(old.View) {
		if n.hasPausedWhileSyncing() {
			n.publishSnapshot() // Starts a new period of syncing (SYNC-ROUND-4).
		}
		return
	}
	n.publishSnapshot()
	current := n.snapshot.Load()
	hasNewState, hasNewHead := old.State != current.State, old.GetHead() != current.GetHead()
	if hasNewState {
		n.Logger.Info("sync state changed", "state", current.State.String(), "head_slot", current.GetHead().Header.Slot, "clock_slot", n.GetClockSlot())
		n.updateSubscriptions()
		n.Syncer.Wake()
	}
	if hasNewState || hasNewHead && n.isReady() {
		n.sendNodeStatuses()
	}
	if hasNewState && n.isReady() {
		n.offerHead(n.listSigners())
		n.Host.CheckPeers(false, n.GetTimeMs()) // NET-SESSION-4 ends for the sources.
	}
	ancestorHeight := old.GetHead().Header.Height
	for _, event := range chainEvents {
		if head, isHead := event.(chain.HeadEvent); isHead && head.Ancestor == nil {
			ancestorHeight = 0
		} else if isHead {
			ancestorHeight = min(ancestorHeight, head.Ancestor.Header.Height)
		}
		n.handleChainEvent(event)
	}
	if current.IsPinned {
		n.Events.PublishFinality(old.View, current.View)
	}
	if current.FinalizedEpoch > old.FinalizedEpoch {
		n.Logger.Info("epoch finalized", "epoch", current.FinalizedEpoch, "slot", current.Checkpoint.Slot, "state_root", fmt.Sprintf("%#x", current.Checkpoint.StateRoot))
	}
	if hasNewHead {
		n.CheckFatal(n.pool.UpdateHead(n.chain.GetHeadState(), ancestorHeight))
		n.gossip.ExpireOperations(n.GetTimeMs())
	}
	if hasNewState || hasNewHead {
		n.Host.BroadcastStatus()
	}
	n.forwardTransfers()
}

func (n *Node) handleChainEvent(event chain.Event) {
	switch typed := event.(type) {
	case chain.ImportEvent:
		n.Metrics.countImport(typed.Block)
		n.forwarding.lastImportedSlot = max(n.forwarding.lastImportedSlot, typed.Entry.Header.Slot)
		if n.isReady() {
			n.offerBlock(n.listSigners(), typed.Entry, &typed.RecentRoots, typed.Committee)
			n.Events.PublishImport(typed.Entry)
		}
		n.Logger.Debug("block imported", "slot", typed.Entry.Header.Slot, "transfers", typed.Block.Body.Transfers.Len())
	case chain.HeadEvent:
		if typed.IsReorg() {
			n.Metrics.reorgs.Inc()
			n.Logger.Info("reorg", "old_head_slot", typed.Old.Header.Slot, "new_head_slot", typed.New.Header.Slot, "ancestor_slot", typed.Ancestor.Header.Slot)
		}
		if n.isReady() {
			n.Events.PublishHead(typed)
		}
	case chain.FailureEvent:
		n.Metrics.failedBlocks.Inc()
		n.Logger.Warn("a correctly signed block failed (FC-DIVERGE-1)", describeFailure(typed.Failure)...)
	}
}

func describeFailure(failure *chain.Failure) []any {
	return []any{"block_root", fmt.Sprintf("%#x", failure.Root), "slot", failure.Block.Header.Slot, "code", types.GetCode(failure.Err), "error", failure.Err}
}

// updateDivergence implements the state changes of FC-DIVERGE-2 and FC-DIVERGE-3.
func (n *Node) updateDivergence() {
	failure := n.chain.GetDivergence()
	if failure == n.divergence {
		return
	}
	n.divergence = failure
	if failure == nil {
		n.machine.State = syncer.StateSyncing
		return
	}
	n.machine.State = syncer.StateDiverged
	directory := filepath.Join(n.Options.DataDirectory, "diverged", fmt.Sprintf("%#x", failure.Root))
	n.Logger.Error("diverged: the network certified a block that fails here (FC-DIVERGE-2)", append(describeFailure(failure), "directory", directory)...)
	preState, postState, err := n.chain.ExportDivergence()
	n.CheckFatal(errors.Join(err, os.MkdirAll(directory, 0o700)))
	for name, data := range map[string][]byte{"pre_state.ssz": preState, "block.ssz": ssz.Encode(failure.Block), "post_state.ssz": postState} {
		n.CheckFatal(os.WriteFile(filepath.Join(directory, name), data, 0o600))
	}
}

// checkPin implements SYNC-PIN-1.
func (n *Node) checkPin() {
	if n.isPinned {
		return
	}
	header, err := n.snapshot.Load().GetCheckpoint(n.pin.Epoch)
	if errors.Is(err, chain.ErrNotFound) || errors.Is(err, history.ErrUnavailable) {
		return
	}
	n.CheckFatal(err)
	if header.ComputeRoot() != n.pin.Root {
		n.Exit(fmt.Errorf("the finalized checkpoint of epoch=%d is block_root=%#x, expected %#x from --wss-checkpoint (SYNC-PIN-1)", n.pin.Epoch, header.ComputeRoot(), n.pin.Root))
	}
	n.isPinned = true
	n.CheckFatal(n.store.PutSetting(settingPin, n.pin))
}
