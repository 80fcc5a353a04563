package syncer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// repairTimeoutSlots bounds the time for which requests for a damaged block give 500.
const repairTimeoutSlots = 8

// RepairBlocks requests each damaged block from the peers, starting at the one that attempt selects, and marks the
// block as unavailable after repairTimeoutSlots (NODE-STORE-3). Calls must not overlap.
func (f *Fetcher) RepairBlocks(ctx context.Context, attempt int) {
	now, deadlines := f.chain.Clock.Monotonic(), map[types.Root]time.Duration{}
	for _, damaged := range f.chain.Store.ListDamagedBlocks() {
		logger := f.chain.Logger.With("rule", "NODE-STORE-3", "slot", damaged.Header.GetSlot(), "root", damaged.Root, "cause", damaged.Cause)
		err := f.repairBlock(ctx, damaged.Entry, attempt)
		if ctx.Err() != nil {
			return
		}
		if err == nil {
			logger.Warn("replaced a damaged block with a peer's copy")
			continue
		}
		if f.repairDeadlines[damaged.Root] == 0 {
			logger.Error("a stored block is damaged, and its repair has not succeeded yet", "error", err)
		}
		deadlines[damaged.Root] = cmp.Or(f.repairDeadlines[damaged.Root], now+f.machine.config.Slots(repairTimeoutSlots))
		if now >= deadlines[damaged.Root] {
			f.chain.Archive.MarkBlockUnavailable(damaged)
		}
	}
	f.repairDeadlines = deadlines
}

func (f *Fetcher) repairBlock(ctx context.Context, entry *store.Entry, attempt int) error {
	listPeers := func() []Peer {
		return rotatePeers(f.machine.ListPeers(func(status *wire.Status) bool { return status.EarliestSlot <= entry.Header.GetSlot() }), attempt)
	}
	if len(listPeers()) == 0 {
		return wire.ErrUnavailable
	}
	var block *types.Block
	var source *server
	var err error
	ctx, cancel := context.WithCancel(ctx)
	f.network.RunParallel([]func(){
		func() {
			defer cancel()
			block, source, err = fetchHedged(ctx, f, listPeers, func(source *server) (*types.Block, error) { return source.fetchBlock(entry.Root) })
		},
		func() {
			defer cancel()
			f.waitForRepairTimeout(ctx)
		},
	})
	if err != nil {
		return err
	}
	err = f.chain.Archive.RepairBlock(entry.Root, block)
	if errors.Is(err, store.ErrUnusableBlockFile) {
		return err
	}
	return source.rejectData(err)
}

// waitForRepairTimeout returns when ctx ends, or a damaged block is due to be marked as unavailable, which a slow response
// must not delay. Once all are marked, a request has no deadline, since a full block on a slow link may never meet one.
func (f *Fetcher) waitForRepairTimeout(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(f.machine.config.Slots(repairTimeoutSlots)):
		}
		if slices.ContainsFunc(f.chain.Store.ListDamagedBlocks(), func(damaged store.DamagedBlock) bool { return !f.chain.Store.IsBlockUnavailable(damaged.Root) }) {
			return
		}
	}
}
