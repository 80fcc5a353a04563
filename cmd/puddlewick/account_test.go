package main

import (
	"errors"
	"testing"
	"testing/synctest"

	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

func TestOnlyACurrentNodeShowsThatAnAccountIsUnknown(t *testing.T) {
	for isSyncing, expected := range map[bool]error{false: sdk.ErrNotFound, true: sdk.ErrInconclusive} {
		synctest.Test(t, func(t *testing.T) {
			network := sdktest.NewNetwork(1, 1)
			network.Nodes[0].SetBehavior(sdktest.Behavior{IsSyncing: isSyncing})
			if _, err := getProvedAccount(t.Context(), network.NewPool(0, network), sdktest.AccountCount); !errors.Is(err, expected) {
				t.Errorf("isSyncing=%t gave error=%v, expected %v", isSyncing, err, expected)
			}
		})
	}
}
