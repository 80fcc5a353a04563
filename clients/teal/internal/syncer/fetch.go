package syncer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/proof"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	slowFetchDivisor    = 6
	minSlowFetchTimeout = 500 * time.Millisecond
	// minSilencePollInterval keeps a long import, during which the silence does not grow, from causing a busy loop.
	minSilencePollInterval = 10 * time.Millisecond
)

var errSlow = errors.New("the fetch, or an earlier one from this member, is slow")

// fetch is a sequence of requests to one peer. It has its own goroutine, so that it can be left behind
// when it is slow (SYNC-FETCH-3).
type fetch struct {
	*Syncer
	ctx    context.Context
	status *wire.PeerStatus
	// silence is nil while no request is open.
	silence     atomic.Pointer[silence]
	hasImported bool
	isSlow      atomic.Bool
	done        chan struct{}
	// isFrameRedundant is set for a block that the node already has, which does not end the wait (SYNC-FETCH-2).
	isFrameRedundant bool
	// previousSilence is that at the end of the last request. The next continues it if the last frame was redundant.
	previousSilence time.Duration
}

// silence is how long a fetch has waited for a frame that is not redundant. It is immutable.
type silence struct {
	// elapsed is the sum of the waits that have ended.
	elapsed time.Duration
	// waitingSince is the start of the current wait, or zero while a frame is being processed.
	waitingSince time.Time
}

// runFetch runs work and handles its failure. If it returns errSlow, work may still be running.
func (s *Syncer) runFetch(ctx context.Context, status *wire.PeerStatus, work func(*fetch) error) error {
	return s.runFetchAndPoll(ctx, status, work, func(context.Context) {})
}

// runFetchAndPoll is runFetch, and calls poll at least once in each slow timeout while it waits.
func (s *Syncer) runFetchAndPoll(ctx context.Context, status *wire.PeerStatus, work func(*fetch) error, poll func(context.Context)) error {
	if !s.reputation.mayFetch(status) {
		return errSlow
	}
	current := &fetch{Syncer: s, ctx: ctx, status: status, done: make(chan struct{})}
	var err error // Read only after done is closed.
	s.fetches.Go(func() {
		defer close(current.done)
		err = work(current)
		if current.hasImported {
			s.deliveringCount.Add(-1)
		}
		s.handleFailure(status, err)
	})
	timeout := s.getSlowTimeout()
	if s.isSlowFromStart(status) {
		timeout, s.backgroundFetch = 0, current
	}
	for remaining := timeout; remaining > 0; remaining = timeout - current.measureSilence() {
		select {
		case <-current.done:
			return err
		case <-s.clock.After(max(remaining, minSilencePollInterval)):
			poll(ctx)
		}
	}
	current.isSlow.Store(true)
	s.reputation.setSlow(status, true)
	s.fetches.Go(func() {
		<-current.done
		s.reputation.setSlow(status, false)
		s.Wake()
	})
	return errSlow
}

func (s *Syncer) getSlowTimeout() time.Duration {
	return max(s.slotDuration/slowFetchDivisor, minSlowFetchTimeout)
}

func (s *Syncer) isReady() bool {
	state, _ := s.node.GetSyncState()
	return state == StateReady
}

func (s *Syncer) isSlowFromStart(status *wire.PeerStatus) bool {
	return s.isReady() && s.reputation.wasSlow(status)
}

// getHedgeDelay returns how long a fetch that is slow from its start waits for the previous such fetch.
// On an overloaded node every member is slow, and all of them would otherwise be asked at once.
func (s *Syncer) getHedgeDelay(status *wire.PeerStatus) time.Duration {
	if s.backgroundFetch == nil || !s.isSlowFromStart(status) {
		return 0
	}
	select {
	case <-s.backgroundFetch.done:
		return 0
	default:
		return s.getSlowTimeout() - s.backgroundFetch.measureSilence()
	}
}

func (f *fetch) measureSilence() time.Duration {
	current := cmp.Or(f.silence.Load(), &silence{})
	if current.waitingSince.IsZero() {
		return current.elapsed
	}
	return current.elapsed + f.measureSince(current.waitingSince)
}

func (f *fetch) sendRequest(ctx context.Context, kind uint8, request any, receive func(payload []byte) error) error {
	if !f.isFrameRedundant {
		f.previousSilence = 0
	}
	f.silence.Store(&silence{elapsed: f.previousSilence, waitingSince: f.clock.Now()})
	defer func() {
		f.previousSilence = f.measureSilence()
		f.silence.Store(nil)
	}()
	return f.peers.Request(ctx, f.status.Key, kind, request, func(payload []byte) error {
		waited := f.measureSilence()
		f.silence.Store(&silence{elapsed: waited})
		f.isFrameRedundant = false
		err := receive(payload)
		if !f.isFrameRedundant {
			waited = 0
		}
		f.silence.Store(&silence{elapsed: waited, waitingSince: f.clock.Now()})
		return err
	})
}

// requestOne returns the one value of a response.
func requestOne[T any](f *fetch, kind uint8, request any) (value *T, err error) {
	err = f.sendRequest(f.ctx, kind, request, func(payload []byte) (err error) {
		value, err = types.Decode[T](payload)
		return cmp.Or(err, wire.ErrStopReading)
	})
	if err == nil && value == nil {
		err = wire.ErrUnavailable
	}
	return value, err
}

// fetchSetHistory returns the node's verified handoffs, extended by the peer's up to setNumber. It stores nothing.
func (f *fetch) fetchSetHistory(setNumber uint64) (*proof.SetHistory, error) {
	sets := inspectChain(f.Syncer, (*chain.Chain).GetSetHistory)
	for first := sets.GetLatestNumber(); first < setNumber; first = sets.GetLatestNumber() {
		f.setProgress("handoffs", first, setNumber)
		handoffs, err := requestOne[types.Handoffs](f, wire.RequestHandoffs, &wire.HandoffsRequest{FirstSetNumber: first})
		if err != nil {
			return nil, err
		}
		if len(handoffs.Records) == 0 {
			return nil, wire.ErrUnavailable
		}
		if err := sets.AddHandoffs(handoffs.Records[:min(uint64(len(handoffs.Records)), setNumber-first)]...); err != nil {
			return nil, err
		}
	}
	return &sets, nil
}

// fetchMissingHandoffs requests the handoffs needed to verify a record of setNumber (PROOF-HANDOFF-2).
func (f *fetch) fetchMissingHandoffs(setNumber uint64) error {
	sets, err := f.fetchSetHistory(setNumber)
	if err != nil {
		return err
	}
	return f.storeHandoffs(sets)
}

func (f *fetch) storeHandoffs(sets *proof.SetHistory) error {
	return f.node.UpdateChain(func(tree *chain.Chain) error { return tree.AddHandoffs(sets.GetHandoffs()...) })
}

// verifyRecord checks a peer's record against the finalized block, the clock and the pin. It returns the
// handoffs that the record needed, and stores nothing.
func (f *fetch) verifyRecord(record *types.FinalizedRecord, knownHeaders ...types.BlockHeader) (*proof.SetHistory, error) {
	sets, err := f.fetchSetHistory(record.SetNumber)
	if err != nil {
		return nil, err
	}
	if err := sets.VerifyRecordAt(record, f.node.GetTimeMs()); err != nil {
		return nil, err
	}
	if root, isPending := f.node.GetPendingPin(); isPending {
		pinned, err := f.fetchHeader(root, append(knownHeaders, record.SourceHeader))
		if err != nil {
			return nil, err
		}
		if err := sets.CheckPin(record, pinned); err != nil {
			return nil, fmt.Errorf("%w: %s", errPinMismatch, err.Error())
		}
	}
	return sets, nil
}

// fetchHeader returns the header of the pinned block, which has root.
func (f *fetch) fetchHeader(root types.Root, knownHeaders []types.BlockHeader) (*types.BlockHeader, error) {
	if index := slices.IndexFunc(knownHeaders, func(header types.BlockHeader) bool { return header.ComputeRoot() == root }); index >= 0 {
		return &knownHeaders[index], nil
	}
	if stored, err := f.store.GetHeader(root); err == nil {
		return &stored.Header, nil
	}
	if pinned := f.pinnedHeader.Load(); pinned != nil {
		return pinned, nil
	}
	if f.isPinRetryDelayed(f.status) {
		return nil, wire.ErrUnavailable
	}
	block, err := requestOne[types.SignedBlock](f, wire.RequestAncestors, &wire.AncestorsRequest{Root: root, Count: 1})
	f.recordPinResponse(f.status, err)
	if err != nil {
		return nil, err
	}
	if actual := block.Header.ComputeRoot(); actual != root {
		return nil, types.Reject("REQ-BLOCKS-2", types.CodeWrongAncestor, "block_root=%#x, expected %#x", actual, root)
	}
	f.pinnedHeader.Store(new(block.Header))
	return &block.Header, nil
}

// fetchRecord requests and adopts the record of a peer that has finalized further (SYNC-FETCH-1).
func (f *fetch) fetchRecord() error {
	if !f.getNeed(f.status).Record {
		return nil
	}
	_, err := f.requestAndAddRecord()
	return err
}

func (f *fetch) requestAndAddRecord() (*types.FinalizedRecord, error) {
	record, err := requestOne[types.FinalizedRecord](f, wire.RequestRecord, nil)
	if err != nil {
		return nil, err
	}
	sets, err := f.verifyRecord(record)
	if err != nil {
		return nil, err
	}
	if err := f.storeHandoffs(sets); err != nil {
		return nil, err
	}
	return record, f.node.UpdateChain(func(tree *chain.Chain) error { return tree.AddRecord(record, f.node.GetTimeMs()) })
}

// FetchLaterRecord requests the record of a probed peer, and returns it if it is valid and beyond the finalized
// horizon, or else nil (NET-SESSION-5). A waiting proof does not prevent the request: only this peer may have its source.
func (s *Syncer) FetchLaterRecord(ctx context.Context, status *wire.PeerStatus) *types.FinalizedRecord {
	horizon := s.node.GetView().FinalizedHorizon
	if !status.FinalizedHorizon.IsAfter(horizon) {
		return nil
	}
	record, err := (&fetch{Syncer: s, ctx: ctx, status: status}).requestAndAddRecord()
	if err != nil || !record.GetHorizon(&s.verifier.Config).IsAfter(horizon) {
		s.logger.Debug("a probe found no later record", "peer", fmt.Sprintf("%#x", status.Key), "error", err)
		return nil
	}
	return record
}

func (f *fetch) fetchAnnounced() error {
	if err := f.fetchRecord(); err != nil && !errors.Is(err, wire.ErrUnavailable) {
		return err
	}
	return f.fetchBlocks()
}

// fetchRecordAndBlocks sends both requests at once. Over a round trip of more than a slot, a record would otherwise
// be obsolete before the blocks that it needs have arrived, and a new one would use the member's one slow fetch.
func (f *fetch) fetchRecordAndBlocks() error {
	recordErr := make(chan error, 1)
	go func() { recordErr <- (&fetch{Syncer: f.Syncer, ctx: f.ctx, status: f.status}).fetchRecord() }()
	blocksErr := f.fetchBlocks()
	f.silence.Store(&silence{waitingSince: f.clock.Now()})
	if err := <-recordErr; err != nil && !errors.Is(err, wire.ErrUnavailable) {
		return err
	}
	return blocksErr
}
