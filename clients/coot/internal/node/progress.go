package node

import (
	"log/slog"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/syncer"
)

func logSyncProgress(logger *slog.Logger, blockChain *chain.Chain, progress syncer.Progress, clockSlot int64, isPinUnavailable bool) {
	view := blockChain.GetView()
	attributes := []any{
		"phase", progress.Phase, "progress_percent", progress.Percent, "seconds_left", progress.SecondsLeft,
		"head_slot", view.Head.Header.GetSlot(), "clock_slot", clockSlot,
	}
	if isPinUnavailable {
		attributes = append(attributes, "reason", "the peers have pruned the block of --wss-checkpoint; use a newer pin, or a boot node with that history",
			"wss_checkpoint", blockChain.GetPin().String())
	} else if pin := blockChain.GetUnfinalizedPin(); pin != nil {
		attributes = append(attributes, "reason", "the epoch of --wss-checkpoint is not finalized yet",
			"wss_checkpoint", pin.String(), "finalized_epoch", blockChain.Network.GetEpoch(view.Source.GetSlot()))
	}
	logger.Info("syncing", attributes...)
}
