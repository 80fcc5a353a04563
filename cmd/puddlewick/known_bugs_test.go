package main

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"puddlewick.example/puddlewick/sdk/sdktest"
	"puddlewick.example/puddlewick/tests/knownbugs"
)

// Bug 751. The bank is member=0, and its rotation to the key is not submitted yet.
func TestMemberCheckRefusesAnotherMemberWithAKeyOfNoAccount(t *testing.T) {
	files := openRotatedKey(t)
	var err error
	synctest.Test(t, func(t *testing.T) {
		network := sdktest.NewNetwork(1, 1)
		ctx, cancel := context.WithCancelCause(t.Context())
		defer cancel(nil)
		checkMember := startKeyOwnerCheck(ctx, files, network.NewPool(0, network), 1, cancel)
		time.Sleep(2 * memberRecheckInterval)
		err = checkMember()
	})
	knownbugs.ExpectFailure(t, err == nil, "error=%v, expected --member=1 not to pass", err)
}
