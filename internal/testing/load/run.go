package load

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/testing/traffic"
	"puddlewick.example/puddlewick/sdk"
)

const (
	defaultDrainSlots = 128
	// dispatchInterval is the least sleep between rows. It bounds wake-ups at high rates.
	dispatchInterval = 2 * time.Millisecond
	// statusGraceSlots bounds the wait for status checks once every transfer is final.
	statusGraceSlots = 8
	pollInterval     = 50 * time.Millisecond
)

// runState is the state that the banks share.
type runState struct {
	Options
	slotDuration    time.Duration
	banks           []*bank
	outboxDirectory string
	statistics      statistics
	stop            context.CancelFunc
	ledger          *ledger // followLedger owns it while the banks run.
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

// Prepared is a run that has its initial state and its outboxes, which Run removes. Its Start may still be set.
type Prepared struct{ *runState }

// GetProgress may be called at any time.
func (p Prepared) GetProgress() Progress { return p.statistics.getProgress() }

// TakeRecentFinality returns the latency of the results that have arrived since its last call.
func (p Prepared) TakeRecentFinality() (finality Percentiles) {
	p.statistics.applyChange(func(s *statistics) { finality, s.recent = s.recent.summarizeSamples().Finality, latencySamples{} })
	return finality
}

// GetOutboxDirectory returns the directory of the banks' files, which exists until Run returns.
func (p Prepared) GetOutboxDirectory() string { return p.outboxDirectory }

// Run is the second half of the function Run. Call it once.
func (p Prepared) Run(ctx context.Context, source traffic.Source) (*Report, error) {
	r := p.runState
	defer r.closeBanks()
	if r.Start.IsZero() {
		r.Start = time.Now()
	}
	bankContext, stop := context.WithCancel(ctx)
	r.stop = stop
	var goroutines sync.WaitGroup
	loops := []func(context.Context){r.reportProgress, r.followLedger}
	for _, b := range r.banks {
		loops = append(loops, b.enqueueRows, b.syncOutbox, b.recordStatuses, b.checkFinalStatuses)
	}
	for _, loop := range loops {
		goroutines.Go(func() { loop(bankContext) })
	}
	err := r.dispatchRows(bankContext, source)
	if err == nil {
		r.waitForResults(bankContext)
	}
	stop()
	goroutines.Wait()
	if err != nil {
		return nil, err
	}
	for _, b := range r.banks {
		b.finishRun()
	}
	r.checkBalances(ctx)
	r.checkResultBlocks()
	return r.statistics.buildReport(), nil
}

// Prepare is the first half of Run, for a caller that aligns the start with a slot or samples the progress.
func Prepare(ctx context.Context, options Options) (Prepared, error) {
	if len(options.BankNodes) == 0 || slices.ContainsFunc(options.BankNodes, func(nodes []Node) bool { return len(nodes) == 0 }) {
		return Prepared{}, errors.New("BankNodes is empty or has an empty list, expected a node for each member")
	}
	r := &runState{Options: options, slotDuration: getSlotDuration(options.Chain.Config)}
	if r.Initial == nil {
		if err := r.fetchInitialState(ctx); err != nil {
			return Prepared{}, err
		}
	}
	r.ledger, r.statistics.resultBlocks = newLedger(r.Initial), map[sdk.BlockID]bool{}
	r.DrainSlots = cmp.Or(r.DrainSlots, defaultDrainSlots)
	r.StatusCheckInterval = cmp.Or(r.StatusCheckInterval, 1)
	err := r.openBanks()
	// The head may have transfers of an earlier run. An outbox that met them as conflicts would count as a wrong answer.
	for index := 0; err == nil && options.Initial == nil && index < len(r.banks); index++ {
		err = r.banks[index].outbox.CatchUp(ctx)
	}
	if err != nil {
		r.closeBanks()
		return Prepared{}, err
	}
	return Prepared{r}, nil
}

func (r *runState) openBanks() (err error) {
	r.outboxDirectory, err = os.MkdirTemp(r.Directory, "puddlewick-load-")
	if err != nil {
		return err
	}
	for member := range r.BankNodes {
		b, err := r.openBank(uint64(member), r.outboxDirectory)
		if err != nil {
			return err
		}
		r.banks = append(r.banks, b)
	}
	return nil
}

// closeBanks ignores failures: the outboxes are of no use after the run.
func (r *runState) closeBanks() {
	for _, b := range r.banks {
		_ = b.outbox.Close()
		b.nodes.Close()
	}
	_ = os.RemoveAll(r.outboxDirectory)
}

func (r *runState) dispatchRows(ctx context.Context, source traffic.Source) error {
	var number uint64
	var now time.Duration = math.MinInt64
	for row := range source {
		if row.Offset > now {
			now = time.Since(r.Start)
			if row.Offset > now {
				_ = sdk.Sleep(ctx, max(row.Offset-now, dispatchInterval)) // ctx is tested below.
			}
		}
		if ctx.Err() != nil {
			return nil
		}
		if accountCount := uint64(len(r.Initial.State.Accounts)); max(row.Sender, row.Recipient) >= accountCount ||
			r.Initial.State.Accounts[row.Sender].Member >= uint64(len(r.banks)) {
			return fmt.Errorf("row %d has sender=%d and recipient=%d, expected accounts below %d of the first %d members",
				number, row.Sender, row.Recipient, accountCount, len(r.banks))
		}
		r.statistics.applyChange(func(s *statistics) { s.addRow(row) })
		r.banks[r.Initial.State.Accounts[row.Sender].Member].rows.addValue(numberedRow{row, number})
		number++
	}
	return nil
}

func (r *runState) waitForResults(ctx context.Context) {
	r.waitUntil(ctx, r.DrainSlots, func() bool {
		progress := r.statistics.getProgress()
		return progress.Finalized == progress.Submitted
	})
	r.waitUntil(ctx, statusGraceSlots, func() bool { return !slices.ContainsFunc(r.banks, (*bank).hasUncheckedRows) })
}

func (r *runState) waitUntil(ctx context.Context, timeoutSlots uint64, isDone func() bool) {
	startedAt := time.Now()
	for !isDone() && uint64(time.Since(startedAt)/r.slotDuration) < timeoutSlots && sdk.Sleep(ctx, pollInterval) == nil {
	}
}

func (r *runState) reportProgress(ctx context.Context) {
	for isRunning := r.Hooks.OnProgress != nil; isRunning; {
		isRunning = sdk.Sleep(ctx, r.slotDuration) == nil
		r.Hooks.OnProgress(r.statistics.getProgress())
	}
}

func (r *runState) isFaulty(node int) bool { return r.IsNodeFaulty != nil && r.IsNodeFaulty(node) }

func (r *runState) addNodeProblem(node int, problem error) {
	if !r.isFaulty(node) {
		r.addProblem(problem)
	}
}

func (r *runState) addProblem(problem error) {
	r.statistics.applyChange(func(s *statistics) {
		if len(s.report.Problems) < maxProblemCount {
			s.report.Problems = append(s.report.Problems, problem.Error())
		} else {
			r.stop()
		}
	})
}

// finishRun stops the outbox, and counts the transfers that are included but not final.
func (b *bank) finishRun() {
	counters := b.outbox.GetStatistics()
	if err := errors.Join(counters.Failure, b.outbox.Close()); err != nil {
		b.addProblem(err)
	}
	b.statistics.applyChange(func(s *statistics) {
		s.report.ResentCount += counters.ResentCount
		s.report.BackpressureCount += counters.BackpressureCount
		for _, e := range b.entries {
			if e.isIncluded {
				s.addInclusion(e)
			}
		}
	})
}

func formatJSON(value any) []byte {
	encoded, _ := json.Marshal(value) // The SDK's types always encode.
	return encoded
}
