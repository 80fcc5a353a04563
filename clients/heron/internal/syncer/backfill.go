package syncer

import (
	"context"
	"errors"
	"slices"
	"sync"

	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// RunBackfill makes one request of SYNC-BACKFILL-1 or SYNC-BACKFILL-2. It reports whether it made progress, and
// chooses the peer by attempt, which the caller raises after each call without progress.
func (f *Fetcher) RunBackfill(ctx context.Context, attempt int) bool {
	view := f.chain.GetView()
	if !f.chain.Archive.NeedsBackfill(view) {
		return f.machine.RefreshState() == Ready && f.backfillRecords(ctx, view, attempt)
	}
	if f.machine.RefreshState() != Ready && !view.IsPinPending {
		return false
	}
	if f.chain.Archive.JoinStoredHistory() {
		return true
	}
	isTowardPin := view.IsPinPending && !f.chain.IsPinUnfinalized(view)
	listPeers := func() []Peer {
		peers := f.machine.ListPeers(func(status *wire.Status) bool { return status.EarliestSlot < view.GetEarliestSlot() })
		if isTowardPin {
			peers = f.machine.selectPinBackfillPeers(peers)
		}
		return rotatePeers(peers, attempt)
	}
	backfill := &blockBackfill{child: view.Earliest, earliestSlot: view.GetEarliestSlot()}
	request := hedgedRequest{Fetcher: f, listPeers: listPeers, isFailureFinal: true, fetch: func(source *server) error {
		err := backfill.fetchAncestors(source)
		if isTowardPin {
			f.machine.recordPinResponse(source.peer, err)
		}
		return err
	}}
	_, _ = request.runRequests(ctx) // sendRequest has logged any fault of a peer.
	f.fetchEpochRecords(ctx, backfill.lastPeer, backfill.completedEpochs)
	return backfill.child != view.Earliest
}

// blockBackfill is the progress of one hedged request for the blocks before the history.
type blockBackfill struct {
	mutex           sync.Mutex
	child           *store.Entry
	earliestSlot    uint64
	completedEpochs []uint64
	// lastPeer has sent child.
	lastPeer Peer
}

func (b *blockBackfill) fetchAncestors(source *server) error {
	const blocksPerRequest = 16 // Small requests leave the server's rotation to joiners.
	b.mutex.Lock()
	c, child := source.chain, b.child
	b.mutex.Unlock()
	request := &wire.AncestorsRequest{Root: child.Header.ParentRoot, Count: blocksPerRequest}
	err := source.requestBlocks(wire.RequestAncestors, request, blocksPerRequest, func(block *types.Block) error {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if child != b.child {
			return errors.New("another peer has sent this block first")
		}
		if err := c.Archive.BackfillBlock(child, block); errors.Is(err, store.ErrUnusableBlockFile) {
			return err
		} else if err != nil {
			return rule.Reject(err)
		}
		current := c.GetView()
		b.completedEpochs = appendCompletedEpochs(b.completedEpochs, source.machine.config, current.GetEarliestSlot(), b.earliestSlot)
		child, b.child, b.earliestSlot, b.lastPeer = current.Earliest, current.Earliest, current.GetEarliestSlot(), source.peer
		if child.Root != block.Root || !c.Archive.NeedsBackfill(current) || c.Store.GetEntry(child.Header.ParentRoot) != nil {
			return errStop
		}
		return nil
	})
	if errors.Is(err, errStop) {
		return nil
	}
	return err
}

// rotatePeers returns peers, starting at the one that attempt selects.
func rotatePeers(peers []Peer, attempt int) []Peer {
	first := attempt % max(len(peers), 1)
	return slices.Concat(peers[first:], peers[:first])
}
