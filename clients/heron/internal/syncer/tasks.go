package syncer

import (
	"cmp"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/types"
	"puddlewick.example/puddlewick/clients/heron/internal/wire"
)

// Task is the fetching that one peer's status calls for.
type Task struct {
	Peer   types.EdKey
	Status wire.Status
	// Orphan, if set, is a block that the peer gossiped and whose parent was unknown.
	Orphan *types.BlockHeader
	// IsHistoryUnavailable is set if no peer could serve the next blocks in the last round (SYNC-JUMP-1).
	IsHistoryUnavailable bool
	round                *round
	// canCompleteRound is false for a source and for a stale status.
	canCompleteRound bool
}

// Result is the outcome of a Task.
type Result struct {
	// HasImported is set if a block or a state was imported.
	HasImported bool
	// IsUnavailable is set if the peer could not serve the next blocks.
	IsUnavailable bool
	// HasFailedBlock is set if the peer's chain has a failed block.
	HasFailedBlock bool

	// lastRoot and lastSlot name the last block received.
	lastRoot      types.Root
	lastSlot      uint64
	descendantCount int
	// startedAt is the start of the task, and progressAt that or its latest import.
	startedAt, progressAt time.Duration
}

// round is one round of SYNC-ROUND-1.
type round struct {
	startedAt time.Duration
	remaining []*Task
	// Result accumulates the tasks' results.
	Result
	isCompleted bool
}

// syncingPeriod is the state of one period of syncing. A state change, a pause or a clock step resets it.
type syncingPeriod struct {
	hasStatus            bool
	firstStatusAt        time.Duration
	round                *round
	nextRoundAt          time.Duration
	hasNewPeer           bool
	isHistoryUnavailable bool
}

func getWaitingHorizon(c *chain.Chain) (horizon uint64, isWaiting bool) {
	if waiting := c.GetView().Waiting; waiting != nil {
		return c.Rules.Config.Boundary(waiting.Proof.Data.Source.Slot), true
	}
	return 0, false
}

// needsRecord implements the condition of SYNC-FETCH-1.
func needsRecord(c *chain.Chain, status *wire.Status) bool {
	waitingHorizon, _ := getWaitingHorizon(c)
	return status.FinalizedHorizon > max(c.GetView().Horizon, waitingHorizon)
}

// IsMissing reports whether a block is neither in the tree, nor failed, nor a failed descendant.
func IsMissing(c *chain.Chain, root types.Root) bool {
	return !c.Failures.IsFailedOrDescendant(root) && c.FindInTree(root) == nil
}

// needsParent reports whether an orphan is worth a fetch. One that the head outranks is not:
// after a partition, its branch would take as long to import as the partition lasted.
func needsParent(c *chain.Chain, orphan *types.BlockHeader) bool {
	return orphan != nil && !c.GetView().Head.Header.Outranks(orphan) && IsMissing(c, orphan.ParentRoot)
}

// needsBlocks implements the conditions of SYNC-FETCH-2.
func needsBlocks(c *chain.Chain, status *wire.Status) bool {
	if horizon, isWaiting := getWaitingHorizon(c); isWaiting && status.FinalizedHorizon >= horizon {
		return true
	}
	return status.Head.Outranks(&c.GetView().Head.Header) && !c.Rules.Config.IsFuture(status.Head.Slot, c.Clock.NowMs()) && IsMissing(c, status.Head.Root())
}

// needsHandoffs implements the last sentence of PROOF-HANDOFF-2.
func needsHandoffs(c *chain.Chain) bool {
	record := c.GetView().Record
	return record != nil && record.SetNumber > c.Sets.GetHandoffCount()
}

func (m *Machine) requiresFetch(peer *peerState) bool {
	return needsRecord(m.Chain, &peer.status) || peer.headRoot != m.failedHead && needsBlocks(m.Chain, &peer.status)
}

func (m *Machine) isTaskNeeded(task *Task) bool {
	return m.requiresFetch(&peerState{status: task.Status, headRoot: task.Status.Head.Root()})
}

// NextTask returns the next task. Without one, it returns how long to wait at most before asking
// again; a status or a state change should end the wait. Only one task runs at a time.
func (m *Machine) NextTask() (*Task, time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.state == Syncing {
		if m.period.round == nil {
			if wait := m.startRound(); wait > 0 {
				return nil, wait
			}
		}
		current := m.period.round
		for len(current.remaining) > 0 {
			task := current.remaining[0]
			_, isConnected := m.peers[task.Peer]
			current.remaining = current.remaining[1:]
			if isConnected && m.isTaskNeeded(task) {
				return task, 0
			}
			current.isCompleted = current.isCompleted || isConnected && task.canCompleteRound
		}
		m.finishRound(current)
	}
	return m.nextReadyTask()
}

// nextReadyTask implements SYNC-FETCH-3, also for a diverged node (FC-DIVERGE-3).
func (m *Machine) nextReadyTask() (*Task, time.Duration) {
	wait := m.config.Slots(1)
	// A peer that announces much and delivers nothing waits behind the others.
	peers := m.listUsablePeers()
	slices.SortStableFunc(peers, func(a, b *peerState) int { return cmp.Compare(a.lastEmptyFetchAt, b.lastEmptyFetchAt) })
	for _, peer := range peers {
		task := &Task{Peer: peer.key, Status: peer.status, Orphan: peer.orphan}
		peer.orphan = nil
		if needsParent(m.Chain, task.Orphan) {
			delay := m.GetFetchDelay(task.Orphan.ParentRoot)
			if delay == 0 {
				return task, 0
			}
			peer.orphan, wait = task.Orphan, min(wait, delay)
			continue
		}
		if peer.isAttempted || !m.requiresFetch(peer) && !needsHandoffs(m.Chain) {
			continue
		}
		remaining := max(peer.announcedAt+m.config.Slots(1)/6-m.getNow(), m.GetFetchDelay(peer.headRoot), m.GetFetchDelay(peer.status.Head.ParentRoot))
		if remaining <= 0 {
			peer.isAttempted = true
			return task, 0
		}
		wait = min(wait, remaining)
	}
	return nil, wait
}

// CompleteTask records the result of the task that NextTask returned.
func (m *Machine) CompleteTask(task *Task, result Result) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if result.HasFailedBlock {
		m.failedHead = task.Status.Head.Root()
	}
	if peer, now := m.peers[task.Peer], m.getNow(); peer != nil && result.HasImported {
		peer.lastEmptyFetchAt = 0
	} else if peer != nil && m.isTaskNeeded(task) {
		peer.lastEmptyFetchAt = now
		// A slow answer that brings nothing counts as a timeout (SYNC-ROUND-3).
		if _, isExcluded := m.exclusions[task.Peer]; !isExcluded && now-result.startedAt > m.config.Slots(1)/2 {
			m.exclusions[task.Peer] = exclusion{now + m.config.Slots(exclusionSlots), true}
		}
	}
	if current := task.round; current != nil {
		current.HasImported = current.HasImported || result.HasImported
		current.IsUnavailable = current.IsUnavailable || result.IsUnavailable
		current.isCompleted = current.isCompleted || task.canCompleteRound && !m.isTaskNeeded(task)
	}
}

// startRound returns 0 if it has started a round, and otherwise the time to wait.
func (m *Machine) startRound() time.Duration {
	period, peers, now := &m.period, m.listUsablePeers(), m.getNow()
	if m.ArePeersConfigured() && len(peers) == 0 {
		return m.config.Slots(1)
	}
	if now < period.nextRoundAt && !period.hasNewPeer {
		return period.nextRoundAt - now
	}
	period.round, period.hasNewPeer = &round{startedAt: now}, false
	for _, peer := range peers {
		period.round.remaining = append(period.round.remaining, &Task{
			Peer: peer.key, Status: peer.status, IsHistoryUnavailable: period.isHistoryUnavailable, round: period.round,
			canCompleteRound: !peer.isSource && !peer.isStale,
		})
	}
	return 0
}

// detectInterruption reports whether a pause or a clock step has discarded current (SYNC-ROUND-4).
func (m *Machine) detectInterruption(current *round) bool {
	m.detectClockGap()
	return m.period.round != current
}

func (m *Machine) finishRound(finished *round) {
	// findExit reads the clock, so the comparison must follow it.
	cause := m.findExit(finished)
	if m.detectInterruption(finished) {
		return
	}
	if cause != "" {
		// MarkSynced may block in an fsync. The record stays valid after a pause there, because the
		// round ended before it. GetState detects a gap that follows the second comparison.
		m.Chain.Store.MarkSynced()
		if !m.detectInterruption(finished) {
			m.setState(Ready, cause)
		}
		return
	}
	period := &m.period
	wasHistoryUnavailable := period.isHistoryUnavailable
	period.round, period.nextRoundAt = nil, finished.startedAt+m.config.Slots(1)
	period.isHistoryUnavailable = finished.IsUnavailable && !finished.HasImported
	if finished.HasImported || period.isHistoryUnavailable && !wasHistoryUnavailable {
		period.nextRoundAt = 0
	}
}

// findExit implements SYNC-ROUND-2. It returns "" if syncing continues.
func (m *Machine) findExit(finished *round) string {
	view, isAlone := m.Chain.GetView(), !m.ArePeersConfigured()
	if !finished.isCompleted && !isAlone || m.Chain.GetView().Waiting != nil || view.IsPinPending {
		return ""
	}
	livePeers, unusableHeadCount := m.listLivePeers(), 0
	for _, peer := range livePeers {
		// Before genesis, the genesis block is no sign of a wrong clock.
		isFuture := peer.status.Head.Slot > 0 && m.config.IsFuture(peer.status.Head.Slot, m.Chain.Clock.NowMs())
		if isFuture || peer.headRoot == m.failedHead || m.Chain.Failures.IsFailedOrDescendant(peer.headRoot) {
			unusableHeadCount++
		}
	}
	switch {
	case 2*unusableHeadCount > len(livePeers):
		return ""
	case !types.IsOlder(view.Head.Header.Slot, m.Chain.GetClockSlot(), maxHeadLagSlots):
		return "SYNC-ROUND-2: the head is recent"
	case finished.HasImported || !m.Chain.Store.WasSynced() || !isAlone && (!m.period.hasStatus || finished.startedAt < m.period.firstStatusAt+m.config.Slots(1)):
		return ""
	case slices.ContainsFunc(m.listUsablePeers(), func(peer *peerState) bool { return !peer.isSource && m.requiresFetch(peer) }):
		return ""
	}
	return "SYNC-ROUND-2: no peer has a better head"
}
