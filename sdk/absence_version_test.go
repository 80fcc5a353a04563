package sdk_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestCheckAbsenceWithAnEpochProof(t *testing.T) {
	const checkpointSlot = 16
	for name, test := range map[string]struct {
		version, requestSlot uint64
		expected             error
	}{
		"before_the_next_checkpoint":   {types.Version1, 31, nil},
		"at_the_next_checkpoint":       {types.Version1, 32, sdk.ErrInconclusive},
		"in_a_stall":                   {types.Version1, 99, sdk.ErrInconclusive},
		"block_proofs_may_be_withheld": {types.Version2, 31, sdk.ErrInconclusive},
		"in_the_checkpoint_slot":       {types.Version2, 16, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := sdktest.NewEpochNetwork(test.version, checkpointSlot)
				advanceSlots(network, checkpointSlot+1)
				sleepUntilSlot(network, test.requestSlot)
				coverage := sdk.Coverage{RequestTime: time.Now(), FinalizedPosition: network.GetFinalizedPosition()}
				if err := newSystemClockPool(network).CheckAbsence(t.Context(), coverage); !errors.Is(err, test.expected) {
					t.Errorf("error=%v, expected %v", err, test.expected)
				}
			})
		})
	}
}
