package node

import (
	"log/slog"

	"puddlewick.example/puddlewick/clients/heron/internal/chain"
	"puddlewick.example/puddlewick/clients/heron/internal/syncer"
)

// logSyncProgress writes one record, which names the pin while it is unavailable or its epoch is not finalized (SYNC-PIN-1).
func logSyncProgress(logger *slog.Logger, c *chain.Chain, progress syncer.Progress, peerCount int) {
	view := c.GetView()
	attributes := []any{
		"phase", progress.Phase, "progress_percent", progress.Percent, "seconds_left", progress.SecondsLeft,
		"head_slot", view.Head.Header.GetSlot(), "clock_slot", c.GetClockSlot(), "peers", peerCount,
	}
	if progress.Reason != "" {
		attributes = append(attributes, "reason", progress.Reason)
	}
	if progress.IsPinUnavailable {
		attributes = append(attributes, "wait_reason", "the peers have pruned the block of --wss-checkpoint; set a newer one (SYNC-PIN-2)",
			"pin_root", c.Pin.Root, "pin_epoch", c.Pin.Epoch)
	} else if c.IsPinUnfinalized(view) {
		attributes = append(attributes, "wait_reason", "the epoch of --wss-checkpoint is not finalized yet on this node's chain",
			"pin_root", c.Pin.Root, "pin_epoch", c.Pin.Epoch)
	}
	logger.Info("syncing", attributes...)
}
