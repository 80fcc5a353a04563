package doctor

import (
	"context"
	"slices"
	"sync"
	"time"

	"puddlewick.example/puddlewick/internal/health"
)

const comparisonTimeout = 3 * time.Second

// findConflictingNode returns the URL of one of options.OtherClients whose finalized chain conflicts with that of options.Client,
// or the empty string. A node that does not answer, or has another genesis, is not compared.
func findConflictingNode(ctx context.Context, options Options) string {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	own, err := options.Client.GetPosition(ctx)
	if err != nil {
		return ""
	}
	hasConflict := make([]bool, len(options.OtherClients))
	var group sync.WaitGroup
	for index, client := range options.OtherClients {
		group.Go(func() {
			genesis, genesisErr := client.GetGenesis(ctx)
			other, err := client.GetPosition(ctx)
			if genesisErr != nil || err != nil || genesis.Root != options.Network.GenesisRoot {
				return
			}
			earlier, laterClient := own, client
			if other.FinalizedPosition.IsBefore(own.FinalizedPosition) {
				earlier, laterClient = other, options.Client
			}
			hasConflict[index], _ = health.DetectConflict(ctx, laterClient, health.GetFinalizedBlockID(earlier))
		})
	}
	group.Wait()
	if index := slices.Index(hasConflict, true); index >= 0 {
		return options.OtherClients[index].URL()
	}
	return ""
}
