package sdk_test

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestOwnNodeConfirmsNoStallDuringASetChange(t *testing.T) {
	type step = func(*sdktest.Network)
	changeSet, addBlock, finalizeHead := (*sdktest.Network).ReplaceGroup, (*sdktest.Network).AddEmptyBlock, (*sdktest.Network).FinalizeHead
	for name, test := range map[string]struct {
		steps    []step
		expected error
	}{
		"no_change":             {steps: []step{addBlock, addBlock}},
		"uncertified_change":    {steps: []step{addBlock, changeSet}},
		"certified_change":      {steps: []step{changeSet, addBlock}, expected: sdk.ErrInconclusive},
		"finalized_pending_set": {steps: []step{changeSet, finalizeHead}, expected: sdk.ErrInconclusive},
		"unfinalized_promotion": {steps: []step{changeSet, finalizeHead, addBlock, addBlock, addBlock}, expected: sdk.ErrInconclusive},
		"finalized_promotion":   {steps: []step{changeSet, addBlock, addBlock, addBlock, finalizeHead}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := sdktest.NewNetwork(1, 1)
				advanceSlots(network, 4)
				for _, applyStep := range test.steps {
					applyStep(network)
				}
				time.Sleep(time.Until(time.UnixMilli(network.Config.SlotStartMs(99))))
				options := sdk.Options{Transport: network, Verifier: network.NewPool(0, network).GetVerifier(), OwnNodeCount: 1}
				pool, err := sdk.NewPool([]string{network.Nodes[0].URL()}, options)
				requireNoError(t, err)
				chain := network.GetFinalizedChain()
				coverage := sdk.Coverage{RequestTime: time.Now(), FinalizedSlot: chain[len(chain)-1].Block.Header.Slot}
				err = pool.CheckAbsence(t.Context(), coverage)
				// In a confirmed stall, a certified block has its own ErrInconclusive.
				isRefused := errors.Is(err, sdk.ErrInconclusive) && strings.Contains(err.Error(), "validator set change")
				if isRefused != (test.expected != nil) {
					t.Errorf("error=%v, expected %v", err, test.expected)
				}
				if isCurrent := pool.IsCurrent(coverage.FinalizedSlot, coverage.RequestTime); isCurrent != (test.expected == nil) {
					t.Errorf("IsCurrent=%t, expected %t", isCurrent, !isCurrent)
				}
			})
		})
	}
}
