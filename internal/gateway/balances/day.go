package balances

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// backfillRetryDelay keeps callers from repeating a download that fails because the nodes have pruned the day's start.
const backfillRetryDelay = time.Minute

// Totals sums settled transfers, issuances and redemptions, in minor units.
type Totals struct {
	Credits, Debits, CreditCount, DebitCount uint64
}

// Add returns the sum of both.
func (t Totals) Add(other Totals) Totals {
	return Totals{AddSaturating(t.Credits, other.Credits), AddSaturating(t.Debits, other.Debits),
		t.CreditCount + other.CreditCount, t.DebitCount + other.DebitCount}
}

// day has the totals of the blocks of one date, except those at unreadStart..unreadEnd, which precede the tracker's checkpoint.
type day struct {
	date                   string
	totals                 map[uint64]Totals
	unreadStart, unreadEnd types.Position
	isBackfilling          bool
	failedAt               time.Time // Of the latest backfill that failed.
}

func (t *Tracker) newDay(position types.Position) *day {
	year, month, dayOfMonth := t.getSlotTime(position).Date()
	midnight := time.Date(year, month, dayOfMonth, 0, 0, 0, 0, t.options.TimeZone)
	firstSlot := max(t.options.Config.SlotAt(midnight.UnixMilli()-1)+1, 1)
	return &day{date: t.formatDate(position), totals: map[uint64]Totals{}, unreadStart: types.NewPlainPosition(uint64(firstSlot))}
}

func (d *day) isComplete() bool { return d.unreadStart.IsAfter(d.unreadEnd) }

func (d *day) addBlock(block sdk.Block, accounts *sdk.AccountSet) error {
	return sdk.VisitBalanceChanges(block, accounts.HasAccount, func(index uint64, change sdk.BalanceChange) {
		d.totals[index] = d.totals[index].Add(Totals{change.Credit, change.Debit, min(change.Credit, 1), min(change.Debit, 1)})
	})
}

// WaitForTotals has the day's blocks from before the tracker's start read, unless that is done. The download continues
// when ctx ends. Only the first caller waits for it, and a gateway whose callers never ask for totals never makes it.
func (t *Tracker) WaitForTotals(ctx context.Context) {
	t.mutex.Lock()
	isNeeded := t.day != nil && !t.day.isComplete() && !t.day.isBackfilling && time.Since(t.day.failedAt) >= backfillRetryDelay
	if isNeeded {
		t.day.isBackfilling = true
	}
	t.mutex.Unlock()
	if isNeeded {
		_ = t.backfills.waitForRun(ctx) // Snapshot.Date tells the result.
	}
}

func (t *Tracker) backfillDay(ctx context.Context) error {
	t.mutex.Lock()
	current := t.day // Only this goroutine writes its unreadStart.
	t.mutex.Unlock()
	addBlock := func(block sdk.Block) (err error) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.formatDate(block.Position) == current.date { // A change of the zone's offset can skip midnight.
			err = current.addBlock(block, t.accounts)
		}
		if err == nil {
			current.unreadStart = block.Position.GetSuccessor()
		}
		return err
	}
	_, err := sdk.CallAt(ctx, t.options.Nodes, current.unreadEnd, func(client *sdk.Client) (struct{}, types.Position, error) {
		finalized, err := t.options.Nodes.GetVerifier().VisitBlocks(ctx, client, current.unreadStart, current.unreadEnd, addBlock)
		return struct{}{}, finalized, err
	})
	if err != nil && ctx.Err() == nil {
		t.options.Logger.Warn("reading the day's first blocks failed, so its totals are unknown", "error", err)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		current.isBackfilling, current.failedAt = false, time.Now()
	}
	return err
}
