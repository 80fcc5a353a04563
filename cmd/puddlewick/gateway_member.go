package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// memberCheckStartTimeout bounds how long the check of --member delays the gateway's start.
	memberCheckStartTimeout = 5 * time.Second
	memberCheckInterval     = time.Second
	// memberRecheckInterval applies while no account has one of the keys. Each check downloads every account.
	memberRecheckInterval = time.Minute
)

// wrongMemberError reports a mistyped --member, with which the gateway would serve another bank's incoming payments.
type wrongMemberError struct{ error }

// getWrongMemberError returns nil unless startKeyOwnerCheck has cancelled ctx.
func getWrongMemberError(ctx context.Context) error {
	cause, _ := errors.AsType[wrongMemberError](context.Cause(ctx))
	return cause.error
}

// startKeyOwnerCheck cancels ctx if files has only other members' keys. Without a genesis key it needs a finalized
// state that has one of the keys or is current. After a failed request or memberCheckStartTimeout it
// continues in the background. checkMember returns an error until the check has passed. Keys of no account
// pass, and are checked again until an account has one.
func startKeyOwnerCheck(ctx context.Context, files *sdk.KeyFiles, nodes *sdk.Pool, member uint64, cancel context.CancelCauseFunc) (checkMember func() error) {
	check := &keyOwnerCheck{files: files, nodes: nodes, member: member, coverage: sdk.Coverage{RequestTime: time.Now()}}
	check.lastError.Store(new(errors.New("no node has served its state yet")))
	attempted := make(chan struct{})
	markAttempted := sync.OnceFunc(func() { close(attempted) })
	go func() {
		defer markAttempted()
		for ctx.Err() == nil {
			err := check.compareKeys(ctx)
			_, isWrongMember := errors.AsType[wrongMemberError](err)
			if hasPassed := *check.lastError.Load() == nil; !hasPassed || isWrongMember {
				check.lastError.Store(&err)
			}
			if err == nil && check.hasKnownKey {
				return
			}
			if isWrongMember {
				cancel(err)
			}
			if !errors.Is(err, sdk.ErrInconclusive) {
				markAttempted()
			}
			interval := memberCheckInterval
			if err == nil {
				interval = memberRecheckInterval
			}
			_ = sdk.Sleep(ctx, interval) // The loop tests ctx.
		}
	}()
	select {
	case <-attempted:
	case <-time.After(memberCheckStartTimeout):
	}
	return func() error {
		if err := *check.lastError.Load(); err != nil {
			return fmt.Errorf("--member=%d is not checked against --key yet, which needs a node with a current finalized state: %w", member, err)
		}
		return nil
	}
}

// keyOwnerCheck is the state of startKeyOwnerCheck. Only lastError is shared between goroutines.
type keyOwnerCheck struct {
	files  *sdk.KeyFiles
	nodes  *sdk.Pool
	member uint64
	// coverage has the slot of the latest state that was read and has none of the keys.
	coverage    sdk.Coverage
	hasKnownKey bool
	lastError   atomic.Pointer[error]
}

// compareKeys returns nil if the member owns one of the keys, or the current state has none of them.
func (c *keyOwnerCheck) compareKeys(ctx context.Context) error {
	verifier := c.nodes.GetVerifier()
	if isKnown, err := checkKeyOwner(c.files, verifier.GetOwners(), c.member); isKnown {
		c.hasKnownKey = true
		return err
	}
	owners, err := sdk.Call(ctx, c.nodes, func(client *sdk.Client) ([]sdk.Owner, error) {
		header, err := verifier.GetFinalizedHeader(ctx, client)
		if err != nil || !header.Position.IsAfter(c.coverage.FinalizedPosition) {
			return nil, err
		}
		owners, position, err := verifier.ReadCurrentOwners(ctx, client)
		c.coverage.FinalizedPosition = types.MaxPosition(c.coverage.FinalizedPosition, position)
		return owners, err
	})
	if err != nil {
		return err
	}
	if isKnown, err := checkKeyOwner(c.files, owners, c.member); isKnown {
		c.hasKnownKey = true
		return err
	}
	return c.nodes.CheckAbsence(ctx, c.coverage)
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
		err = wrongMemberError{fmt.Errorf("--member=%d, expected %d, which owns account=%d of --key", member, owner.Member, account)}
	}
	return err != nil, err
}
