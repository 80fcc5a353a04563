package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/gossip"
	"puddlewick.example/puddlewick/clients/teal/internal/options"
	"puddlewick.example/puddlewick/clients/teal/internal/pool"
	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

const (
	// stalledJustificationSlots is the age of head.justified_slot past which NET-PEERS-4 dials more.
	stalledJustificationSlots = 3
	bookSaveIntervalSlots     = 4
)

// runClock runs the work of each slot: at its start, at its half and at two thirds.
func (n *Node) runClock(ctx context.Context) {
	durationMs := int64(n.Network.SlotDurationMs)
	for {
		slot := n.GetClockSlot()
		n.runLocked(n.startSlot)
		for _, phase := range []struct {
			offsetMs int64
			run      func()
		}{{durationMs / 2, n.runHalfSlot}, {2 * durationMs / 3, n.sendIdleStatus}, {durationMs, func() {}}} {
			// After a clock step, the bound keeps ticks at most one slot apart.
			delayMs := min(n.Network.GetSlotStartMs(slot)+phase.offsetMs-n.GetTimeMs(), durationMs/2+1)
			select {
			case <-ctx.Done():
				return
			case <-time.After(time.Duration(delayMs) * time.Millisecond):
			}
			if n.GetClockSlot() != slot {
				break
			}
			phase.run()
		}
	}
}

func (n *Node) tickMachine() {
	n.machine.LastTickSlot = n.lastTickSlot.Load()
	if cause := n.machine.HandleTick(n.observe()); cause != "" {
		n.Logger.Warn("returning to syncing (SYNC-RETURN-1)", "cause", cause)
	}
	// After a pause the old value makes GetSnapshot wait until the syncing state is published.
	if n.isReady() {
		n.lastTickSlot.Store(n.machine.LastTickSlot)
	}
}

func (n *Node) startSlot() {
	nowMs, slot := n.GetTimeMs(), n.GetClockSlot()
	n.tickMachine()
	n.gossip.Expire(nowMs)
	n.pool.ExpireCandidates(nowMs)
	n.expireKeptBlocks(nowMs)
	n.holding = slices.DeleteFunc(n.holding, func(held heldBlock) bool { return held.expirySlot < slot })
	if n.divergence != nil {
		_ = n.importBlock(n.divergence.Block) // FC-DIVERGE-3
	}
	n.applyChanges()
	if n.divergence != nil {
		n.CheckFatal(n.pool.LoadQueues(n.chain.GetHeadState()))
	}
	n.sendNodeStatuses()
	n.updateSubscriptions()
	n.startForwardingSlot(slot)
	extraDials := 0
	if n.isReady() {
		for _, publication := range n.gossip.TakeDueOperations(nowMs) {
			n.publish(publication)
		}
		if int64(n.chain.GetHead().Header.JustifiedSlot) < slot-stalledJustificationSlots {
			extraDials = 2
		} else if (slot+int64(n.Key[0]))%int64(n.Network.SlotsPerEpoch) == 0 {
			extraDials = 1
		}
	}
	n.Host.SetDialTargets(extraDials, slices.Collect(maps.Keys(n.signerSubnets)))
}

// runHalfSlot does the work that must not delay a block or its votes.
func (n *Node) runHalfSlot() {
	var hasRegistryChanged bool
	n.runLocked(func() {
		n.forwardTransfers()
		n.CheckFatal(n.chain.PruneBranches(n.GetTimeMs()))
		core := &n.chain.GetHeadState().Core
		hasRegistryChanged = !slices.Equal(core.Revocations, n.checkedCore.Revocations) ||
			!slices.EqualFunc(core.Members, n.checkedCore.Members, func(a, b types.Member) bool { return a.PublicKey == b.PublicKey && a.IsActive == b.IsActive })
		n.checkedCore = *core
		n.compactHeldTransfers()
	})
	if hasRegistryChanged || n.GetHello().Credential.Credential.IsExpired(n.GetTimeMs()) {
		if credentials, err := options.ReadCredentials(n.Options.CredentialFile); err != nil {
			n.Logger.Error("the credential file is unreadable", "error", err)
		} else {
			n.selectCredential(credentials)
		}
	}
	n.Host.CheckPeers(hasRegistryChanged, n.GetTimeMs())
	n.Direct.CheckConnections(hasRegistryChanged, n.GetTimeMs())
	if n.GetClockSlot()%bookSaveIntervalSlots == 0 {
		n.saveAddressBook()
	}
	if cutoff := n.getRetentionSlot(n.snapshot.Load()); cutoff > n.prunedSlot {
		n.prunedSlot = cutoff
		n.CheckFatal(n.store.Prune(cutoff))
	}
	n.CheckFatal(n.store.FlushIndex())
	n.CheckFatal(n.store.Sync())
}

// compactHeldTransfers drops from disk the held transfers that finality has passed (HOLD-2).
func (n *Node) compactHeldTransfers() {
	if record := n.snapshot.Load().Record; record != n.maintainedRecord {
		n.maintainedRecord = record
		finalized := n.chain.GetFinalizedState()
		n.CheckFatal(n.heldLog.Compact(func(position types.Position) bool { return !pool.IsUsed(finalized, position) }))
	}
}

// sendIdleStatus implements the last clause of NET-STATUS-1.
func (n *Node) sendIdleStatus() {
	nowMs := n.GetTimeMs()
	if elapsedMs := nowMs - n.Network.GetSlotStartMs(n.Network.GetSlotAt(nowMs)); time.Since(n.Host.GetLastBroadcast()).Milliseconds() > elapsedMs {
		n.Host.BroadcastStatus()
	}
}

// signerSubnetLingerSlots is how long a subnet outlives its last signer (GOSSIP-3).
const signerSubnetLingerSlots = 8

// updateSubscriptions implements GOSSIP-3. A diverged node keeps what it had.
func (n *Node) updateSubscriptions() {
	slot, groups := n.GetClockSlot(), n.chain.GetHeadState().Core.Groups
	for session := range n.signers {
		if session.groupID < uint64(len(groups)) {
			n.signerSubnets[gossip.GetSubnet(&n.Network.Config, groups[session.groupID].Member)] = slot
		}
	}
	maps.DeleteFunc(n.signerSubnets, func(_ uint64, lastSlot int64) bool { return slot > lastSlot+signerSubnetLingerSlots })
	var topics []string
	if n.isReady() {
		topics = append(gossip.GetGlobalTopics(), gossip.GetVoteTopic(gossip.GetSubnet(&n.Network.Config, n.GetHello().Credential.Credential.Member)))
		for subnet := range n.signerSubnets {
			topics = append(topics, gossip.GetVoteTopic(subnet))
		}
	}
	if n.machine.State != syncer.StateDiverged && !n.isStopped {
		n.CheckFatal(n.Host.SetTopics(topics))
	}
}
