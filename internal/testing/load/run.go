package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	defaultDrainSlots = 128
	// dispatchInterval is the least sleep between rows. It bounds wake-ups at high rates.
	dispatchInterval = 2 * time.Millisecond
	// statusGraceSlots bounds the wait for status checks once every transfer is final.
	statusGraceSlots = 8
)

// run is the state that the banks share.
type run struct {
	Options
	slotDuration time.Duration
	headAccounts []types.Account // Where each sender's chain starts.
	banks        []*bank
	blocks       *blockCache
	statistics   statistics
	stop         context.CancelFunc

	ledgerMutex sync.Mutex
	ledger      *ledger
}

// Run submits the rows of source at their offsets. It returns when every transfer is
// final, DrainSlots after the last row, after 100 wrong answers, or when ctx ends.
// Unless ctx has ended, it then compares the balances of one node of each client with its
// replay. The error is for a run that could not be made; Report.Err judges one that was.
func Run(ctx context.Context, source traffic.Source, options Options) (*Report, error) {
	prepared, err := Prepare(ctx, options)
	if err != nil {
		return nil, err
	}
	return prepared.Run(ctx, source)
}

// Prepared is a run that has its initial state. Its Start may still be set.
type Prepared struct{ *run }

// GetProgress may be called at any time.
func (p Prepared) GetProgress() Progress { return p.statistics.getProgress() }

// Run is the second half of the function Run. Call it once.
func (p Prepared) Run(ctx context.Context, source traffic.Source) (_ *Report, err error) {
	r := p.run
	if r.Start.IsZero() {
		r.Start = time.Now()
	}
	bankContext, stop := context.WithCancel(ctx)
	r.stop = stop
	for member := range r.BankNodes {
		r.banks = append(r.banks, newBank(bankContext, r, uint64(member)))
	}
	var goroutines sync.WaitGroup
	for _, b := range r.banks {
		for _, loop := range []func(context.Context){b.signRows, b.submitEntries, b.followChain, b.superviseNode, b.returnToOwnNode} {
			goroutines.Go(func() { loop(bankContext) })
		}
	}
	goroutines.Go(func() { r.reportProgress(bankContext) })
	if err = r.dispatchRows(bankContext, source); err == nil {
		r.waitForResults(bankContext)
	}
	stop()
	goroutines.Wait()
	if err != nil {
		return nil, err
	}
	r.checkBalances(ctx)
	for _, b := range r.banks {
		b.addUnresolvedInclusions()
		for _, node := range b.nodes {
			node.API.Close()
		}
	}
	return r.statistics.buildReport(), nil
}

// Prepare is the first half of Run, for a caller that aligns the start with a slot or samples the progress.
func Prepare(ctx context.Context, options Options) (Prepared, error) {
	if len(options.BankNodes) == 0 || slices.ContainsFunc(options.BankNodes, func(nodes []Node) bool { return len(nodes) == 0 }) {
		return Prepared{}, errors.New("BankNodes is empty or has an empty list, expected a node for each member")
	}
	r := &run{Options: options, slotDuration: getSlotDuration(options.Chain.Config)}
	if r.Initial != nil {
		r.headAccounts = r.Initial.State.Accounts
	} else if err := r.fetchInitialState(ctx); err != nil {
		return Prepared{}, err
	}
	r.ledger, r.blocks = newLedger(r.Initial), newBlockCache(r.headAccounts)
	r.ExpirySlot = cmp.Or(r.ExpirySlot, math.MaxUint64)
	r.DrainSlots = cmp.Or(r.DrainSlots, defaultDrainSlots)
	r.StatusCheckInterval = cmp.Or(r.StatusCheckInterval, 1)
	return Prepared{r}, nil
}

func (r *run) dispatchRows(ctx context.Context, source traffic.Source) error {
	var number uint64
	var now time.Duration = math.MinInt64
	for row := range source {
		if row.Offset > now {
			if now = time.Since(r.Start); row.Offset > now {
				_ = sdk.Sleep(ctx, max(row.Offset-now, dispatchInterval)) // ctx is tested below.
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		if accountCount := uint64(len(r.headAccounts)); max(row.Sender, row.Recipient) >= accountCount || r.headAccounts[row.Sender].Member >= uint64(len(r.banks)) {
			return fmt.Errorf("row %d has sender=%d and recipient=%d, expected accounts below %d of the first %d members", number, row.Sender, row.Recipient, accountCount, len(r.banks))
		}
		r.statistics.update(func(s *statistics) { s.addRow(row) })
		r.banks[r.headAccounts[row.Sender].Member].addRow(numberedRow{row, number})
		number++
	}
	return nil
}

func (r *run) waitForResults(ctx context.Context) {
	r.waitUntil(ctx, r.DrainSlots, func() bool {
		progress := r.statistics.getProgress()
		return progress.Finalized == progress.Submitted
	})
	r.waitUntil(ctx, statusGraceSlots, func() bool { return !slices.ContainsFunc(r.banks, (*bank).hasUncheckedRows) })
}

func (r *run) waitUntil(ctx context.Context, timeoutSlots uint64, isDone func() bool) {
	startedAt := time.Now()
	for !isDone() && uint64(time.Since(startedAt)/r.slotDuration) < timeoutSlots && sdk.Sleep(ctx, batchInterval) == nil {
	}
}

// reportProgress also evicts the blocks that every bank has finalized.
func (r *run) reportProgress(ctx context.Context) {
	for sdk.Sleep(ctx, r.slotDuration) == nil {
		lowestSlot := uint64(math.MaxUint64)
		for _, b := range r.banks {
			_, finalizedSlot := b.getSlots()
			lowestSlot = min(lowestSlot, finalizedSlot)
		}
		r.blocks.evictThrough(lowestSlot)
		if r.Hooks.OnProgress != nil {
			r.Hooks.OnProgress(r.statistics.getProgress())
		}
	}
}

func (r *run) replayBlocks(finalized []*block) {
	r.ledgerMutex.Lock()
	defer r.ledgerMutex.Unlock()
	for _, b := range finalized {
		if err := r.ledger.applyBlock(b); err != nil {
			r.addProblem(err)
		}
	}
}

func (r *run) addProblem(problem error) {
	r.statistics.update(func(s *statistics) {
		if len(s.report.Problems) < maxProblemCount {
			s.report.Problems = append(s.report.Problems, problem.Error())
		} else {
			r.stop()
		}
	})
}

// addUnresolvedInclusions counts the transfers that the head includes at the end of the run.
func (b *bank) addUnresolvedInclusions() {
	for _, queue := range b.queues {
		for _, e := range queue.entries[:queue.includedNonce-queue.firstNonce] {
			if e.includedIn != nil {
				b.statistics.addInclusion(e)
			}
		}
	}
}

func formatJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // The SDK's types always encode.
	return encoded
}
