package gateway

import (
	"context"
	"time"

	"puddlewick.example/puddlewick/sdk"
)

const policyReloadInterval = time.Second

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
