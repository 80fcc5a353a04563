package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"puddlewick.example/puddlewick/sdk"
)

// wrongMemberError reports a mistyped --member, with which the gateway would serve another bank's incoming payments.
type wrongMemberError struct{ error }

// getWrongMemberError returns nil unless startKeyOwnerCheck has cancelled ctx.
func getWrongMemberError(ctx context.Context) error {
	cause, _ := errors.AsType[wrongMemberError](context.Cause(ctx))
	return cause.error
}

// startKeyOwnerCheck cancels ctx if files has only other members' keys. Without a genesis key it needs the
// finalized state. It returns after one attempt to read that, and repeats a failed one in the background.
func startKeyOwnerCheck(ctx context.Context, files *sdk.KeyFiles, nodes *sdk.Pool, member uint64, cancel context.CancelCauseFunc) {
	checkOwners := func(owners []sdk.Owner) (isKnown bool) {
		isKnown, err := checkKeyOwner(files, owners, member)
		if err != nil {
			cancel(wrongMemberError{err})
		}
		return isKnown
	}
	verifier := nodes.GetVerifier()
	if checkOwners(verifier.GetOwners()) {
		return
	}
	attempted := make(chan struct{})
	markAttempted := sync.OnceFunc(func() { close(attempted) })
	go func() {
		defer markAttempted()
		// The gateway's own requests meet a permanent error too, and report it.
		_ = nodes.Retry(ctx, func(error) { markAttempted() }, func() error {
			owners, err := sdk.Call(ctx, nodes, func(client *sdk.Client) ([]sdk.Owner, error) { return verifier.ReadCurrentOwners(ctx, client) })
			checkOwners(owners)
			return err
		})
	}()
	<-attempted
}

// checkKeyOwner accepts keys of accounts that owners does not have yet. isKnown is false if it has none of them.
func checkKeyOwner(files *sdk.KeyFiles, owners []sdk.Owner, member uint64) (isKnown bool, err error) {
	for account, owner := range owners {
		if !files.HasKey(owner.PublicKey) {
			continue
		}
		if owner.Member == member {
			return true, nil
		}
		err = fmt.Errorf("--member=%d, expected %d, which owns account=%d of --key", member, owner.Member, account)
	}
	return err != nil, err
}
