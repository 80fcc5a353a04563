// Package balances keeps the proved balances of a member's accounts, and their totals of the day, in memory
// (journal/gateway-balances.md).
package balances

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/statement"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// followInterval is short enough that the verifier's cache still has the blocks that the outbox has read.
	followInterval = time.Second
	// In a network with more accounts than maxEagerAccountCount, which take 64 MB, the first caller starts their download.
	maxEagerAccountCount = 1_000_000
)

var errNotLoaded = errors.New("the balances have not been read yet")

// Options configures a Tracker.
type Options struct {
	Config  types.Config
	Nodes   *sdk.Pool
	Members []uint64
	// TimeZone defines the day of the totals.
	TimeZone *time.Location
	Logger   *slog.Logger
	// IsEager reads the accounts at the start, whatever their number.
	IsEager bool
}

// Tracker is safe for concurrent use.
type Tracker struct {
	options Options
	// refreshes follows the chain. backfills reads the blocks from the start of the day to the checkpoint.
	refreshes, backfills *sharedTask

	mutex    sync.Mutex      // It guards the fields below, and is never held during I/O.
	accounts *sdk.AccountSet // Only readBlocks replaces or changes it.
	day      *day
}

// Account is an account of the members after a finalized block.
type Account struct {
	sdk.Account
	IsDebitBlocked, IsCreditBlocked bool
	Totals                          Totals
}

// Snapshot has accounts as of one finalized block.
type Snapshot struct {
	Position types.Position
	Accounts []Account // In order of index.
	// Date is that of Position's slot. It is empty while the accounts' Totals lack the first blocks of that day.
	Date string
}

// NewTracker starts nothing.
func NewTracker(options Options) *Tracker {
	return &Tracker{options: options, refreshes: newSharedTask(), backfills: newSharedTask()}
}

// Run follows the finalized chain until ctx ends, and then returns nil.
func (t *Tracker) Run(ctx context.Context) error {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	goroutines.Go(func() { t.backfills.serveRequests(ctx, func() error { return t.backfillDay(ctx) }) })
	goroutines.Go(func() { t.refreshes.serveRequests(ctx, func() error { return t.readLatest(ctx) }) })
	for ; ctx.Err() == nil; _ = sdk.Sleep(ctx, followInterval) {
		t.mutex.Lock()
		isLoaded := t.accounts != nil
		t.mutex.Unlock()
		if !isLoaded && !t.options.IsEager && t.options.Nodes.GetVerifier().GetOwners().GetAccountCount() > maxEagerAccountCount {
			continue
		}
		_ = t.refreshes.waitForRun(ctx) // A caller's Refresh reports a failure, and the outbox logs it.
	}
	return nil
}

func (t *Tracker) readLatest(ctx context.Context) error {
	minPosition := t.options.Nodes.GetVerifier().GetProvedPosition()
	_, err := sdk.CallIncremental(ctx, t.options.Nodes, minPosition, func(client *sdk.Client) (struct{}, types.Position, error) {
		if err := t.readBlocks(ctx, client); err != nil {
			return struct{}{}, types.Position{}, err
		}
		return struct{}{}, t.accounts.Position, nil
	})
	return err
}

// readBlocks starts again from a checkpoint if the node has pruned the next block.
func (t *Tracker) readBlocks(ctx context.Context, client *sdk.Client) error {
	verifier := t.options.Nodes.GetVerifier()
	if t.accounts != nil {
		err := verifier.VisitBlocksAfter(ctx, client, t.accounts.Position, t.applyBlock)
		if !errors.Is(err, sdk.ErrHistoryUnavailable) {
			return err
		}
	}
	accounts, err := verifier.ReadMemberAccounts(ctx, client, t.options.Members)
	if err != nil {
		return err
	}
	if t.accounts != nil && !accounts.Position.IsAfter(t.accounts.Position) {
		return fmt.Errorf("%s: %w: it lacks the blocks after position=%d, and has no later checkpoint", client.URL(), sdk.ErrHistoryUnavailable, t.accounts.Position)
	}
	t.mutex.Lock()
	t.accounts, t.day = accounts, t.newDay(accounts.Position)
	t.day.unreadEnd = accounts.Position
	t.mutex.Unlock()
	return verifier.VisitBlocksAfter(ctx, client, accounts.Position, t.applyBlock)
}

func (t *Tracker) applyBlock(block sdk.Block) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err := t.accounts.ApplyBlock(block); err != nil {
		return err
	}
	if t.formatDate(block.Position) != t.day.date {
		t.day = t.newDay(block.Position)
	}
	return t.day.addBlock(block, t.accounts)
}

// Refresh returns when the tracker has every block that its node had finalized at the call, and that at sdk.Verifier.GetProvedPosition. It needs Run.
func (t *Tracker) Refresh(ctx context.Context) error {
	if err := t.options.Nodes.RetryInconclusive(ctx, func() error { return t.refreshes.waitForRun(ctx) }); err != nil {
		return fmt.Errorf("read the balances: %w", err)
	}
	return nil
}

// IsOpened reports whether any member has the account with index, as of the last Refresh. An account never changes its member.
func (t *Tracker) IsOpened(index uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.accounts != nil && index < t.accounts.AccountCount
}

// GetSnapshot returns those of indices that the members own, or for nil all their accounts. It makes no request.
func (t *Tracker) GetSnapshot(indices []uint64) (Snapshot, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.accounts == nil {
		return Snapshot{}, errNotLoaded
	}
	snapshot := Snapshot{Position: t.accounts.Position}
	if t.day.isComplete() {
		snapshot.Date = t.day.date
	}
	if indices == nil {
		indices = slices.Collect(t.accounts.ListIndices())
	}
	for _, index := range slices.Compact(slices.Sorted(slices.Values(indices))) {
		if t.accounts.HasAccount(index) {
			account := Account{Account: t.accounts.GetAccount(index), Totals: t.day.totals[index]}
			account.IsDebitBlocked, account.IsCreditBlocked = t.accounts.GetBlocking(index)
			snapshot.Accounts = append(snapshot.Accounts, account)
		}
	}
	return snapshot, nil
}

func (t *Tracker) getSlotTime(position types.Position) time.Time {
	return statement.GetSlotTime(t.options.Config, position.GetSlot()).In(t.options.TimeZone)
}

func (t *Tracker) formatDate(position types.Position) string {
	return t.getSlotTime(position).Format(time.DateOnly)
}

// AddSaturating returns the largest value instead of overflowing, which a turnover can, unlike a sum of balances.
func AddSaturating(first, second uint64) uint64 { return first + min(second, math.MaxUint64-first) }
