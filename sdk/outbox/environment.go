package outbox

import (
	"cmp"
	"context"
	"math"
	"time"

	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// environment is what the parts of an outbox share: the configuration, the nodes, and the loop that owns the file.
type environment struct {
	*loop
	options      Options
	nodes        *sdk.Pool
	verifier     *sdk.Verifier
	slotDuration time.Duration
	warnings     warningLog
}

// findOwner prefers the proved member, and the stored key, which follows rotations.
func (e *environment) findOwner(index uint64) (owner sdk.Owner, isKnown bool) {
	owners, account := e.verifier.GetOwners(), e.store.FindAccount(index)
	if index >= uint64(len(owners)) {
		return sdk.Owner{Member: account.Member % types.MaxMembers, PublicKey: account.PublicKey}, account.IsSender
	}
	return sdk.Owner{Member: owners[index].Member, PublicKey: cmp.Or(account.PublicKey, owners[index].PublicKey)}, true
}

// getMember returns the member of an account that has queued a payment, or whose transfer was read.
func (e *environment) getMember(account uint64) uint64 {
	owner, _ := e.findOwner(account)
	return owner.Member
}

// hasSameMember reports whether account is known to belong to the member of sender.
func (e *environment) hasSameMember(account, sender uint64) bool {
	owner, isKnown := e.findOwner(account)
	return isKnown && owner.Member == e.getMember(sender)
}

func (e *environment) refreshOwners(ctx context.Context) error {
	_, err := sdk.Call(ctx, e.nodes, func(client *sdk.Client) ([]sdk.Owner, error) { return e.verifier.RefreshOwners(ctx, client) })
	return err
}

// callNode is sdk.Call for a function without a result.
func (e *environment) callNode(ctx context.Context, call func(*sdk.Client) error) error {
	_, err := sdk.Call(ctx, e.nodes, func(client *sdk.Client) (struct{}, error) { return struct{}{}, call(client) })
	return err
}

// listCheckedMembers returns Options.Members once Options.CheckMembers has passed.
func (e *environment) listCheckedMembers() []uint64 {
	if e.options.CheckMembers == nil || e.options.CheckMembers() == nil {
		return e.options.Members
	}
	return nil
}

// endOfChain is after every block.
var endOfChain = types.DecodePosition(math.MaxUint64)

// getFirstUnread converts a stored read mark, which is zero if nothing is read, to the position at which reading continues.
func getFirstUnread(next types.Position) types.Position {
	return types.MaxPosition(next, types.NewPlainPosition(1))
}

// getLastRead returns the position of the last block before a stored read mark.
func getLastRead(next types.Position) types.Position {
	return types.DecodePosition(getFirstUnread(next).Encode() - 1)
}
