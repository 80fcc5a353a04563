package sdk_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 1342 remains for a cursor without a chain id. The chain is in slot 20, and the clock and node 0 are in slot 3.
func TestSlowClockDoesNotMakeAnUnboundCursorForeign(t *testing.T) {
	var err error
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.New(sdktest.Options{ProtocolVersion: types.Version2})
		advanceSlots(network, 3)
		sleepUntilSlot(network, 3)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsFrozen: true})
		advanceSlots(network, 17)
		_, err = newSystemClockPool(network).GetFeedPage(t.Context(), 1, sdk.Cursor{Position: network.GetFinalizedPosition().GetSuccessor()}, 9)
	})
	knownbugs.ExpectFailure(t, errors.Is(err, sdk.ErrForeignCursor), "error=%v, expected ErrInconclusive", err)
}
