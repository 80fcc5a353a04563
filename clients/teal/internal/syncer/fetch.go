package syncer

import (
	"context"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	maxFollowersPerFetch = 64
	// maxFetchRestarts bounds how often a peer may leave the chain that it was sending.
	maxFetchRestarts = 4
)

// requestOne returns the one value of a response.
func requestOne[T any](ctx context.Context, peers Peers, key types.EdKey, kind uint8, request any) (value *T, err error) {
	err = peers.Request(ctx, key, kind, request, func(payload []byte) (err error) {
		value, err = types.Decode[T](payload)
		if err != nil {
			return err
		}
		return wire.ErrEnough
	})
	if err == nil && value == nil {
		err = wire.ErrUnavailable
	}
	return value, err
}

// fetchHandoffs requests handoffs until the node knows the set with setNumber.
func (s *Syncer) fetchHandoffs(ctx context.Context, key types.EdKey, setNumber uint64) error {
	for {
		first := uint64(len(s.node.GetView().Handoffs))
		if first >= setNumber {
			return nil
		}
		s.setProgress("handoffs", first, setNumber)
		handoffs, err := requestOne[types.Handoffs](ctx, s.peers, key, wire.RequestHandoffs, &wire.HandoffsRequest{FirstSetNumber: first})
		if err != nil {
			return err
		}
		if len(handoffs.Records) == 0 {
			return wire.ErrUnavailable
		}
		if actual := handoffs.Records[0].SetNumber; actual != first {
			return types.Reject("REQ-HANDOFFS-1", types.CodeNotAHandoff, "the first set_number=%d, expected %d", actual, first)
		}
		if err := s.node.UpdateChain(func(tree *chain.Chain) error { return tree.AddHandoffs(handoffs.Records...) }); err != nil {
			return err
		}
	}
}

// fetchRecord implements SYNC-FETCH-1.
func (s *Syncer) fetchRecord(ctx context.Context, status *wire.PeerStatus) error {
	if !s.getNeed(status).Record {
		return nil
	}
	record, err := requestOne[types.FinalizedRecord](ctx, s.peers, status.Key, wire.RequestRecord, nil)
	if err != nil {
		return err
	}
	if err := s.fetchHandoffs(ctx, status.Key, record.SetNumber); err != nil {
		return err
	}
	return s.node.UpdateChain(func(tree *chain.Chain) error { return tree.AddRecord(record) })
}

// chainFetch is the state of SYNC-FETCH-2 with one peer.
type chainFetch struct {
	*Syncer
	status              *wire.PeerStatus
	startSlot, lastSlot uint64
	locator             []types.Root
	last                *types.BlockHeader
	responseSize        int

	restartCount, followerCount int
	hasFailure, isOver          bool
}

func (s *Syncer) fetchChain(ctx context.Context, status *wire.PeerStatus) error {
	fetch := &chainFetch{Syncer: s, status: status, startSlot: s.node.GetView().GetHead().Header.Slot}
	for !fetch.isOver && s.getNeed(status).Blocks {
		if fetch.last == nil {
			fetch.lastSlot = inspect(s, func(tree *chain.Chain) uint64 {
				source, _ := tree.GetWaitingSource()
				return max(min(status.Head.Slot, uint64(max(tree.Verifier.GetSlotAt(s.node.GetTimeMs()), 0))+1), source.Slot)
			})
		}
		fetch.locator, fetch.responseSize = s.node.GetView().BuildLocator(), 0
		if fetch.last != nil {
			fetch.locator = slices.Insert(fetch.locator, 0, fetch.last.ComputeRoot())
		}
		request := &wire.BlocksAfterRequest{Count: wire.MaxRequestBlocks, Locator: fetch.locator}
		if err := s.peers.Request(ctx, status.Key, wire.RequestBlocksAfter, request, fetch.receiveBlock); err != nil || fetch.responseSize == 0 {
			return err
		}
	}
	if fetch.hasFailure { // SYNC-FETCH-3: the search for a certificate runs at most once a slot.
		s.attempts[status.Key] = time.Now().Add(s.slotDuration)
	}
	return nil
}

func (f *chainFetch) checkSequence(header *types.BlockHeader) error {
	f.responseSize++
	isChild := f.last != nil && header.ParentRoot == f.last.ComputeRoot()
	if f.responseSize > wire.MaxRequestBlocks || !isChild && (f.responseSize > 1 || !slices.Contains(f.locator, header.ParentRoot)) {
		return types.Reject("REQ-BLOCKS-1", types.CodeWrongParent, "block %d of the response has parent_root=%#x, expected the preceding block or a locator root, and at most %d blocks",
			f.responseSize, header.ParentRoot, wire.MaxRequestBlocks)
	}
	if !isChild {
		f.restartCount++
	}
	f.last = header
	return nil
}

func (f *chainFetch) receiveBlock(payload []byte) error {
	block, err := types.Decode[types.SignedBlock](payload)
	if err != nil {
		return err
	}
	if err := f.checkSequence(&block.Header); err != nil {
		return err
	}
	root := block.Header.ComputeRoot()
	hasFailed := func(tree *chain.Chain) bool { return tree.GetFailure(root) != nil }
	isKnownFailure := inspect(f.Syncer, hasFailed)
	if !isKnownFailure {
		err = f.node.ImportFetched(block)
	}
	switch code := types.GetCode(err); {
	case isKnownFailure || err != nil && inspect(f.Syncer, hasFailed):
		if !isKnownFailure {
			f.followerCount++
		}
		state, _ := f.node.GetSyncState()
		f.hasFailure, f.isOver = true, state == StateDiverged || f.followerCount > maxFollowersPerFetch
	case err == nil:
		f.importCount++
		target := min(f.status.Head.Slot, types.MaxSlot)
		f.setProgress("blocks", block.Header.Slot-min(f.startSlot, block.Header.Slot), target-min(f.startSlot, target))
	case code == types.CodeFutureSlot || code == types.CodeUnknownParent || code == types.CodeFinalizedSlot:
		f.isOver = true
	case code != types.CodeDuplicate:
		return err
	}
	// A peer whose announced head does not exist cannot prolong the fetch by relaying new blocks.
	f.isOver = f.isOver || block.Header.Slot >= f.lastSlot || f.restartCount > maxFetchRestarts
	if f.isOver {
		return wire.ErrEnough
	}
	return nil
}
