package syncer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/store"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// repairTimeoutSlots bounds the time for which requests for a damaged block give 500.
const repairTimeoutSlots = 8

// RepairBlocks requests each damaged block from one peer, which it chooses by attempt, and marks the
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
	peers := f.machine.ListPeers(func(status *wire.Status) bool { return status.EarliestSlot <= entry.Header.GetSlot() })
	if len(peers) == 0 {
		return wire.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, f.machine.config.Slots(repairTimeoutSlots)) // A slow response must not suspend that timeout.
	defer cancel()
	source := &server{Fetcher: f, ctx: ctx, peer: peers[attempt%len(peers)]}
	block, err := source.fetchBlock(entry.Root)
	if err != nil {
		return err
	}
	err = f.chain.Archive.RepairBlock(entry.Root, block)
	if errors.Is(err, store.ErrUnusableBlockFile) {
		return err
	}
	return source.rejectData(err)
}
