package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const policyReloadInterval = time.Second

// ApplyPolicy makes an outbox refuse the new payments that file forbids, and void those that no node has acknowledged. file may be nil.
func ApplyPolicy(file *policy.File, options *outbox.Options) {
	if file == nil {
		return
	}
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.CheckNew = func(payment outbox.Payment) error {
		return file.Check(payment.Sender, payment.Recipient, payment.Amount)
	}
	options.IsBlocked = func(payment outbox.Payment) bool {
		violation := file.CheckQueued(payment.Sender, payment.Recipient, payment.Amount)
		if violation != nil { // The chain keeps no reason for a void.
			logger.Warn("the policy voids a queued payment", "uetr", payment.UETR, "error", violation)
		}
		return violation != nil
	}
}

// followPolicy reloads the policy file until ctx ends.
func (g *Gateway) followPolicy(ctx context.Context) error {
	for g.Policy != nil && sdk.Sleep(ctx, policyReloadInterval) == nil {
		hasChanged, err := g.Policy.Reload()
		if hasChanged && err != nil {
			g.Logger.Error("reload of the policy failed", "error", err)
		} else if hasChanged {
			g.Logger.Info("a new policy is in force")
		}
	}
	return nil
}
