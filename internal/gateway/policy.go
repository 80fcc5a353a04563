package gateway

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
)

const policyReloadInterval = time.Second

// ApplyPolicy makes an outbox refuse the new payments that file forbids. file may be nil.
func ApplyPolicy(file *policy.File, options *outbox.Options) {
	options.CheckNew = func(payment outbox.Payment) error {
		return file.Check(payment.Sender, payment.Recipient, payment.Amount)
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
