package sdk_test

import (
	"errors"
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 1108 remains for a retained block whose only link to a record needs the roots of pruned blocks.
func TestReceiptOfTheEarliestBlockNeedsNoPrunedRoot(t *testing.T) {
	network, id := includeInEarliestBlock(t)
	network.AddBlock()
	network.FinalizeHead()
	for range types.RecentRootCount {
		network.Reorganize()
	}
	advanceSlots(network, 3)
	pool := network.NewPool(0, network)
	_, _, err := pool.GetVerifier().GetReceipt(t.Context(), pool.GetCurrent(), id)
	knownbugs.ExpectFailure(t, errors.Is(err, sdk.ErrHistoryUnavailable), "error=%v, expected a receipt", err)
}
