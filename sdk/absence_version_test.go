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
		version, requestSlot, clockSlot uint64
		ownNodeCount                    int
		expected                        error
	}{
		"before_the_next_checkpoint":   {types.Version1, 31, 31, 0, nil},
		"at_the_next_checkpoint":       {types.Version1, 32, 32, 0, sdk.ErrInconclusive},
		"block_proofs_may_be_withheld": {types.Version2, 31, 31, 0, sdk.ErrInconclusive},
		"own_node_may_be_partitioned":  {types.Version1, 38, 38, 1, sdk.ErrInconclusive},
		"request_precedes_a_partition": {types.Version2, 30, 38, 1, nil},
		"own_node_can_confirm_a_stall": {types.Version1, 39, 39, 1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := sdktest.NewEpochNetwork(test.version, checkpointSlot)
				advanceSlots(network, checkpointSlot+1)
				time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(test.clockSlot))))
				options := sdk.Options{Transport: network, Verifier: network.NewPool(0, network).GetVerifier(), OwnNodeCount: test.ownNodeCount}
				pool, err := sdk.NewPool([]string{network.Nodes[0].URL()}, options)
				requireNoError(t, err)
				coverage := sdk.Coverage{RequestTime: time.UnixMilli(network.Config.SlotStartMs(test.requestSlot)), FinalizedSlot: checkpointSlot}
				if err := pool.CheckAbsence(t.Context(), coverage); !errors.Is(err, test.expected) {
					t.Errorf("error=%v, expected %v", err, test.expected)
				}
			})
		})
	}
}

// A peer that is cut off too keeps the statuses recent, and participation counts the votes of up to nine slots ago.
func TestSitePartitionedAsAStallEndsConfirmsNoAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		majority, minority := sdktest.NewNetwork(1, 1), sdktest.NewNetwork(1, 1)
		advanceSlots(minority, 21)
		time.Sleep(time.Until(time.UnixMilli(minority.Config.SlotStartMs(99))))
		minority.Nodes[0].SetBehavior(sdktest.Behavior{LastVoteTime: time.Now()})
		time.Sleep(500 * time.Millisecond)
		advanceSlots(majority, 22)
		coverage := sdk.Coverage{RequestTime: time.Now(), FinalizedSlot: 20}
		if err := majority.NewPool(0, majority).CheckAbsence(t.Context(), coverage); !errors.Is(err, sdk.ErrStaleProof) {
			t.Fatalf("the majority gives error=%v, expected ErrStaleProof", err)
		}
		pool := minority.NewPool(0, minority)
		for range 40 {
			if err := pool.CheckAbsence(t.Context(), coverage); !errors.Is(err, sdk.ErrInconclusive) || pool.IsCurrent(20, coverage.RequestTime) {
				t.Fatalf("error=%v, expected ErrInconclusive and a false IsCurrent", err)
			}
			time.Sleep(time.Second)
		}
		minority.Nodes[0].SetBehavior(sdktest.Behavior{LastVoteTime: time.Now()})
		requireNoError(t, pool.CheckAbsence(t.Context(), coverage))
	})
}
