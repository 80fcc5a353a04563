package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxBranchLength is about seven hours without finality. Beyond it, payments stay pending until they are final.
	maxBranchLength = 4096
	// maxIdleBlocks may include none of the waiting transfers before the outbox tries another node.
	// The first of them may have been built before the submission.
	maxIdleBlocks = 4
)

// readHead downloads the unfinalized blocks of the node's head. They show what is included, and
// what another outbox has sent, and spare the download when they are finalized.
func (o *Outbox) readHead(ctx context.Context) error {
	var members memberSet
	var finalized sdk.BlockID
	err := o.update(ctx, func() { members, finalized = o.followed, o.finalized })
	if err != nil || finalized.Root == (types.Root{}) {
		return err // markRead calls for the head again.
	}
	_, err = sdk.Call(ctx, o.nodes, func(client *sdk.Client) (struct{}, error) {
		branch, isFound, err := o.readBranch(ctx, client, finalized, &members)
		if apiError, ok := errors.AsType[*sdk.Error](err); ok && apiError.Code != sdk.ErrRateLimited {
			return struct{}{}, nil // The node is not ready, or has left that head. Another event will come.
		}
		if err != nil || !isFound {
			return struct{}{}, err
		}
		o.views.setViews(branch)
		return struct{}{}, o.update(ctx, func() { o.setBranch(branch) })
	})
	return err
}

// readBranch returns the blocks after finalized, oldest first, if the head descends from it.
func (o *Outbox) readBranch(ctx context.Context, client *sdk.Client, finalized sdk.BlockID, members *memberSet) (branch []*blockView, isFound bool, err error) {
	var root types.Root
	if announced := o.announcedHead.Swap(nil); announced != nil {
		root = *announced
	}
	if root == (types.Root{}) {
		head, err := client.GetHeader(ctx, sdk.Head)
		if err != nil {
			return nil, false, err
		}
		root = head.Root
	}
	hasRefreshedOwners := false
	for root != finalized.Root {
		view := o.views.findView(root, members)
		if view == nil {
			block, err := o.verifier.GetBlock(ctx, client, root)
			if err != nil {
				return nil, false, err
			}
			view = o.views.buildView(block, o.verifier.GetOwners(), members)
			if !view.isComplete && !hasRefreshedOwners {
				owners, err := o.verifier.RefreshOwners(ctx, client)
				if err != nil {
					return nil, false, err
				}
				view, hasRefreshedOwners = newOutgoingView(block, owners, members), true
			}
		}
		if view.id.Position.Unreviewed() <= finalized.Position.Unreviewed() {
			return nil, false, nil
		}
		if len(branch) == maxBranchLength {
			o.views.setViews(append(branch, view)) // The next head then needs only its new blocks.
			return nil, false, nil
		}
		branch, root = append(branch, view), view.parentRoot
	}
	slices.Reverse(branch)
	return branch, true, nil
}

func (o *Outbox) setBranch(branch []*blockView) {
	previousViews, isOnBranch := map[types.Root]*blockView{}, map[types.Root]bool{}
	for _, view := range branch {
		isOnBranch[view.id.Root] = true
	}
	for _, view := range o.branch {
		previousViews[view.id.Root] = view
		if !isOnBranch[view.id.Root] {
			o.revertView(view)
		}
	}
	o.branch = branch
	hasInclusion := false
	for _, view := range branch {
		if previousViews[view.id.Root] == view {
			continue
		}
		for sender := range view.positionsBySender {
			c := o.chains[sender]
			hasInclusion = hasInclusion || c != nil
			switch {
			case c == nil:
			case view.id.Position.Unreviewed() == o.announcedFinalizedSlot.Load():
				c.needsBranch = true // The block's results are about to need the loop, and supersede its inclusions.
			default:
				o.applyBranch(c)
				o.applyHeadView(c, view)
			}
		}
	}
	headRoot := o.finalized.Root
	if len(branch) > 0 {
		headRoot = branch[len(branch)-1].id.Root
	}
	if headRoot != o.headRoot {
		o.headRoot = headRoot
		o.countIdleBlock(hasInclusion)
		o.unblockChains()
	}
}

// countIdleBlock leaves a node that acknowledges transfers and does not forward them, or keeps refusing them.
func (o *Outbox) countIdleBlock(hasInclusion bool) {
	if hasInclusion || o.options.Testing.DisableResubmission || !o.isAwaitingInclusion() {
		o.idleBlockCount = 0
		return
	}
	o.idleBlockCount++
	o.leaveIfIdle(o.idleBlockCount)
}

// idleFinality counts the finalized blocks after startSlot that have none of the transfers that wait at node.
type idleFinality struct {
	node       *sdk.Client
	startSlot  int64
	blockCount int
}

// countIdleFinalizedBlock is countIdleBlock for proved blocks, because a node can hide its head or forge one
// that includes the transfers. Finality may lag, so only the clock shows that a block is later than the submission.
func (o *Outbox) countIdleFinalizedBlock(slot uint64, hasResult bool) {
	idle, clockSlot := &o.idleFinality, o.options.Config.SlotAt(o.commandTime.UnixMilli())
	switch {
	case hasResult || o.node == nil || o.options.Testing.DisableResubmission || !o.isAwaitingFinality():
		*idle = idleFinality{}
	case idle.node != o.node || int64(slot) > clockSlot+1: // A block from the future shows that the clock is wrong.
		*idle = idleFinality{node: o.node, startSlot: clockSlot + 1}
	case int64(slot) > idle.startSlot:
		idle.blockCount++
		o.leaveIfIdle(idle.blockCount)
	}
}

func (o *Outbox) leaveIfIdle(blockCount int) {
	limit := maxIdleBlocks << min(max(o.unrecoveredCount-1, 0), maxBackoffShift)
	if blockCount >= limit {
		o.idleBlockCount, o.idleFinality = 0, idleFinality{}
		o.nodes.ReportFailure(o.node, fmt.Errorf("%d blocks included none of the transfers that were submitted to it", limit))
		o.submitSignal.notify()
	}
}

func (o *Outbox) isAwaitingFinality() bool {
	for _, c := range o.chains {
		if c.releasedSequence > 0 && c.failure == nil && len(c.links) > 0 {
			return true
		}
	}
	return false
}

func (o *Outbox) isAwaitingInclusion() bool {
	for _, c := range o.chains {
		if c.releasedSequence > 0 && c.failure == nil && len(c.links) > c.includedCount {
			return true
		}
	}
	return false
}

// revertView follows a reorg. For a block that was finalized, no link is left to change.
func (o *Outbox) revertView(view *blockView) {
	for sender, positions := range view.positionsBySender {
		c := o.chains[sender]
		if c == nil {
			continue
		}
		firstNonce, lastNonce := view.transfers[positions[0]].Transfer.Nonce, view.transfers[positions[len(positions)-1]].Transfer.Nonce
		position := max(c.getPosition(firstNonce), 0)
		if c.getPosition(lastNonce) < 0 || position >= c.includedCount {
			continue
		}
		isHeld := true // A node forwards again the orphaned transfers that it holds (FORWARD-3).
		for _, l := range c.links[position:c.includedCount] {
			l.block, isHeld = nil, isHeld && l.nodeNumber == o.nodeNumber
			l.entry.updateStage()
		}
		c.includedCount = position
		if !isHeld {
			o.rewindChain(c, position)
		}
	}
}

// applyBranch brings a new or rebuilt chain up to the head.
func (o *Outbox) applyBranch(c *chain) {
	if c.needsBranch && c.queuedCount > 0 {
		c.needsBranch = false
		for _, view := range o.branch {
			o.applyHeadView(c, view)
		}
	}
}

func (o *Outbox) applyHeadView(c *chain, view *blockView) {
	includedCount := c.includedCount
	for _, viewPosition := range view.positionsBySender[c.account.Index] {
		position := o.adoptTransfer(c, &view.transfers[viewPosition], view.hashes[viewPosition])
		if position < 0 {
			continue
		}
		l := c.links[position]
		isNew := l.block == nil || *l.block != *view.id
		l.block, l.index, l.isAcknowledged = view.id, view.indices[viewPosition], true
		c.includedCount, c.heldCount = max(c.includedCount, position+1), max(c.heldCount, position+1)
		l.entry.updateStage()
		if isNew && l.entry != nil && !l.entry.isConflict {
			o.reportStatus(l.entry)
		}
	}
	if c.includedCount > includedCount {
		o.countInclusions(c, c.includedCount-includedCount)
	}
	o.scheduleChain(c)
}

// countInclusions follows the first sight of count transfers of c in a block, which may already be finalized.
func (o *Outbox) countInclusions(c *chain, count int) {
	c.checkedAt, c.queryCount = time.Now(), 0
	o.resendWindow += 2 * count
}
