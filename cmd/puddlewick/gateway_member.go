package main

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"puddlewick.example/puddlewick/internal/credential"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

const (
	// memberCheckStartTimeout bounds how long the check of --member delays the gateway's start.
	memberCheckStartTimeout = 5 * time.Second
	memberCheckInterval     = time.Second
	// The interval doubles up to memberRecheckInterval while no account has one of the keys. Each check downloads the changed accounts.
	memberRecheckInterval = time.Minute
)

// wrongMemberError reports a mistyped --member, with which the gateway would serve another bank's incoming payments.
type wrongMemberError struct{ error }

// memberMismatchError does not end the gateway: it may use another member's node, and one of its keys may yet be finalized.
type memberMismatchError struct{ error }

// getWrongMemberError returns nil unless startKeyOwnerCheck has cancelled ctx.
func getWrongMemberError(ctx context.Context) error {
	cause, _ := errors.AsType[wrongMemberError](context.Cause(ctx))
	return cause.error
}

// startKeyOwnerCheck cancels ctx if files has only other members' keys. Without a genesis key it needs a finalized state.
// After a failed request or memberCheckStartTimeout it continues in the background. checkMember returns an error
// until member owns one of the keys or, while no account has one, is that of the API token or of the bank's own node.
func startKeyOwnerCheck(ctx context.Context, files *sdk.KeyFiles, nodes *sdk.Pool, member uint64, cancel context.CancelCauseFunc) (checkMember func() error) {
	check := &keyOwnerCheck{files: files, nodes: nodes, member: member}
	check.lastError.Store(new(errors.New("no node has served its state yet")))
	attempted := make(chan struct{})
	markAttempted := sync.OnceFunc(func() { close(attempted) })
	go func() {
		defer markAttempted()
		for recheckInterval := memberCheckInterval; ctx.Err() == nil; {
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
			markAttempted()
			interval := memberCheckInterval
			if _, isMismatch := errors.AsType[memberMismatchError](err); err == nil || isMismatch {
				interval, recheckInterval = recheckInterval, min(2*recheckInterval, memberRecheckInterval)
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
			return fmt.Errorf("--member=%d is not checked yet, which needs a finalized account with a key of --key, "+
				"or a token or an own node of that member: %w", member, err)
		}
		return nil
	}
}

// keyOwnerCheck is the state of startKeyOwnerCheck. Only lastError is shared between goroutines.
type keyOwnerCheck struct {
	files  *sdk.KeyFiles
	nodes  *sdk.Pool
	member uint64
	// searchedPosition is that of the latest state that was read and has none of the keys.
	searchedPosition                types.Position
	hasSearchedGenesis, hasKnownKey bool
	lastError                       atomic.Pointer[error]
}

// compareKeys returns nil if the member owns one of the keys, or the state has none of them and compareIdentity passes.
func (c *keyOwnerCheck) compareKeys(ctx context.Context) error {
	verifier, search := c.nodes.GetVerifier(), keySearch{files: c.files, member: c.member}
	if !c.hasSearchedGenesis {
		if err := verifier.VisitGenesisKeys(search.compareOwner); err != nil {
			return err
		}
		c.hasSearchedGenesis = true
	}
	if !search.hasKnownKey {
		position, err := sdk.Call(ctx, c.nodes, func(client *sdk.Client) (types.Position, error) {
			header, err := verifier.GetFinalizedHeader(ctx, client)
			if err != nil || !header.Position.IsAfter(c.searchedPosition) {
				return c.searchedPosition, err
			}
			return verifier.VisitLaterKeys(ctx, client, func(account uint64, owner sdk.Owner) { search.compareOwner(account, owner) })
		})
		if err != nil {
			return err
		}
		c.searchedPosition = types.MaxPosition(c.searchedPosition, position)
	}
	if search.hasKnownKey {
		c.hasKnownKey = true
		return search.err
	}
	return c.compareIdentity(ctx)
}

// compareIdentity takes a node that needs no token for the bank's own: such an API listens only on loopback.
func (c *keyOwnerCheck) compareIdentity(ctx context.Context) error {
	source := "the API token"
	member, hasToken := credential.GetTokenMember(c.nodes.GetCurrent().FindUsableToken(ctx))
	if !hasToken {
		identity, err := sdk.Call(ctx, c.nodes, func(client *sdk.Client) (sdk.Identity, error) { return client.GetIdentity(ctx) })
		if err != nil {
			return err
		}
		source, member = "the node", identity.Member
	}
	if member != c.member {
		return memberMismatchError{fmt.Errorf("no account has one of the keys, and %s belongs to member=%d", source, member)}
	}
	return nil
}

// keySearch looks for an account with one of the keys of files. err is set while it has found only other members' accounts.
type keySearch struct {
	files       *sdk.KeyFiles
	member      uint64
	hasKnownKey bool
	err         error
}

// compareOwner returns false once the member is known to own one of the keys.
func (s *keySearch) compareOwner(account uint64, owner sdk.Owner) bool {
	switch {
	case s.hasKnownKey && s.err == nil || !s.files.HasKey(owner.PublicKey):
	case owner.Member == s.member:
		s.hasKnownKey, s.err = true, nil
	default:
		s.hasKnownKey = true
		s.err = wrongMemberError{fmt.Errorf("--member=%d, expected %d, which owns account=%d of --key", s.member, owner.Member, account)}
	}
	return !s.hasKnownKey || s.err != nil
}
