package node

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/grid"
	"puddlewick.example/puddlewick/clients/teal/internal/history"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// A ready node is stalled while head.justified_slot is older than this, and then dials at this interval (NET-PEERS-4).
	stallSlots            = 4
	bookSaveIntervalSlots = 4
	// NET-PEERS-6 tolerates clocks that differ by this much, and dials at this interval.
	sampleSlots = 2
)

// scheduler runs the work of each slot. Its fields belong to its goroutine.
type scheduler struct {
	*Node
	warnings         warningState
	checkedCore      types.StateCore // The registry against which credentials were last checked.
	checkedState     syncer.State
	compactedRecord  *types.FinalizedRecord
	savedBookVersion uint64
	// maintenance runs the work of an epoch, which may take several slots.
	maintenance sync.WaitGroup
}

func newScheduler(n *Node) *scheduler {
	return &scheduler{Node: n, checkedCore: n.snapshot.Load().HeadCore}
}

func (s *scheduler) runSlots(ctx context.Context) {
	phases := []struct {
		offset slotTimer
		run    func()
	}{
		{ownClocksTime, s.clocks.sendToOwnLinks}, {halfSlot, s.runHalfSlot}, {idleStatusTime, s.sendIdleStatus},
		{foreignClocksTime, s.clocks.sendToForeignLinks}, {forwardDeadline, s.runDeadline}, {slotEnd, func() {}},
	}
	defer s.maintenance.Wait()
	for ctx.Err() == nil {
		slot := s.GetClockSlot()
		s.startSlot(slot)
		previousOffset := slotStart
		for _, phase := range phases {
			select {
			case <-ctx.Done():
				return
			// After a clock step, the bound keeps ticks at most one slot apart.
			case <-time.After(min(s.getTimeUntil(slot, phase.offset), s.getSlotDuration(phase.offset-previousOffset)+time.Millisecond)):
			}
			previousOffset = phase.offset
			// A slot that overran still gets its maintenance, which an overloaded node needs most.
			if s.GetClockSlot() != slot && phase.offset > halfSlot {
				break
			}
			phase.run()
		}
	}
}

func (s *scheduler) startSlot(slot int64) {
	s.Votes.handleEvent(grid.TimerExpired{})
	s.segmentLinks.schedulePings(slot)
	s.polls.expireAttempts()
	s.duplicates.repeatProbe()
	recovered, service := s.Links.StartSlot(), s.Chain
	service.withLockAndPublish(func() {
		service.tickReadiness()
		if service.divergence != nil {
			_ = service.importBlock(service.divergence.Block) // A successful retry ends the divergence (FC-DIVERGE-3).
		}
	})
	service.withLock(func() {
		s.segmentStatus.sendToAll()
		s.signers.startSlot(slot)
		s.segments.notifyChange()
		service.validator.Expire(s.GetTimeMs())
		service.orphans.expireBlocks(slot)
		if service.state.IsHalted() {
			s.ExitOnError(service.pool.LoadQueues(service.chain.GetHeadState()))
			s.ExitOnError(service.pool.LoadPassed(service.chain.GetHeadState(), service.chain.GetFinalizedState()))
		} else {
			service.pool.DropPassed()
		}
		s.forwarding.startSlot()
		s.previews.expirePreviews()
		demand := service.buildDialDemand()
		if service.isReady() {
			s.Gossip.republishOperations()
			intervalSlots := int64(s.Network.SlotsPerEpoch)
			if s.snapshot.Load().isStalled(slot) {
				intervalSlots, demand.Recovered = min(intervalSlots, stallSlots), recovered
			}
			demand.NeedsNewPeer = (slot+int64(s.Key[0]))%intervalSlots == 0
		}
		if _, isUnavailable := s.Syncer.FindPinUnavailability(); isUnavailable {
			demand.NeedsNewPeer, demand.TrimsWhileSyncing = true, true
		}
		s.Host.RequestDials(demand)
	})
}

// runHalfSlot does the work that must not delay a block or its votes. The caller must wait for
// s.maintenance before the store is closed.
func (s *scheduler) runHalfSlot() {
	s.Chain.withLockAndPublish(func() {
		s.forwarding.forwardTransfers(true)
		s.previews.startPublishing()
		s.candidates.expireCandidates()
		s.ExitOnError(s.Chain.chain.PruneBranches(s.GetTimeMs()))
		s.compactHeldTransfers()
	})
	snapshot, slot := s.snapshot.Load(), s.GetClockSlot()
	s.checkCredentials(snapshot, slot)
	s.logWarnings(snapshot, slot)
	s.logUnavailablePin(slot)
	if version := s.book.GetVersion(); slot%bookSaveIntervalSlots == 0 && version != s.savedBookVersion {
		s.savedBookVersion = version
		s.ExitOnError(s.saveAddressBook())
	}
	if (slot+int64(binary.LittleEndian.Uint32(s.Key[:])))%int64(s.Network.SlotsPerEpoch) == 0 {
		s.maintenance.Wait()
		s.maintenance.Go(func() { s.runEpochMaintenance(snapshot) })
	}
	s.ExitOnError(s.store.FlushIndex())
	s.ExitOnError(s.store.CompactVolume())
	s.ExitOnError(s.store.Sync())
}

// runEpochMaintenance does the large writes of an epoch. The node key selects its slot, so that nodes
// on one disk do not delay each other's fsyncs.
func (s *scheduler) runEpochMaintenance(snapshot *Snapshot) {
	s.writeDeferredCheckpoint()
	s.ExitOnError(s.store.SyncCheckpointStates())
	s.ExitOnError(s.pruneHistory(snapshot))
}

// pruneHistory deletes the blocks below the retention limit (NODE-STORE-5).
func (s *scheduler) pruneHistory(snapshot *Snapshot) error {
	limit := types.NewPlainPosition(s.GetRetentionSlot(snapshot))
	if !limit.IsAfter(s.store.GetHistoryStart().Oldest) {
		return nil
	}
	// The last block up to the limit stays. It is that epoch's checkpoint, and the backfill would fetch it again.
	kept, err := snapshot.FindLatestFinalized(limit)
	if errors.Is(err, history.ErrUnavailable) { // A checkpoint sync has moved the start of the history meanwhile.
		return nil
	}
	if err != nil || kept.Header.Position == s.store.GetHistoryStart().Oldest {
		return err
	}
	return s.store.Prune(kept.Header.Position)
}

func (s *scheduler) checkCredentials(snapshot *Snapshot, slot int64) {
	core, nowMs := &snapshot.HeadCore, s.GetTimeMs()
	hasRegistryChanged := !slices.Equal(core.Revocations, s.checkedCore.Revocations) ||
		!slices.EqualFunc(core.Members, s.checkedCore.Members, func(a, b types.Member) bool { return a.PublicKey == b.PublicKey && a.IsActive == b.IsActive })
	if hasRegistryChanged || snapshot.State != s.checkedState || slot%int64(s.Network.SlotsPerEpoch) == 0 || s.GetHello().Credential.Credential.IsExpired(nowMs) {
		if err := s.reloadCredentials(); err != nil {
			s.Logger.Error("the credential file is unreadable", "error", err)
		}
	}
	s.checkedCore, s.checkedState = *core, snapshot.State
	s.Host.CheckPeers(hasRegistryChanged, nowMs)
	s.Direct.CheckConnections(hasRegistryChanged, nowMs)
}

// compactHeldTransfers drops from disk the held transfers that finality has passed (HOLD-2). Nothing
// is final before the pin is established (SYNC-PIN-1).
func (s *scheduler) compactHeldTransfers() {
	if record := s.snapshot.Load().Record; record != s.compactedRecord && s.Chain.isPinned {
		s.compactedRecord = record
		finalized := s.Chain.chain.GetFinalizedState()
		s.ExitOnError(s.heldLog.Compact(func(senderNonce types.SenderNonce) bool { return !pool.IsUsed(finalized, senderNonce) }))
	}
}

// sendIdleStatus keeps the node live at its peers in a slot without a new head (NET-STATUS-1).
func (s *scheduler) sendIdleStatus() {
	if time.Since(s.Host.GetLastBroadcast()) > -s.getTimeUntil(s.GetClockSlot(), 0) {
		s.Host.BroadcastStatus()
	} else if s.GetSegmentLimit() > 1 {
		s.Host.SendMissingStatuses()
	}
}

// runDeadline sends the next proposer what it needs.
func (s *scheduler) runDeadline() {
	s.Chain.withLock(func() {
		s.forwarding.forwardTransfers(true)
		s.proposals.requestSums()
	})
}
