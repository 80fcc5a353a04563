package syncer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/rule"
	"puddlewick.example/puddlewick/clients/heron/internal/ssz"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// maxDescendantsPerFetch is how far a fetch reads past a failed block (SYNC-FETCH-3).
const maxDescendantsPerFetch = 64

// Network sends requests to peers.
type Network interface {
	// Request calls handle for each data frame and stops at its first error. It returns
	// wire.ErrUnavailable, os.ErrDeadlineExceeded for a timeout, and an error with rule.ErrReject
	// for a malformed frame.
	Request(ctx context.Context, peer types.EdKey, kind byte, payload []byte, handle func(data []byte) error) error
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
	return f.progress.get(f.chain.Clock.Monotonic())
}

func (f *Fetcher) setProgress(phase string, current, last uint64) {
	f.progress.update(phase, f.chain.Clock.Monotonic(), current, last)
}

func newUnexpectedError(format string, arguments ...any) error {
	return rule.Reject(rule.NewError("NET-SCORE-1", rule.CodeUnexpectedResponse, format, arguments...))
}

// request sends one request of at most maxFrames frames, and applies SYNC-ROUND-3 to its outcome.
func (f *Fetcher) request(ctx context.Context, peer types.EdKey, kind byte, payload any, maxFrames int, handle func([]byte) error) error {
	var encoding []byte
	if payload != nil {
		encoding = ssz.Marshal(payload)
	}
	frameCount := 0
	err := f.network.Request(ctx, peer, kind, encoding, func(data []byte) error {
		frameCount++
		if frameCount > maxFrames {
			return newUnexpectedError("request kind=%d got more than %d frames", kind, maxFrames)
		}
		return handle(data)
	})
	f.penalizePeer(peer, err)
	return err
}

func (f *Fetcher) penalizePeer(peer types.EdKey, err error) {
	isTimeout, isInvalid := errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, rule.ErrReject)
	if isTimeout || isInvalid {
		f.chain.Logger.Warn("leaving a peer out of sync rounds", "rule", "SYNC-ROUND-3", "peer", types.FormatHex(peer[:]), "error", err)
		f.machine.ExcludePeer(peer, !isInvalid)
	}
	if isInvalid {
		f.network.Ban(peer, err)
	}
}

// requestOne sends a request whose response is one value.
func requestOne[T any](ctx context.Context, f *Fetcher, peer types.EdKey, kind byte, payload any) (value *T, err error) {
	err = f.request(ctx, peer, kind, payload, 1, func(data []byte) (err error) {
		value, err = ssz.Decode[T](data)
		if err != nil {
			return rule.Reject(err)
		}
		return nil
	})
	if err == nil && value == nil {
		err = wire.ErrUnavailable
	}
	return value, err
}

func (f *Fetcher) requestBlocks(ctx context.Context, peer types.EdKey, kind byte, payload any, maxCount int, handle func(*types.Block) error) error {
	return f.request(ctx, peer, kind, payload, maxCount, func(data []byte) error {
		block, err := types.DecodeBlock(data)
		if err != nil {
			return rule.Reject(err)
		}
		return handle(block)
	})
}

// Run applies SYNC-FETCH-1, SYNC-JUMP-1 and SYNC-FETCH-2 to one status.
func (f *Fetcher) Run(ctx context.Context, task *Task) (result Result) {
	f.chain.WaitForImport()
	result.startedAt = f.chain.Clock.Monotonic()
	result.progressAt = result.startedAt
	var err error
	if needsHandoffs(f.chain) {
		err = f.fetchHandoffs(ctx, task.Peer, f.chain.GetView().Record.SetNumber)
	}
	if needsRecord(f.chain, &task.Status) {
		err = f.fetchRecord(ctx, task.Peer)
	}
	for hasProgress := err == nil || errors.Is(err, wire.ErrUnavailable); hasProgress; {
		if f.shouldJump(task) {
			if f.jump(ctx, task) {
				result.HasImported, task.IsHistoryUnavailable, result.lastRoot = true, false, types.Root{}
			}
			result.progressAt = f.chain.Clock.Monotonic()
		}
		hasProgress = f.fetchBlocks(ctx, task, &result)
	}
	return result
}

// fetchHandoffs fetches handoffs until the node knows set setNumber.
func (f *Fetcher) fetchHandoffs(ctx context.Context, peer types.EdKey, setNumber uint64) error {
	for count := f.chain.Sets.GetHandoffCount(); count < setNumber; count = f.chain.Sets.GetHandoffCount() {
		f.setProgress(PhaseHandoffs, count, setNumber)
		handoffs, err := requestOne[types.Handoffs](ctx, f, peer, wire.RequestHandoffs, &wire.HandoffsRequest{FirstSetNumber: count})
		if err != nil {
			return err
		}
		if len(handoffs.Records) == 0 {
			return wire.ErrUnavailable
		}
		if err := f.chain.Sets.AddHandoffs(count, handoffs); err != nil {
			return f.reject(peer, err)
		}
	}
	return nil
}

// reject penalizes a peer for data that fails a check; nil stays nil.
func (f *Fetcher) reject(peer types.EdKey, err error) error {
	if err != nil {
		err = rule.Reject(err)
		f.penalizePeer(peer, err)
	}
	return err
}

func (f *Fetcher) fetchRecord(ctx context.Context, peer types.EdKey) error {
	record, err := requestOne[types.FinalizedRecord](ctx, f, peer, wire.RequestRecord, nil)
	if err == nil {
		err = f.fetchHandoffs(ctx, peer, record.SetNumber)
	}
	if err != nil {
		return err
	}
	return f.reject(peer, f.chain.AddRecord(record))
}

// fetchBlocks makes one request of SYNC-FETCH-2, and reports whether another may be useful.
func (f *Fetcher) fetchBlocks(ctx context.Context, task *Task, result *Result) bool {
	if !needsBlocks(f.chain, &task.Status) && !needsParent(f.chain, task.Orphan) {
		return false
	}
	request := &wire.BlocksAfterRequest{Count: wire.MaxBlocksPerRequest, Locator: f.chain.BuildLocator()}
	if result.lastRoot != (types.Root{}) {
		request.Locator = slices.Insert(request.Locator, 0, result.lastRoot)
	}
	parents, previousSlot := request.Locator, result.lastSlot
	err := f.requestBlocks(ctx, task.Peer, wire.RequestBlocksAfter, request, wire.MaxBlocksPerRequest, func(block *types.Block) error {
		if !slices.Contains(parents, block.Header.ParentRoot) {
			return newUnexpectedError("block %s has parent_root=%s, expected a locator root or the previous block", block.Root, block.Header.ParentRoot)
		}
		parents, result.lastRoot, result.lastSlot = []types.Root{block.Root}, block.Root, block.Header.Slot
		f.setProgress(PhaseBlocks, block.Header.Slot, task.Status.Head.Slot)
		return f.importFetched(block, result)
	})
	result.IsUnavailable = errors.Is(err, wire.ErrUnavailable)
	return err == nil && result.lastSlot > previousSlot
}

func (f *Fetcher) importFetched(block *types.Block, result *Result) error {
	if !f.chain.Failures.IsFailedOrDescendant(block.Root) {
		switch err := f.chain.Import(block); {
		case err == nil:
			result.HasImported, result.progressAt = true, f.chain.Clock.Monotonic()
			return nil
		case f.chain.Failures.IsFailedOrDescendant(block.Root):
		case rule.GetCode(err) == rule.CodeDuplicate || rule.GetCode(err) == rule.CodeFinalizedSlot && f.chain.Store.IsCanonical(block.Root, block.Header.Slot):
			if idleTime := f.chain.Clock.Monotonic() - result.progressAt; idleTime > wire.GetRequestTimeout(&f.chain.Rules.Config) {
				return fmt.Errorf("the peer has sent only known blocks for %s: %w", idleTime, os.ErrDeadlineExceeded)
			}
			return nil
		case slices.Contains([]rule.Code{rule.CodeFinalizedSlot, rule.CodeFutureSlot, rule.CodeUnknownParent}, rule.GetCode(err)):
			return errStop
		default:
			return rule.Reject(err)
		}
	}
	result.HasFailedBlock = true
	result.descendantCount++
	if result.descendantCount > maxDescendantsPerFetch || f.chain.Failures.IsDiverged() {
		return errStop
	}
	return nil
}

// RunBackfill makes one request of SYNC-BACKFILL-1. It reports whether it made progress, and
// chooses the peer by attempt, which the caller raises after each call without progress.
func (f *Fetcher) RunBackfill(ctx context.Context, attempt int) bool {
	view := f.chain.GetView()
	if !f.chain.Archive.NeedsBackfill(view) || f.machine.GetState() != Ready && !view.IsPinPending {
		return false
	}
	if f.chain.Archive.JoinStoredHistory() {
		return true
	}
	peers := f.machine.ListPeers(func(status *wire.Status) bool { return status.EarliestSlot < view.Earliest.Header.Slot })
	if len(peers) == 0 {
		return false
	}
	const blocksPerRequest = 16 // Small requests leave the server's rotation to joiners.
	child := view.Earliest
	request := &wire.AncestorsRequest{Root: child.Header.ParentRoot, Count: blocksPerRequest}
	_ = f.requestBlocks(ctx, peers[attempt%len(peers)], wire.RequestAncestors, request, blocksPerRequest, func(block *types.Block) error {
		if err := f.chain.Archive.Backfill(child, block); err != nil {
			return rule.Reject(err)
		}
		current := f.chain.GetView()
		child = current.Earliest
		if child.Root != block.Root || !f.chain.Archive.NeedsBackfill(current) || f.chain.Store.GetEntry(child.Header.ParentRoot) != nil {
			return errStop
		}
		return nil
	}) // request has logged any fault of the peer.
	return child != view.Earliest
}
