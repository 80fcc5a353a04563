package syncer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/chain"
	"puddlewick.example/puddlewick/clients/teal/internal/committee"
	"puddlewick.example/puddlewick/clients/teal/internal/store"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
	"puddlewick.example/puddlewick/clients/teal/internal/wire"
)

const (
	exclusionSlots = 32
	// gossipGraceDivisor gives the fraction of a slot that a ready node leaves to gossip (SYNC-FETCH-3).
	gossipGraceDivisor = 6
)

// Peers is the peer port; see p2p.Host.
type Peers interface {
	IsConfigured() bool
	ListStatuses() []wire.PeerStatus
	Request(ctx context.Context, key types.EdKey, kind uint8, request any, receive func(payload []byte) error) error
	Penalize(key types.EdKey, amount int, cause error)
	GetSyncDelay(root types.Root) time.Duration
}

// Node is the node that a Syncer fills. It ends the process on a fatal error, so its methods return
// only rejections.
type Node interface {
	GetTimeMs() int64
	GetView() *chain.View
	// GetSyncState returns the state and the time of its last change.
	GetSyncState() (State, time.Time)
	// UpdateChain calls update with exclusive access to the chain.
	UpdateChain(update func(*chain.Chain) error) error
	ImportFetched(block *types.SignedBlock) error
	FinishRound(round Round)
	// GetBackfillFloor returns the slot down to which history is needed, and false to pause.
	GetBackfillFloor() (uint64, bool)
	// CheckFatal ends the process if err is not nil.
	CheckFatal(err error)
}

// Progress describes a syncing node (SYNC-STATE-1).
type Progress struct {
	Phase                string
	Percent, SecondsLeft uint64
}

type exclusion struct {
	until     time.Time
	isTimeout bool
}

// Syncer runs rounds while the node is syncing, and follows its peers' statuses otherwise.
type Syncer struct {
	node         Node
	peers        Peers
	store        *store.Store
	verifier     *committee.Verifier
	logger       *slog.Logger
	slotDuration time.Duration
	wake         chan struct{}
	download     atomic.Pointer[download]

	mutex      sync.Mutex // Guards the next three fields.
	exclusions map[types.EdKey]exclusion
	progress   Progress
	phaseStart time.Time

	// The remaining fields belong to the goroutine of Run.
	importCount     int
	firstStatusAt   time.Time
	attempts        map[types.EdKey]time.Time
	handoffsAskedAt time.Time
}

// New returns a syncer that does nothing until Run.
func New(node Node, peers Peers, chainStore *store.Store, verifier *committee.Verifier, logger *slog.Logger) *Syncer {
	return &Syncer{
		node: node, peers: peers, store: chainStore, verifier: verifier, logger: logger, slotDuration: verifier.GetDuration(1),
		wake: make(chan struct{}, 1), exclusions: map[types.EdKey]exclusion{}, attempts: map[types.EdKey]time.Time{}, progress: Progress{Phase: "connecting"},
	}
}

// Wake makes the syncer look at the node's state and its peers' statuses. It never blocks.
func (s *Syncer) Wake() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// GetProgress returns the progress, which is meaningful while the node is syncing.
func (s *Syncer) GetProgress() Progress {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.progress
}

func (s *Syncer) setProgress(phase string, done, total uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if phase != s.progress.Phase || done == 0 {
		s.phaseStart = time.Now()
	}
	total = max(total, done, 1)
	s.progress = Progress{phase, 100 * done / total, uint64(time.Since(s.phaseStart).Seconds() * float64(total-done) / float64(max(done, 1)))}
}

func sleep(ctx context.Context, duration time.Duration, wake <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-wake:
	case <-time.After(duration):
	}
}

// Run works until ctx ends.
func (s *Syncer) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { s.runBackfill(ctx) })
	for ctx.Err() == nil {
		if state, since := s.node.GetSyncState(); state == StateSyncing {
			s.runRoundAndWait(ctx, since)
		} else if delay := s.followPeers(ctx); delay > 0 {
			// Statuses that arrive meanwhile are due later than the one that set the delay.
			sleep(ctx, delay, nil)
		} else {
			sleep(ctx, s.slotDuration, s.wake)
		}
	}
	group.Wait()
}

// listUsable returns the statuses of the peers that are in the rounds (SYNC-ROUND-3), best head first.
func (s *Syncer) listUsable() []wire.PeerStatus {
	statuses := s.peers.ListStatuses()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.exclusions, func(_ types.EdKey, current exclusion) bool { return time.Now().After(current.until) })
	isExcluded := func(status wire.PeerStatus) bool { return !s.exclusions[status.Key].until.IsZero() }
	if !slices.ContainsFunc(statuses, func(status wire.PeerStatus) bool { return !isExcluded(status) }) {
		maps.DeleteFunc(s.exclusions, func(_ types.EdKey, current exclusion) bool { return current.isTimeout })
	}
	statuses = slices.DeleteFunc(statuses, isExcluded)
	slices.SortStableFunc(statuses, func(a, b wire.PeerStatus) int {
		if a.Head.Outranks(&b.Head) {
			return -1
		} else if b.Head.Outranks(&a.Head) {
			return 1
		}
		return 0
	})
	return statuses
}

// handleFailure implements SYNC-ROUND-3 and NET-SCORE-1 for the error of a request.
func (s *Syncer) handleFailure(key types.EdKey, err error) {
	code, isTimeout := types.GetCode(err), errors.Is(err, wire.ErrTimeout)
	if (code == "" || code == types.CodeUnknownSet) && !isTimeout {
		if err != nil {
			s.logger.Debug("a request failed", "peer", fmt.Sprintf("%#x", key), "error", err)
		}
		return
	}
	s.logger.Warn("peer is left out of sync rounds (SYNC-ROUND-3)", "peer", fmt.Sprintf("%#x", key), "cause", err)
	if !isTimeout {
		s.peers.Penalize(key, wire.PenaltyInvalid, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.exclusions[key] = exclusion{time.Now().Add(exclusionSlots * s.slotDuration), isTimeout}
}

func inspect[T any](s *Syncer, read func(*chain.Chain) T) (result T) {
	_ = s.node.UpdateChain(func(tree *chain.Chain) error {
		result = read(tree)
		return nil
	})
	return result
}

func (s *Syncer) getNeed(status *wire.PeerStatus) Need {
	return inspect(s, func(tree *chain.Chain) Need { return GetNeed(tree, &status.Status, s.node.GetTimeMs()) })
}

// runRoundAndWait implements the pacing of SYNC-ROUND-1.
func (s *Syncer) runRoundAndWait(ctx context.Context, syncingSince time.Time) {
	start, statuses := time.Now(), s.listUsable()
	if s.firstStatusAt.Before(syncingSince) {
		// Only a status of this period counts: after a pause, the older ones say nothing.
		if !slices.ContainsFunc(statuses, func(status wire.PeerStatus) bool { return status.ReceivedAt.After(syncingSince) }) && s.peers.IsConfigured() {
			s.setProgress("connecting", 0, 1)
			sleep(ctx, s.slotDuration, s.wake)
			return
		}
		s.firstStatusAt = start
	}
	round := s.runRound(ctx, statuses, syncingSince)
	round.SyncingSince, round.Delay = syncingSince, start.Sub(s.firstStatusAt)
	s.node.FinishRound(round)
	isNew := func(status wire.PeerStatus) bool {
		return !slices.ContainsFunc(statuses, func(old wire.PeerStatus) bool { return old.Key == status.Key && old.IsLive == status.IsLive })
	}
	for deadline := start.Add(s.slotDuration); !round.HasImported && ctx.Err() == nil && time.Now().Before(deadline); {
		if state, _ := s.node.GetSyncState(); state != StateSyncing || slices.ContainsFunc(s.listUsable(), isNew) {
			return
		}
		sleep(ctx, time.Until(deadline), s.wake)
	}
}

func (s *Syncer) runRound(ctx context.Context, statuses []wire.PeerStatus, syncingSince time.Time) Round {
	startCount, hasTriedJump, isReplayImpossible := s.importCount, false, false
	tryJump := func() (hasJumped bool) {
		countBefore := s.importCount
		if !hasTriedJump && inspect(s, func(tree *chain.Chain) bool { return ShouldJump(tree, isReplayImpossible) }) {
			hasTriedJump = true
			s.jump(ctx, statuses)
		}
		return s.importCount > countBefore
	}
	sawUnavailable := false
	for index := range statuses {
		status := &statuses[index]
		err := s.fetchRecord(ctx, status)
		if err == nil || errors.Is(err, wire.ErrUnavailable) {
			if tryJump() {
				break // The next round starts at once, and has the peers that connected meanwhile.
			}
			err = s.fetchChain(ctx, status)
			sawUnavailable = sawUnavailable || errors.Is(err, wire.ErrUnavailable)
		}
		s.handleFailure(status.Key, err)
	}
	isReplayImpossible = sawUnavailable && s.importCount == startCount
	if isReplayImpossible {
		tryJump()
	}
	round := Round{IsConfigured: s.peers.IsConfigured(), HasImported: s.importCount > startCount}
	usable := s.listUsable()
	for _, status := range s.peers.ListStatuses() {
		if !status.IsLive {
			continue
		}
		hasKey := func(other wire.PeerStatus) bool { return other.Key == status.Key }
		need, isUsable := s.getNeed(&status), slices.ContainsFunc(usable, hasKey)
		round.LiveCount++
		if need.IsHeadUnusable {
			round.UnusableCount++
		}
		if isUsable && need.CallsForFetch() {
			round.FetchCount++
		}
		// SYNC-ROUND-4: a status from before syncingSince completes no round.
		index := slices.IndexFunc(statuses, hasKey)
		if isUsable && index >= 0 && statuses[index].ReceivedAt.After(syncingSince) && !s.getNeed(&statuses[index]).CallsForFetch() {
			round.CompletedCount++
		}
	}
	return round
}

// followPeers implements SYNC-FETCH-3. It acts once on each status, and returns how long the next
// one must still wait for gossip, or 0.
func (s *Syncer) followPeers(ctx context.Context) (delay time.Duration) {
	statuses, view := s.listUsable(), s.node.GetView()
	maps.DeleteFunc(s.attempts, func(_ types.EdKey, at time.Time) bool { return time.Since(at) > exclusionSlots*s.slotDuration })
	for index := range statuses {
		status := &statuses[index]
		isWaiting := view.IsProofWaiting && status.FinalizedBoundary >= view.FinalizedBoundary
		if !isWaiting && !status.Head.Outranks(&view.GetHead().Header) && status.FinalizedBoundary <= view.FinalizedBoundary || !status.ReceivedAt.After(s.attempts[status.Key]) {
			continue
		}
		// The cap keeps the wait for an assembly (PART-SYNC-1) from delaying a later status.
		grace := s.slotDuration / gossipGraceDivisor
		if remaining := min(grace, max(grace-time.Since(status.ChangedAt), s.peers.GetSyncDelay(status.Head.ComputeRoot()))); remaining > 0 {
			if delay == 0 || remaining < delay {
				delay = remaining
			}
			continue
		}
		s.attempts[status.Key] = status.ReceivedAt
		err := s.fetchRecord(ctx, status)
		if err == nil || errors.Is(err, wire.ErrUnavailable) {
			err = s.fetchChain(ctx, status)
		}
		s.handleFailure(status.Key, err)
		if state, _ := s.node.GetSyncState(); state == StateSyncing {
			return time.Nanosecond
		}
	}
	// PROOF-HANDOFF-2
	if view.Record != nil && view.Record.SetNumber > uint64(len(view.Handoffs)) && len(statuses) > 0 && time.Since(s.handoffsAskedAt) > s.slotDuration {
		s.handoffsAskedAt = time.Now()
		s.handleFailure(statuses[0].Key, s.fetchHandoffs(ctx, statuses[0].Key, view.Record.SetNumber))
	}
	return delay
}
