package syncer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Network sends requests to peers.
type Network interface {
	// Request calls handle for each data frame and stops at its first error. It returns
	// wire.ErrUnavailable, os.ErrDeadlineExceeded for a timeout, and an error with rule.ErrReject
	// for a malformed frame.
	Request(ctx context.Context, peer types.EdKey, request wire.Frame, handle func(data []byte) error) error
	// RunParallel runs workers, which make requests, and returns when all have. A simulation runs them in turn.
	RunParallel(workers []func())
	// Ban adds the penalty of NET-SCORE-1 for an invalid response.
	Ban(peer types.EdKey, cause error)
}

// errStop ends a response early, through no fault of the peer.
var errStop = errors.New("the rest of the response is not needed")

// Fetcher runs a Machine's tasks and the backfill.
type Fetcher struct {
	machine  *Machine
	chain    *chain.Chain
	network  Network
	progress progressMeter
	download atomic.Pointer[download]
	// pinnedHeader is the header of --wss-checkpoint, once a peer has sent it.
	pinnedHeader atomic.Pointer[types.BlockHeader]
	// knownAnchor is the latest verified anchor block that was already in the tree (SYNC-JUMP-2).
	knownAnchor atomic.Pointer[types.Root]
	// isUpgradeFinalized is set once a verified anchor has had a version that this program lacks. So has every later one.
	isUpgradeFinalized atomic.Bool
	// bundle is a verified bundle that waits for pinnedHeader.
	bundle atomic.Pointer[Bundle]
	// repairDeadlines maps each damaged block to the monotonic time at which its repair times out. It belongs to RepairBlocks.
	repairDeadlines map[types.Root]time.Duration
	recordBackfill  recordBackfill
}

// NewFetcher returns a fetcher for machine's chain.
func NewFetcher(machine *Machine, network Network) *Fetcher {
	return &Fetcher{machine: machine, chain: machine.Chain, network: network}
}

// GetProgress describes what a syncing node is doing.
func (f *Fetcher) GetProgress() Progress {
	if len(f.machine.ListPeers(func(*wire.Status) bool { return true })) == 0 {
		return Progress{Phase: PhaseConnecting}
	}
	progress := f.progress.getProgress(f.chain.Clock.Monotonic())
	progress.IsPinUnavailable, progress.Reason = f.machine.IsPinUnavailable(), f.machine.GetSyncingReason()
	return progress
}

func (f *Fetcher) setProgress(phase string, current, last uint64) {
	f.progress.recordProgress(phase, f.chain.Clock.Monotonic(), current, last)
}

func newUnexpectedError(format string, arguments ...any) error {
	return rule.Reject(rule.NewError("NET-SCORE-1", rule.CodeUnexpectedResponse, format, arguments...))
}

// RunTask applies SYNC-FETCH-1, SYNC-JUMP-1, SYNC-FETCH-2 and SYNC-FETCH-4 to one announcement.
func (f *Fetcher) RunTask(ctx context.Context, task *Task) (result Result) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.machine.setTaskCancel(task, cancel)
	f.chain.WaitForImport()
	source := &server{Fetcher: f, ctx: ctx, peer: task.peer, task: task}
	if f.chain.FindInTree(task.resumeRoot) != nil {
		result.lastRoot = task.resumeRoot
	}
	err := source.applyWaitingBundle()
	if needsHandoffs(f.chain) {
		err = source.fetchMissingHandoffs()
	}
	if needsRecord(f.chain, &task.status) {
		knownHorizon := getKnownHorizon(f.chain)
		err = source.fetchRecord()
		result.hasRecord = getKnownHorizon(f.chain).IsAfter(knownHorizon)
	}
	result.lacksPin = source.lacksPin
	if err != nil && !errors.Is(err, wire.ErrUnavailable) && rule.GetCode(err) != rule.CodeFutureSlot {
		return result
	}
	for hasProgress := true; hasProgress; {
		if f.shouldSyncCheckpoint(task) {
			hasSyncedCheckpoint := source.syncCheckpoint()
			if hasSyncedCheckpoint {
				result.hasImported, task.isHistoryUnavailable, result.lastRoot = true, false, types.Root{}
			}
		}
		hasProgress = (needsBlocks(f.chain, &task.status) || task.isTowardFuture && f.chain.IsMissing(task.headRoot) ||
			needsParent(f.chain, task.orphan)) && source.fetchBlocks(wire.RequestBlocksAfter, &result)
	}
	source.fetchCertifiedChain(&result)
	return result
}
