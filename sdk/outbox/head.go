package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxBranchLength is 27 hours without finality, which has one block a slot. Beyond it, payments stay pending until they are final.
	maxBranchLength = 16_384
	// maxForeignTransfers of the followed members, about 90 MB, may be in a branch beside those of the queued payments and their claims.
	maxForeignTransfers = types.MaxTransfers
	// A branch may have the transfers of one full block for each slot up to the clock's, and for extraBranchSlots.
	extraBranchSlots = 4
)

// errLargeBranch reports a head that is forged, or else follows a long stall under load.
var errLargeBranch = errors.New("the unfinalized blocks are too large")

// headReader applies the current node's unfinalized blocks to the queues. None of them is proved.
type headReader struct {
	*environment
	payments  *paymentTable
	outgoing  *outgoingReader
	writer    *writer
	scheduler *scheduler
	session   *nodeSession
	sequencer *sequencer

	trigger signal
	task    *sharedTask
	// subscribedNode is that of the latest event subscription. hasReconnected is set if the one before had it too.
	subscribedNode atomic.Pointer[sdk.Client]
	hasReconnected atomic.Bool
	// The roots of the latest head event, or zero, and of the latest finalized_block event.
	announcedHead, announcedFinalized atomic.Pointer[types.Root]

	// refusedParent is the finalized block after which no node had a branch within the limits. Only task uses it.
	refusedParent types.Root

	// branch has the blocks after the latest finalized one that was read, up to block. Only the loop may use the two.
	branch []*blockView
	block  sdk.BlockID
}

// readHead downloads the unfinalized blocks of the node's head. They show what is included, and
// what another outbox has sent, and spare the download when they are finalized.
func (h *headReader) readHead(ctx context.Context) error {
	var members memberSet
	var finalized sdk.BlockID
	var maxKeptCount int
	err := h.updateState(ctx, func() {
		members, finalized, maxKeptCount = h.outgoing.followed, h.outgoing.finalized, maxForeignTransfers+2*len(h.payments.entries)
	})
	if err != nil || finalized.Root == (types.Root{}) || finalized.Root == h.refusedParent {
		return err // handleReadEnd, or the next event, calls for the head again.
	}
	_, err = sdk.Call(ctx, h.nodes, func(client *sdk.Client) (struct{}, error) {
		branch, isFound, err := h.readBranch(ctx, client, finalized, &members, maxKeptCount)
		if apiError, ok := errors.AsType[*sdk.Error](err); ok && apiError.Code != sdk.ErrRateLimited {
			return struct{}{}, nil // The node is not ready, or has left that head. Another event will come.
		}
		if err != nil || !isFound {
			return struct{}{}, err
		}
		h.outgoing.views.setViews(branch)
		return struct{}{}, h.updateState(ctx, func() { h.setBranch(branch) })
	})
	if errors.Is(err, errLargeBranch) {
		h.refusedParent = finalized.Root
		h.warnings.addWarning("payments stay pending until they are final", err)
		return nil
	}
	return err
}

// readBranch returns the blocks after finalized, oldest first, if the head descends from it. Their views have at most maxKeptCount transfers.
func (h *headReader) readBranch(
	ctx context.Context, client *sdk.Client, finalized sdk.BlockID, members *memberSet, maxKeptCount int,
) (branch []*blockView, isFound bool, err error) {
	var root types.Root
	if announced := h.announcedHead.Swap(nil); announced != nil {
		root = *announced
	}
	if root == (types.Root{}) {
		head, err := client.GetHeader(ctx, sdk.Head)
		if err != nil {
			return nil, false, err
		}
		root = head.Root
	}
	cached := h.outgoing.views.listViews(finalized.Position.GetSuccessor(), members)
	var runs [][]*blockView // Newest first.
	length, keptCount, downloadedCount, hasRefreshedOwners := 0, 0, 0, false
	slotCount := max(h.options.Config.SlotAt(time.Now().UnixMilli())-int64(finalized.Position.GetSlot()), 0) + extraBranchSlots
	for root != finalized.Root && length <= maxBranchLength {
		run := cutAfterBlock(cached, root)
		if len(run) > 0 {
			cached = nil
		} else {
			block, err := h.verifier.GetBlock(ctx, client, root)
			if err != nil || !block.Position.IsAfter(finalized.Position) {
				return nil, false, err
			}
			view, err := h.buildView(ctx, client, block, members, &hasRefreshedOwners)
			if err != nil {
				return nil, false, err
			}
			run, downloadedCount = []*blockView{view}, downloadedCount+len(block.Body.Transfers)
		}
		for _, view := range run {
			keptCount += len(view.transfers)
		}
		if keptCount > maxKeptCount || int64(downloadedCount) > slotCount*types.MaxTransfers {
			return nil, false, fmt.Errorf("%s: %w: they have %d transfers of the members and %d new ones, expected at most %d and %d",
				client.URL(), errLargeBranch, keptCount, downloadedCount, maxKeptCount, slotCount*types.MaxTransfers)
		}
		runs, length, root = append(runs, run), length+len(run), run[0].parentRoot
	}
	slices.Reverse(runs)
	branch = slices.Concat(runs...)
	if length > maxBranchLength {
		h.outgoing.views.setViews(branch[length-maxBranchLength-1:]) // The next head then needs only its new blocks.
		return nil, false, nil
	}
	return branch, true, nil
}

// cutAfterBlock returns branch up to the block with root, or nil. That block is nearly always the last.
func cutAfterBlock(branch []*blockView, root types.Root) []*blockView {
	for index, view := range slices.Backward(branch) {
		if view.id.Root == root {
			return branch[:index+1]
		}
	}
	return nil
}

func (h *headReader) buildView(ctx context.Context, client *sdk.Client, block sdk.Block, members *memberSet, hasRefreshedOwners *bool) (*blockView, error) {
	view := h.outgoing.views.buildView(block, h.verifier.GetOwners(), members)
	if view.isComplete || *hasRefreshedOwners {
		return view, nil
	}
	*hasRefreshedOwners = true
	owners, err := h.verifier.RefreshOwners(ctx, client)
	if err != nil {
		return nil, err
	}
	return newOutgoingView(block, owners, members), nil
}

// compareBranches returns the views of previous whose blocks branch lacks, and the views of branch that previous lacks.
// Both are in the order of their positions.
func compareBranches(previous, branch []*blockView) (removed, added []*blockView) {
	for len(previous) > 0 && len(branch) > 0 {
		switch old, current := previous[0], branch[0]; {
		case old == current:
			previous, branch = previous[1:], branch[1:]
		case *old.id == *current.id:
			added, previous, branch = append(added, current), previous[1:], branch[1:]
		case current.id.Position.IsBefore(old.id.Position):
			added, branch = append(added, current), branch[1:]
		default:
			removed, previous = append(removed, old), previous[1:]
		}
	}
	return append(removed, previous...), append(added, branch...)
}

func (h *headReader) setBranch(branch []*blockView) {
	removed, added := compareBranches(h.branch, branch)
	for _, view := range removed {
		h.revertView(view)
	}
	h.branch = branch
	hasInclusion, announcedFinalized := false, h.announcedFinalized.Load()
	for _, view := range added {
		for sender, offsets := range view.offsetsBySender {
			if stamp, isOther := h.writer.findOtherStamp(view, int(offsets[len(offsets)-1])); isOther {
				h.writer.limiter.noteOtherWriter(h.getMember(sender), stamp)
			}
			q := h.payments.queues[sender]
			hasInclusion = hasInclusion || q != nil
			switch {
			case q == nil:
			case announcedFinalized != nil && view.id.Root == *announcedFinalized:
				q.needsBranch = true // The block's results are about to need the loop, and supersede its inclusions.
			default:
				h.applyBranch(q)
				h.applyHeadView(q, view)
			}
		}
	}
	head := h.outgoing.finalized
	if len(branch) > 0 {
		head = *branch[len(branch)-1].id
	}
	if previous := h.block; head != previous {
		h.block = head
		h.session.countIdleBlock(hasInclusion, previous.Position, head.Position)
		h.scheduler.unblockQueues()
	}
}

// revertView follows a reorg. For a block that was finalized, no pending transfer is left to change.
func (h *headReader) revertView(view *blockView) {
	for sender, offsets := range view.offsetsBySender {
		q := h.payments.queues[sender]
		if q == nil {
			continue
		}
		firstNonce, lastNonce := view.transfers[offsets[0]].Transfer.Nonce, view.transfers[offsets[len(offsets)-1]].Transfer.Nonce
		index := max(q.getIndex(firstNonce), 0)
		if q.getIndex(lastNonce) < 0 || index >= q.includedCount {
			continue
		}
		isHeld := true // A node forwards again the orphaned transfers that it holds (FORWARD-3).
		for _, t := range q.pending[index:q.includedCount] {
			t.block, isHeld = nil, isHeld && t.nodeNumber == h.session.nodeNumber
			t.entry.updateStage()
		}
		q.includedCount = index
		if !isHeld {
			h.scheduler.rewindQueue(q, index)
		}
	}
}

// applyBranch brings a new or rebuilt queue up to the head.
func (h *headReader) applyBranch(q *senderQueue) {
	if q.needsBranch && q.queuedCount > 0 {
		q.needsBranch = false
		for _, view := range h.branch {
			h.applyHeadView(q, view)
		}
	}
}

func (h *headReader) applyHeadView(q *senderQueue, view *blockView) {
	includedCount := q.includedCount
	for _, offset := range view.offsetsBySender[q.account.Index] {
		index := h.sequencer.adoptTransfer(q, &view.transfers[offset], view.hashes[offset])
		if index < 0 {
			continue
		}
		t := q.pending[index]
		isNew := t.block == nil || *t.block != *view.id
		t.block, t.indexInBlock = view.id, view.indices[offset]
		t.isAcknowledged, t.isIgnored = true, types.IsIgnored(view.results[offset])
		q.includedCount, q.heldCount = max(q.includedCount, index+1), max(q.heldCount, index+1)
		t.entry.updateStage()
		if isNew && t.entry != nil && t.entry.stage == StageIncluded {
			h.payments.reportStatus(t.entry)
		}
	}
	if q.includedCount > includedCount {
		h.session.countInclusions(q, q.includedCount-includedCount)
	}
	h.scheduler.scheduleQueue(q)
}
