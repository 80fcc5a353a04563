package node

import (
	"context"
	"fmt"
	"time"

	"puddlewick.example/puddlewick/clients/teal/internal/syncer"
)

const progressInterval = 4 * time.Second

// logProgress logs the phase and progress of a sync, so that an operator can detect a stall (SYNC-STATE-1).
func (n *Node) logProgress(ctx context.Context) {
	for ticks := time.Tick(progressInterval); ; {
		if snapshot := n.snapshot.Load(); snapshot.State == syncer.StateSyncing {
			_, isPinUnavailable := n.Syncer.FindPinUnavailability()
			n.logSyncing(snapshot, n.Syncer.GetProgress(), isPinUnavailable)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (n *Node) logSyncing(snapshot *Snapshot, progress syncer.Progress, isPinUnavailable bool) {
	attributes := []any{
		"phase", progress.Phase, "progress_percent", progress.Percent, "seconds_left", progress.SecondsLeft,
		"head_slot", snapshot.GetHead().Header.GetSlot(), "clock_slot", n.GetClockSlot(), "live_peers", n.Host.CountLivePeers(),
	}
	if isPinUnavailable {
		attributes = append(attributes, "waiting_for", "a peer that has not pruned the pinned block, or a newer pin in --wss-checkpoint (SYNC-PIN-2)")
	} else if !snapshot.IsPinned && snapshot.FinalizedEpoch < n.pin.Epoch {
		attributes = append(attributes, "waiting_for", "finality of the epoch of --wss-checkpoint (SYNC-PIN-1)",
			"wss_checkpoint", fmt.Sprintf("%#x:%d", n.pin.Root, n.pin.Epoch), "finalized_epoch", snapshot.FinalizedEpoch)
	}
	n.Logger.Info("syncing", attributes...)
}
