package outbox

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// maxBranchLength is about seven hours without finality, which has one block a slot. Beyond it, payments stay pending until they are final.
	maxBranchLength = 4096
)

// headState is what the submitter knows of the current node's unfinalized blocks. None of it is proved.
type headState struct {
	trigger signal
	task    *sharedTask
	// subscribedNode is that of the latest event subscription. hasReconnected is set if the one before had it too.
	subscribedNode atomic.Pointer[sdk.Client]
	hasReconnected atomic.Bool
	// The roots of the latest head event, or zero, and of the latest finalized_block event.
	announcedHead, announcedFinalized atomic.Pointer[types.Root]

	// branch has the blocks after the latest finalized one that was read, up to block. Only the loop may use the two.
	branch []*blockView
	block  sdk.BlockID
}

// readHead downloads the unfinalized blocks of the node's head. They show what is included, and
// what another outbox has sent, and spare the download when they are finalized.
func (s *submitter) readHead(ctx context.Context) error {
	var members memberSet
	var finalized sdk.BlockID
	err := s.update(ctx, func() { members, finalized = s.reader.followed, s.reader.finalized })
	if err != nil || finalized.Root == (types.Root{}) {
		return err // handleReadEnd calls for the head again.
	}
	_, err = sdk.Call(ctx, s.nodes, func(client *sdk.Client) (struct{}, error) {
		branch, isFound, err := s.readBranch(ctx, client, finalized, &members)
		if apiError, ok := errors.AsType[*sdk.Error](err); ok && apiError.Code != sdk.ErrRateLimited {
			return struct{}{}, nil // The node is not ready, or has left that head. Another event will come.
		}
		if err != nil || !isFound {
			return struct{}{}, err
		}
		s.reader.views.setViews(branch)
		return struct{}{}, s.update(ctx, func() { s.setBranch(branch) })
	})
	return err
}

// readBranch returns the blocks after finalized, oldest first, if the head descends from it.
func (s *submitter) readBranch(
	ctx context.Context, client *sdk.Client, finalized sdk.BlockID, members *memberSet,
) (branch []*blockView, isFound bool, err error) {
	var root types.Root
	if announced := s.head.announcedHead.Swap(nil); announced != nil {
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
		view := s.reader.views.findView(root, members)
		if view == nil {
			block, err := s.verifier.GetBlock(ctx, client, root)
			if err != nil {
				return nil, false, err
			}
			view = s.reader.views.buildView(block, s.verifier.GetOwners(), members)
			if !view.isComplete && !hasRefreshedOwners {
				owners, err := s.verifier.RefreshOwners(ctx, client)
				if err != nil {
					return nil, false, err
				}
				view, hasRefreshedOwners = newOutgoingView(block, owners, members), true
			}
		}
		if !view.id.Position.IsAfter(finalized.Position) {
			return nil, false, nil
		}
		if len(branch) == maxBranchLength {
			s.reader.views.setViews(append(branch, view)) // The next head then needs only its new blocks.
			return nil, false, nil
		}
		branch, root = append(branch, view), view.parentRoot
	}
	slices.Reverse(branch)
	return branch, true, nil
}

func (s *submitter) setBranch(branch []*blockView) {
	previousViews, isOnBranch := map[types.Root]*blockView{}, map[types.Root]bool{}
	for _, view := range branch {
		isOnBranch[view.id.Root] = true
	}
	for _, view := range s.head.branch {
		previousViews[view.id.Root] = view
		if !isOnBranch[view.id.Root] {
			s.revertView(view)
		}
	}
	s.head.branch = branch
	hasInclusion, announcedFinalized := false, s.head.announcedFinalized.Load()
	for _, view := range branch {
		if previousViews[view.id.Root] == view {
			continue
		}
		for sender, offsets := range view.offsetsBySender {
			if stamp, isOther := s.writer.findOtherStamp(view, int(offsets[len(offsets)-1])); isOther {
				s.limiter.noteOtherWriter(s.getMember(sender), stamp)
			}
			q := s.queues[sender]
			hasInclusion = hasInclusion || q != nil
			switch {
			case q == nil:
			case announcedFinalized != nil && view.id.Root == *announcedFinalized:
				q.needsBranch = true // The block's results are about to need the loop, and supersede its inclusions.
			default:
				s.applyBranch(q)
				s.applyHeadView(q, view)
			}
		}
	}
	head := s.reader.finalized
	if len(branch) > 0 {
		head = *branch[len(branch)-1].id
	}
	if previous := s.head.block; head != previous {
		s.head.block = head
		s.countIdleBlock(hasInclusion, head.Position.GetSlot() != previous.Position.GetSlot())
		s.unblockQueues()
	}
}

// revertView follows a reorg. For a block that was finalized, no pending transfer is left to change.
func (s *submitter) revertView(view *blockView) {
	for sender, offsets := range view.offsetsBySender {
		q := s.queues[sender]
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
			t.block, isHeld = nil, isHeld && t.nodeNumber == s.session.nodeNumber
			t.entry.updateStage()
		}
		q.includedCount = index
		if !isHeld {
			s.rewindQueue(q, index)
		}
	}
}

// applyBranch brings a new or rebuilt queue up to the head.
func (s *submitter) applyBranch(q *senderQueue) {
	if q.needsBranch && q.queuedCount > 0 {
		q.needsBranch = false
		for _, view := range s.head.branch {
			s.applyHeadView(q, view)
		}
	}
}

func (s *submitter) applyHeadView(q *senderQueue, view *blockView) {
	includedCount := q.includedCount
	for _, offset := range view.offsetsBySender[q.account.Index] {
		index := s.adoptTransfer(q, &view.transfers[offset], view.hashes[offset])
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
			s.reportStatus(t.entry)
		}
	}
	if q.includedCount > includedCount {
		s.countInclusions(q, q.includedCount-includedCount)
	}
	s.scheduleQueue(q)
}

// countInclusions follows the first sight of count transfers of q in a block, which may already be finalized.
func (s *submitter) countInclusions(q *senderQueue, count int) {
	q.heldAt, q.queryCount = time.Now(), 0
	s.session.resendWindow += 2 * count
}
