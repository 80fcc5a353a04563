package main

import (
	"testing"

	"puddlewick.example/puddlewick/protocol/types"
)

// Bug 1443. The upgrade begins in slot 100.
func TestDraftAheadHasOneNonceAcrossTheUpgrade(t *testing.T) {
	for name, test := range map[string]struct {
		headSlot, firstExpirySlot, expirySlot, nextNonce uint64
		isRefused                                        bool
	}{
		"both can apply in version 3":          {10, 100, 100, 5, true},
		"the predecessor expires before it":    {10, 99, 100, 5, false},
		"the successor expires before it":      {10, 100, 99, 5, false},
		"the predecessor has applied":          {10, 100, 100, 6, false},
		"version 3 has begun":                  {100, 200, 200, 5, false},
		"the predecessor applied in version 2": {100, 200, 200, 6, true},
	} {
		core := &types.StateCore{Shape: types.ExtendedShape, Position: types.NewPlainPosition(test.headSlot), UpgradeVersion: types.Version3, UpgradeSlot: 100}
		predecessor := types.Operation{Nonce: 5, ExpirySlot: test.firstExpirySlot}
		_, err := getSuccessorNonce(core, predecessor, types.Operation{Nonce: test.nextNonce, ExpirySlot: test.expirySlot})
		if (err != nil) != test.isRefused {
			t.Errorf("%s: error=%v, expected is_refused=%t", name, err, test.isRefused)
		}
	}
}
